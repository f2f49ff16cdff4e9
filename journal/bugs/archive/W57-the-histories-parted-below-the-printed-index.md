# W57: the histories parted below the printed index

**How it showed.** A leader wrote five entries that reached no follower, and went down. The others acknowledged different entries at those indexes, and then
lost their disks. A forced restart from the old leader kept 15 entries and named 15 as the index at which the histories part, though they parted at 10. A consumer
that went back to 15, as the runbook said, kept five entries that were no longer in the log. Found by an independent test of the operator's tools.

**Cause.** The report gave the end of the kept log as that index. Only the part that the survivor knew to be committed is sure to be in both histories.

**Fix.** `LOST` gives the index at which the uncommitted tail begins. The tail is still kept, since it may have been acknowledged.

**Test.** `TestTheHistoriesPartWhereTheUncommittedTailBegins`. The tests of real processes now take the number of kept entries from the line `KEPT`.

**Cost.** Consumers may read the tail a second time. A script that took the number of kept entries from `LOST` must take it from `KEPT`.
