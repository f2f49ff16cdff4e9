package raft

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A replica that is the only voter by its own log needs nobody's vote. But its machine may have been rolled back to before
// the others joined, and then only its config knows of them. So after a restart it hears from every member that the config
// lists before it votes. No timeout would do: they may be slow, or cut off, for any length of time.

func (d *ownDisk) restartedAlone() bool {
	return d.hard.Standing == wire.Unproven && len(d.log.seats) == 1 && d.log.Membership().IsVoter(d.config.ID)
}

// listedMembers are those in the config that the log does not know to have been removed.
func (d *ownDisk) listedMembers() []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(d.config.Seeds), func(id wire.NodeID) bool {
		return slices.Contains(d.log.Membership().Removed, id)
	})
}

// unheardMembers are those that a sole voter is still waiting for.
func (d *ownDisk) unheardMembers() []wire.NodeID {
	if !d.restartedAlone() {
		return nil
	}
	return slices.DeleteFunc(d.listedMembers(), func(id wire.NodeID) bool {
		p := d.Roster.find(id)
		return p != nil && p.hasStatus
	})
}

// reportUnheardMembers tells the operator why a sole voter does not lead.
func (d *ownDisk) reportUnheardMembers() {
	if d.now < max(d.timers.Grace, d.nextAloneAlarmAt) {
		return
	}
	if unheard := d.unheardMembers(); len(unheard) > 0 {
		d.nextAloneAlarmAt = d.now + alarmInterval
		d.board.Warn(notice.MembersAwaited, "by its log this replica is the only voter, but its config also lists %v, and this "+
			"disk may be from before they joined. Start them. If they have never had a vote, take them out of [[members]]", unheard)
	}
}
