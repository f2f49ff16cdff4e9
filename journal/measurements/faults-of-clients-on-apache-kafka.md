# The faults of clients, on Apache Kafka

**Current.** Apache Kafka 4.4.0 shows all six of L1, L58, W50, W51, W12 and K25, though it remembers an idle producer for longer than a Tideline that is short of room.

2027-01-10

The README blames these on clients. That had been reasoned from the protocol. `compare/kafka/faults/run` stages each on one real broker, behind a proxy that can lose an answer, with franz-go 1.22.5 and kafkajs 2.2.4.
A case that names no client sends its batches by hand, as the marked tests do. The controls show that the rig doubles nothing by itself. It is no part of `make test`.

| issue | case | shows | what happened |
| --- | --- | --- | --- |
| control | franz-go retries after a lost answer | no | the topic has [a] |
| control | kafkajs retries after a lost answer, with one partition | no | the topic has [a] |
| K25 | franz-go retries without idempotence | yes | the topic has [a a] |
| K25 | a retry without idempotence comes after the next batch | yes | the topic has [second first] |
| L1 | franz-go sends an exact copy after a purge | yes | [a a] were acknowledged; the topic has [a] |
| L1 | franz-go sends another record after a purge | yes | [a b] were acknowledged; the topic has [a] |
| L58 | the answer to a forgotten batch would pass for a new one's | yes | the new one was acknowledged; the answers are the same bytes: true |
| W50 | kafkajs retries a record with no key | yes | the topic has [a a] |
| W50 | kafkajs retries a record with a key while the topic grows | yes | the topic has [a a] |
| W51 | kafkajs overlaps four sends, and an answer is lost | yes | [a b c d] were acknowledged; the topic has [a d c a] |
| W51 | a retry comes under the next number | yes | the topic has [a a] |
| W51 | an equal record comes under a saved one's number | yes | it was acknowledged; the topic has [a b] |
| W51 | a producer's number is six batches behind | yes | it was refused with OUT_OF_ORDER_SEQUENCE_NUMBER |
| W12 | a retry is dated anew under a higher epoch | yes | the topic has [a a] |
| W12 | such a retry comes behind five newer batches | yes | the topic has [a b c d e f a] |
| W12 | the second of two equal records is renumbered | yes | it was acknowledged; the topic has [a a a] |
| control | an old request comes after its renumbered copy | no | it was refused with INVALID_PRODUCER_EPOCH; the topic has [a] |
| W12 | the same, once the broker has forgotten the producer | yes | it was acknowledged; the topic has [a given up a] |

Kafka is worse in two of these. It compares only a batch's numbers, so after a purge it drops a different record too, and kafkajs's overlapping sends lost an acknowledged record on a single broker. Tideline has tests that forbid both.

## What this does not show

- **W12's forgotten producer is partly Tideline's own.** Kafka was made to forget by lowering `producer.id.expiration.ms` from a day. Tideline also remembers for a day, but may forget after 5.6 minutes when it is short of room. Between those times Kafka would still refuse the old epoch.
- **L58** reverts no machine, here or in Tideline's tests. Its HTTP half has no counterpart in Kafka.
- Three of W12's marked tests and one of W51's are about limits of Tideline's comparison of contents. Kafka makes no such comparison, so the plainer cases above stand for them.

**A wrong first attempt** at L58 sent both batches to one partition. Kafka took the second for a retry, and its answer then differed. A reverted client's new request never arrives, so the answer that it awaits is that of a first batch.
