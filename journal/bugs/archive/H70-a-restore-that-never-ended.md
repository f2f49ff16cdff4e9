# H70: a restore from a state that is ahead never ended

**How it showed.** With one bit flipped in a segment's block list, `restore` printed nothing and spun. So did a second restore with no damage, if the first had given up whole segments
beyond a hole, whose block lists then no longer matched. Found by an independent test of the fix for [L63](L63-a-state-ahead-of-the-archive.md), which caused it.

**Cause.** An attempt that rejects a segment starts again with the log limited to those before it. The attempt from a state that is ahead ignored that limit, and rejected the same segment each time.

**Fix.** It heeds the limit. The log then ends before that segment, and the report names the objects, as in any other restore.

The same test saw that the new cluster archives nothing while such whole segments are in the archive ([L36](L36-an-upload-replaced-what-was-given-up.md)), and that the restore had not said so.
It now tells the operator to move those that it lists as `UNUSED`.

**Test.** `TestARestoreFromAStateThatIsAheadEndsAtADamagedBlockList`.

**Cost.** None.
