# K4: a forced restart did not try the spare checkpoint

2027-01-09. Found by reading [the journal](../../decisions/archive/disaster-recovery.md).

**How it showed.** A lone survivor under `delete_old`, with one bad bit in its checkpoint, could only have its entries set aside.

**Cause.** The manifest has the length and checksum of the present checkpoint alone, so nothing read the other file.

**Fix** (`mendCheckpoint`). A state begins with its own CRC, so a running sum finds its end. Both files are tried, since the present one begins with an earlier state too if changes were added to it.
The linked frames from there are applied up to the manifest's mark, and the disk is surveyed again with that state. To start the rescue from the older state itself would have needed a case in every check that goes by the mark.

A frame in doubt or of another cluster ends the try. So does a state at the mark itself, which may be a predecessor's from before its seed.

**Test.** `TestALoneSurvivorsSpareCheckpointStandsIn`.

**Cost.** None in formats. The sum is taken a byte at a time, only after such damage. **Limit.** The frames between the two checkpoints must still be on the disk.
