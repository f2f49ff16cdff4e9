# H7: in an overload a proxy that lost writes looked the fastest

2027-01-05

**How it showed.** `--kafka --seed 1805` at `86014b4`, on steadiness. Sound nodes took 1.4 to 3 s over a write. A client sent
its append three times through a follower whose links flapped, which answered "unknown" each time.

**Cause.** A client moves only to a node that is much faster. The latency of a node that loses writes is its timeout, 0.6 s.

**Fix.** A client leaves a node that has lost its write, is saving none and says that its link loses packets, for any that is saving.

**Test.** The script `lossy_node` in internal/core/caller. The seed passes, but it is an overload that leaves little of the 3 s to
spare, so it is not kept as a scenario. That was tried again later: the shrunken plan passed under its own seed and failed under two of ten others, both with the
fix and without it. Nine hand-written plans, with slow disks and a flapping follower, could not tell the two apart either.

**Cost.** None.
