# operator-5: no key could be erased from a stream that has a given-up part

**Found by** an independent test of the operator's tools. After one archived segment was lost and given up, `erase --key` failed at every try, and the key was still served.

**Cause.** The search for the key is a read from the oldest entry, and every read fails at a loss.

**Fix.** That read alone sets `SkipGivenUp`, by Go and by HTTP. It goes by views, where a batch in a given-up span, a collected loss and a hole in a stand-in all become gaps.
A hole counts only if its rebuild met no damage but what was given up. Otherwise the key might come back with a mended object, after the erasure had said that it was gone. So stand-ins are made anew after a `give-up`.

The client could not do this by resuming after the error: the sound batches ahead of the loss in the same message are not delivered.

**Test.** `TestASearchForAKeyPassesWhatWasGivenUpAndMissesNothingElse`, before and after a collection.

**Cost.** A flag in the request.
