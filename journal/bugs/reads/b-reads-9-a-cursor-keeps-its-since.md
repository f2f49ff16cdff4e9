# b-reads-9 and b-reads-4: a cursor did not know when it began

2027-01-09. **Found by** an independent test of reads and jobs, on real processes.

**How it showed.** A job that stopped with its cursor at 0 handled 10 of 30 entries after a trim, with no error. One that restarted after its first batch failed as gone, at a trim from before it existed.

**Cause.** Position 0 means "what is left", and only the running worker knew as of when.

**Fix.** The leader stores the end of its applied log as `Since` in a cursor that is put at 0. Every read from that cursor carries it, by Go or HTTP. A set forward keeps it, and one back to any other index clears it.
A read from the oldest begins beyond its streams' trims, so it would never meet one. With an earlier `Since` the feed begins it before them if one may be later, and at index 0 if `delete_old` may have acted since.
A reader now gets the entries that precede an overtaking removal in its message. Otherwise a job would have stopped sooner than it did when its reads were strict.

| option (the others by reasoning) | why not |
| --- | --- |
| Always read from index 0, and judge each gap | It would walk into what was deleted or given up long ago. |
| Derive `Since` as the command is applied | Old commands must replay to the same state. |
| Keep the recent removals in the snapshot | Up to 15 MB in each. |

**Tests.** `TestARestartedJobAtZeroStopsAtWhatWasRemovedWhileItWasDown`, `TestARestartedJobPassesWhatWasGoneBeforeItExisted`, `TestHTTPPagesFromACursorKeepItsSinceAndItsStreams`. The simulator's workers compare a cursor with what they asked for, so `sim --kafka --seed 2` failed on the new field. They now hold `Since` to the rule above, but do not read with it.

**Cost.** A field in the cursor's row, and tag 211 for `ChangeCursors`. A job that retention overtakes at 0 stays stopped until its cursor is set again.

**Left.** This left jobs stuck after restarts and under `delete_old`. See [the repair, and what remains](t-go-3-jobs-stuck-as-gone.md).
A cursor from an earlier release [now gets one](t-all-1-cursors-from-the-last-release.md) at the upgrade.
