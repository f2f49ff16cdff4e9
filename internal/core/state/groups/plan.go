package groups

import (
	"time"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// Plan decides who coordinates each shard of the groups. A change to a group may also involve a topic, a transaction or a
// late call, so the planner takes that through Check, Admit and Propose, and asks the other parts in between.
type Plan struct {
	parts.Leader
	table   *Table
	shards  shards
	uses    map[string]use
	beganAt int64 // The log's age when the plan was made.
}

// NewPlan makes the plan for a term. The coordinators are the state's.
func NewPlan(applied *Table, leader parts.Leader, coordinators *wire.Coordinators) Plan {
	return Plan{
		Leader: leader, table: applied, shards: shards{term: leader.Term, applied: coordinators},
		uses: make(map[string]use), beganAt: applied.Clock.Age,
	}
}

// Decide takes wire.ShardsRequest.
func (p *Plan) Decide(write wire.Write, _ time.Duration, hasRoom bool) (decision parts.Decision, isOwn bool) {
	if request, isOwn := write.(*wire.ShardsRequest); isOwn {
		return p.shards.decide(request, hasRoom), true
	}
	return decision, false
}

func (p *Plan) Settle(command wire.Command) {
	change, isOwn := command.(*wire.ChangeGroup)
	switch {
	case !isOwn || p.uses[change.Name].unapplied != change:
	case change.Delete:
		delete(p.uses, change.Name)
	default:
		p.uses[change.Name] = use{age: p.uses[change.Name].age}
	}
}

// TopicDeleted has nothing to foresee, since the plan keeps no offsets. What the deletion frees counts once it is applied.
func (p *Plan) TopicDeleted(string) {}

func (p *Plan) Admit(change *wire.ChangeGroup) *wire.Result {
	growth, refusal := p.Growth(change)
	if refusal != nil {
		return refusal
	}
	return p.Budget.Admit(growth)
}

// Growth compares a change with the group as it has been applied. So what two changes in flight both add is
// reserved twice, and a user within that much of a quota can be refused a moment early.
func (p *Plan) Growth(change *wire.ChangeGroup) (quota.Reservation, *wire.Result) {
	current, user := new(Row), change.Owner
	stored := p.table.rows.Get(change.Name)
	if stored != nil {
		current = stored
		user = p.table.Accounts.User(stored.account)
	}
	growth := current.growth(change.Roster, LatestInOrder(change.CommittedOffsets))

	after := p.Budget.ReservedFor(change.Name)
	isNew := stored == nil && after[quota.GroupCount] == 0
	after.Add(current.contents)
	after.Add(growth)
	tooMany := growth[quota.OffsetCount] > 0 && after[quota.OffsetCount] > wire.MaxGroupOffsets
	tooLarge := growth[quota.GroupBytes] > 0 && after[quota.GroupBytes] > wire.MaxGroupBytes
	if tooMany || tooLarge {
		return quota.Reservation{}, new(refuseLargeGroup())
	}
	if isNew {
		if p.Budget.UsedByAll(quota.GroupCount) >= wire.MaxGroups {
			return quota.Reservation{}, new(wire.Refusal(wire.TooLarge, "there are %d groups, which is the limit", wire.MaxGroups))
		}
		growth.Add(emptyCharge(change.Name))
	}
	return quota.Reservation{Command: change, User: user, Group: change.Name, Charge: growth}, nil
}

func refuseLargeGroup() wire.Result {
	return wire.Refusal(wire.TooLarge, "a group has at most %d offsets, and %d bytes with its notes and members",
		wire.MaxGroupOffsets, wire.MaxGroupBytes)
}

// Check returns the refusal of a request that is malformed, or is not from its group's coordinator. Otherwise it
// returns nil, and the request has had its turn.
func (p *Plan) Check(request *wire.GroupRequest) *wire.Result {
	switch change, err := &request.ChangeGroup, wire.CheckGroupName(request.Name); {
	case !p.shards.admits(request):
		return &wire.Result{Code: wire.NotLeader}
	case err != nil:
		return new(wire.Refusal(wire.Invalid, "group: %v", err))
	case change.Owner != "" && wire.CheckOwner(change.Owner) != nil:
		return new(wire.Refusal(wire.Invalid, "the group's owner is not a user"))
	case wire.EstimateSize(change)-change.Txn.Size() > wire.MaxGroupBytes || len(change.CommittedOffsets) > wire.MaxGroupOffsets:
		return new(refuseLargeGroup())
	}
	return nil
}

// Propose plans a change that has been admitted.
func (p *Plan) Propose(change *wire.ChangeGroup) parts.Decision {
	p.uses[change.Name] = use{p.table.Clock.Age, change}
	return parts.Decision{Command: change}
}

// MayChange reports whether a change to a group is planned and not yet applied.
func (p *Plan) MayChange(name string) bool { return p.uses[name].unapplied != nil }

// IdleOffsets returns those of the group in a slot, if it has not changed since the log had an age and they fit in so many bytes.
func (p *Plan) IdleOffsets(slot int, since int64, maxBytes int) (name string, account quota.AccountID, offsets []wire.CommittedOffset) {
	stored, _ := p.table.rows.Encoded(slot)
	name = string(stored)
	latest := p.uses[name]
	if name == "" || latest.unapplied != nil || max(latest.age, p.beganAt) >= since || p.table.rows.BytesAt(slot) > maxBytes {
		return name, account, nil
	}
	if g := p.table.rows.At(slot).Value; g.contents[quota.GroupBytes] <= int64(maxBytes) {
		return name, g.account, g.Offsets.All()
	}
	return name, account, nil
}

// use is a group's latest change in this term.
type use struct {
	age       int64
	unapplied *wire.ChangeGroup
}
