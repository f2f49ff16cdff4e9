# Fresh seeds after N70's fix

2027-01-10. **8,251 ran with the fix, which is short of the 20,000 that the rule of commits should have.** The machine was shared. None lost an acknowledged entry without an excuse, forked the log or gave a stale read.
The four modes took turns, but for the last row.

| code | seeds | failed |
| --- | --- | --- |
| 1deff116, before the fix | 2,932 | 1: [revert-2](revert-2-rows-on-a-replaced-disk.md), a false alarm |
| two drafts of the fix | 624 | 1: a new, empty disk's first manifest was not exempt, so a power cut could put it in doubt |
| the fix, before and as it was merged (c1db8632) | 2,758 | 1 |
| b2d66cfe | 3,025 | 6 |
| 618156e8 | 2,068 | 9 |
| 618156e8, with mistakes | 400 | none |

A soak does not count excuses, so they are known only for the last row. 8 of its 400 runs had an excused loss, all by a rollback with strict recovery off or after a resume. None was by a revert with memory. Before the fix that was 36 of 1,500.

## The 16 failures, which are open

| ID | seeds | what is known |
| --- | --- | --- |
| seeds-11 | `--rescues` 152869141742 at c1db8632; 845258726786 and 207414297830 at 618156e8 | One writer is told of no saved append for 5 s after all is healed, though the log commits. All three have sites 75 ms apart. In the first its appends go through proxies, take 0.5 to 0.8 s, and are saved after their callers gave up. In the second it is told six times that its ID is retired. The third was not traced. |
| seeds-12 | `--kafka` 207414298437 at 618156e8 | **Fixed.** The log ended in an event of the audit trail, and an edge dropped the empty message which tells a reader of the whole log that it has passed one. No entry was withheld. |
| seeds-13 | 12 with `--kafka`, such as 5335861561 at b2d66cfe and 845258727233 at 618156e8 | A frame lacks an event that the check wants in the audit trail. In the three that were replayed it is `transaction.abort`. Closed: [the check was wrong](../../reviews/the-trail-and-listeners-under-test.md). |
