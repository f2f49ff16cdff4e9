package raft

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Founding writes a disk that may vote although it holds nothing. Done by mistake, to a new machine or one that has lost its
// disk, that could raise a second log under the same cluster ID. Two rules prevent it:
//
//   - The first election needs the vote of every founder, and they must all have been founded with the same members.
//     So a single one that has the real log, or merely is not there, holds it back.
//   - Every true founder has therefore saved a term before any frame exists. One that has not, and hears of a frame, was
//     founded too late. It is Lost, like any empty disk.
//
// Neither applies to a cluster that is founded from a seed. Its log is not blank, and after a disaster a majority must do.
// The archive lets each of its replicas be founded only once (store.FoundOnce). A seed that was made without one names a sponsor
// instead: a survivor that is founded only on its own disk, and that the first majority must include.
//
// No rule can stop founders that never exchange a message with the real cluster. So a log is known by more than its cluster's ID:
// its first term is drawn at random, and is its wire.Founding. Two logs that were founded apart then have no term in common, and no
// frame, mark or proof of one passes for the other's. Their nodes ignore each other, and a client keeps to the one that it met first.

// MaxFoundingLeap leaves room above the first term for Kafka's leader epoch, which has 31 bits.
const MaxFoundingLeap = 1 << 30

// founding is which log a node belongs to.
type founding struct {
	*Node
	own wire.Founding // From its committed log, once that has a frame of this cluster.
	// Until then it keeps to the first that a replica tells it of. It would otherwise carry terms and evidence from one to the other.
	heard              wire.Founding
	nextAlarmAt        time.Duration
	nextFounderAlarmAt time.Duration
}

// Founding is that of the log which this node belongs to, or 0 if it does not know yet.
func (n *Node) Founding() wire.Founding {
	if n.founding.own == 0 {
		n.founding.own = n.log.history.Before(n.log.Commit().End).Founding(n.config.Cluster)
	}
	return cmp.Or(n.founding.own, n.founding.heard)
}

// isOther reports whether to ignore an envelope because its sender has another log under this cluster's ID.
func (f *founding) isOther(envelope *wire.Envelope) bool {
	if f.Founding() == 0 && !envelope.From.IsRelay() {
		f.heard = envelope.Founding
	}
	if !envelope.Founding.Contradicts(f.Founding()) {
		return false
	}
	if f.now >= f.nextAlarmAt {
		f.nextAlarmAt = f.now + alarmInterval
		f.board.Warn(notice.FoundedTwice, "cluster %v has been founded twice: this log began in term %d, and that of node %d in "+
			"term %d. Each ignores the other. See 'A cluster that was founded twice' in the runbook",
			f.config.Cluster, f.Founding(), envelope.From, envelope.Founding)
	}
	return true
}

func isBlank(termStarts wire.History) bool { return len(termStarts) == 0 }

// founders lists the voters while the log is blank, and is nil afterwards.
func (f *founding) founders() []wire.NodeID {
	if !isBlank(f.log.history) {
		return nil
	}
	return slices.Sorted(slices.Values(f.log.Membership().Voters()))
}

// isNew reports whether this disk was founded, and has taken part in no election since.
func (f *founding) isNew() bool {
	return f.hard.Standing == wire.Unproven && isBlank(f.log.history) && f.hard.Term == 0
}

// checkInTime makes a newly founded disk Lost if an envelope shows that the cluster already has a log.
func (f *founding) checkInTime(envelope *wire.Envelope) {
	if !f.isNew() || !showsFrames(envelope) {
		return
	}
	f.board.Warn(notice.FoundedTooLate, "this directory was founded, but replica %d shows that the cluster already has a log; "+
		"this replica will not vote or answer readers until the others have rebuilt it", envelope.From)
	f.becomeLost()
}

func showsFrames(envelope *wire.Envelope) bool {
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		return !isBlank(body.TermStarts) || !isBlank(body.Evidence.TermStarts)
	case *wire.VoteRequest:
		return !isBlank(body.TermStarts)
	case *wire.Heartbeat, *wire.Replicate:
		return true
	}
	return false
}

// refuses reports whether a candidate asks for a first election in which this replica must have no part.
func (f *founding) refuses(request *wire.VoteRequest) bool {
	if !isBlank(request.TermStarts) {
		return false
	}
	return f.hard.Standing == wire.Lost || !isBlank(f.log.history) || !slices.Equal(request.Founders, f.founders())
}

// lacksSponsor reports whether these votes could all come from disks that were founded from a copy of a used seed.
func (p *poll) lacksSponsor(votes []vote) bool {
	sponsor := p.config.Sponsor
	return sponsor != 0 && p.log.history.Before(p.log.Commit().End).Founding(p.config.Cluster) == 0 &&
		!slices.ContainsFunc(votes, func(v vote) bool { return v.from == sponsor && v.granted && !v.abstains() })
}

// reportMissingFounders tells the operator what a first election is waiting for.
func (p *poll) reportMissingFounders() {
	if p.now < 2*p.timers.Grace || p.now < p.founding.nextFounderAlarmAt || p.awaitsAnswer() {
		return
	}
	if p.lacksSponsor(p.votes) {
		p.founding.nextFounderAlarmAt = p.now + alarmInterval
		p.board.Warn(notice.FoundersAwaited, "this cluster starts only with replica %d, on the disk that its seed was made from: see "+
			"'Waiting for founders' in the runbook", p.config.Sponsor)
	}
	if !isBlank(p.log.history) {
		return
	}
	missing := slices.DeleteFunc(p.founding.founders(), func(id wire.NodeID) bool {
		return slices.ContainsFunc(p.votes, func(v vote) bool { return v.from == id && v.granted })
	})
	p.founding.nextFounderAlarmAt = p.now + alarmInterval
	p.board.Warn(notice.FoundersAwaited, "a new cluster starts only when all of %v are founded with that list of members, and "+
		"running. Waiting for %v: see 'Waiting for founders' in the runbook", p.founding.founders(), missing)
}
