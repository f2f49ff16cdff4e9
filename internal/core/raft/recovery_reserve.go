package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// reserve is the restarted voters of a hedged election. A Proven majority has shown that the leader lacks nothing, so
// the term starts with no bet. But one of that majority may go on to acknowledge nothing, and nobody can be admitted
// without a commit. Counting the reserve is then a bet that none of them has forgotten a vote in a later term.
type reserve struct {
	votes  []vote
	callAt time.Duration
}

// callOnReserve makes that bet if the reserve has had the term's first frame for a while, and it has not committed.
func (l *leader) callOnReserve() {
	ready := slices.ContainsFunc(l.reserve.votes, func(v vote) bool {
		p := l.progressOf(v.from)
		return p != nil && p.incarnation == v.incarnation && p.standing == wire.Unproven && p.match > l.termStart
	})
	switch {
	case l.established():
		l.reserve = reserve{}
	case !ready:
		l.reserve.callAt = l.now + l.timers.ReserveDelay
	case l.now >= l.reserve.callAt && l.storage.HasRoom(l.log.Last().End):
		l.termStart = l.log.Last().End // Nothing commits on the bet ahead of its record.
		l.Propose([]wire.Command{l.bet(l.reserve.votes)}, 0)
		l.reserve = reserve{}
	}
}

// bet counts the voters for the rest of the term, and returns the record of that.
func (l *leader) bet(votes []vote) *wire.Unconfirmed {
	assert.That(!slices.ContainsFunc(votes, func(v vote) bool { return v.standing == wire.Lost }), "no bet rests on a Lost disk")
	l.vouched = votes
	l.board.Warn(notice.ElectionUnconfirmed, "leading term %d unconfirmed: %v resumed without the other voters, "+
		"and could not prove that none of their disks was rolled back", l.hard.Term, votersOf(votes))
	return &wire.Unconfirmed{Voters: votersOf(votes)}
}
