package state

import (
	"fmt"
	"math"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/cursors"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/storage/index"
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

	// What is planned and not yet applied.
	entries   wire.Index
	issued    uint64
	offsets   ahead[index.Head, wire.Offset]
	sequences ahead[clientHead, wire.Sequence]
	retiring  map[string]bool
	// opening is the issued IDs that have no row yet. A client is told its ID at the commit, and may use it before that
	// is applied. IDs are settled in the order of their numbers, of which settledIssued is the last.
	opening       map[string]bool
	settledIssued uint64

	topics     topics.Plan
	trims      map[string]*wire.Trim // The latest of each stream.
	deletions  map[string]*wire.Trim // The latest that has a Birth.
	producers  plannedProducers
	partitions *knownPartitions
	doubts     doubts
	erasures   plannedErasures
	cursors    cursors.Plan
	txns       txns.Plan
	tickets    plannedTickets
	precedents plannedPrecedents
	budget     quota.Budget

	familiar     familiar
	order        openOrder
	spareOffsets []wire.Offset
	spareOrders  []wire.Order

	groups      groups.Plan
	hasOutset   bool // FirstOutset has planned one.
	doubtsDates bool // As of what is planned.

	hiddenOffsets hiddenOffsets

	chores
	plannedRows
	plannedShelf
}

type plannedClient struct {
	last    wire.Sequence
	retired bool
	isNew   bool // It has no row, and none is planned.
	at      spot[clientHead, wire.Sequence]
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
		state: state, term: term, limits: limits, board: board, floor: state.Rescues.Floor(), entries: state.Entries(), issued: state.Issued,
		retiring: make(map[string]bool), opening: make(map[string]bool), settledIssued: state.Issued,
		producers: newPlannedProducers(), doubts: newDoubts(state),
		trims:        make(map[string]*wire.Trim),
		deletions:    make(map[string]*wire.Trim),
		tickets:      newPlannedTickets(state),
		precedents:   newPlannedPrecedents(state),
		plannedRows:  plannedRows{expiring: make(map[string]bool)},
		plannedShelf: newPlannedShelf(state),
		doubtsDates:  state.clock.IsDoubted,
		chores:       chores{blocks: newBlocks()},
	}
	p.budget = quota.NewBudget(&p.limits.Quotas, &state.accounts, p.Cold().awaitExpiry)
	p.beginPlans()
	p.sequences.follow(&state.clients.OnAdd, state.clientHead)
	p.Cold().beginGeneration()
	return p
}

