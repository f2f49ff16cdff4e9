# t-ops-1: two removals at once took every good copy

2027-01-09. **Fixed.** An independent test of the operator's tools found it.

**How it showed.** Three voters had no archive. Replica 3 was slow, and had damage that it had not noticed. `member remove 1` and `member remove 2` ran together, and both replicas left.
A read then stopped at about entry 560 of 1,011, in three of three runs. The commands did say to keep the disks.

**Cause.** A removal [waits for one other voter's copy](member-2-the-last-good-disk-could-go.md) to be found sound. Each command's witness was the replica that the other removed, and nothing tied the request to that check.

**Fix.** `MemberRequest` names its witness. The leader refuses the removal unless that replica votes in its latest membership, and the client then waits for another voter. A removal that is done needs no witness, so retries still succeed.
In Go the check is now the option `CheckOtherCopies` of `RemoveMember`. `AwaitOtherCopy`, which was never released, is gone, since two calls cannot be tied together.

A replacement needs no witness: the new voter has copied and checked all that is not archived before the old one leaves.

**Not chosen.** The first hope was a fix in the client alone. To look at the members again just before the request only narrows the race. To wait for every voter lets a dead one hold up a removal.
To wait for a majority of the others fails when four of five are removed at once.

**Cost.** A removal that loses its witness checks the disks again. The witness shares a number with the request's flag, so a request with none has the bytes that it had.

**Tests.** `TestTwoRemovalsCannotEachRestOnTheOthersCopy`, `TestARemovalWhoseWitnessIsRemovedFirstWaitsForAnother`. The simulator's operator names no witness.
