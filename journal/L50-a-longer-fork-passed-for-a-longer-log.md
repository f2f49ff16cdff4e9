# L50: the longer side of a fork passed for a survivor that had only gone further

2027-01-05

**How it showed.** In story 701888. The log had forked, and each side had then elected a leader for the same term. Given survivors of both, `force-restart` kept the shorter side, and said nothing of the other's 80 committed entries.

**Cause.** A survivor whose last committed mark was later than the log's end was not compared with the log at all.

**Fix** (`checkPassesThrough`). It must also pass through the log's last committed mark. Otherwise the two are refused as a fork.

**Test.** That story, which fails without it.

**Cost.** None.
