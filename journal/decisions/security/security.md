# Rights are judged on native messages, and an ID is private because its user is part of its name

2027-01-04

**Problem.** Three doors must enforce one set of rights, and no user may touch another's client ID. An ID is worth
attacking: whoever uses a victim's next sequence number has the victim's append answered as saved and thrown away.

**Where to judge.** Each door could check its own requests, but Kafka alone has 25 kinds, and a missed one is a hole.
All doors already turn requests into a dozen native messages for a session, so the session judges those, off the
replica's goroutine, and refuses any kind that has no rule. Consumer groups are the exception: their requests go to a
coordinator that has one session for everyone, so the Kafka door asks the user's session about each group first.

**Whose ID.**

- *An owner in each row of the state, checked by the leader.* The first user of a name owns it, so anyone can squat on
  "billing". A Kafka producer also outlives the row of its issued ID, and would then have no owner to check. To refuse
  it at that point could make a client renumber a batch that is in the log.
- *A signature in the ID.* It needs a secret that all replicas share, and a Kafka producer ID has too few spare bits.
- *The user as part of the name* (chosen). The rules of deduplication do not change at all, so what the simulator has
  shown of them still stands. It costs a byte in each append of the log, the user's name in those from Kafka, and a copy
  of the request's header for a named ID. The price for users is that an ID does not follow a producer to a new user.

A first idea left alone a name that already ended in its user, so that a door could safely submit a request twice. That
would have made `x` and `x@alice` one ID for alice, and lost her appends without a word. The request is copied instead.

**Where users live.** In the log they would change everywhere at once, but nobody could log in to a replica that is
empty or cut off, which is when an operator most needs to. So they are a file, and the operator must copy it.

**Passwords.** SCRAM makes every client pay for the hash at every connection, so its count stays at 4,096, which is
little against a stolen file. The program therefore takes no password from people, and draws 128 bits. The other
mechanisms make the replica pay. Thousands of clients log in together when a leader dies, and HTTP logs in with every
request, so a password that has been right once is remembered as a keyed hash. The native door sends the password
inside TLS. SCRAM there would add two round trips to a failover, and PLAIN and HTTP show a replica the password anyway.

**Strangers.** A plain cap on connections that have not logged in lets 1,024 silent sockets shut a port. Always evicting
the oldest would make a crowd of honest clients evict each other for ever. So a newcomer waits in the kernel's queue
until the oldest stranger has had a second.

**What failed.** The first limits, 1,024 strangers at each port with 64 KiB each, were meant to come to 256 MB. A flood of
2,500 at each port, with thousands of empty headers at the HTTP door, took a replica to 2.4 GB, for Go parses each header
into a map. With 24 KiB, and 256 strangers at that door, a flood that fills those reaches 520 MB, garbage included.

SCRAM worked with no librdkafka before 2.6.1, which includes Debian's kcat: it writes its own nonce
twice in its last message, and the library refuses that. Its proof still covers the server's challenge, so that one
form is checked by hand, and a test shows that it cannot be replayed.
