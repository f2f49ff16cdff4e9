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

**Cost.** By reading, a sound replica can still be doubted, if a late envelope of its ended run reaches a candidate just as that stands, and the election comes to nothing. If a bare majority then needs that
replica, it waits for another voter, or until that replica restarts. No seed has shown it.
