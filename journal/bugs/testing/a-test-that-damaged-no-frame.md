# A test that damaged no frame

2027-01-09. CI refused a commit for `TestWhatARelayHasIsNotGivenUpThoughItIsNotAsked/with_a_gap`, under the race detector: "gave up
waiting until the relay has a gap".

**Cause.** The test was wrong. It wrote over byte 100,000 of the relay's segment 0, and expected an entry there. But the harness
adds users first, and a change of users [seals its segment a second later](../archive/K33-a-restore-undoes-removals.md). If the append began after that
second, segment 0 held only five small frames, 20,480 bytes. The write fell beyond the last, so the relay had no damage to find.
With four copies of the test on six cores, under the race detector, that happened in all four.

**Wrong guesses.** That the relay's scrub had missed the damage, or that a replica had mended it. The size of the file ruled out both.

**Fix.** The test spoils the header of the second frame, which is there however early the segment is sealed. The relay then has whole frames
on both sides of its gap. What the test requires of `give-up` is the same.

Two more kinds of luck were in it, though neither was seen to fail it:

- `give-up --relays` gives each node a second to answer. The test asks again if the command says that the relay did not.
- The archive's scrubber rests for 50 s between passes, and the test had one bound of two minutes for all its waits. Those from the damage on now have their own.

A third did fail it, in 1 of 32 later runs: the 12 MB that it appends first took over the command's default 10 s. That step now has two minutes, as have the larger ones in `test/disposal_test.go`.

The product is unchanged, so this costs nothing.
