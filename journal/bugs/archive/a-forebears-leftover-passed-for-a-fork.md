# A forebear's leftover passed for a fork

2027-01-09. Found by rescue story 2002518, once [restore points after a loss](../../decisions/archive/how-far-a-restore-reaches.md) had changed its course.

**How it showed.** A forced restart was refused with "the log has forked", though nothing had been reverted.

**Cause.** An earlier rescue had set aside the dead cluster's frames beyond damage. The new cluster ended that segment sooner, so one of them stayed in the file behind the segment's last frame.
When that last frame rotted, the scan went on to the leftover, and took it for a commit of this replica's that the seed lacked.

**Fix** (`committedMark` in `rescue/samelog.go`). A frame of another cluster counts for nothing behind a later term of the replica's own. Frames of its own cluster count as before, since they may show a true fork.

**Test.** That story, which is among the usual ones. **Cost.** None.

After it, 725 fresh stories under the default passed, from 5000000, 5001000, 5002000 and 5003000 on. That is too few to show anything at the known rate of one failure in 2,000.
