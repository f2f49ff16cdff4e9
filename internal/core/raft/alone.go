package raft

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A replica that is the only voter by its own log needs nobody's vote. But its machine may have been rolled back to before
// the others joined, and then only its config knows of them. So after a restart it hears from every member that the config
// lists before it votes. No timeout would do: they may be slow, or cut off, for any length of time.

func (n *Node) restartedAlone() bool {
	return n.hard.Standing == wire.Unproven && len(n.log.seats) == 1 && n.log.Membership().IsVoter(n.config.ID)
}

// listedMembers are those in the config that the log does not know to have been removed.
func (n *Node) listedMembers() []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(n.config.Seeds), func(id wire.NodeID) bool {
		return slices.Contains(n.log.Membership().Removed, id)
	})
}

// unheardMembers are those that a sole voter is still waiting for.
func (n *Node) unheardMembers() []wire.NodeID {
	if !n.restartedAlone() {
		return nil
	}
	return slices.DeleteFunc(n.listedMembers(), func(id wire.NodeID) bool {
		p := n.find(id)
		return p != nil && p.hasStatus
	})
}

// reportUnheardMembers tells the operator why a sole voter does not lead.
func (n *Node) reportUnheardMembers() {
	if n.now < max(n.timers.Grace, n.nextAloneAlarmAt) {
		return
	}
	if unheard := n.unheardMembers(); len(unheard) > 0 {
		n.nextAloneAlarmAt = n.now + alarmInterval
		n.board.Warn(notice.MembersAwaited, "by its log this replica is the only voter, but its config also lists %v, and this "+
			"disk may be from before they joined. Start them. If they have never had a vote, take them out of [[members]]", unheard)
	}
}
