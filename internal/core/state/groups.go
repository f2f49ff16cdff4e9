package state

import (
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/shelf"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// offsetsOf needs a shelved group's row to be known.
func (s *State) offsetsOf(name string, g *groups.Row) groups.OffsetSet {
	if !g.IsShelved {
		return g.Offsets
	}
	return s.Groups.LiveOffsets(g, s.Streams.LifeOf(table.KeyOf(shelf.GroupPrefix+name)).Shelved)
}

// UnknownGroups lists the rows that must be fetched before GroupAt is asked about a slot, together with those of some later ones.
func (s *State) UnknownGroups(slot uint64) (names []string) {
	for at := slot; s.Cold.Shelved.Groups > 0 && at < uint64(s.Groups.Slots()) && at-slot < parts.SweepRows; at++ {
		name, isShelved := s.Groups.NameAt(int(at))
		if row := shelf.GroupPrefix + name; isShelved && !s.Knows(row) {
			names = append(names, row)
		} else if at == slot {
			return nil
		}
	}
	return names
}

// UnknownToGroup lists the rows that must be fetched before CommittedOffsets is asked about a group.
func (s *State) UnknownToGroup(group string) (names []string) {
	g, last := s.Groups.Get(group), ""
	if g == nil || len(s.Cold.Runs) == 0 {
		return nil
	}
	if row := shelf.GroupPrefix + group; g.IsShelved && !s.Knows(row) {
		return []string{row}
	}
	for _, chunk := range s.offsetsOf(group, g) {
		for _, committedOffset := range chunk {
			if committedOffset.Topic != last && !s.Knows(committedOffset.Topic) {
				names = append(names, committedOffset.Topic)
			}
			last = committedOffset.Topic
		}
	}
	return names
}

// CommittedOffsets is a group's committed offsets, but for those in partitions that do not exist.
func (s *State) CommittedOffsets(name string) (committedOffsets []wire.CommittedOffset) {
	g := s.Groups.Get(name)
	if g == nil {
		return nil
	}
	var topic string
	var partitions uint32
	var deletedAt wire.Offset
	for _, chunk := range s.offsetsOf(name, g) {
		for _, committedOffset := range chunk {
			if committedOffset.Topic != topic {
				topic = committedOffset.Topic
				partitions, deletedAt = s.topic(topic).Partitions, s.Streams.LifeOf(table.KeyOf(topic)).DeletedAt
			}
			isOutlived := committedOffset.Partition == 0 && wire.Offset(committedOffset.Offset) < deletedAt
			if committedOffset.Partition < partitions && !isOutlived {
				committedOffsets = append(committedOffsets, committedOffset.AsSent())
			}
		}
	}
	return committedOffsets
}

// GroupAt returns the group in a slot, or reports that the slot is past the last. A free slot's group has no name.
func (s *State) GroupAt(slot uint64) (view wire.GroupView, found bool) {
	if slot >= uint64(s.Groups.Slots()) {
		return wire.GroupView{}, false
	}
	group := s.Groups.At(int(slot))
	whole := wire.Group{Roster: group.Value.Roster, CommittedOffsets: s.offsetsOf(group.Name, &group.Value).All()}
	for i, offset := range whole.CommittedOffsets {
		whole.CommittedOffsets[i] = offset.AsSent()
	}
	return wire.GroupView{Name: group.Name, Group: whole, Pending: s.Txns.PendingOffsets(group.Name)}, true
}

// Group decides a coordinator's request. What a group may do is for the coordinator to judge.
func (p *Planner) Group(request *wire.GroupRequest, hasRoom bool) Decision {
	change := &request.ChangeGroup
	if refusal := p.groups.Check(request); refusal != nil {
		return Decision{Result: *refusal}
	}
	if !hasRoom {
		return RefuseFull()
	}
	if refusal := p.Tickets().Overtaking().Check(request); refusal != nil {
		return Decision{Result: *refusal}
	}
	if change.Delete {
		return p.groups.Propose(change)
	}
	if change.Txn != nil && change.Txn.Name == "" {
		if refusal := p.Txns().AwaitLosers(change); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	change.CommittedOffsets = raisedPastDeletions(p, p.withoutDeletedTopics(change.CommittedOffsets))
	admit := p.groups.Admit
	if change.Txn != nil && change.Txn.Name != "" {
		admit = p.Txns().StageOffsets
	}
	if refusal := admit(change); refusal != nil {
		return Decision{Result: *refusal}
	}
	if change.Txn != nil && change.Txn.Name == "" && !p.Txns().FenceLosers(change) {
		change.Txn = nil // The log need not keep the holders.
	}
	return p.groups.Propose(change)
}
