# stress-2: a full follower never frees room

2027-01-09. **Open.** Found by an independent test of limits and overload, on real processes.

**How it showed.** With segments of 2 MiB and appends of up to 8, the archive was away until the disks were full. Once it was back, one follower stayed full and behind in 10 of 43 rounds, each a new cluster's first filling. With appends of 64 KB: 0 of 25.

**Cause,** from reading. A follower takes a frame if its segment has a file, however small. The frame overruns the file and waits for room, and the checkpoint that would free some waits behind it. Only a relay asks `HasRoomFor`.

**To try.** No fix has been built. Have followers ask that too.

**Test.** None yet. In about 20 set-ups in virtual time the follower always dropped segments. Some left it full and behind, but its disk may just have been too small.
