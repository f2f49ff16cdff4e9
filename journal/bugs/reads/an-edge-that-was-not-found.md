# A read at a named edge hung if it began during an outage

**Found by** the black-box check: in `edges`, seed 341702, eleven follows that began during a power cut had nothing 110 s later.

**Cause.** A client is told of no edge, so it looks for the address when a read names one. It looked once, for a second. A follow has no timeout, and waited for ever for a node that it could not dial.

**Fix.** It looks again while the read is opening, after 1 s, 2 s and then every 4. **Test:** `TestAFollowFindsAnEdgeThatWasAwayWhenItBegan`.

**Cost.** A follow that names an edge which does not exist asks every node for its status every 4 s.
