# Reads that look back, and pipelined producers, under test

2027-01-10. An independent test of [looking back](../decisions/reads/looking-back.md), `wait` and the producers, on real processes that shared two busy cores.

## Found and fixed

- **A lookup could give a replaced value.** Compaction could take the key's record from ahead of the read that catches up. Found by reading, and shown on a model of the log.
- **A producer saved nothing over a link of 2 MB a second,** since its three appends starved each other. See [the figures](../decisions/clients/three-clients-over-http.md#three-appends-on-their-way-and-slow-links).
- **Seed 3588** was [the judge's fault](changed-tests.md#a-search-by-time-that-begins-in-a-gap).

## Held

- 3,418 lookups and 361 backward reads at three replicas and a relay, through eight kills and pauses, in a compacted topic that grew, beside Kafka's zstd transactions, of which a third aborted. No value was stale or aborted.
- 58 runs of Python's producer through the same faults, and 25 of TypeScript's and 14 of Java's through kills, pauses and refusals. Each saved a prefix, once, and `saved` and the error were true.
- Seven users' rights, in 17 requests each at a replica, a relay and an edge. No denied stream showed, nor the audit trail, even once an admin's lookup had filled the node's memory.
- A batch of 200,000 entries, trimmed and erased within; a topic's deletion and re-creation; `delete_old`; a restore; a repeat's `next_offsets` after compaction; five numbered appends that arrive in reverse.
- 400 backward readers that never read. 272 were refused, the node grew by 110 MB, and appends went on.

## Left as it is

- The keys `/` and the empty one cannot be named in a path, and get 404 `not_found`. Go finds any key. Other slashes and dots work when escaped.
- An edge answers `GET /v1/topics/T` with 503, and only after the timeout. It looks up keys.
- By reading: a search that hindsight starts early can meet a removal from before its time, and so be refused as gone. It misses nothing.
- By reading: the audit of a benchmark in slices still compares every copy that a node has on its disk, with the same checks. What a node has dropped is read through one node for each slice, where it was read through all.
  So a single node that serves the archive wrongly is caught only in its own slices, and with fewer parts than nodes may have none.

## Not tried

A bounded archive, cut links, a rolling upgrade, and clocks that leap on real processes.
