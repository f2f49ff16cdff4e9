# t-all-1: a cursor from 0.1.0 at 0 skipped removed entries

2027-01-09. Found by an independent test of every promise, across an upgrade of real processes.

**How it showed.** A stream was trimmed after the upgrade, and a read from an older cursor at 0 gave one of four entries, with no error. Another such cursor got 410 after its first move, for a trim from before it existed.

**Cause.** Only a cursor that this release had put at 0 had [a `Since`](b-reads-9-a-cursor-keeps-its-since.md).

**Fix.** Each leader goes through the cursors, and logs a `Since` for any at 0 that has none (`DateOldCursors`). To derive it as the old state is loaded would not do, since replicas upgrade from different checkpoints.

**Test.** `TestCursorsThatAnEarlierReleaseLeftAtZeroGetASince`.

**Cost.** One look at each cursor in each term, 1,024 in a round.

**Left.** What was removed before a cursor is dated counts as gone before it existed, since the old state does not say when that was. A round dates at most 64.
The same test found that an append brings back a topic which 0.1.0 deleted. Programs may rely on that, so it stays, and topics.md says so.
