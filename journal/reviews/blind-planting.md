# Thirty bugs, planted blind

**Problem.** Every bug in the catalogue is caught, but its author could see the simulator, and improved the draws until it was. That says
little about the next real bug. The last blind measure was 11 of 33, and the aim was 27 of 30.

**Method.** An independent review read only the production code that is new since c9658bc, and committed 30 bugs ("Plant thirty bugs
blind", 9879077b) before it opened the simulator or the catalogue. Then:

    go run ./internal/sim/mutants -aside 0 -limit 60 blind

## The measure, before anything was changed

| sweep | caught of 30 |
| --- | ---: |
| **seeds 1 to 60** | **11** |
| seeds 1 to 300 | 15 |
| seeds 1 to 60, with `--kafka` for the ten bugs that need its clients | 18 |
| the same, to 300 | 22 |

So the aim was missed on every reading. The plain sweep has no producers, topics' settings, cursors or transactions, and the catalogue
hunts such bugs with `--kafka`. CI's limit is 6,000 seeds, which was not tried.

A seed costs two core-seconds, so some runs planted several bugs at once, and split the group when a seed failed. That covers all runs
beyond seed 60 or with `--kafka`, and eight of those ten bugs on plain seeds 1 to 60. The ten were not taken further on plain seeds. Each catch was seen with its
bug alone, on a seed that passes without it. One bug might hide another in a group, so those counts could be a little low.

Seven were in the catalogue already, and have been dropped: `retry-after-later-writes` (seed 86), `stamp-of-its-own-start`,
`row-condition-by-applied-offset`, `produce-row-planned-at-zero`, `purges-one-more`, `trimmed-below-its-size` and `move-ignores-generation`.
Four are milder forms of `fanout-unmerged`, `relay-read-unconfirmed`, `erased-entry-collected` and `set-keeps-generation`. All eleven are among the 22.
Of the 19 that were new, 6 were caught in the first row, and 11 in the last.

## What was blind, and what closed it

"Before" and "after" are the first seed that caught the bug, and a dash is none in 300.

| bug | why it was missed | change | before | after |
| --- | --- | --- | ---: | ---: |
| `found-object-is-not-synced` | The archive was S3, whose `Sync` does nothing. | A failed `Put` leaves its object unsynced, and the log may not record such a segment. | - | 3 |
| `state-goes-up-without-later-files` | The files follow soon, so only a restore in between would fail. | Each archived state's files are looked for as it is recorded. | - | 37 |
| `shortest-archive-terms-win` | Voters had the same terms, or none. | One may keep twice as much. | - | 7 |
| `resume-counts-lost-disks` | The operator named only the runs that the replicas proposed. | `resume with`, which names an emptied replica too. | - | 2 |
| `heir-of-a-replaced-run-counts` | It takes two machines, and a sighting usually accuses the old one. 300 seeds of `--mistakes` and raft's own tests missed it too. | An opening for `--mistakes`, and an area of the catalogue that is hunted there. | - | 52 |
| `empty-value-is-a-tombstone` | No client wrote an empty value. | The trimmer does, under keys of their own. | - | 10 |
| `first-staged-offset-wins` | No transaction staged an offset twice. | One in four does. | - | 5 |
| `trim-outlives-its-policy` | A job's result was at most 100 ms late. | A fault holds one kind of job's results for seconds, and a user shortens a retention and takes that back. | - | 18 |
| `search-is-dated-at-its-end` | The same, and a reader had to ask while the row was stale. | That fault, and each node's rows are compared with the log at each turn. | 195 | 91 |
| `shelf-is-not-asked-for-again` | Few seeds have an edge, a lasting reader on it, and a break. | A story with all three. | 127 | 12 |
| `replaced-manifest-loses-its-barrier` | It showed only in a rehearsal at the right instant. | No frame may be written before its term is saved; handovers on slow disks. | 245 | 35 |
| a refused flush counts as written | No second flush was in flight. | A story that refuses flushes on slow disks. It catches the bug in 7 of its 8 seeds. | 86 | 42 |
| `snapshot-omits-ends-epoch` | It needed a restart in mid-publication, and then that replica to lead. | The log is applied twice, once through two dozen snapshots, and the states must agree. | 33 | 7 |

The last check knows nothing of transactions, so it covers any field that a later change forgets. The held jobs are general too.
The stories are not: each was written for its bug, and says little about the next blind planting.

The new stories are *epilogues* (`plan/epilogues.go`). They follow a seed's rounds of faults, so they leave those as they were.

## What did not work

- One early seed says little about how often a bug is caught. After other changes had reshuffled the seeds, `later-end-is-not-rearmed` went from seed 4 to 91,
  `new-sweep-forgets-the-unread` from 18 to 140, `failed-scrub-counts-as-read` from 46 to 146, and `collection-heeds-only-the-last-erasure` from 1 to
  none in 150. So the first count had luck in it. Most drawn erasures turned out to be empty or already trimmed, so the writer now erases
  two fresh entries (seed 1). An archive that is away while a disk leaves brought the failed scrub to 16, and did nothing for the forgotten range.
- Holding the searches for rows helps little. The story catches its bug in 2 of 26 seeds, and one of those two caught it without the story. A search must span a load and a
  turn, on a node that has a reader of that stream.
- The resume story was first drawn in one strict seed of twelve, whatever the membership had become. That was two seeds in 100, and neither caught
  the bug. With unchanged members it catches it in 8 of 8.
- The bugs were expected to survive for want of rare timing. Five of the eight survivors were, by a reading of the simulator, beyond any number of seeds,
  because the simulator's archive, operator or clients never did the thing. Listing what each interface allows, and what the model does with it, would find more of those than a longer sweep.

The new checks found no bug in the product. The planting found one in the simulator: the check of users was deferred, so it ran while another
check's failure was unwinding, and could report itself in that one's place.
