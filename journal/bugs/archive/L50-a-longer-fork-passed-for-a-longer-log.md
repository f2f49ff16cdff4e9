# L50: the longer side of a fork passed for a survivor that had only gone further

2027-01-05

**How it showed.** In story 701888. The log had forked, and each side had then elected a leader for the same term. Given survivors of both, `force-restart` kept the shorter side, and said nothing of the other's 80 committed entries.

**Cause.** A survivor whose last committed mark was later than the log's end was not compared with the log at all.

**Fix** (`checkPassesThrough`). It must also pass through the log's last committed mark. Otherwise the two are refused as a fork.

Three more stories showed forks that were missed. In 813650 and 900467 the survivor's outline could not show it, since its checkpoint was lost or both sides had reached one term, and in the first `found` wrote over committed entries.
So the last committed mark of each of its terms is now compared too. In 814472 only its checkpoint could, since its frames lay beneath a snapshot. So the frames that a checkpoint lists are compared with the log's (`checkCheckpointAgrees`).

**Tests.** Those four stories, which each failed before.

**Cost.** None. A checkpoint that has just packed its index lists no frames, and is not compared so.

**Review.** An independent review found two more forks that were missed: [L59](L59-a-fork-in-a-checkpoints-last-frame.md) and [L60](L60-uploads-beside-the-other-side.md).
