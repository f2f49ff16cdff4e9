package raft

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// ErrChangeLater means that a membership change should be asked for again shortly, perhaps of another leader.
var ErrChangeLater = errors.New("another change is under way, or the leader is still filling in its log")

// Changes go one step at a time, each only once the last has committed and the leader has committed in its own term.
// A step adds or removes one seat, or begins or ends the sharing of one, so any two majorities of neighbouring
// memberships overlap. A leader never removes itself: it hands over first.

// AddMember proposes a new learner. The node must be Accepting.
func (n *Node) AddMember(member wire.Member) error {
	l, membership := n.role.(*leader), n.log.Membership()
	old, present := membership.Find(member.ID)
	switch {
	case present && old.Addr == member.Addr && old.Peer == member.Peer:
		return nil
	case present || slices.Contains(membership.Removed, member.ID):
		return fmt.Errorf("the ID %d has been used; a new replica needs a new ID", member.ID)
	case len(membership.Members) >= wire.MaxMembers:
		return fmt.Errorf("a cluster has at most %d members", wire.MaxMembers)
	case member.Replaces != 0 && !membership.IsVoter(member.Replaces):
		return fmt.Errorf("replica %d is not a voter, so it cannot be replaced", member.Replaces)
	}
	member.Learner = true
	return l.changeAsAsked(membership.With(member), fmt.Sprintf("adding replica %d as a learner", member.ID))
}

// RemoveMember proposes that a member leave. The node must be Accepting.
func (n *Node) RemoveMember(id wire.NodeID) error {
	l, membership := n.role.(*leader), n.log.Membership()
	if _, present := membership.Find(id); !present {
		if slices.Contains(membership.Removed, id) {
			return nil
		}
		return fmt.Errorf("replica %d is not a member", id)
	}
	return l.changeAsAsked(membership.Without(id), fmt.Sprintf("removing replica %d", id))
}

func (l *leader) changeAsAsked(next wire.Membership, why string) error {
	if _, sharing := l.log.Membership().Heir(); sharing {
		return ErrChangeLater
	}
	return l.change(next, why)
}

// advanceMembership takes the next step for a learner that has caught up. A step that cannot be taken now is tried again.
func (l *leader) advanceMembership() {
	membership := l.log.Membership()
	if heir, sharing := membership.Heir(); sharing {
		old := heir.Replaces
		heir.Replaces = 0
		_ = l.change(membership.Without(old).With(heir), fmt.Sprintf("removing replica %d in favour of %d", old, heir.ID))
		return
	}
	for _, member := range membership.Members {
		if !member.Learner || !l.healthy(l.progressOf(member.ID)) {
			continue
		}
		if member.Learner = false; !membership.IsVoter(member.Replaces) {
			member.Replaces = 0
		}
		if l.change(membership.With(member), fmt.Sprintf("giving replica %d a vote", member.ID)) == nil {
			return
		}
	}
}

func (l *leader) changing() bool { return l.log.membershipEnd > l.log.Commit().End }

func (l *leader) change(next wire.Membership, why string) error {
	if l.changing() {
		return ErrChangeLater
	}
	seats, healthy := next.Seats(), 0
	for _, seat := range seats {
		if l.healthy(l.progressOf(seat[0])) && l.healthy(l.progressOf(seat[1])) {
			healthy++
		}
	}
	if healthy < majority(len(seats)) {
		return fmt.Errorf("only %d of the %d voters that would remain are caught up and in touch, which is no majority",
			healthy, len(seats))
	}
	if !next.IsVoter(l.config.ID) {
		if l.now >= l.fitness.nextOfferAt {
			l.fitness.nextOfferAt = l.now + 6*l.config.ElectionTimeout
			l.startHandover(l.chooseSuccessor(), "this replica is to be removed")
		}
		return ErrChangeLater
	}
	if l.Conditions.HasGap && len(next.Removed) > len(l.log.Membership().Removed) {
		return ErrChangeLater // The replica that would leave may have the only copy of what this one is still filling in.
	}
	l.board.Info(notice.MembershipChanged, "%s; the voters are now %v", why, next.Voters())
	l.Propose([]wire.Command{&next}, 0)
	l.reviseMembers()
	return nil
}
