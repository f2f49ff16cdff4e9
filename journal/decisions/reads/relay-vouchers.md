# What a relay's key may do

2027-01-04

With a relay's key alone, an independent review removed a voter and retired another user's client ID. A write that a relay
passed on had no user, and replicas took it on trust. Relays are many and stand near the clients, so that was too much.

Each write now names its user, but a thief can name anyone. What was needed is a proof of login that the relay cannot make
by itself, although it holds the file of users.

| option | why not |
| --- | --- |
| relays take no writes | they are what spares the leader its clients' connections |
| a list of users for each relay, in its certificate | the operator must keep it, and it says who may come, not who did |
| pass the password on | a SCRAM login never reveals it |
| have a replica run each login, and issue a ticket | no login at a relay while it is cut off, even to read; and a round trip each |
| **pass on SCRAM's ClientKey** | chosen |

A server learns the ClientKey in every kind of login: it derives it from a password, or takes it out of a SCRAM proof. The
file of users holds only its hash. So the relay sends it once on each connection to a replica, and the replica hashes it once.
The replica's connection goroutine then judges each write by that user's rights, at the cost of a map look-up.

The limit is that a voucher lasts as long as the password. A thief who has seen a user log in can act as that user until the
password is changed, as it could with the password itself. Changes of members and handovers never pass through a relay.
