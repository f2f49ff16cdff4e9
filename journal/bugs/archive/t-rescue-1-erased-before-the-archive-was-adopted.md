# t-rescue-1: after a rescue, an erasure was called done though the archive had its bytes

2027-01-09. Found by an independent test of the rescue tools.

**How it showed.** An erasure was collected when the cluster died. The successor said `erased` at once, and if its archive was not mounted, that stayed false.

**Cause.** A seed clears the archive's ID, and the leader took "not adopted yet" for "no archive".

**Fix.** It also waits while it has an archive to adopt. `store.Scanner` has a like test, by which an unmounted archive may pass for a hole in a stand-in until the next rebuild. That was only read.

**Test.** `TestAnErasureWaitsForTheArchiveAfterARescue`. **Cost.** Such an erasure waits for the archive, as any other does.
