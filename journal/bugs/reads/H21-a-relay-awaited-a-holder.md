# H21: a relay of a sole voter raised a false alarm

**How it showed.** In an independent review, a relay that had just joined a cluster of one logged `recovery.awaiting-holder`. It went on serving.

**Cause.** The alarm is for a replica that has a majority in touch, has had no service from a leader, and whose log ends at a snapshot. A relay
gets no pulses, so it never has a majority in touch, unless a majority is one. It then met all three until the next frame came.

**Fix.** A relay elects nobody, so it does not raise that alarm.

**Test.** `TestARelayOfASoleVoterAwaitsNoHolder`, which failed before. The case was not run again on real processes.

**Cost.** None.
