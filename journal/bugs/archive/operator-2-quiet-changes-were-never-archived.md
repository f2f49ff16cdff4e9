# operator-2: on a quiet log, changes that are no entries were never archived

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** With `segment_seconds = 2`, a trim, a deletion, a close, a new topic, a group's offsets and a cursor's move were 30 s old, and `status` gave no lag. A restore undid all six.

**Cause.** [Only entries started the clock](../../decisions/archive/sealing-by-age.md), so that the record of an upload would not call for the next. The simulator's check had the same blind spot.

**Fix** (`upkeep/reach.go`, `hasChange`). Every command counts, but for a list of those that follow from upkeep or that a restored cluster makes anew. The list is of exceptions so that a new command is archived
unless someone says otherwise. A restarted replica also takes its last segment to have changes even if the log has no entry, since it may have users and topics.

**Tests.** `TestAChangeThatIsNoEntryReachesTheArchive`. The simulator now requires that every command which a client asked for is archived, by a list of its own.
That check is weak: the bug, when planted, was not caught in four minutes on four busy cores, probably since a run nearly always ends with an append. So it is not among the planted bugs.

**Cost.** An idle consumer that commits or renews a lease makes a segment every `segment_seconds`, as a trickle of entries does.
