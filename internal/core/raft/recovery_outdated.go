package raft

import "tideline/internal/core/wire"

// Machines that were rolled back whole can elect a leader under an old membership, while the present majority is still at
// work. When the two histories meet, terms must not decide between them: the old disks' election has leapt. The history
// with the later voters goes on, and the other stops. Between equal ones the rule of recovery_evidence.go holds.

// settleFork reports whether to ignore an envelope because it comes from another history, with other voters.
func (e *Evidence) settleFork(from *peer, envelope *wire.Envelope) bool {
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		if !e.hasForkedFrom(&body.LogSummary) {
			break
		}
		switch own := e.log.committedMembership.Age(); {
		case body.MembershipAge > own:
			e.expelled = &wire.Expel{MembershipAge: body.MembershipAge}
			return true
		case body.MembershipAge < own:
			e.reportFork(body.Commit)
			from.outdated = true
			from.touchUntil, from.countsUntil = 0, 0
			from.peerStatus = wire.PeerStatus{}
			e.leaderGone(from.id)
		}
	case *wire.Expel:
		// It can overtake the peer status that would show the fork.
		return from.outdated || !body.Removed && body.MembershipAge < e.log.committedMembership.Age()
	}
	return from.outdated
}
