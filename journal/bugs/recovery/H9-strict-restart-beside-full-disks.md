# H9: under strict recovery, one restart beside two full disks stopped the log

**How it showed.** 4 and 5 had full disks, and 3 was restarted. A leader was elected about every 1.2 s, and nothing was saved.

**Cause.** Four Proven votes won first, so 3 did not count, and nothing could commit to admit it. After a long stall a candidate
looks for a wider mandate, but strict recovery switched that search off, the safe mandate by all included.

**Fix.** The search runs under strict recovery too. It can find only a mandate by all there, since `tally` refuses an unconfirmed one.

**Test.** The scenario `strict-restart-beside-full-disks`. On real processes appends resume after 1.3 s.

**Cost.** None. Beside hung disks, which cannot vote, strict recovery still waits, as it is meant to.

**Review.** An independent review saw the tests fail with the search switched off again, and the first reproducer hold.
