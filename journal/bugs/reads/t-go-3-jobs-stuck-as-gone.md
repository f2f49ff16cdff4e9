# t-go-3 and t-go-4: jobs were stuck as gone though they had lost nothing

2027-01-09. **Found by** an independent test of the Go client and HTTP. Both came from [a cursor's `Since`](b-reads-9-a-cursor-keeps-its-since.md).

**How it showed.** A cursor got 410 for a trim from before it existed, after another stream's trim and a rolling restart. One at 0 got it once `delete_old` took other streams' entries, or the nodes restarted.

**Cause.** `Since` outlasted the memory by which it was judged. And after any expiry the read began at index 0.

**Fix.** A command that puts a cursor at 0 has an outset: where the log ended, and how much had expired. From the first outset on, snapshots keep the outsets and the recent removals.
A read from the oldest begins at index 0 only if its streams have a pointer between the floor of its outset and the present one.

| option (by reasoning) | why not |
| --- | --- |
| The last trim's position in each row | Replicas that upgrade from different checkpoints would hold different rows, unless trims and erasures got new tags. |
| The oldest kept index in the cursor | The state knows the oldest segment, but not its first index. |

**The first draft skipped in silence.** It passed the finder's scripts, but not the half of the new test that wants 410. An expired stream's index collapses to one pointer at position 0, which lies below every floor.
So the snapshot also keeps the floor at each stream's last collapse.

**Tests.** `TestARestartedNodeStopsACursorAtOnlyWhatItLost`, `TestDeleteOldStopsACursorAtZeroOnlyForItsOwnEntries`. The simulator's workers do not read with a `Since`.

**Cost.** Fields in tag 211 and state 6. Once a log has had such a cursor, its snapshots name up to 131,072 trimmed streams and as many expired ones, and a freeze copies up to half of those. That was not timed.

**Left,** by reasoning. Each of these says "gone" when in doubt.

- Over 65,536 streams were trimmed or expired since the cursor began, or there were over 4,096 erasures.
- A removal was in flight as the log's very first outset was planned, and the node has restarted.
- `delete_old` acts again while the cursor is at 0, and it reads a prefix or a shard of very many streams, or the log had packs when it was set, or its stream's index was packed or collapsed late.

## b-reads-4: a read with no cursor

A log with no cursor had no outset, so a restart lost its removals, and a default read that went on across it could fail. The leader now logs an outset as soon as the log has had any removal (`FirstOutset`).
`TestANewJobPassesAnOlderRemovalThoughTheNodesRestart` was marked. The cost above now falls on every log that has removals. The first draft waited for the periodic chores, and missed a second trim that came before them.

**A prefix or shard under `delete_old`** was stopped by any stream's loss, since the whole log's index has no names, and the segments are gone.
Such a read now lists the streams that it takes, and is judged by their indexes, as one that names them is. `TestDeleteOldStopsAPrefixAtZeroOnlyForItsOwnEntries` is no longer marked, and also wants 410 for a prefix that did lose an entry.
That costs a pass over the names, on the replica's thread, for a read that would otherwise have failed. It was not timed.

**Still open** beyond 16,384 rows or 1,024 streams taken, or once rows are in files: `TestDeleteOldStopsAPrefixOfManyStreamsOnlyForItsOwnEntries`, marked. There can be millions, so it needs a job that goes through them in steps. That was not built.

Named streams are open too, once the log has packs. A random run with `delete_old` and 18 erasures in 100 s had 126 needless refusals in about 1,200 reads, 87 of them by name, and no skip. Before these fixes it had 134. Without `delete_old` it had none.
Untried: an outset need not count packs that have all expired. A wrong bound there would skip in silence.

## 2027-01-10: an inquiry

A prefix or shard of any number of streams is now judged by their own indexes. The other cases above still stop, and say that the node cannot tell. See [the decision](../../decisions/reads/an-inquiry-before-gone.md).
