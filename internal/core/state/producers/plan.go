package producers

import (
	"time"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Log is what a plan needs to know of the rest of the state.
type Log interface {
	// Topic is one as clients will see it, once all that is planned has been applied.
	Topic(name string) wire.Topic
	// Issued is the number of the last client ID that is handed out, or planned to be.
	Issued() uint64
	// Append decides a batch against which its producer has nothing, and adds a charge to its others.
	Append(request *wire.AppendRequest, hasRoom bool, charge quota.Usage) parts.Decision
	// RequireOffShelf stops a leader that would take a shelved producer for a new one.
	RequireOffShelf(id uint64, key string)
	// Head describes a stream as it has been applied.
	Head(stream string) index.Head
	// AppliedEntries is the index after the last entry that has been.
	AppliedEntries() wire.Index
}

// Plan decides producers' batches.
type Plan struct {
	parts.Leader
	table   *Table
	log     Log
	changes changes
	doubts  doubts
	// HighestShelved is the highest ID of which a row has left memory, or is planned to.
	HighestShelved uint64
}

// NewPlan makes the plan for a term. owed is the bound that this leader must log, if the state has yet to settle its own.
func NewPlan(applied *Table, leader parts.Leader, log Log, highestShelved uint64, owed *Inherited) Plan {
	d := doubts{highestID: *applied.summary.Forgotten, planned: make(map[string]quota.Forgotten), owesBound: owed != nil}
	if d.owesBound {
		d.provisional = *owed
	}
	return Plan{Leader: leader, table: applied, log: log, changes: newChanges(), doubts: d, HighestShelved: highestShelved}
}

// Decide takes no request. A batch is an append, and comes by Produce or IsUsual.
func (p *Plan) Decide(wire.Write, time.Duration, bool) (decision parts.Decision, isOwn bool) {
	return decision, false
}

func (p *Plan) Settle(command wire.Command) {
	if p.HasUnsettled() {
		p.changes.settle(command, p.log.AppliedEntries(), p.Budget)
	}
}

// HasUnsettled reports whether it keeps any change.
func (p *Plan) HasUnsettled() bool { return p.changes.oldest != nil }

// TopicDeleted changes no row.
func (p *Plan) TopicDeleted(string) {}

// Produce decides an append to a topic. Kafka takes any sequence number from a producer that it does not know, which
// lets a batch overtake a refused one before it. Here a producer starts at 0, unless it has been forgotten (doubts.go).
func (p *Plan) Produce(request *wire.AppendRequest, hasRoom bool) parts.Decision {
	part := request.Batches[0]
	name, partition, isPartition := wire.StreamPartition(part.Stream)
	topic := p.log.Topic(name)
	if !isPartition || partition >= int(topic.Partitions) {
		return parts.Decision{Result: wire.Refusal(wire.NoTopic, "no topic has a partition %q", part.Stream)}
	}
	mark, marked := part.Batch.Producer()
	if !marked {
		return p.log.Append(request, hasRoom, quota.Usage{})
	}
	key := Key(mark.ID, request.Owner, part.Stream)
	var sender Row
	if p.producer(table.KeyOf(key), &sender); !sender.known() {
		p.log.RequireOffShelf(mark.ID, key)
	}
	if mark.ID == 0 || mark.ID > p.log.Issued() {
		return parts.Decision{Result: wire.Refusal(wire.Invalid, "producer ID %d was never handed out", mark.ID)}
	}
	if !sender.known() {
		if answer := p.judgeByNamesakes(request, mark, topic.Start(partition)); answer != nil {
			return parts.Decision{Result: *answer}
		}
	}
	mayBeForgotten := !sender.known() && mark.ID <= p.doubts.highestID
	renumbered := sender.mayHaveRenumbered(mark, request)
	if mayBeForgotten || renumbered {
		if refusal := p.screen(request, &sender); refusal != nil {
			return parts.Decision{Result: *refusal}
		}
	}
	mayHaveStartedAgain := mark.ID <= p.doubts.highestID && sender.known() && sender.expects(mark)
	if mayHaveStartedAgain && !p.believed(request, &sender).PastDoubts {
		if p.table.mayRepeatForgottenRow(table.KeyOf(key), mark, part.Batch.MaxTime()) {
			return parts.Decision{Result: wire.Refusal(wire.Unchecked, "producer %d had used number %d before it was forgotten and started again: "+
				"this batch may be in the log or not, and nothing was added", mark.ID, mark.Sequence)}
		}
		if refusal := p.askForSighting(request, &sender); refusal != nil {
			return parts.Decision{Result: *refusal}
		}
	}
	if request.RetryHints.MayReorder && sender.expects(mark) && sender.isEarlyInEpoch(mark) {
		return parts.Decision{Result: *askToReadBack(request, &sender)}
	}
	reuses := sender.mayReuse(mark, request)
	if mayBeForgotten || reuses || sender.expects(mark) || sender.maySkipTo(mark, request.RetryHints) {
		if p.doubts.displaced.take(displacedBatch{key, request.Digest}) {
			return parts.Decision{Result: wire.Refusal(wire.Unchecked, "producer %d saved these contents under a number that it then gave to another batch: "+
				"this batch may be that one or not, and nothing was added", mark.ID)}
		}
		decision := p.saveBatch(request, key, sender, hasRoom)
		if reuses && request.RetryHints.MayDisplaceRetry && decision.Command != nil {
			batches, _ := sender.batchesSince(mark.Sequence)
			p.doubts.displaced.add(key, sender.digests[:batches])
		}
		return decision
	}
	result := sender.judge(mark, request, topic.Start(partition))
	switch {
	case result.Code == wire.SequenceGap && !hasRoom:
		return parts.RefuseFull() // The batch before it was most likely refused for that reason.
	case result.Code != wire.Unchecked || sender.doubted:
		return parts.Decision{Result: result}
	case !hasRoom:
		return parts.RefuseFull()
	}
	command := &wire.DoubtProducer{ID: mark.ID, Owner: request.Owner, Stream: part.Stream}
	sender.doubted = true
	p.changes.add(table.KeyOf(key), &sender).command = command
	return parts.Decision{Command: command, Result: result}
}

func (p *Plan) saveBatch(request *wire.AppendRequest, key string, sender Row, hasRoom bool) parts.Decision {
	var charge quota.Usage
	if !sender.known() {
		charge = Charge(key)
	}
	decision := p.log.Append(request, hasRoom, charge)
	if decision.Command == nil {
		return decision
	}
	sender.add(new(BatchOf(request.Batches[0].Batch, request.Digest)))
	p.changes.add(table.KeyOf(key), &sender).index = decision.Result.Index
	return decision
}

func (p *Plan) Forget(key string, row *Row) wire.Command {
	command := ParseKey(key)
	forgotten := p.doubts.planned[command.Owner]
	row.addTo(&forgotten, command.ID, p.table.Clock.Date)
	p.doubts.planned[command.Owner] = forgotten
	p.doubts.highestID = max(p.doubts.highestID, command.ID)
	p.changes.add(table.KeyOf(key), new(Row)).command = command
	return command
}

// PlanShelving plans an empty row for a producer that a command shelves, which keeps its batches off the usual path.
func (p *Plan) PlanShelving(key string, command wire.Command) {
	p.changes.add(table.KeyOf(key), new(Row)).command = command
	p.HighestShelved = max(p.HighestShelved, ParseKey(key).ID)
}

// MayChange reports whether anything is planned for a row, which may be its expiry.
func (p *Plan) MayChange(key string) bool { return *p.changes.link(table.KeyOf(key)) != nil }

// DueBound is the wire.BoundForgotten that this leader owes the log, once. Otherwise it is nil.
func (p *Plan) DueBound() wire.Command {
	if !p.doubts.owesBound {
		return nil
	}
	p.doubts.owesBound = false
	return new(wire.BoundForgotten)
}
