package state

import (
	"time"

	"tideline/internal/core/state/cursors"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

// This file is where the parts meet the state. To add one, give State and Planner a field for it, and list it here.

// parts lists them in the order in which snapshots have them. A new one goes last.
func (s *State) parts() [partCount]parts.Part {
	return [...]parts.Part{&s.Topics, &s.Groups, &s.Cursors, &s.Txns}
}

const partCount = 4

// link must follow each move of the state in memory.
func (s *State) link() {
	shared := parts.Shared{Accounts: &s.accounts, Clock: &s.clock}
	s.Topics.Link(shared, &s.offsetDrops)
	s.Groups.Link(shared, &s.Topics)
	s.Cursors.Link(shared, &s.cursorChanges)
	s.Txns.Link(shared, &s.Groups, &s.txnChanges, &s.Cold.shelved.endedTxnStep)
}

// plans lists the parts' plans.
func (p *Planner) plans() [partCount]parts.Plan {
	return [...]parts.Plan{&p.topics, &p.groups, &p.cursors, &p.txns}
}

// beginPlans is for a new planner, once it has its budget.
func (p *Planner) beginPlans() {
	s, log := p.state, plannedLog{p}
	leader := parts.Leader{Term: p.term, Limits: &p.limits, Budget: &p.budget, Board: p.board}
	p.topics = topics.NewPlan(&s.Topics, leader, log)
	p.groups = groups.NewPlan(&s.Groups, leader, &s.Coordinators)
	p.txns = txns.NewPlan(&s.Txns, leader, &p.topics, &p.groups, log)
	p.cursors = cursors.NewPlan(&s.Cursors, leader, log)
}

func (s *State) applyToParts(command wire.Command, frame wire.Frame) {
	for _, part := range s.parts() {
		part.Apply(command, frame)
	}
}

// Decide decides a request that belongs to one part.
func (p *Planner) Decide(request wire.Write, now time.Duration, hasRoom bool) Decision {
	for _, plan := range p.plans() {
		if decision, isOwn := plan.Decide(request, now, hasRoom); isOwn {
			return decision
		}
	}
	return Decision{Result: wire.Refusal(wire.Invalid, "no part of the state takes a %T", request)}
}

// Topics is the plan for them.
func (p *Planner) Topics() *topics.Plan { return &p.topics }

// Cursors is the plan for them.
func (p *Planner) Cursors() *cursors.Plan { return &p.cursors }

// planTopicDeletion has the plans foresee what applying a deletion does.
func (p *Planner) planTopicDeletion(name string) {
	p.partitions = nil
	for _, plan := range p.plans() {
		plan.TopicDeleted(name)
	}
}

// Txns is the plan for them.
func (p *Planner) Txns() *txns.Plan { return &p.txns }
