# One search by time misled the others

2027-01-09. Found at 59dc9c7f by an independent test of cleaning (cleaning-3).

**How it showed.** The log's first entry was trimmed, and someone asked `_all` for its latest time (-3). Another connection's search for time 0 then got offset 249, and not 1.

**Cause.** Searches share their progress: "before this index no visible record is as late as this time". The search for the latest time begins with one for time 0 *from the last record*.
It passed over all the others because they lay before its own start, and shared that as if their times had been too early.

**Fix.** A search that begins beyond the partition's start has no part in the shared progress. For `_all` it also goes straight to the last index. It used to read the whole log to get there,
and only the shared progress let it finish within clients' timeouts. No other search begins late.

**Test.** `TestASearchForTheLatestTimeMisleadsNoLaterSearch`. The simulator still sends no ListOffsets by time.

**Cost.** None.
