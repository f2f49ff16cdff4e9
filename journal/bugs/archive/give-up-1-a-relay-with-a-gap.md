# give-up-1: a relay with a gap counted as having nothing

2027-01-09. **Fixed.** It was suspected from reading, and then shown on real processes.

**How it showed.** The archive lost a segment that only a relay still kept, and one frame of the relay's copy was damaged. `give-up` gave up the whole segment, though the relay had its other frames. With `--relays` it offered the same.

**Cause.** A relay reported what it held only while it had no gap at all. The command also refused only if a relay had all of a loss, so one whose log began or ended inside it did not count.

**Fix.** A relay reports its span and its gaps (`wire.Held`), and the tree sums those exactly. `give-up` refuses if a running relay has any part of a loss.
The rest of a segment stays listed as missing behind a frame that cannot be repaired, so the relay also reports the next whole frame that its search has seen.

**Not chosen.** To count a relay's whole span, gaps and all, would be shorter. But a relay usually lacks what the replicas have lost, so every relay would have to be stopped first.

**Tests.** `TestWhatARelayHasIsNotGivenUpThoughItIsNotAsked/with_a_gap`, `TestTwoDisksHoldJustWhatEitherDoes`.

**Cost.** A visit carries up to 64 gaps. Further ones count as held, which can only cause a refusal. Stopping the relay ends that.
