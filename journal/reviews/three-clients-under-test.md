# The clients for Python, TypeScript and Java, under an independent test

**Current.** The test found ten faults, and all are fixed. Three lost or skipped records in silence. No append was saved twice, and none that was refused was saved.
It lasted about 25 minutes, fixes included, on clusters of one and three processes. "All four" means Python, asyncio, TypeScript and Java.

## What was wrong

| # | where | what happened | fix | test |
| --- | --- | --- | --- | --- |
| 1 | all four | A read or follow from the oldest entry, with no `on_removed`, passed a later trim in silence: one follower gave 21 of 120 entries and no error. The node did report it, and the client dropped the report. | `no_gaps` on `/v1/follow`, which is the Go client's rule | yes |
| 2 | TypeScript | A handler that returned one record, or was an async generator, moved the cursor and saved no output. A promise or a number for `ifNextOffsets` made the append unconditional. `nextOffsets([a, b])` answered 0 for the stream `a,b`, and a lone surrogate in a name was accepted. | `TypeError`, and the like in Python | TypeScript |
| 3 | all | Closing a client dropped what its producers had queued: 1,000 of 1,001 records in Python, and 100 of 100 in Java. | `close` flushes | yes |
| 4 | Python | `close` left a follow waiting for ever, and the blocking client's `close` hung. | it closes the answers that are being read | yes |
| 5 | all | A job ended for good when its token expired during its idle read, though the function had a new one. Seen in TypeScript and Java. In Python, a token function's own error escaped as it was. | one more try with a fresh token | yes |
| 6 | all | A job took 1,000 entries whatever their size. On 100 of 1 MB, all control characters, Java ran out of a heap of 1 GB, and TypeScript grew to 1.3 GB and handled none in 15 s. | `limit_bytes` on `/v1/read` | yes |
| 7 | Java | A dropped TLS handshake counted as `untrusted`, which ends a call at once. | it is `unavailable` | yes |
| 8 | all | Appends whose time had run out in the queue were still sent. With a timeout of 1 s, 10,000 took 12.2 s in Python and 20,000 took 6.7 s in TypeScript. | refused as `busy`; Python's then took 1.5 s | by hand |
| 9 | TypeScript, Python | A job with a signal leaked 11 KB a round. A blocking client that was dropped kept its thread and 4 files. | flat over 1,500 rounds; 50 dropped clients leave nothing | by hand |
| 10 | Java | `Integer.MAX_VALUE` entries and a huge timeout overflowed. `Entries.close` did not end a search for nodes. | | by hand |

The manual's install commands work, but left files that git did not ignore.

## What held

Unless it says otherwise, each ran once in each of the four.

- Follows from the end, from a time, and of a topic that did not exist, across the death of their node. This is now a test.
- A follow, a job and an append after 11 idle minutes. Files did not grow. Java's memory grew by 7 MB, and the others' by under 3.
- A topic that grew from 3 to 7 partitions under a follow and a job: 100 of 100 each. A job that began before its topic: 5 of 5.
- An append of 7 MB to a frozen node was saved once, in 3.3 s. Producers and jobs of 48 MB beside each node's freeze in turn: 120 of 120. Python's producers ended before the first freeze.
- A restore: the follow, the job, an append and a read were all refused as `wrong_cluster`. A new client then appended on a condition and ran a job at offsets of 2 × 10^12 (Python only).
- 10,000 appends at once in asyncio, 20,000 in TypeScript, and 2,000 threads in Java: each saved once.
- 2,000 appends in asyncio with random cancellation: no repeat, and every one that was acknowledged is there.
- 40 closes under 8 appending threads, in Python: 341 saved, 178 unknown, and none of the 142 refused is in the log.
- Ctrl-C, abort signals, interrupts, and 200 follows left early. Each process ended by itself.
- A read resumed at a node that had just been frozen through 10 MB: 3 of 3 whole, by HTTP.
- A reader whose process was stopped for 40 s in mid-read: whole in asyncio and TypeScript. The test's own pipe failed for plain Python.

## Planted bugs

| bug | caught |
| --- | --- |
| Python forgets an earlier try's doubt | yes |
| TypeScript resumes from its first event | yes |
| Java uses a client ID again after an unknown append | yes |
| Python's job does not report a removal | by a new test; no old one gave a job a removal |
| TypeScript does not send the cluster's identity | by a new test; no old one changed the cluster |

## Left as it is

- Java's read, in a process stopped for longer than its timeout, ended as `unavailable` without trying another node.
- Java's `close` takes up to 5 s to end a follow or a job, and a closed client's threads stay until it is collected.
- Java's `Query.streams`, `topics` and `prefix` are static, so calling one on a query starts a new query.
- A producer's failure that came before `close` is raised only by `send` and `flush`. (Since fixed: `close` raises one that nobody has had.)
- A wrong type that only the node finds, such as a fraction for a time, is refused in words that name Go's types.
- A receipt for a topic does not name the partition.

## Not tried

Client certificates, users with few rights, relays, changes of members, full disks, quotas, erasures, `delete_old`, a token function that hangs,
an idle time beyond a day, and any version but Python 3.11, Node.js 20 and Java 17. Nothing was timed after the fixes.
