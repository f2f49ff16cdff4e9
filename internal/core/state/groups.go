package state

import (
	"bytes"
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// group is what the log remembers of a Kafka consumer group.
type group struct {
	roster           []byte
	committedOffsets committedOffsetSet
	contents         quota.Usage     // The charge for those two.
	account          quota.AccountID // Of the user who created it.
	isShelved        bool            // Its offsets are on the shelf, and no part of its contents.
	shelvedAfter     uint64          // Summary.offsetDrops, when they went there.
}

func (g *group) charge(name string) quota.Usage {
	charge := emptyGroupCharge(name)
	charge.Add(g.contents)
	return charge
}

// growth is what a new roster, unless it is empty, and some sorted committed offsets would add to the group's charge.
func (g *group) growth(roster []byte, committedOffsets []wire.CommittedOffset) quota.Usage {
	growth := g.committedOffsets.growth(committedOffsets)
	if len(roster) > 0 {
		growth.Add(quota.GroupData(len(roster) - len(g.roster)))
	}
	return growth
}

func (g *group) change(change wire.Group) (growth quota.Usage) {
	committedOffsets := latestInOrder(change.CommittedOffsets)
	growth = g.growth(change.Roster, committedOffsets)
	g.contents.Add(growth)
	if len(change.Roster) > 0 {
		g.roster = bytes.Clone(change.Roster) // Or it would keep its whole frame in memory.
	}
	if len(committedOffsets) > 0 {
		g.committedOffsets = g.committedOffsets.with(committedOffsets)
	}
	return growth
}

func (g *group) whole() wire.Group {
	return wire.Group{Roster: g.roster, CommittedOffsets: g.committedOffsets.all()}
}

// shelveOffsets returns what they were charged.
func (g *group) shelveOffsets() quota.Usage {
	roster := quota.GroupData(len(g.roster))
	charge := g.contents.Minus(roster)
	g.committedOffsets, g.contents, g.isShelved = nil, roster, true
	return charge
}

func needsOffsets(change *wire.ChangeGroup) bool {
	return change.Delete || len(change.CommittedOffsets) > 0
}

func (g *group) Fields(c *wire.Codec) {
	if g.fieldsV3(c); c.Since(6) {
		wire.Uint(c, &g.shelvedAfter)
	}
	c.Bool(&g.isShelved) // UnknownGroups needs this to be last.
}

func (g *group) fieldsV3(c *wire.Codec) {
	g.fieldsV2(c)
	wire.Uint(c, &g.account)
}

func (g *group) fieldsV2(c *wire.Codec) {
	if !c.Decoding() {
		whole := g.whole()
		whole.Fields(c)
		return
	}
	var whole wire.Group
	whole.Fields(c)
	*g = group{}
	g.change(whole)
}

// offsetsOf needs a shelved group's row to be known.
func (r Rows) offsetsOf(name string, g *group) committedOffsetSet {
	if !g.isShelved {
		return g.committedOffsets
	}
	var shelved wire.Group
	content := r.lifeOf(table.KeyOf(groupShelf + name))
	assert.That(content.unpack(&shelved), "the shelf has the offsets of a group that says so")
	live, _ := sortShelved(r.State, g, shelved.CommittedOffsets)
	return committedOffsetSet{live}
}

// UnknownGroups lists the rows that must be fetched before GroupAt is asked about a slot, together with those of some later ones.
func (r Rows) UnknownGroups(slot uint64) (names []string) {
	for at := slot; r.Cold.shelved.groups > 0 && at < uint64(r.groups.Slots()) && at-slot < sweepRows; at++ {
		name, value := r.groups.Encoded(int(at))
		isShelved := len(value) > 0 && value[len(value)-1] != 0 // To decode a group takes as long as to list it.
		if cached := r.groups.Cached(table.KeyOf(string(name))); cached != nil {
			isShelved = cached.Value.isShelved
		}
		if row := groupShelf + string(name); isShelved && !r.Knows(row) {
			names = append(names, row)
		} else if at == slot {
			return nil
		}
	}
	return names
}

// UnknownToGroup lists the rows that must be fetched before CommittedOffsets is asked about a group.
func (r Rows) UnknownToGroup(group string) (names []string) {
	g, last := r.groups.Get(group), ""
	if g == nil || len(r.Cold.Runs) == 0 {
		return nil
	}
	if row := groupShelf + group; g.isShelved && !r.Knows(row) {
		return []string{row}
	}
	for _, chunk := range r.offsetsOf(group, g) {
		for _, committedOffset := range chunk {
			if committedOffset.Topic != last && !r.Knows(committedOffset.Topic) {
				names = append(names, committedOffset.Topic)
			}
			last = committedOffset.Topic
		}
	}
	return names
}

// CommittedOffsets is a group's committed offsets, but for those in partitions that do not exist.
func (s *State) CommittedOffsets(name string) (committedOffsets []wire.CommittedOffset) {
	g := s.groups.Get(name)
	if g == nil {
		return nil
	}
	var topic string
	var partitions uint32
	var deletedAt wire.Offset
	for _, chunk := range s.Rows().offsetsOf(name, g) {
		for _, committedOffset := range chunk {
			if committedOffset.Topic != topic {
				topic = committedOffset.Topic
				partitions, deletedAt = s.topic(topic).Partitions, s.Rows().lifeOf(table.KeyOf(topic)).deletedAt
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
	if slot >= uint64(s.groups.Slots()) {
		return wire.GroupView{}, false
	}
	group := s.groups.At(int(slot))
	whole := wire.Group{Roster: group.Value.roster, CommittedOffsets: s.Rows().offsetsOf(group.Name, &group.Value).all()}
	for i, offset := range whole.CommittedOffsets {
		whole.CommittedOffsets[i] = offset.AsSent()
	}
	return wire.GroupView{Name: group.Name, Group: whole, Pending: s.PendingCommittedOffsets(group.Name)}, true
}

func (s *State) changeGroup(change *wire.ChangeGroup) {
	if change.Txn != nil {
		s.changeGroupWithTxn(change)
		return
	}
	overtakeStaged(s, change)
	editGroup(s, change)
}

func editGroup(s *State, change *wire.ChangeGroup) {
	g, created := s.groups.Create(change.Name)
	if created {
		g.account = s.accounts.Open(change.Owner)
		s.accounts.Charge(g.account, emptyGroupCharge(change.Name))
	}
	assert.That(!g.isShelved || !needsOffsets(change), "offsets are loaded before they are changed")
	if change.Delete {
		s.accounts.Refund(g.account, g.charge(change.Name))
		indexGroup(s, s.groups.Find(change.Name).Slot, nil, g.committedOffsets.all())
		s.groups.Remove(change.Name)
		return
	}
	changes := change.Changes()
	growth := g.change(changes)
	s.accounts.Charge(g.account, growth)
	if growth[quota.OffsetCount] != 0 || slices.ContainsFunc(changes.CommittedOffsets, wire.CommittedOffset.IsEmpty) {
		indexGroup(s, s.groups.Find(change.Name).Slot, g.committedOffsets, changes.CommittedOffsets)
	}
}

// Group decides a coordinator's request. What a group may do is for the coordinator to judge.
func (p *Planner) Group(request *wire.GroupRequest, hasRoom bool) Decision {
	change := &request.ChangeGroup
	switch err := wire.CheckGroupName(request.Name); {
	case !p.GroupShards().admits(request):
		return Decision{Result: wire.Result{Code: wire.NotLeader}}
	case err != nil:
		return Decision{Result: wire.Refusal(wire.Invalid, "group: %v", err)}
	case change.Owner != "" && wire.CheckOwner(change.Owner) != nil:
		return Decision{Result: wire.Refusal(wire.Invalid, "the group's owner is not a user")}
	case wire.EstimateSize(change)-change.Txn.Size() > wire.MaxGroupBytes || len(change.CommittedOffsets) > wire.MaxGroupOffsets:
		return Decision{Result: refuseLargeGroup()}
	case !hasRoom:
		return RefuseFull()
	}
	if refusal := p.Tickets().Overtaking().check(request); refusal != nil {
		return Decision{Result: *refusal}
	}
	if change.Delete {
		return p.Cold().planGroupChange(change)
	}
	if change.Txn != nil && change.Txn.Name == "" {
		if refusal := p.Txns().awaitLosers(change); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	change.CommittedOffsets = raisedPastDeletions(p, p.withoutDeletedTopics(change.CommittedOffsets))
	admit := p.admitGroupChange
	if change.Txn != nil && change.Txn.Name != "" {
		admit = p.Txns().stageOffsets
	}
	if refusal := admit(change); refusal != nil {
		return Decision{Result: *refusal}
	}
	if change.Txn != nil && change.Txn.Name == "" && !p.Txns().fenceLosers(change) {
		change.Txn = nil // The log need not keep the holders.
	}
	return p.Cold().planGroupChange(change)
}

func (p *Planner) admitGroupChange(change *wire.ChangeGroup) *wire.Result {
	growth, refusal := p.groupGrowth(change)
	if refusal != nil {
		return refusal
	}
	return p.budget.Admit(growth)
}

// groupGrowth compares a change with the group as it has been applied. So what two changes in flight both add is
// reserved twice, and a user within that much of a quota can be refused a moment early.
func (p *Planner) groupGrowth(change *wire.ChangeGroup) (quota.Reservation, *wire.Result) {
	current, user := new(group), change.Owner
	stored := p.state.groups.Get(change.Name)
	if stored != nil {
		current = stored
		user = p.state.accounts.User(stored.account)
	}
	growth := current.growth(change.Roster, latestInOrder(change.CommittedOffsets))

	after := p.budget.ReservedFor(change.Name)
	isNew := stored == nil && after[quota.GroupCount] == 0
	after.Add(current.contents)
	after.Add(growth)
	tooMany := growth[quota.OffsetCount] > 0 && after[quota.OffsetCount] > wire.MaxGroupOffsets
	tooLarge := growth[quota.GroupBytes] > 0 && after[quota.GroupBytes] > wire.MaxGroupBytes
	if tooMany || tooLarge {
		return quota.Reservation{}, new(refuseLargeGroup())
	}
	if isNew {
		if p.budget.UsedByAll(quota.GroupCount) >= wire.MaxGroups {
			return quota.Reservation{}, new(wire.Refusal(wire.TooLarge, "there are %d groups, which is the limit", wire.MaxGroups))
		}
		growth.Add(emptyGroupCharge(change.Name))
	}
	return quota.Reservation{Command: change, User: user, Group: change.Name, Charge: growth}, nil
}

func refuseLargeGroup() wire.Result {
	return wire.Refusal(wire.TooLarge, "a group has at most %d offsets, and %d bytes with its notes and members",
		wire.MaxGroupOffsets, wire.MaxGroupBytes)
}
