package raft

import (
	"fmt"

	"tideline/internal/core/wire"
)

// Clients are told the addresses in the log. A disk can come back at others, so its replica tells its peers of those, and the
// leader logs them. That changes no seat.

// moved is this replica as its config describes it, if its log has other addresses for it.
func (r *Roster) moved() []wire.Member {
	self := r.config.Tree.Self
	if logged, isMember := r.log.Membership().Find(self.ID); !isMember || logged.At(self) == logged {
		return nil
	}
	return []wire.Member{self}
}

// followMoves takes the word only of the run that has been admitted, so two processes with one ID cannot take turns.
func (l *leader) followMoves() {
	membership := l.log.Membership()
	for _, member := range membership.Members {
		var told []wire.Member
		if member.ID == l.config.ID {
			told = l.Roster.moved()
		} else if peer := l.Roster.find(member.ID); peer != nil && peer.incarnation == l.progressOf(member.ID).incarnation {
			told = peer.peerStatus.Moved
		}
		if len(told) == 0 || !l.healthy(l.progressOf(member.ID)) || l.Space.IsExhausted() || !l.storage.HasRoom(l.log.Last().End) {
			continue
		}
		if moved := member.At(told[0]); moved != member && moved.HasAddresses() {
			_ = l.change(membership.With(moved), fmt.Sprintf("replica %d has new addresses, and is at %s", member.ID, moved.Addr))
			return
		}
	}
}
