package raft

import (
	"math"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A replica that has joined by snapshot has a log that passes through committed frames which it does not hold. Once it has
// taken one more frame, it meets any evidence of them and may stand (see endsAtSnapshot). So the sole holder of some frames
// could bring a rolled-back quorum that far and then fail, and the quorum would resume with those frames on none of its disks.
//
// Each vote response therefore lists what the voter lacks, and an unconfirmed election is not won while the candidate has a gap that
// none of its voters can fill. That costs promise 5 nothing, since three intact disks hold every committed frame between them.
//
// A gap here is only what a snapshot skipped. The store's list of missing ranges would not do. It also has frames that are
// damaged, or on the disk and not yet verified, and those are no sign of a rollback.

// SharedWith is how far this log agrees with another's history.
func (l *Log) SharedWith(other wire.History, end wire.Position) wire.Position {
	shared := l.commit.End
	for _, frame := range l.framesFrom(shared) {
		if !other.Passes(frame.LogID(), end) {
			break
		}
		shared = frame.End()
	}
	return shared
}

// lackedOf lists the parts of a candidate's log that this replica does not hold.
func (n *Node) lackedOf(candidate *wire.LogSummary) []wire.Span {
	shared := n.log.Commit().End
	for _, frame := range n.log.framesFrom(shared) {
		if candidate.Lacks(frame.LogID()) {
			break
		}
		shared = frame.End()
	}
	return append(n.storage.Skipped(), wire.Span{From: shared, To: math.MaxUint64})
}

// intersect returns the positions that are in both lists.
func intersect(these, those []wire.Span) (both []wire.Span) {
	for _, this := range these {
		for _, that := range those {
			overlap := wire.Span{From: max(this.From, that.From), To: min(this.To, that.To)}
			if overlap.From < overlap.To {
				both = append(both, overlap)
			}
		}
	}
	return both
}

// reportUnheldGap tells the operator that a majority supports this candidate, and none of them can fill its gap.
func (p *poll) reportUnheldGap() {
	if len(p.unheld) == 0 || p.now < p.Evidence.nextHolderAlarmAt {
		return
	}
	granted := 0
	for _, v := range p.votes {
		if v.granted {
			granted++
		}
	}
	justStarted := p.now < p.timers.Grace // The holder may be starting too.
	if justStarted || p.awaitsAnswer() || granted < majority(len(p.log.seats)) {
		return
	}
	p.Evidence.nextHolderAlarmAt = p.now + alarmInterval
	p.board.Warn(notice.HolderAwaited, "the log is committed from %v to %v, and none of the replicas that would elect this one "+
		"holds that part. Waiting for one that does: see 'Waiting for a holder' in the runbook", p.unheld[0].From, p.unheld[0].To)
}
