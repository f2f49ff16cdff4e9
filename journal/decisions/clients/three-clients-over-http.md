# Three clients over HTTP

**Current.** Python, TypeScript and Java each have a small client over HTTP. What they would otherwise each decide went into the door: a read that resumes, a read that waits, and appends in CBOR.

2027-01-10

## The problem

One order, conditions across streams, safe retries and jobs could be had only from Go, or by raw HTTP. An independent trial's ledger needed its own loop of 600 tries, and its own rule for "unknown".

## The choices

Except where a figure is given, these were decided by reasoning.

| question | options | chosen |
| --- | --- | --- |
| Protocol | The Go client's is faster, but its caller is thousands of lines of pure logic, which would be written three more times. | HTTP, where that same caller runs in the door. A client only picks a node and repeats. |
| Numbering | An `Idempotency-Key` for each append needs no state in the client. But the cluster keeps each for a day, so 50 appends a second would use up a user's millions. | A pool of issued client IDs, each with one append in flight. One whose append is unknown is dropped. A key is for the caller who must be safe across a restart. |
| Batching | To merge callers' appends would let one's bad record refuse the others. A receipt for each record costs Python a future each. | A producer that stops at its first failure. What is saved is then a prefix, and one count describes it. |
| The body | JSON is scanned four times before its base64 is decoded. A format of our own needs no library, but is one more format. | CBOR with JSON's fields, by each language's usual library. |
| Reads | `/v1/read` cannot be resumed without rules about times, removals and histories, which an event's ID already holds. | `/v1/follow` with `to_end`, so a read and a follow are one piece of code. |
| Jobs | A follow beside the cursor, as in Go, needs the rules for binding and for idle moves. | `/v1/read` with `wait`. The loop is: read, handle, and append with the move that the read gave. |
| Which node | To prefer the leader saves a hop, but behind a balancer every refresh would lead back to an address that cannot be reached. | Stay with a node until it fails, and then put it last. |
| Python's two styles | Two transports under shared generators, or one asyncio client on a thread. | The thread. A blocking producer goes to it once for a batch. |

One scenario judges all three. A driver in each language makes single calls, and the transfers, the faults and the audit are in Go. In its first run, 4,127 transfers were saved, 1,994 refused and 28 unknown,
while each of five nodes was killed, paused and cut off. An unknown one there is a try that got no answer, followed by a rival's transfer. To retire the ID and ask for its last number would settle those, and was not built.

## A wrong guess

That an event's ID holds every rule about removals. A read from the oldest entry passes over removals unasked, and so it also passed over a trim that overtook it later: 21 of 120 entries, and no error.
All of our own tests passed. [An independent test](../../reviews/three-clients-under-test.md) found that and nine more faults, and `no_gaps` is its cure.

## Speed

[The figures](../../../docs/performance.md#other-languages) miss both targets, except that TypeScript's producer is twice as fast as kafkajs. In the first of the three runs, beside Go's builds, ours had only 35,000 to 49,000 a second.

- **A producer has one append in flight.** A batch is 3,600 entries, and all four take about 45 ms for one, whatever their language. So the limit is that round trip, in which the upload, the decoding, the copies and the commit
  follow one another. Kafka's producers keep five in flight. To pipeline here, the door would have to hold an append until the one before it has been passed on, where today it answers `sequence_gap`. That was not built.
- **A lone append** goes to a follower, and through a new session and caller in its door, where Go's goes straight to the leader. The shares of those were not measured.

Neither gap has had an attempt yet.

## Three appends on their way, and slow links

The door was later given `wait`, and producers sent three appends at once. That stopped them on a slow link, where the three share the link and each try's limit allows for one alone.
Python's producer sent 16 MB through a throttling proxy, in one run each:

| link | one at a time | always three | three after one that went at 8 MiB a second |
| --- | --- | --- | --- |
| 2 MB/s | 8.4 s | unknown after 30 s, with none saved | 8.2 s |
| 1 MB/s | 77 s | the same | not run |

Longer limits would also have slowed the escape from a frozen node, and the third append's deadline would still run while the first two are sent. A link that slows suddenly, with three on their way, can still end a producer as unknown.
