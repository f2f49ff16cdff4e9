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
// Neither applies to a cluster that is founded from a seed. Its log is not blank, and after a disaster a majority must do.

func isBlank(reigns wire.History) bool { return len(reigns) == 0 }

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
	case *wire.Pulse:
		return !isBlank(body.Reigns) || !isBlank(body.Evidence.Reigns)
	case *wire.VoteRequest:
		return !isBlank(body.Reigns)
	case *wire.Heartbeat, *wire.Replicate:
		return true
	}
	return false
}

// refusesToFound reports whether a candidate asks for a first election in which this replica must have no part.
func (n *Node) refusesToFound(request *wire.VoteRequest) bool {
	if !isBlank(request.Reigns) {
		return false
	}
	return n.hard.Standing == wire.Lost || !isBlank(n.log.history) || !slices.Equal(request.Founders, n.founders())
}

// reportMissingFounders tells the operator what a first election is waiting for.
func (p *poll) reportMissingFounders() {
	if !isBlank(p.log.history) || p.now < 2*p.timers.Grace || p.now < p.nextFounderAlarmAt || p.awaitsAnswer() {
		return
	}
	missing := slices.DeleteFunc(p.founders(), func(id wire.NodeID) bool {
		return slices.ContainsFunc(p.votes, func(v vote) bool { return v.from == id && v.granted })
	})
	p.nextFounderAlarmAt = p.now + alarmInterval
	p.board.Warn(notice.FoundersAwaited, "a new cluster starts only when all of %v are founded with that list of members, and "+
		"running. Waiting for %v: see 'Waiting for founders' in the runbook", p.founders(), missing)
}
