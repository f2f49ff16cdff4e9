# member-2: with no archive, a removal let the last good disk go

2027-01-09. **Fixed.** An independent test of changes of members found it.

**How it showed.** Three replicas had 90 MB and no archive. One byte of replica 1's copy was changed, and 3 and 2 were removed. Each command said that the disk may go. The entry could then not be read, in both of two runs.

**Cause.** The verdict on a disk looks only at the archive. What is not archived was taken to be on the voters that stay, whose scrub can need a day to find damage.
A replacement does not have this fault, since the new voter copies and checks all of that before it votes.

**Fix.** Before `member remove` changes anything, it asks the other voters to read what is not archived from their disks, at full speed. They repair what they find, while the old replica still serves, and read the repair back.
The command goes on once one copy is sound, so a dead or hung voter holds up nothing. It fails, with nothing changed, if no voter can get a whole copy.

**Not chosen.** The first plan was for the command to read or hash the log through a voter, which needs no new message. But the latest 64 MiB are served from memory, so that would not have read the disk.
A check after the removal comes too late, since no peer then talks to the old replica. For the leader to hold up each removal would also hold up the revocation of a stolen key.

**Cost.** A removal takes as long as one voter needs to read what is not archived, and loads the others' disks as much. `StatusRequest` and `Status` each gain a field. Asking for the check needs the admin right.

**Test.** `TestWithNoArchiveARemovalLeavesASoundCopy`.

## A removal that does not wait

`--no-wait` and Go's `RemoveMember` skip that check, and `status` then said that the disk may go. The check also left out the files of rows.

**Fix.** One rule now covers every removal and replacement. While any removed disk is not yet disposable, the leader checks its own, files of rows included. It releases a disk only after a check that began once that removal was committed.
The scrubber's record already lists the disposable disks, so no format changed. That record is now kept with no archive too, and the shortcut for an empty archive is gone.

**Not chosen.** Each replica could have answered by its own check, with nothing in the log. It would then read its whole disk at every start, and a relay could never answer.

**Cost.** The leader reads what is not archived once after each removal, so `member remove` takes about twice as long. A new leader begins again. Disks that are too full for a frame release nothing.
A cluster with no archive and an earlier removal does this once after its upgrade.

**Tests.** `TestStatusDoesNotLetTheLastGoodDiskGoAfterARemovalThatDidNotWait`, `TestWithNoArchiveADiskMayGoOnlyOnceAnotherCopyIsFoundSound`, `TestARemovedDiskIsKeptWhileItHasTheLastGoodCopyOfAFile`. The simulator now demands with no archive too that each removed disk is released.

The checkpoint is not read, since a running replica writes the next from memory.
