package state

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// hiddenOffsets is a leader's one pass over the groups, for offsets in partitions that 0.1.0 deleted. That release only hid them, so an
// append or a growth that brought the partition back would bring them back too. Its commands must replay as they did, so the drop is
// logged now. See journal/bugs/kafka/t-ops-4-offsets-that-an-earlier-release-hid.md.
type hiddenOffsets struct{ slot int }

// DropHiddenOffsets plans the next few groups' drops. It stops at a group that needs rows, and returns those that must be fetched.
func (c ColdPlan) DropHiddenOffsets(maxBytes int) (commands []wire.Command, unknown []string) {
	p, h := c.Planner, &c.hiddenOffsets
	for end, work := min(h.slot+sweepRows, p.state.Groups.Slots()), 0; h.slot < end && maxBytes > 0 && work < wire.MaxGroupOffsets; h.slot++ {
		name, _ := p.state.Groups.NameAt(h.slot)
		if name == "" {
			continue
		}
		if unknown = p.state.Rows().UnknownToGroup(name); unknown != nil {
			break
		}
		offsets := p.state.Rows().offsetsOf(name, p.state.Groups.Get(name)).All()
		change := &wire.ChangeGroup{Name: name}
		for _, offset := range offsets {
			if isInDeletedPartition(p, offset) {
				offset = wire.CommittedOffset{Topic: offset.Topic, Partition: offset.Partition, Offset: wire.NoOffset}
				change.CommittedOffsets = append(change.CommittedOffsets, offset)
			}
		}
		if work += len(offsets); len(change.CommittedOffsets) == 0 {
			continue
		}
		// A change that is in flight may be the group's deletion, which this one would undo.
		if p.groups.MayChange(name) || c.obstacleToGroup(change, true, &unknown) != NoObstacle {
			break
		}
		commands, maxBytes = append(commands, p.groups.Propose(change).Command), maxBytes-wire.EstimateSize(change)
	}
	return commands, unknown
}

func isInDeletedPartition(p *Planner, offset wire.CommittedOffset) bool {
	if offset.Topic == wire.WholeLogTopic || offset.Partition < p.topic(offset.Topic).Partitions {
		return false
	}
	row, _, _ := p.topics.Row(offset.Topic)
	return int(offset.Partition) < len(row.Starts) || p.Cold().lifeOf(table.KeyOf(offset.Topic)).deleted
}
