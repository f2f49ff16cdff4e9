# H39: a long append deposes a sound leader

2027-01-05. **Open.**

**How it showed.** In the round `long`, at `e42393b` with seed 12001. Every replica's link carried 100 Mbit/s, and the only load was one append of 7 MB.
About 1.8 s after it was sent, three followers found that the leader saved writes much more slowly than another could. It stepped down, and dropped that frame.
The append ended as unknown, which was true, and the next three were saved. That breaks P82. Nothing was lost.

Two other rounds shared the six cores, but the recorder did not stall. With the cores to itself, the round held under the same seed.

**Cause.** Not known. A follower spares the leader only while parts of the message keep arriving within a pulse of each other, and while it loses its race (`raft/race.go`).
A wait for a processor could end either. No fix was tried.

**Test.** `TestALongAppendDeposesNoLeaderWhoseLinkIsAsGoodAsAny`, which is expected to fail now and then.
