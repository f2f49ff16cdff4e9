# H7: a leader that was deposed as too slow wins again

2027-01-05

**How it showed.** `tideline sim --kafka --seed 2484`, at `5fe264a`: an append was not saved in 3 s. The leader was 134 ms further away than the others, and its clock was slow. It was deposed,
and won the next election, since one of the sound three had restarted and had to wait for its better log. It delivered that log, and at once took a new backlog.

**Cause.** Nothing kept such a leader from getting ahead of everyone again. When it was next deposed its log would again be the best, and the restarted voter, which never caught up, would wait for it again.

**Fix** (`raft/handover.go`, `passOnAfterDeposal`). A leader that was deposed as too slow, and wins with a log that ends in that same term, hands over as soon as that log is committed, before it takes a write.
It does so once, and only to a Proven voter that keeps up. No wait for a better log was shortened.

**Test.** The script `raft/testdata/handover_after_a_deposal.txt`. In the seed, the same run now hands over at 15.14 s, and the append is saved at 15.5 s.

**Cost.** One handover, even if the leader has recovered meanwhile. No format changed.

**Review.** An independent review broke no promise with it, but found that the handover can cost a second election. A leader that has recovered cannot tell which follower would fail as leader,
so it may hand over to a broken one, which must then be replaced. In plans aimed at that, with one or both of the two outsiders hidden from clients, distant, or slow in disk or clock, the longest pause grew by up to 1.5 s.
In the worst of them, where two sound voters also restart, it went from 1.3 s to 2.6 s. No aimed run broke promise 5 or steadiness. Nor did `--rescues --seeds 1..900`, whose longest pause is 3,959 ms before and after.
