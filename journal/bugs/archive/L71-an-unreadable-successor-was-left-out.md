# L71: a restore by an ancestor's ID said nothing of a successor that could not be read

2027-01-06. Fixed. `e42393b` has it as part of [L64](L64-a-restore-from-an-ancestors-id.md).

**How it showed.** An independent test of [H73's fix](../storage/H73-a-bad-sector-in-a-state.md) found it on real processes. Reads of the successor's objects gave EIO. `restore` with the ancestor's ID kept 231 of about 570 entries, and exited with 0, in 3 runs of 3.

**Cause.** H73's fix turned that error into a damaged state. The look for successors passed over a cluster whose lineage neither a state nor a segment gave.

**Fix** (`findSuccessors` in `rescue/successors.go`). Such a cluster is reported as `DAMAGE`, if it has a damaged state.

**Test.** `TestASuccessorWhoseObjectsCannotBeReadIsNotLeftOutInSilence` fails without the fix. The finder's case now exits with 1. Nobody else has tried to break this fix.

**Cost.** A rescue needs `--despite-damage` if an unrelated cluster in the same archive is so damaged.
