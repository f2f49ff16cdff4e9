# L10: two machines counted as one replica

**How it showed.** Replica 3 was taken for dead and rebuilt on another machine at its address. The old one still ran. After a split
with one of them on each side, both sides acknowledged appends, under `strict_recovery` too.

**Cause.** Each run was Proven by its own word, and a leader or candidate believed whichever had spoken last.

**Fix** (`raft/runs.go`). The frame that admits a run names it. Like a membership, the list of runs takes effect when it enters a log, and
is part of the state. A leader or a candidate counts a Proven run only if its own log names it. A run that has been replaced is told so
by any replica that hears it, or finds it in the log, and exits.

To name a run at first sight was ruled out: a late envelope from a run that has ended would retire the living one. A run is named only
after it has voted in the election, or has acknowledged a frame that was sealed after the leader first saw it.

That left one fork, which a script then showed. The old machine restarts, and helps to win an election by all while the new one is cut off. It
counts at once, so the frame that names it commits without the other voters, and those can still make a Proven majority with the new machine.
So a voter remembers the restarted runs that it voted beside, and says so in later ballots. A candidate that has no frame of that term
does not take any other run of those replicas for Proven.

**Tests.** `raft/testdata/runs_*.txt`, and `TestRandomSchedulesWithTwoRunsOfOneReplica`, which draws a rebuild beside a running machine, restarts of both, and
partitions that put either run on either side. `tideline sim --mistakes` draws it too, and found [L37](L37-a-replaced-machine-restarts.md) and [L39](L39-a-displaced-run-resumes.md).

**Cost.** To admit a replica under a sitting leader takes two frames, where it took one: one more commit's time. Admission at an election
takes no longer. A new command and frame flag, a new field in the state, and new fields in `Pulse`, `VoteRequest`, `Ballot` and `Expel`.

**Review.** An independent review found a fork that [H15](H15-three-whole-copies.md) had opened again. If the old machine came back with a damaged log,
it counted in an election by all, but voters remembered only Unproven runs. Both sides then committed, under strict recovery too. Now they remember every run
that is not Proven, at no cost. `runs_the_old_machine_is_damaged.txt` forked before. `TestRandomSchedulesWithClonesAndDamage` also draws a cloned disk, and
damage to either twin. Its first form let a majority of three disks be old or damaged, and lost a frame in 1 of 6,000 schedules: the spare twin is an old disk, and counts as one.
