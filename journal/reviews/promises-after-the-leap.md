# The black-box check after the leap and the rule for late requests

2027-01-10. **Current.** No round showed a loss or a wrong answer, but the machine was too crowded for any verdict on deadlines.

An independent test brought [the check](../../test/promises/README.md) up to date, and ran it on f2dd0d19 and cb6df946, at a `--load` of 0.15 to 0.3.
Up to ten clusters shared five cores, and the machine's load average was 200 to 750.

## Where the check itself was wrong

- **Places that stand for a time** were taken for indexes. Merely excusing them would have left them unchecked, so a reader now goes on from each, and is judged as if it had named the time.
- **`UNKNOWN_TOPIC_ID` in `shipments`, seed 950498,** was no fault of the system. In all four cases one franz-go client had written to the parcel, which was then deleted and begun again. That gives the topic a new ID, as in Kafka,
  and franz-go 1.22.5 refuses by design to take one up. The first cure, `PurgeTopicsFromClient`, failed twice in one round with `INVALID_RECORD`: a purged producer starts again at number 0, and the log still has its old batch there.
  That is [a known cost](../bugs/kafka/L1-producer-starts-again.md), and a true refusal. The parcel's owner now takes a new client, and the manual says so.
- **Two probes read old words:** that of a quiet follow (P135), and the one that leaves out what `read` says of removed entries (P150).

## What is new

P247 to P257 state the new promises, and P11, P98, P135, P168, P174 and P208 follow the manual. The round `late` tries P241 at the HTTP door, and P247 to P249. No round tries P250 to P257.
It sends old changes of settings, cursors and erasures again through every fault and a restore, and reads back what each should have left alone. The judge now also refuses a read that ends between two pieces of a transaction.

The first version of `late` had two mistakes. It waited for the dead cluster's relay after the restore, and it expected a cut-off node to refuse a plain read at once. Such a node waits out the request's timeout first.

## Verdicts

| seed | nothing broke in |
| --- | --- |
| 90129 | cleaning, cleaning-local, restore, users, cursors, bank, topics, pieces, recreate, standby, rehearsals, survivors, rescue, twice, copies, dates, erase-past, details, last-copy, give-up |
| 992340 | signatures, points, coordinators, mix-collected, dormant-files, edges, full-archive, pipelines, scrubber |
| 468056 | refusals, pieces |
| 553090 | late |

These missed deadlines under seed 992340. Starvation is the likely cause of each, but only a quiet machine can show that.

| round | what broke | evidence |
| --- | --- | --- |
| access, consumers, gateways | P5, by pauses of up to 13 s, and in the last also P7's timeouts | The recorder itself stalled 13 to 28 times in each. |
| couriers | P18: an emptied relay still lacked 102 MB after 45 s | A replica took 25 s over the same 312 MB. The relay kept changing its source. |
| uploads | P27: one node's read of the whole log failed after 12 s without an entry | The five other reads paused twice for about 6 s meanwhile. The next read had the whole log in 4.6 s. |

The earlier break of P5 in `signatures`, seed 950498, came before any fault, among 13 stalls of the recorder. The other rounds, those of upgrades among them, were not run.

## Earlier findings that can no longer be staged

| finding | the project's test |
| --- | --- |
| kinds-2 | `TestNoGenerationOrErasureOfALostHistoryComesBack` |
| kinds-8 | `TestAnErasureAbortsOnlyTheOpenTransactionsThatHaveItsKey` |
| access-1 | `TestAnIDFitsOnlyItsOwnTopicOnAnyPage` |
| access-2 | `TestAnEdgeServesNoReadBeforeItHasHeardOfTheUsers` |
| access-3 | `TestAnAppendJustBehindItsUsersRemovalIsRefused` |
| adopter-7 | `TestANewRelayWritesOverNoOtherNodesFiles` |

**Run again on 2027-01-10,** at 4be0def7 and just after. Of the 79, 74 held, with access-1 and kinds-8 among them, and stress-1 showed its bug. kinds-2, access-2, access-3 and adopter-7 could not be staged, and their tests above exist.
Eight needed a port first. `restore` now needs `--replace`, HTTP needs `until`, a revision, a cursor's generation and a move's selection, and one script looked for a member's ID in a heartbeat's answer that no longer repeats it.
Each keeps its trigger and its verdict. [Someone else has read the ports](changed-tests.md#ports-of-the-independent-tests-cases).

## Later runs, with the load average near 700

`seeds` held under seed 553090. `uploads` (553090) and `renumbering` (673918) broke only P5, by pauses of about 6 s, while the recorder stalled too. `uploads` did not reach its restore.
`shipments` had no break, but its flood was too slow for it to reach its faults. The self-test twice ran short of material, after rejecting 31 and 28 lies, so the new lie about pieces is untried.

Of 79 earlier findings, 70 held, kinds-8 among them, and the other five in the table could not be staged. Two are known issues: stress-1 and cleaning-9. Against the stand-in for S3 of outside-4, an erasure twice did not end in 90 s, and outside-11 ran out of time. That is not traced.
