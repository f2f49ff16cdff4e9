# stress-2: a full follower never freed room

**Found by** an independent test of limits and overload, on real processes.

**How it showed.** With segments of 2 MiB and appends of up to 8, the archive was away until the disks were full. Once it was back, one follower stayed full and behind in 10 of 43 rounds, each a new cluster's first filling. With appends of 64 KB: 0 of 25.

**Cause.** A follower took a frame if its segment had a file, however small. The frame overran the file and waited for room, and the checkpoint that would free some waited behind it. Only a relay asked `HasRoomFor`.

**Fix.** Followers ask it too. By reading, three things in it were unsafe for a voter, and were changed without tests of their own:

- It shared one mark with the widening that a leader asks for, so either could hide the other. It now has its own, and goes first.
- It asked for a whole file more than the frame needs. A full disk now asks for no more than that frame, since a leader may have counted on just so much.
- It lasted until the frame came. A follower's frame may be replaced, so a new term forgets it.

**Test.** `TestAFullFollowerIsCuredThoughAnAppendOverranItsFile`. Some 20 earlier set-ups had not shown it. It takes a frame that is larger than all the segments before the follower's saved checkpoint, so the test's follower has none. On real processes 0 of 23 rounds now stayed full.

**Cost.** A follower that is short of room, and whose file is not yet widened, is sent such a frame twice.
