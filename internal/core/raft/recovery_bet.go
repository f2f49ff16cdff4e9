package raft

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// bet decides when this replica may take part in an unconfirmed election, which is a bet that no voter was rolled back.
// Any better log gets its chance first.
type bet struct {
	*Node
	comparedAt time.Duration // When it first looked for a better log than a candidate's, if that is since the stall began.
}

// never is a moment that does not come.
const never = time.Duration(math.MaxInt64 / 2)

// waitEnd is when this replica gives up on hearing of a better log than the candidate's.
func (b *bet) waitEnd(candidate wire.NodeID, log *wire.LogSummary) time.Duration {
	if b.config.StrictRecovery || b.isUseless() || b.needsOperatorsWord() {
		return never
	}
	graceEnd := b.quorateSince + b.timers.Grace
	if b.now+b.timers.PreVoteLead < graceEnd {
		return graceEnd
	}
	return max(graceEnd, b.betterLogWaitEnd(candidate, log))
}

// isUseless reports whether this replica has restarted with no room for a new leader's first frame. An unconfirmed election
// that rested on it would commit nothing, and be held again every second or so, skipping thousands of terms each time.
func (b *bet) isUseless() bool {
	return b.hard.Standing == wire.Unproven && b.Conditions.DiskFull && !b.storage.HasRoom(b.log.Last().End)
}

// isUnsafe reports whether this replica gets no benefit of the doubt. It still counts in an election by all.
func (b *bet) isUnsafe() bool { return b.hard.Standing == wire.Unproven && b.config.MayBeOld }

// needsOperatorsWord reports whether no timer may let this replica count. The word that turning off strict recovery gives is about
// images, and says nothing of damage to frames that were acknowledged before their seal. Nor can it stand against a hypervisor's sign.
func (b *bet) needsOperatorsWord() bool {
	return b.isUnsafe() || b.hard.Standing == wire.Unproven && b.heirOf == 0 && (b.config.AcknowledgedUnsealed || b.config.WasLoaded)
}

// betterLogWaitEnd is until when a replica with a better log, which has been heard lately, has its turn to stand. It is 0 if
// there is none. All such share one wait in a stall, from when they could first win. One that comes late has a shorter wait
// of its own.
//
// The wait is bounded, because such a replica may be one of the two that promise 5 allows to be useless. What is known
// to be committed is protected without any bound (see recovery_evidence.go).
func (b *bet) betterLogWaitEnd(candidate wire.NodeID, log *wire.LogSummary) time.Duration {
	b.comparedAt = b.firstInStall(b.comparedAt)
	sharedEnd := max(b.comparedAt, b.quorateSince+b.timers.Grace) + b.timers.BetterLogWait
	end := sharedEnd
	var better []*peer
	for _, p := range b.Roster.peers {
		if p.id == candidate || p.standing == wire.Lost || !b.Roster.heardWithin(p, b.timers.Grace) {
			continue
		}
		p.awaitedAt = b.firstInStall(p.awaitedAt)
		if p.peerStatus.Outranks(log) {
			better = append(better, p)
			end = max(end, p.awaitedAt+b.timers.LateLogWait)
		}
	}
	if len(better) == 0 {
		return 0
	}
	end += b.laterTurns(better)
	for _, p := range better {
		end = max(end, b.deliveryTurnEnd(p, sharedEnd))
	}
	if b.now < end {
		b.board.Trace(notice.BetterLogAwaited)
	}
	return end
}

// keepTurnOf begins a candidate's wait again when it is turned down for the sake of a leader that has been the only holder of
// committed frames. Such a leader is trusted for long without committing. A second holder that came meanwhile would otherwise
// have used up its wait without any chance to win, and a log that lacks its last entries could be elected at once.
func (b *bet) keepTurnOf(candidate *peer) {
	if leader := b.Roster.find(b.Leader()); leader != nil && leader.neededAt > b.stalledSince {
		candidate.awaitedAt = b.now
	}
}

// deliveryTurnEnd is until when a replica with a better log keeps its turn beyond the others'. While it is delivering that
// log it gets a little longer, which is all that promise 5 can spare. And its time begins again when it stops being the only
// holder of some committed frames, since until then no majority could have resumed without it.
func (b *bet) deliveryTurnEnd(p *peer, sharedEnd time.Duration) (end time.Duration) {
	if p.deliveredAt > b.stalledSince {
		end = min(p.deliveredAt+b.timers.Grace, sharedEnd+b.timers.ExtraLogWait)
	}
	if p.neededAt > b.stalledSince {
		end = max(end, p.neededAt+b.timers.Grace+b.timers.BetterLogWait)
	}
	return end
}

// laterTurns is the time owed to those of the better logs that have had to wait for a still better one. The best may be
// of no use, and the next the one intact holder, which must not be left to race against logs that lack its entries.
func (b *bet) laterTurns(better []*peer) (owed time.Duration) {
	for _, p := range better {
		waits := func(other *peer) bool { return other.peerStatus.Outranks(&p.peerStatus.LogSummary) }
		if b.judge.sound(p) && slices.ContainsFunc(better, waits) {
			owed += b.timers.NextLogWait
		}
	}
	return owed
}

// firstInStall is the moment if it lies within the present stall, and otherwise now.
func (b *bet) firstInStall(moment time.Duration) time.Duration {
	if moment > b.stalledSince {
		return moment
	}
	return b.now
}
