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
	own wire.Founding // From its committed log, once that has a frame of this cluster.
	// Until then it keeps to the first that a replica tells it of. It would otherwise carry terms and evidence from one to the other.
	heard       wire.Founding
	nextAlarmAt time.Duration
}

// Founding is that of the log which this node belongs to, or 0 if it does not know yet.
func (n *Node) Founding() wire.Founding {
	if n.founding.own == 0 {
		n.founding.own = n.log.history.Before(n.log.Commit().End).Founding(n.config.Cluster)
	}
	return cmp.Or(n.founding.own, n.founding.heard)
}

// isOfOtherFounding reports whether to ignore an envelope because its sender has another log under this cluster's ID.
func (n *Node) isOfOtherFounding(envelope *wire.Envelope) bool {
	if n.Founding() == 0 && !envelope.From.IsRelay() {
		n.founding.heard = envelope.Founding
	}
	if !envelope.Founding.Contradicts(n.Founding()) {
		return false
	}
	if n.now >= n.founding.nextAlarmAt {
		n.founding.nextAlarmAt = n.now + alarmInterval
		n.board.Warn(notice.FoundedTwice, "cluster %v has been founded twice: this log began in term %d, and that of node %d in "+
			"term %d. Each ignores the other. See 'A cluster that was founded twice' in the runbook",
			n.config.Cluster, n.Founding(), envelope.From, envelope.Founding)
	}
	return true
}

func isBlank(termStarts wire.History) bool { return len(termStarts) == 0 }

// founders lists the voters while the log is blank, and is nil afterwards.
func (n *Node) founders() []wire.NodeID {
	if !isBlank(n.log.history) {
		return nil
	}
	return slices.Sorted(slices.Values(n.log.Membership().Voters()))
}

// isNewlyFounded reports whether this disk was founded, and has taken part in no election since.
func (n *Node) isNewlyFounded() bool {
	return n.hard.Standing == wire.Unproven && isBlank(n.log.history) && n.hard.Term == 0
}

// checkFoundedInTime makes a newly founded disk Lost if an envelope shows that the cluster already has a log.
func (n *Node) checkFoundedInTime(envelope *wire.Envelope) {
	if !n.isNewlyFounded() || !showsFrames(envelope) {
		return
	}
	n.board.Warn(notice.FoundedTooLate, "this directory was founded, but replica %d shows that the cluster already has a log; "+
		"this replica will not vote or answer readers until the others have rebuilt it", envelope.From)
	n.becomeLost()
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

// refusesToFound reports whether a candidate asks for a first election in which this replica must have no part.
func (n *Node) refusesToFound(request *wire.VoteRequest) bool {
	if !isBlank(request.TermStarts) {
		return false
	}
	return n.hard.Standing == wire.Lost || !isBlank(n.log.history) || !slices.Equal(request.Founders, n.founders())
}

// lacksSponsor reports whether these votes could all come from disks that were founded from a copy of a used seed.
func (p *poll) lacksSponsor(votes []vote) bool {
	sponsor := p.config.Sponsor
	return sponsor != 0 && p.log.history.Before(p.log.Commit().End).Founding(p.config.Cluster) == 0 &&
		!slices.ContainsFunc(votes, func(v vote) bool { return v.from == sponsor && v.granted && !v.abstains() })
}

// reportMissingFounders tells the operator what a first election is waiting for.
func (p *poll) reportMissingFounders() {
	if p.now < 2*p.timers.Grace || p.now < p.nextFounderAlarmAt || p.awaitsAnswer() {
		return
	}
	if p.lacksSponsor(p.votes) {
		p.nextFounderAlarmAt = p.now + alarmInterval
		p.board.Warn(notice.FoundersAwaited, "this cluster starts only with replica %d, on the disk that its seed was made from: see "+
			"'Waiting for founders' in the runbook", p.config.Sponsor)
	}
	if !isBlank(p.log.history) {
		return
	}
	missing := slices.DeleteFunc(p.founders(), func(id wire.NodeID) bool {
		return slices.ContainsFunc(p.votes, func(v vote) bool { return v.from == id && v.granted })
	})
	p.nextFounderAlarmAt = p.now + alarmInterval
	p.board.Warn(notice.FoundersAwaited, "a new cluster starts only when all of %v are founded with that list of members, and "+
		"running. Waiting for %v: see 'Waiting for founders' in the runbook", p.founders(), missing)
}
