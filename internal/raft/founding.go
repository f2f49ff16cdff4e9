package raft

import (
	"slices"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// Founding writes a disk that may vote although it holds nothing. Done by mistake, to a new machine or one that has lost its
// disk, that could raise a second log under the same cluster ID. Two rules prevent it:
//
//   - The first election needs the vote of every founder, and they must all have been founded with the same members.
//     So a single one that has the real log, or merely is not there, holds it back.
//   - Every true founder has therefore saved a term before any frame exists. One that has not, and hears of a frame, was
//     founded too late. It is Lost, like any empty disk.
//
// A log is blank until it has a frame of its own cluster. One that was founded from a seed holds only its forebears'.

func (n *Node) isBlank(reigns wire.History) bool {
	return len(reigns) == 0 || reigns[len(reigns)-1].Cluster != n.config.Cluster
}

// founders lists the voters while the log is blank, and is nil afterwards.
func (n *Node) founders() []wire.NodeID {
	if !n.isBlank(n.log.history) {
		return nil
	}
	return slices.Sorted(slices.Values(n.log.Membership().Voters()))
}

// isNewlyFounded reports whether this disk was founded, and has taken part in no election since.
func (n *Node) isNewlyFounded() bool {
	return n.hard.Standing == wire.Unproven && n.isBlank(n.log.history) && n.hard.Term == n.log.Last().Term
}

// checkFoundedInTime makes a newly founded disk Lost if an envelope shows that the cluster already has a log.
func (n *Node) checkFoundedInTime(envelope *wire.Envelope) {
	if !n.isNewlyFounded() || !n.showsFrames(envelope) {
		return
	}
	n.board.Warn(notice.FoundedTooLate, "this directory was founded, but replica %d shows that the cluster already has a log; "+
		"this replica will not vote or answer readers until the others have rebuilt it", envelope.From)
	n.becomeLost()
}

func (n *Node) showsFrames(envelope *wire.Envelope) bool {
	switch body := envelope.Body.(type) {
	case *wire.Pulse:
		return !n.isBlank(body.Reigns) || !n.isBlank(body.Evidence.Reigns)
	case *wire.VoteRequest:
		return !n.isBlank(body.Reigns)
	case *wire.Heartbeat, *wire.Replicate:
		return true
	}
	return false
}

// refusesToFound reports whether a candidate asks for a first election in which this replica must have no part.
func (n *Node) refusesToFound(request *wire.VoteRequest) bool {
	if !n.isBlank(request.Reigns) {
		return false
	}
	return n.hard.Standing == wire.Lost || !n.isBlank(n.log.history) || !slices.Equal(request.Founders, n.founders())
}

// reportMissingFounders tells the operator what a first election is waiting for.
func (p *poll) reportMissingFounders() {
	if !p.isBlank(p.log.history) || p.now < 2*p.timers.Grace || p.now < p.nextFounderAlarmAt || p.awaitsAnswer() {
		return
	}
	missing := slices.DeleteFunc(p.founders(), func(id wire.NodeID) bool {
		return slices.ContainsFunc(p.votes, func(v vote) bool { return v.from == id && v.granted })
	})
	p.nextFounderAlarmAt = p.now + alarmInterval
	p.board.Warn(notice.FoundersAwaited, "a new cluster starts only when all of %v are founded with that list of members, and "+
		"running. Waiting for %v: see 'Waiting for founders' in the runbook", p.founders(), missing)
}