// Append decides a request that has passed its Check. It writes the offsets into the request's batches.
func (p *Planner) Append(request *wire.AppendRequest, hasRoom bool) Decision {
	if request.Stages() {
		return p.Txns().Stage(request, hasRoom)
	}
	if request.ToTopic {
		decision := p.produce(request, hasRoom)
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
	if c.isNew {
		charge.Add(clientCharge(request.Client))
	}
	first := p.offsets.find(request.Batches[0].Stream)
	if len(request.Batches) > 1 || !first.exists || p.Cold().mayHaveEnded() {
		p.chargeNewStreams(request.Batches, make(map[string]bool), &charge)
	}
	if refusal := p.budget.Admit(quota.Reservation{Command: &request.Append, User: request.Owner, Charge: charge}); refusal != nil {
		return Decision{Result: *refusal}
	}

	decision := Decision{Command: &request.Append, Result: wire.Result{Index: p.entries}}
	for i, part := range request.Batches {
		stream := first
		if i > 0 {
			stream = p.offsets.find(part.Stream)
		}
		p.place(part, stream)
		decision.Entries += part.Batch.Count()
	}
	p.finishAppend(request, c.at, &decision)
	return decision
}

// checkSequenceAndConditions returns an early decision for an append that is a retry or is refused, and otherwise nil.
func (p *Planner) checkSequenceAndConditions(request *wire.AppendRequest, hasRoom bool) (c plannedClient, early *Decision) {
	if request.Client != "" {
		c = p.client(request.Client)
		switch {
		case c.retired && wire.IsIdempotencyID(request.Client):
			return c, &Decision{Result: wire.Refusal(wire.Busy, "the idempotency key is expiring, and will then count as new")}
		case c.retired:
			return c, new(p.refuseEnded(request.Client, c))
		case request.Sequence <= c.last:
			p.traceRetry(request)
			return c, &Decision{Retry: true}
		case request.Sequence > c.last+1 && hasRoom:
			return c, &Decision{Result: wire.Result{Code: wire.SequenceGap, Sequence: c.last, Detail: fmt.Sprintf(
				"client %q sent number %d, but its next is %d", request.Client, request.Sequence, c.last+1)}}
		case c.isNew && hasRoom:
			if refusal := p.Cold().refuseNewKey(request.Client, request.Owner); refusal != nil {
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
func (p *Planner) finishAppend(request *wire.AppendRequest, client spot[clientHead, wire.Sequence], decision *Decision) {
	decision.Result.Offset = request.Batches[0].Batch.Offset()
	if len(request.Targets) > 0 && request.Targets[0].Addressing == wire.AsTopic {
		decision.Result.Stream = request.Batches[0].Stream
	}
	p.entries += wire.Index(decision.Entries)
	if request.Rider != nil {
		p.planRider(&request.Append)
	}
	if request.Client != "" {
		p.sequences.set(client, request.Sequence)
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
	stream := p.offsets.find(name)
	return offsetAt(stream) == 0 && !p.Cold().hasRow(stream) && !p.topics.IsPlanned(name)
}

func (p *Planner) place(part wire.StreamBatch, stream spot[index.Head, wire.Offset]) {
	next := wire.Lift(p.floor, offsetAt(stream))
	part.Batch.Place(next, p.term.Epoch())
	p.offsets.set(stream, next+wire.Offset(part.Batch.Count()))
	p.noteBatch(part.Stream, stream.row)
}

// Client decides a request about a client ID.
func (p *Planner) Client(request *wire.ClientRequest, hasRoom bool) Decision {
	if err := wire.CheckOwner(request.Owner); request.Owner != "" && err != nil {
		return Decision{Result: wire.Result{Code: wire.Invalid, Detail: err.Error()}}
	}
	if request.Action == wire.OpenID && request.Client != "" {
		return Decision{Result: wire.Refusal(wire.Invalid, "the log chooses the client ID that it hands out")}
	}
	if request.Action == wire.OpenID {
		return p.openClient(request.Owner, hasRoom)
	}
	if err := wire.CheckName(request.Client); err != nil {
		return Decision{Result: wire.Result{Code: wire.Invalid, Detail: "client ID: " + err.Error()}}
	}
	c := p.client(request.Client)
	switch {
	case request.Action == wire.LastSequence && c.retired, p.isUnissued(request.Client):
		return p.refuseEnded(request.Client, c)
	case request.Action == wire.LastSequence:
		return Decision{Result: wire.Result{Sequence: c.last}}
	case request.Action != wire.RetireID:
		return Decision{Result: wire.Result{Code: wire.Invalid, Detail: "unknown action on a client ID"}}
	case c.retired:
		return Decision{}
	case !hasRoom:
		return RefuseFull()
	}
	command := &wire.RetireClient{Client: request.Client, Owner: request.Owner}
	if c.isNew { // Even an ID that was never used needs a row, to be refused ever after.
		if refusal := p.budget.Admit(quota.Reservation{Command: command, User: request.Owner, Charge: clientCharge(request.Client)}); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	p.retire(command)
	return Decision{Command: command}
}

func (p *Planner) openClient(user string, hasRoom bool) Decision {
	if !hasRoom {
		return RefuseFull()
	}
	id := issuedID(p.issued+1, user)
	command := &wire.OpenClient{Owner: user}
	if refusal := p.budget.Admit(quota.Reservation{Command: command, User: user, Charge: clientCharge(id)}); refusal != nil {
		return Decision{Result: *refusal}
	}
	p.issued++
	p.opening[id] = true
	return Decision{Command: command, Result: wire.Result{Client: id}}
}

// Settle forgets a planned command once the state has applied it.
func (p *Planner) Settle(command wire.Command) {
	p.producers.settle(command, p.state.Entries(), &p.budget)
	p.budget.Settle(command)
	p.familiar.settle(command)
	for _, plan := range p.plans() {
		plan.Settle(command)
	}
	switch command := command.(type) {
	case *wire.TurnRows, *wire.LoadRows, *wire.ExpireStreams, *wire.ShelveRows:
		p.Cold().settle(command)
	case *wire.OpenClient:
		p.settledIssued++
		delete(p.opening, issuedID(p.settledIssued, command.Owner))
	case *wire.RetireClient:
		delete(p.retiring, command.Client)
	case *wire.Erase:
		p.erasures.weight -= erasureWeight(command)
	case *wire.Trim:
		if p.trims[command.Stream] == command {
			delete(p.trims, command.Stream)
		}
		if p.deletions[command.Stream] == command {
			delete(p.deletions, command.Stream)
		}
	case *wire.IndexBlock:
		p.settleBlock(command.Stream)
	}
}

func (p *Planner) client(id string) plannedClient {
	at := p.sequences.find(id)
	c := plannedClient{last: at.planned, at: at}
	if at.exists {
		c.last, c.retired = max(c.last, at.row.last), at.row.retired
	} else {
		needsOpening := isHandedOut(id)
		c.retired = needsOpening && !p.opening[id]
		c.isNew = !needsOpening && at.planned == 0
	}
	c.retired = c.retired || p.retiring[id]
	return c
}

func (p *Planner) retire(command *wire.RetireClient) {
	id := command.Client
	if wire.IsIssued(id) {
		_, user := wire.SplitOwner(id)
		p.budget.ReserveExact(quota.Reservation{Command: command, User: user, Charge: clientCharge(id).Negated()})
	}
	p.retiring[id] = true
	p.familiar.forgetClient(id)
	if !wire.IsIssued(id) {
		return // Its row stays, and so does what is planned for it.
	}
	p.sequences.forget(id)
}

func (p *Planner) nextOffset(stream string) wire.Offset { return offsetAt(p.offsets.find(stream)) }

func offsetAt(stream spot[index.Head, wire.Offset]) wire.Offset {
	return max(stream.planned, stream.row.Offset)
}

func (p *Planner) traceRetry(request *wire.AppendRequest) {
	switch c := p.state.clients.Get(request.Client); {
	case c == nil || request.Sequence > c.last:
		p.board.Trace(notice.RetryMetUncommitted)
	case p.state.Recall(request.Client, request.Sequence).Code == wire.Unchecked:
		p.board.Trace(notice.RetryBeyondWindow)
	default:
		p.board.Trace(notice.RetryMetCommitted)
	}
}

// isUnissued reports whether the log may yet hand the ID out, so that it would be wrong to call it retired.
func (p *Planner) isUnissued(id string) bool {
	return wire.IsIssued(id) && ProducerID(id) > int64(p.issued)
}

// refuseEnded refuses an ID that cannot be used, and says which of its numbers may have been saved.
func (p *Planner) refuseEnded(id string, c plannedClient) Decision {
	if p.isUnissued(id) {
		return Decision{Result: wire.Refusal(wire.NotIssued, "client ID %q has not been handed out", id)}
	}
	result := wire.Refusal(wire.ClientRetired, "client ID %q was retired or has expired", id)
	result.Sequence = c.last
	if wire.IsIssued(id) && ProducerID(id) > 0 {
		result.Sequence = math.MaxUint64 // Its row is gone.
	}
	return Decision{Result: result}
}

// PlanDoubt adds a wire.DoubtDates to a frame's first commands, unless the log already says the same. The state may be on loan.
func PlanDoubt(p *Planner, isDoubted bool, commands []wire.Command) []wire.Command {
	if p.doubtsDates == isDoubted {
		return commands
	}
	p.doubtsDates = isDoubted
	return append(commands, &wire.DoubtDates{IsDoubted: isDoubted})
}
