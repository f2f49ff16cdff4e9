# K50: a frame that did not link to its checkpoint crashed the replica

2027-01-09. Found by reading, in a review of [the frames' links](../../decisions/storage/frame-format.md).

**How it showed.** Every start died at an assertion, so the replica was never rebuilt.

**Cause.** Recovery checked each frame's link to the one before, but for the first. That digest is in the checkpoint's state, which the store cannot decode.

**Fix.** The replica gives recovery a function that decodes it. The first frame is then checked like the rest: beneath the floor a wrong link is damage, and the disk is lost. The state is still decoded only once.

**Test.** `TestAReplicaWhoseLogDoesNotLinkToItsCheckpointIsRebuilt`. **Cost.** None. The offline tools still survey without that digest.
