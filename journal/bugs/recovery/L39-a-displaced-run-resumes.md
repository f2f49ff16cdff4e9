# L39: a displaced run resumed unconfirmed beside its twin

2027-01-05

**How it showed.** In 3 of 1,200 seeds of `tideline sim --mistakes`, without strict recovery. Two machines ran as one replica. One restarted, helped to win an election by all, and went on with the leader.
The other was still Proven, and won an unconfirmed election with a voter that had not got the new term's first frame. Both sides committed, with nothing rolled back.

**Cause.** The fix for [L10](L10-two-runs.md) made that voter tell of the other run, and the candidate then took the Proven one for Unproven. That stops it only under strict recovery.
Otherwise it got the benefit of the doubt, though the quorum knew of a second machine.

**Fix** (`raft/runs.go`). A Proven run that is doubted so does not count toward an unconfirmed election either.

That must not hold back a replica with no twin. A candidate could list a run that had ended, if it knew of the next one only from the log. So it no longer lists, or asks, a restarted run that has
fallen silent if the log has since named another.

**Tests.** `runs_a_displaced_run_gets_no_benefit_of_the_doubt.txt` and `runs_an_ended_run_casts_no_doubt.txt`, in `raft/testdata`. Each fails without its half of the fix.

**Cost.** A sound replica that is doubted in error now stalls a bare majority, where it used to cost an unconfirmed election.

**Review.** An independent review staged that stall in two ways, with no twin and nothing rolled back.

One needed no late envelope. A candidate listed a restarted run, and nobody heard it stand. The old leader admitted the next run of that replica, and died. The candidate then doubted that run
for good, by the memory of its own election. It no longer holds that against a Proven run: had it won, its log would have a frame of that term, so no run has counted.
`TestALostElectionCastsNoDoubtOnALaterRun` failed before, under strict recovery too.

A second review read that change for a way back to the fork, and found none. A winner seals its first frame in the step in which it wins, and a candidate that votes or stands again can no longer win the earlier term.
A run that another's election has listed too is still told of.

## A voter that restarts

A voter remembers the other run only until it restarts. If that comes before it has a frame of the new term, it can resume unconfirmed with the Proven twin, and the log forks as before
(`TestAReplacedMachineThatRestartsForksNoLogThoughAVoterRestartsToo`). It needs a replaced machine that has restarted, so it lies within [the exception](L37-a-replaced-machine-restarts.md#why-that-cannot-be-closed), and strict recovery prevents it.

To save that memory would not close the case: the old machine and 1 can also resume without this voter, who then has nothing to remember. And no restart would end the stall below.

## What is left

A late envelope of an ended run, which was never admitted, reaches a candidate just as that stands. The candidate lists that run, gets the others' votes, and dies before they have its first frame.
They and the living run then elect nobody, until another voter comes, or that run or all those voters restart. `TestALateEnvelopeOfAnEndedRunStallsNoBareMajority` is expected to fail.

Those voters have the same messages as the ones in the fork above, so no rule of theirs can tell the two apart, and they wait. A cure needs the living run to save the boot numbers of its earlier runs,
and to name them in its ballots. That changes the manifest and the protocol, and has not been tried.
