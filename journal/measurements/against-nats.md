# A fair comparison with NATS JetStream

2027-01-04

`nats bench` would have measured NATS with another generator, another definition of a wait and no audit. So NATS is a
`bench.Peer`, as the Kafka protocol is, in a module of its own (compare/nats) that keeps it out of Tideline's `go.mod`.

A comparison is only worth the effort spent on the other side. These are single floods of 3 or 4 s on a quiet 32-core VM,
all with `sync_interval: always`, raised buffer limits, no compression between servers and clients on the leader.

| how it was published | unanswered entries | `GOGC` | entries a second |
| --- | --- | --- | --- |
| singly | 20,000 | 400 | 24,337 |
| singly | 4,000 | 400 | 24,134 |
| fast batches of 500 | 20,000 | 400 | 30,499 |
| atomic batches of 50 | 20,000 | 400 | 30,933 |
| atomic batches of 500 (chosen) | 20,000 | 400 | 38,000 |
| the same | 20,000 | 100 | 33,250 |
| atomic batches of 1,000 | 20,000 | 400 | 38,750 |
| the same | 4,000 | 400 | 41,000 |

The best three are within the noise of each other, and batches of 500 keep the flood's 40 clients. With fewer entries
unanswered NATS's p99 falls to 162 ms, so the flood's waits say little about either system: they follow from the rate.
Tideline was given no such choice, and ran the flood as it is written.

For the pauses each entry has a message ID and is sent again every 50 ms, so that the pause is the servers' and not a
client's timeout. Each client has one append open, since JetStream would not keep retried ones in order.

Not tried: NATS on five machines, and with readers.
