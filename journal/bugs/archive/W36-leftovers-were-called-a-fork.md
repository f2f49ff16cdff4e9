# W36: leftovers in a part that was given up were called a fork

2027-01-05

**How it showed.** In story 801459, in which nothing was reverted. `force-restart` refused two sound survivors as the two sides of a fork.

**Cause.** One had a deposed leader's frame in a part that was given up, where nothing ever replaces it. With its checkpoint lost, it took the frame for committed.

**Fix** (`checkPassesThrough`). Of the marks before a survivor's last, those in a part that the log has given up are not compared. Frames there already were not.

**Test.** That story, which fails without it.

**Cost.** None.

## What is left

If such a leftover is the last committed frame on a disk, that disk is still refused, and must be left out. `TestADiskThatEndsInALeftoverIsNotCalledAFork` shows it, and is expected to fail.
That disk has lost its checkpoints, restarted, and lost its later segments. No fix was tried: to pass over that mark would also pass over a true fork whose last committed frame lies in such a part.

## The last mark too

A leftover and a fork that ends in such a part look the same, so neither verdict is right. `force-restart` now goes on, and lists the disk as `DOUBTED`. Nothing of that part is kept either way. `found` is what would write over
the frame, so it says that it cannot be compared, and needs `--trust-unchecked` as for any such frame. The marks before and after the part are still compared, so a longer fork is still refused.
`TestADiskThatEndsInALeftoverIsNotCalledAFork` is now an ordinary test, and checks both reports.
