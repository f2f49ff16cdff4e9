package state

import (
	"fmt"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/blocks"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/cursors"
	"tideline/internal/core/state/fences"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/shelf"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// Planner decides writes for one leader in one term. It sees the committed state and everything that it has itself
// planned, which is the whole log provided that it is made only once every earlier frame is applied. So a duplicate
// is recognised even while its original is uncommitted, and nothing needs undoing when the term ends.
type Planner struct {
	state  *State
	term   wire.Term
	limits PlanLimits
	board  *notice.Board
	floor  wire.Floor // It changes only in a term's first frame.

	// What is planned and not yet applied. First the parts' plans: see parts.go.
	clients   *clients.Plan
	topics    topics.Plan
	producers producers.Plan
	groups    groups.Plan
	cursors   cursors.Plan
	txns      txns.Plan

	budget  quota.Budget
	tickets fences.Tickets
	shelf   shelf.Plan
	blocks  blocks.Plan

	// The streams.
	entries   wire.Index
	offsets   table.Ahead[index.Head, wire.Offset]
	trims     map[string]*wire.Trim // The latest of each stream.
	deletions map[string]*wire.Trim // The latest that has a Birth.
	erasures  plannedErasures
	plannedRows

	// The usual append's shortcuts.
	familiar     familiar
	partitions   *knownPartitions
	order        openOrder
	spareOffsets []wire.Offset
	spareOrders  []wire.Order

	hasOutset     bool // FirstOutset has planned one.
	doubtsDates   bool // As of what is planned.
	hiddenOffsets hiddenOffsets
}

// PlanLimits say what a planner refuses, and when it does its housekeeping.
type PlanLimits = parts.Limits

// PressedIdleDivisor gives how long a row must be idle to expire early.
const PressedIdleDivisor = parts.PressedIdleDivisor

// Decision is what becomes of a write.
type Decision = parts.Decision

// RefuseFull is the decision on a write when there is no room for it.
func RefuseFull() Decision { return parts.RefuseFull() }

// NewPlanner makes a planner for a term.
func NewPlanner(state *State, term wire.Term, limits PlanLimits, board *notice.Board) *Planner {
	state.plannedIn = term
	p := &Planner{
		state: state, term: term, limits: limits, board: board, floor: state.Rescues.Floor(), entries: state.Entries(),

		trims:       make(map[string]*wire.Trim),
		deletions:   make(map[string]*wire.Trim),
		plannedRows: plannedRows{expiring: make(map[string]bool)},
		doubtsDates: state.clock.IsDoubted,
	}
	p.budget = quota.NewBudget(&p.limits.Quotas, &state.accounts, p.shelf.AwaitExpiry)
	p.beginPlans()
	p.Cold().beginGeneration()
	return p
}

// Append decides a request that has passed its Check. It writes the offsets into the request's batches.
func (p *Planner) Append(request *wire.AppendRequest, hasRoom bool) Decision {
	if request.Stages() {
		return p.Txns().Stage(request, hasRoom)
	}
	if request.ToTopic {
		decision := p.producers.Produce(request, hasRoom)
		if code := decision.Result.Code; code == wire.Unchecked || code == wire.ClientRetired {
			decision.Result.Digest = request.Digest
			decision.Result.Sequence = p.state.AgeInMinutes()
		}
		return decision
	}
	return p.append(request, hasRoom, quota.Usage{})
}

// append starts from any charge that the caller has already found.
func (p *Planner) append(request *wire.AppendRequest, hasRoom bool, charge quota.Usage) Decision {
	c, early := p.checkSequenceAndConditions(request, hasRoom)
	// Behind a refused append all of a pipeline has a gap. Those that would be refused anyway are told so now, or each would
	// halt the pipeline for a round trip of its own.
	isBehindGap := early != nil && early.Result.Code == wire.SequenceGap && len(request.Conditions) == 0 && request.Rider == nil
	if early != nil && !isBehindGap {
		return *early
	}
	refused := p.topics.Route(request.Batches, request.Targets)
	if refused == nil {
		refused = p.checkPolicies(request, request.Batches)
	}
	if refused != nil && !(isBehindGap && refused.Code.Retriable()) {
		return Decision{Result: *refused}
	}
	if isBehindGap {
		return *early
	}
	if c.IsNew {
		charge.Add(clients.Charge(request.Client))
	}
	first := p.offsets.Find(request.Batches[0].Stream)
	if len(request.Batches) > 1 || !first.Exists || p.Cold().mayHaveEnded() {
		p.chargeNewStreams(request.Batches, make(map[string]bool), &charge)
	}
	if refusal := p.budget.Admit(quota.Reservation{Command: &request.Append, User: request.Owner, Charge: charge}); refusal != nil {
		return Decision{Result: *refusal}
	}

	p.topics.Stamp(&request.Append)
	decision := Decision{Command: &request.Append, Result: wire.Result{Index: p.entries}}
	for i, part := range request.Batches {
		stream := first
		if i > 0 {
			stream = p.offsets.Find(part.Stream)
		}
		p.place(part, stream)
		decision.Entries += part.Batch.Count()
	}
	p.finishAppend(request, c.At, &decision)
	return decision
}

// checkSequenceAndConditions returns an early decision for an append that is a retry or is refused, and otherwise nil.
func (p *Planner) checkSequenceAndConditions(request *wire.AppendRequest, hasRoom bool) (c clients.Planned, early *Decision) {
	if request.Client != "" {
		if c, early = p.clients.CheckSequence(request, hasRoom); early != nil {
			return c, early
		}
		if c.IsNew && hasRoom {
			if refusal := p.shelf.RefuseNewKey(request.Client, request.Owner); refusal != nil {
				return c, &Decision{Result: *refusal}
			}
		}
	}
	if !hasRoom {
		return c, new(RefuseFull())
	}
	for _, condition := range request.Conditions {
		if refusal := p.Cold().refuseDeleted(condition.Stream); refusal != nil {
			return c, &Decision{Result: *refusal}
		}
		if next := p.nextOffset(condition.Stream); next != condition.NextOffset {
			return c, new(refuseCondition(condition, next))
		}
	}
	if request.Rider != nil {
		if refusal := p.checkRider(request); refusal != nil {
			return c, &Decision{Result: *refusal}
		}
	}
	return c, nil
}

func refuseCondition(condition wire.Condition, next wire.Offset) Decision {
	return Decision{Result: wire.Result{Code: wire.ConditionFailed, Stream: condition.Stream, Offset: next,
		Detail: fmt.Sprintf("the next offset of stream %q is %d, not %d", condition.Stream, next, condition.NextOffset)}}
}

// finishAppend follows the placing of all of an append's batches.
func (p *Planner) finishAppend(request *wire.AppendRequest, client table.Spot[clients.Head, wire.Sequence], decision *Decision) {
	decision.Result.Offset = request.Batches[0].Batch.Offset()
	if len(request.Targets) > 0 && request.Targets[0].Addressing == wire.AsTopic {
		decision.Result.Stream = request.Batches[0].Stream
	}
	if first := request.Batches[0].Batch; request.ToTopic && first.IsStamped() {
		decision.Result.Sequence = wire.Sequence(first.MaxTime())
	}
	p.entries += wire.Index(decision.Entries)
	if request.Rider != nil {
		p.planRider(&request.Append)
	}
	if request.Client != "" {
		p.clients.Sequences.Set(client, request.Sequence)
	}
}

// chargeNewStreams adds to the charge for each new stream that is not yet among the charged.
func (p *Planner) chargeNewStreams(batches []wire.StreamBatch, charged map[string]bool, charge *quota.Usage) {
	for _, part := range batches {
		if p.isNewStream(part.Stream) && !charged[part.Stream] && !p.topics.IsGrantedPartition(part.Stream) {
			charge.Add(quota.StreamCharge(part.Stream))
			charged[part.Stream] = true
		}
	}
}

// isNewStream reports whether a stream has no row or a vacant one, and nothing is planned that would change that.
func (p *Planner) isNewStream(name string) bool { return hasNoRow(p, name) || p.Cold().isVacant(name) }

func hasNoRow(p *Planner, name string) bool {
	stream := p.offsets.Find(name)
	return offsetAt(stream) == 0 && !p.Cold().hasRow(stream) && !p.topics.IsPlanned(name)
}

func (p *Planner) place(part wire.StreamBatch, stream table.Spot[index.Head, wire.Offset]) {
	next := wire.Lift(p.floor, offsetAt(stream))
	part.Batch.Place(next, p.term.Epoch())
	p.offsets.Set(stream, next+wire.Offset(part.Batch.Count()))
	p.blocks.NoteBatch(part.Stream, stream.Row)
}

// Settle forgets a planned command once the state has applied it.
func (p *Planner) Settle(command wire.Command) {
	p.budget.Settle(command)
	p.familiar.settle(command)
	switch command := command.(type) {
	// These come with each append, or with each topic of a call in bulk. So they go only to the plans that they concern.
	case *wire.Order, *wire.Append:
		p.producers.Settle(command)
	case *wire.IndexBlock:
		p.blocks.Settle(command.Stream)
	case *wire.SetTopic:
		p.topics.Settle(command)
	case *wire.Receipt, *wire.Precedent:
	default:
		p.settleRare(command)
	}
}

func (p *Planner) settleRare(command wire.Command) {
	for _, plan := range p.plans() {
		plan.Settle(command)
	}
	switch command := command.(type) {
	case *wire.TurnRows, *wire.LoadRows, *wire.ExpireStreams, *wire.ShelveRows:
		p.Cold().settle(command)
	case *wire.Erase:
		p.erasures.weight -= packs.WeightOf(command)
	case *wire.Trim:
		if p.trims[command.Stream] == command {
			delete(p.trims, command.Stream)
		}
		if p.deletions[command.Stream] == command {
			delete(p.deletions, command.Stream)
		}
	}
}

func (p *Planner) nextOffset(stream string) wire.Offset { return offsetAt(p.offsets.Find(stream)) }

func offsetAt(stream table.Spot[index.Head, wire.Offset]) wire.Offset {
	return max(stream.Planned, stream.Row.Offset)
}

// PlanDoubt adds a wire.DoubtDates to a frame's first commands, unless the log already says the same. The state may be on loan.
func PlanDoubt(p *Planner, isDoubted bool, commands []wire.Command) []wire.Command {
	if p.doubtsDates == isDoubted {
		return commands
	}
	p.doubtsDates = isDoubted
	return append(commands, &wire.DoubtDates{IsDoubted: isDoubted})
}
