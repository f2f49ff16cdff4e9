# The checker read a frame that the plan had damaged

2027-01-05

**How it showed.** `tideline sim --mistakes --seed 331278`, at `e42393b`, broke "a replica takes for committed only what is": replica 1 committed a frame, and had "no frame there".

**Cause.** The checker was wrong. In the shrunken plan the leader had synced that frame, and both other voters had acknowledged it. The plan then damaged the leader's log, and 38 ms later the leader committed
the frame from its memory. It left the cache in the same round, so the checker read it from the leader's disk (`frameOnDisk`), and found the plan's own damage. If the damage was a misdirected block with an earlier
frame in it, the checker went back to that frame, and looped for ever.

**Fix** (`sim/undamaged.go`). The simulator keeps what a block held before it damaged it, and this one check reads that for as long as the block is unchanged since. So it still requires that the replica wrote a whole frame there, and
compares that frame with what the others commit. It now also requires that the frame belongs at that position. No replica's code changed, and no run.

**Test.** The scenario `damage-before-a-commit` failed all of its first ten seeds before, and passes. So do seed 331278 and its shrunken plan, to their ends.
