# seeds-1728: erased bytes stay in a later segment

2027-01-09. **Open. No fix was tried.** Found by the simulator, at seed 1728 with `--kafka`, at d93ecbac.

An erasure ends once the segments before 66 have been collected. Replica 1's segment 70 still has an erased value.
Four seconds earlier the plan had misdirected blocks into that replica's log. We guess that one of those holds the value, and that no repair overwrote it. That is not confirmed.

`TestAnErasureLeavesNoBytesInALaterSegment` runs the seed, and is marked. **The fixed sweep leaves the seed out, which eases a check.**
