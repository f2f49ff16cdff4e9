package raft

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// ErrChangeLater means that a membership change should be asked for again shortly, perhaps of another leader.
var ErrChangeLater = errors.New("another change is under way")

// Changes go one voter at a time, each only once the last has committed and the leader has committed in its own term.
// Any two majorities of neighbouring memberships then overlap. A leader never removes itself: it hands over first.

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
	case member.Replaces != 0 && len(membership.Voters()) == 1:
		return errors.New("the only voter cannot be replaced in one step: add the new replica, then remove the old")
	}
	member.Learner = true
	return l.change(membership.With(member), fmt.Sprintf("adding replica %d as a learner", member.ID))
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
	return l.change(membership.Without(id), fmt.Sprintf("removing replica %d", id))
}

// advanceMembership takes the next step for a learner that has caught up.
func (l *leader) advanceMembership() {
	membership := l.log.Membership()
	for _, member := range membership.Members {
		if !member.Learner || !l.healthy(l.progressOf(member.ID)) {
			continue
		}
		var err error
		if membership.IsVoter(member.Replaces) {
			err = l.change(membership.Without(member.Replaces),
				fmt.Sprintf("removing replica %d, since replica %d is ready to replace it", member.Replaces, member.ID))
		} else {
			member.Learner, member.Replaces = false, 0
			err = l.change(membership.With(member), fmt.Sprintf("giving replica %d a vote", member.ID))
		}
		if err == nil || l.handover != nil {
			return
		}
	}
}

func (l *leader) change(next wire.Membership, why string) error {
	if l.log.membershipEnd > l.log.Commit().End {
		return ErrChangeLater
	}
	voters, healthy := next.Voters(), 0
	for _, id := range voters {
		if l.healthy(l.progressOf(id)) {
			healthy++
		}
	}
	if healthy < majority(len(voters)) {
		return fmt.Errorf("only %d of the %d voters that would remain are caught up and in touch, which is no majority",
			healthy, len(voters))
	}
	if !next.IsVoter(l.config.ID) {
		if l.now >= l.fitness.nextOfferAt {
			l.fitness.nextOfferAt = l.now + 6*l.config.ElectionTimeout
			l.startHandover(l.chooseSuccessor(), "this replica is to be removed")
		}
		return ErrChangeLater
	}
	l.board.Info(notice.MembershipChanged, "%s; the voters are now %v", why, voters)
	l.Propose([]wire.Command{&next}, 0)
	l.reviseMembers()
	return nil
}
