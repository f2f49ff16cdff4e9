package state

import (
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// hiddenOffsets is a leader's one pass over the groups, for offsets in partitions that 0.1.0 deleted. That release only hid them, so an
// append or a growth that brought the partition back would bring them back too. Its commands must replay as they did, so the drop is
// logged now. See journal/bugs/kafka/t-ops-4-offsets-that-an-earlier-release-hid.md.
type hiddenOffsets struct {
	slot   int
	isDone bool
}

// mayRevive reports whether a stream is a partition that 0.1.0 deleted, in which some group may still have an offset.
// Every later deletion gives the topic a Birth.
func (h *hiddenOffsets) mayRevive(p *Planner, stream string) bool {
	if h.isDone = h.isDone || h.slot >= p.state.Groups.Slots(); h.isDone {
		return false
	}
	topic, partition, isPartition := wire.StreamPartition(stream)
	if !isPartition {
		return false
	}
	if row, _, exists := p.topics.Row(topic); exists {
		wasDeleted := row.Birth == 0 && int(row.Partitions) <= partition && partition < len(row.Starts)
		return wasDeleted && p.state.Knows(topic) && partition >= int(p.topic(topic).Partitions)
	}
	if !p.Cold().mayHaveEnded() || !p.state.Knows(stream) {
		return false
	}
	life := p.Cold().lifeOf(table.KeyOf(stream))
	return life.Deleted && life.Birth == 0
}

// refuseRevival puts off a write to such a stream until the pass is over, and otherwise returns nil.
func (h *hiddenOffsets) refuseRevival(p *Planner, batches []wire.StreamBatch) *wire.Result {
	for i := 0; i < len(batches) && !h.isDone; i++ {
		if h.mayRevive(p, batches[i].Stream) {
			return new(wire.Refusal(wire.Busy, "the groups' offsets in %q, which an earlier release deleted, are being dropped", batches[i].Stream))
		}
	}
	return nil
}

// refuseGrowth is the same for a request that would bring such a partition back.
func (h *hiddenOffsets) refuseGrowth(p *Planner, request *wire.TopicRequest) *wire.Result {
	row, _, _ := p.topics.Row(request.Name)
	return h.refuseRevival(p, []wire.StreamBatch{{Stream: wire.PartitionStream(request.Name, int(max(row.Partitions, 1)))}})
}

// DropHiddenOffsets plans the next few groups' drops. It stops at a group that needs rows, and returns those that must be fetched.
func (c ColdPlan) DropHiddenOffsets(maxBytes int) (commands []wire.Command, unknown []string) {
	p, h := c.Planner, &c.hiddenOffsets
	for end, work := min(h.slot+parts.SweepRows, p.state.Groups.Slots()), 0; h.slot < end && maxBytes > 0 && work < wire.MaxGroupOffsets; h.slot++ {
		name, _ := p.state.Groups.NameAt(h.slot)
		if name == "" {
			continue
		}
		if unknown = p.state.UnknownToGroup(name); unknown != nil {
			break
		}
		offsets := p.state.offsetsOf(name, p.state.Groups.Get(name)).All()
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
		if p.groups.MayChange(name) || c.shelf.ObstacleToGroup(change, true, &unknown) != streams.NoObstacle {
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
	return int(offset.Partition) < len(row.Starts) || p.Cold().lifeOf(table.KeyOf(offset.Topic)).Deleted
}
