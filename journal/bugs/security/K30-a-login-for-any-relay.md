# K30, C27: clients gave their passwords to any relay

2027-01-09. Found by reading the documents for unsafe defaults.

**How it showed.** On real processes, an admin's Go client with default settings dialled a relay that it had never been given. A relay's key at a replica's address got the password too.

**Cause.** `AvoidRelays` was off by default, and it only hid the list of relays. Nothing looked at whose certificate answered.

**Fix.** No login goes to a relay unless the user has named it or said to trust relays.

- The Go client avoids relays if it has a password or a token, unless `TrustRelays` is set. It checks the certificate's node before it sends the login (`Client.vet`).
- The search for the same mistake found that `tideline group set` followed Kafka's metadata to a relay, with PLAIN and without `--relays`. It now dials a replica in that one's place. `bench --addr` needs `--trust-relays`.
- A stock Kafka client logs in wherever it is sent, so `init` and `add-host` give a relay no `kafka` address. Configs that exist keep theirs.

| other options, none built | why not |
| --- | --- |
| SCRAM bound to the channel | The server takes the ClientKey out of the proof, as [vouchers](../../decisions/reads/relay-vouchers.md) rely on. That key logs in at any Kafka door. |
| a key pair from the password, signing the relay's ID | Stored users have no public key, and a token cannot be bound so. |
| a ticket from a replica, good at one relay | It hides the password, but the relay could still delete topics as that admin, and [forge its reads](K31-a-relay-can-forge.md). So relays could not be the default even then. It would lessen what `TrustRelays` gives away. |

**Tests.** `TestAGoClientLogsInAtARelayOnlyWhenToldTo`, `TestARelaysKeyGetsNoPasswordAtAReplicasAddress` and `TestTheGroupCommandsCallOnNoRelay` fail without it. `TestInitSendsNoKafkaClientToARelay` has the configs.
The clients of test/security and test/promises now set `TrustRelays`, so that they go where they went before.

**Cost.** A secure cluster's relays, gateways and edges stand idle until its programs set the option. The changelog has the step.
