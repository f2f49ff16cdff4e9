# t-changed-1: a disk passed its check though a file had been removed from it

2027-01-09. **Fixed.** An independent test of `member remove` found it.

**How it showed.** With no archive, one segment's file was removed from a running replica. The other two replicas were then removed, and each command said that the disk may go. After a restart a read broke off at entry 11 of 40.

**Cause.** The check read the segment through the descriptor that the process still had open.

**Fix** (`findNames`). A check ends by looking for each file that it has read in the directory. If one is gone the replica stops, and its next start repairs that from a peer. The command does not count that voter.

**Not chosen.** To close the descriptor and repair in place would lose the writes that are under way, if it is the newest segment.
To stop at any read of such a file would have the scrub close the last copies by itself, when a stray job has removed it on every machine.

**Cost.** One listing for each check. A file that another has replaced under the same name is not noticed.

**Test.** `TestACopyIsNotCalledSoundIfAnOpenFileOfItWasRemoved`.
