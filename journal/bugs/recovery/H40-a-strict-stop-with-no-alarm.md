# H40: the alarm for a stop of strict recovery was missing, or came too soon

2027-01-05

**How it showed.** `tideline sim --mistakes --seed 600256`. Two replicas had strict recovery. The third lacked it, and was emptied as the runbook says for two frames under one mark.
It then refused their logs, as in [L21](L21-old-disk-beside-a-damaged-holder.md), and nobody was elected. No replica said why, so the operator had no step to follow.

An independent review found the opposite too. An emptied replica with the setting raised that alarm with nobody in reach, and so sent the operator to turn strict recovery off while the holders were only down.

**Cause.** Only the Lost replica knows why it refuses, and it raised `recovery.forgotten-entries` only if it had the setting itself. And it waited for the voters in its own log, of which an empty log lists none.

**Fix** (`raft/forgotten.go`). A replica that lacks the setting, or a log, raises the alarm once the intact replicas in touch are a majority and it refuses them all. Without the setting it first waits about 4 s,
by when they would have resumed unconfirmed if they could.

**Tests.** `TestALostReplicaSaysWhyItStopsAStrictMajority` and `TestAnEmptiedReplicaThatHearsNobodyCallsNoEntriesForgotten`. Both failed before, and so did the seed.

**Cost.** None: only a warning changes. The stop itself is L21, and stays open.

**Review.** An independent review saw both tests fail with the fix undone. By reading, an emptied replica can still raise the alarm while a holder is only down: of five it waits for three, and it counts a learner among them.
It has no log to tell it who the voters are. So the runbook now says to start any voter that is down first.
