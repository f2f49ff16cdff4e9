# L67: a new replica passed over damage while its peers were silent

2027-01-06. Fixed. No release had this form of it.

**How it showed.** An independent test of [H67's fix](H67-damage-that-no-peer-could-mend.md) found it on real processes. The holder of a segment whose object had rotted was down for 12 s during its own replacement.
The new replica passed that segment over, and the holder was then retired. That is [L62](../archive/L62-new-replicas-passed-over-a-damaged-object.md) again, in 3 runs of 3. In one, 18,641 of 20,000 entries could be read.

**Cause.** H67's fix took a fill that had failed five times for proof that no peer had the part. The fill asks only the peers that are in touch.

**Fix** (`upkeep/passing.go`). A later search does not give up on a silent peer for a segment that some peer was seen to have. H67's fix was first made to wait for every member's answer, and was then [undone](../archive/L68-one-lost-frame-excused-a-segment.md).

**Test.** `TestANewReplicaPassesOverNoDamageWhileItsPeersAreSilent` fails without the fix. The finder's case now reads all 20,000, and those of L62 and H66 still pass.

**Cost.** A replica that has seen a holder, and then hears nothing from some member, reads back the rest even if the holder has since dropped it.
