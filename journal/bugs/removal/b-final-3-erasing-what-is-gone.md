# b-final-3: to erase what is already gone stops a new job

2027-01-09. Fixed. Found by an independent random test of cursors, on real processes. It is older than [the outsets](../reads/t-go-3-jobs-stuck-as-gone.md).

**How it shows.** An entry is erased, a cursor is set to 0, and the erasure is repeated. The cursor's read gets 410, though it has lost nothing: 3 of 3 times, and 0 of 3 without the repeat. An erasure of a trimmed entry does the same.

**Cause,** from reading. `noteErasure` keeps the ranges that were asked for, whether or not they still held anything.

**Fix.** A remembered erasure leaves out what earlier ones are known to have taken. It also keeps the stream's last trim, and does not count below that for a read that began later. Snapshots keep up to eight ranges of each erasure, where they kept one that enclosed them all.

**A wrong guess.** Simply to leave out what lies below the stream's start, as was first proposed, could skip in silence. An entry that is both trimmed and erased can be reported as erased, and an older job would then find no erasure to blame.

**Test.** `TestToEraseWhatIsGoneStopsNoNewJob`, which has such an older job too.

**Cost.** A few bytes for each of up to 4,096 erasures in state 6, and a pass over them for each new one.

**Left.** In doubt the answer is still "gone": if the first erasure is 4,096 back. [A later fix](../reads/t-changed-3-a-hull-after-a-restart.md) covers restarts.
