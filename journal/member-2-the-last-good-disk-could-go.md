# member-2: with no archive, a removal let the last good disk go

2027-01-09. **Fixed for `member remove`, and open for a removal that does not wait.** An independent test of changes of members found it.

**How it showed.** Three replicas had 90 MB and no archive. One byte of replica 1's copy was changed, and 3 and 2 were removed. Each command said that the disk may go. The entry could then not be read, in both of two runs.

**Cause.** The verdict on a disk looks only at the archive. What is not archived was taken to be on the voters that stay, whose scrub can need a day to find damage.
A replacement does not have this fault, since the new voter copies and checks all of that before it votes.

**Fix.** Before `member remove` changes anything, it asks the other voters to read what is not archived from their disks, at full speed. They repair what they find, while the old replica still serves, and read the repair back.
The command goes on once one copy is sound, so a dead or hung voter holds up nothing. It fails, with nothing changed, if no voter can get a whole copy.

**Not chosen.** The first plan was for the command to read or hash the log through a voter, which needs no new message. But the latest 64 MiB are served from memory, so that would not have read the disk.
A check after the removal comes too late, since no peer then talks to the old replica. For the leader to hold up each removal would also hold up the revocation of a stolen key.

**Cost.** A removal takes as long as one voter needs to read what is not archived, and loads the others' disks as much. `StatusRequest` and `Status` each gain a field. Asking for the check needs the admin right.

**Test.** `TestWithNoArchiveARemovalLeavesASoundCopy`. The simulator does not ask for the check.

## Still open

`--no-wait` and Go's `RemoveMember` skip the check, and `status` then says that the disk may go. `TestStatusDoesNotLetTheLastGoodDiskGoAfterARemovalThatDidNotWait` shows it.
The log would have to record each check for `status` to know of it. That was not tried.

The check reads segments. It does not read the files of rows or the checkpoint, though it waits for any file of rows that is known to be missing.
