# A slow clock kept a lost write

2027-01-09. Found by the simulator: `--kafka` seed 897 broke steadiness, once [sealed acknowledgements](../consensus/N62-a-resume-beside-a-damaged-write.md) had reshuffled the seeds.

**How it showed.** Replica 2 is a proxy whose clock runs at a tenth of the speed, and some of whose bundles are forged. The leader's repairs are dropped.

| at, in s | |
| --- | --- |
| 28.04 | The append goes to replica 2. The leader cannot read its bundle, and so cannot answer it. It goes on saving that proxy's later writes. |
| 30.34 | The client leaves for replica 3. Its ID, which this plan lets idle for 2 s, has expired. |
| 30.93 | It is told so, after commits have paused for 0.55 s over dropped repairs. Its three seconds end at 31.04. |

**The cause.** The proxy timed the lost write by its own clock alone, so its timeout of 0.6 s took six. A client stops waiting for a proxy after a second, or after four times the latency that it reports.
But that report includes the age of the proxy's oldest lost write, here over 0.5 s by its clock. So one loss lengthened the wait for the next, to 2.3 s.

**The fix.** Each result says how long its write spent at the leader. If that is over twice as long as the write was away by the proxy's clock, the difference is added to the age of the writes that it overtook.
Flights that overlap count once. Between sound clocks this never acts. The seed passes, and the traces of seeds 1 to 6 are unchanged, with and without `--kafka`.

| considered, and not built | why not |
| --- | --- |
| Cap the client's patience | Clients would move and send again in every deep overload. |
| Move the proxy's whole clock forward | A write that was sent a moment ago would be charged with all of another's wait. |

**The test.** `TestALostWriteIsGivenUpOnTimeThoughTheClockIsSlow` wants "unknown" after 0.6 to 0.9 s. Without the fix, clocks that are 3, 10 and 100 times as slow take 2.1, 6.4 and 35 s.
That is better evidence than the seed, whose run now differs from before the append that failed.

**The cost.** No format or protocol changes. A proxy cannot tell its own slow clock from a leader's fast one. Under such a leader, a write that others overtake can be called unknown early, which is still a true answer.
Writes that are answered in order are not affected (`TestALeadersFastClockCostsNoWriteThatIsAnsweredInOrder`).

**What is left.** A proxy that gets no results learns nothing of its clock, and only the client's rule helps. So the known issue about slow clocks stays.

**A wrong guess.** The leader's queue stood at up to a second, so this first looked like the light writer in an overload. But the first try never reached that queue.
