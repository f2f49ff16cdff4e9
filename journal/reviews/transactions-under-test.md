# The changes to transactions, under an independent test

**Current.** No record was lost, doubled or read early. One wrong answer after a rescue is now left only for Java, and a burst of keys no longer locks its user out.

2027-01-10. Single runs on real processes, on four cores of a crowded machine.

## What was found

| find | now |
| --- | --- |
| A commit that a forced restart kept was called fenced. | [Fixed, but for Java](../bugs/transactions/K13-a-commit-after-its-id-expired.md). |
| A burst of keys or transactional IDs could take all of a user's memory, and keep it. | [Fixed](../bugs/writes/K11-a-forgotten-key.md). |
| A plain append among the pieces takes a promised offset. | Marked as K16. To refuse it, the row must keep its promises after the decision, and every append must look there. |
| Streams is told 2^62 for topics that are not its changelogs. | Left, and listed. No record can have that offset, and the only other answer costs a warning for each record. |
| Other users' readers of the whole log wait for a large commit. | Left, and listed as K15. Each waits for one transaction at a time. By the code no setting or quota refuses a piece, but full disks can stop it. |
| librdkafka's deletion of a topic that is being published fails with `NOT_CONTROLLER`. | Left. It can be repeated, and the same deletion did not succeed at 122d1224 either. |

## What held

| test | result |
| --- | --- |
| 14 commits of 24 MB to a compacted topic, with 4 kills of the leader, 4 erasures and 507 plain appends, some of them among the pieces | HTTP readers at a replica, a relay and an edge never ended inside a transaction, and got each record once. All 493 linearizable reads had their append. |
| 32 cursors set to the end meanwhile | None lay inside a transaction. `cursor set --to-end` and `Process` ask linearizably, and so wait for the last piece. |
| Two producers that commit 75 MB each, three times | The slowest linearizable request for the log's end took 0.39 s. It was 0.07 at 122d1224. |
| Two commits that 122d1224 had half published, and one that it had left open | All three committed whole after the upgrade. The pieces that 122d1224 had published stayed readable meanwhile. |
| A forced restart while two commits were being published | Readers saw none of each, and then all of it, across the leap. |
| Quix 3.28, aiokafka 0.15 and kafka-python 3.0, exactly once, with 9 or 10 kills each | Every output once, and no program exited. |
| Flink 2.2 with pooled IDs, 9 kills and 6 restarts of the job | 20,000 outputs for 20,000 inputs. |
| Four kafkajs producers with offsets and aborts, and 5 kills | No wrong outcome. Of 2,042 transactions 9 failed and 69 took over 250 ms. At 122d1224 those were 8 and 90 of 2,215. |
| Keys with `client_ids = 100` | The 52nd was refused, the first was still known, and producers began. |

Not tried: `restore` from the archive during a commit, full disks on real processes, and kafkajs with over three nodes.

## The changed tests

- K15's, t-kafka-6's, K13's and K72's successors are at least as strict as the marked tests.
- K10b's test of a batch is narrower, since it covers only a transaction that is opened as kafkajs opens it. Its journal entry says that an unknown library is not guarded.
- P159 and the simulator now refuse every wrong offset, but accept a negative one from any producer. So only the tests of package `quirks` require that a changelog is told its offset at all.
- The simulator's check of commits excuses only an answer of "unknown", which is stricter than before.
- Its check of starvation excuses only what lies beyond a half-published transaction's first piece, and works that place out from the ledger.
