package state

import (
	"time"

	"tideline/internal/core/state/blocks"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/cursors"
	"tideline/internal/core/state/fences"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/shelf"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

// This file is where the parts meet the state. To add one, give State and Planner a field for it, and list it here.

// parts lists them in the order in which snapshots have them. A new one goes last.
func (s *State) parts() [partCount]parts.Part {
	return [...]parts.Part{&s.Clients, &s.Topics, &s.Producers, &s.Groups, &s.Cursors, &s.Txns}
}

const partCount = 6

// storedSince is the version of the state that first had each.
var storedSince = [...]wire.Format{2, 2, 2, 2, 5, 5}

var _ [partCount]wire.Format = storedSince

// Other things lie between the parts in a snapshot, after so many of them. See Snapshot.Fields.
const firstParts, middleParts = 4, 6

// link must follow each move of the state in memory.
func (s *State) link() {
	shared := parts.Shared{Accounts: &s.accounts, Clock: &s.clock}
	s.Clients.Link(shared, &s.Issued)
	s.Topics.Link(shared, &s.offsetDrops)
	s.Producers.Link(shared, &s.Topics, producers.Summary{Forgotten: &s.Forgotten, Inherited: &s.inherited, End: &s.LogID.End})
	s.Groups.Link(shared, &s.Topics)
	s.Cursors.Link(shared, &s.cursorChanges)
	s.Txns.Link(shared, &s.Groups, &s.txnChanges, &s.Cold.Shelved.EndedTxnStep)
	s.Streams.Link(shared, &s.Topics, &s.bases, streams.Summary{Cold: &s.Cold, Rescues: &s.Rescues, Applying: &s.applying.frame})
	s.Shelf = shelf.Shelf{
		Shared: shared, Streams: &s.Streams, Cold: &s.Cold, Clients: &s.Clients, Producers: &s.Producers, Groups: &s.Groups, Txns: &s.Txns,
	}
	s.Removals.Link(&s.Cleaning)
}

// plans lists the parts' plans.
func (p *Planner) plans() [partCount]parts.Plan {
	return [...]parts.Plan{p.clients, &p.topics, &p.producers, &p.groups, &p.cursors, &p.txns}
}

// beginPlans is for a new planner, once it has its budget.
func (p *Planner) beginPlans() {
	s, log := p.state, plannedLog{p}
	leader := parts.Leader{Term: p.term, Limits: &p.limits, Budget: &p.budget, Board: p.board}
	p.clients = clients.NewPlan(&s.Clients, leader, log)
	p.topics = topics.NewPlan(&s.Topics, leader, log)
	p.producers = producers.NewPlan(&s.Producers, leader, log, s.Cold.Shelved.HighestProducer, s.owedBound())
	p.groups = groups.NewPlan(&s.Groups, leader, &s.Coordinators)
	p.txns = txns.NewPlan(&s.Txns, leader, &p.topics, &p.groups, log)
	p.cursors = cursors.NewPlan(&s.Cursors, leader, log)
	plans := shelf.Plans{Clients: p.clients, Topics: &p.topics, Producers: &p.producers, Groups: &p.groups, Txns: &p.txns}
	p.shelf = shelf.NewPlan(&s.Shelf, leader, plans, log)
	p.blocks = blocks.NewPlan(&s.Streams, &s.Whole, &p.limits, &p.entries)
	p.tickets = fences.NewTickets(p.term, s.receipts, &s.Precedents, &p.topics, log)
}

func (s *State) applyToParts(command wire.Command, frame wire.Frame) {
	for _, part := range s.parts() {
		part.Apply(command, frame)
	}
}

func (s *State) freezeParts() (frozen [partCount]parts.Frozen) {
	for i, part := range s.parts() {
		frozen[i] = part.Freeze()
	}
	return frozen
}

func (s *Snapshot) encodeParts(c *wire.Codec, from, to int) {
	for i := from; i < to; i++ {
		switch {
		case !c.Since(storedSince[i]):
		case s.isCanonical:
			s.parts[i].EncodeCanonical(c)
		default:
			s.parts[i].Encode(c)
		}
	}
}

func (s *State) decodeParts(c *wire.Codec, from, to int) {
	for i := from; i < to; i++ {
		if c.Since(storedSince[i]) {
			s.parts()[i].Decode(c)
		}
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

// Shelf is the plan for idle rows.
func (p *Planner) Shelf() *shelf.Plan { return &p.shelf }

// Blocks is the plan for the index.
func (p *Planner) Blocks() *blocks.Plan { return &p.blocks }

// Txns is the plan for them.
func (p *Planner) Txns() *txns.Plan { return &p.txns }

// planTopicDeletion has the plans foresee what applying a deletion does.
func (p *Planner) planTopicDeletion(name string) {
	p.partitions = nil
	for _, plan := range p.plans() {
		plan.TopicDeleted(name)
	}
}

// Tickets is the planner's part for writes that have a wire.TicketOf.
func (p *Planner) Tickets() *fences.Tickets { return &p.tickets }
