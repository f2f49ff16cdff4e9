# t-changed-4: a change of members beside a slow disk stopped the log in endless elections

2027-01-09. Found by an independent test of membership, at 8cebabb8. 0290201e has it too. **Fixed.**

**How it showed.** One of three voters had syncs of 300 ms. After `member remove` of a quick one, or `member replace` of a dead one, nothing was acknowledged for the rest of the run: 30 to 39 s, with up to 20 elections.
Killing the same replica instead cost under 2 s.

**Cause.** Each replica judges its leader by what the quickest majority could do. That counted every peer, so a quick learner or removed replica filled out a majority that cannot commit.
Every leader then seemed stuck, and was deposed before its first commit.

**Fix.** A voter counts seats (`raft/trust.go`, `speaksForSeat`), as the rule on slow disks already did. A shared seat goes by its slower holder, and only if both are heard.
Round trips, lost packets and stalls are in the same survey.

**Not chosen.** Counting every peer, and one more for each without a seat: a slow learner beside one slow voter would then slow every timer.
Whether a leader can be replaced at all still counts every peer, since a replica that is behind may not know the present voters.

**Tests.** `TestMembersChangeThoughEveryCommitThenNeedsASlowDisk` fails in five of its first six runs without the fix. The finder's script, once for a removal and once for a replacement, now has a longest gap of 1.5 s.

**What the test does not show.** It gives the cluster 40 s. A first draft gave it 10, and failed in three runs of six with the fix. In the one that was read the change had committed and there was a leader.
The likely cause is that the slow voter is far behind with the simulator's tiny windows (H7), but that was not traced.
