package txns

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

// Log is what a plan needs to know of the rest of the state.
type Log interface {
	// Topic is one as clients will see it, once all that is planned has been applied.
	Topic(name string) wire.Topic
	// NextPlace is the offset that a stream's next batch would get.
	NextPlace(stream string) wire.Offset
	IsNewStream(name string) bool
	// These three return a refusal, or nil.
	CheckPolicies(request *wire.AppendRequest) *wire.Result
	RefuseClosed(stream string) *wire.Result
	RefuseNewTxn(user string) *wire.Result
	// Applied is the last frame that is.
	Applied() wire.LogID
	// DatedFrom is a frame by which every batch had been staged that came with a snapshot.
	DatedFrom() wire.LogID
}

// Plan decides transactions.
type Plan struct {
	parts.Leader
	table  *Table
	topics *topics.Plan
	groups *groups.Plan
	log    Log

	planned           table.Overlay[Row]
	deadlines         map[string]time.Duration // Of the open ones that it has looked at. See expiry.go.
	publishing        []publication
	headroom          int64
	headroomIsUnknown bool
	allocated         int64
	openAt, slotAt    int // Where its sweeps go on.
}

// NewPlan makes the plan for a term.
func NewPlan(applied *Table, leader parts.Leader, topics *topics.Plan, groups *groups.Plan, log Log) Plan {
	p := Plan{
		Leader: leader, table: applied, topics: topics, groups: groups, log: log,
		planned: table.NewOverlay[Row](applied.changes), deadlines: make(map[string]time.Duration),
		headroom: math.MaxInt64, allocated: math.MaxInt64,
	}
	for _, key := range applied.publishingTxns() {
		p.publishing = append(p.publishing, newPublication(key, new(applied.Get(key))))
	}
	return p
}

// Decide takes wire.TxnRequest. Batches come by Stage, and offsets by StageOffsets.
func (p *Plan) Decide(write wire.Write, _ time.Duration, hasRoom bool) (decision parts.Decision, isOwn bool) {
	if request, isOwn := write.(*wire.TxnRequest); isOwn {
		return p.decide(request, hasRoom), true
	}
	return decision, false
}

// Settle has nothing to do, since the overlay can tell what has been applied.
func (p *Plan) Settle(wire.Command) {}

func (p *Plan) Row(key string) Row {
	if planned, isPlanned := p.planned.Get(key); isPlanned {
		return planned
	}
	return p.table.Get(key)
}

// planStep plans a step of a row as part of a command, if the user can afford it and whatever else the command costs.
func (p *Plan) planStep(key string, cost quota.Reservation, edit func(*Row, txnStep)) (refusal *wire.Result) {
	row := p.Row(key)
	cost.Charge = cost.Charge.Minus(row.Charge(key))
	edit(&row, txnStep{p.planned.Planned + 1, p.table.Clock})
	if cost.Charge.Add(row.Charge(key)); cost.Command != nil {
		refusal = p.Budget.Admit(cost)
	}
	if refusal == nil {
		if p.planned.Put(key, row); !row.IsOpen() {
			delete(p.deadlines, key)
			p.publishing = slices.DeleteFunc(p.publishing, func(each publication) bool { return each.key == key })
		} else if at := slices.IndexFunc(p.publishing, func(each publication) bool { return each.key == key }); at >= 0 {
			p.publishing[at].bytes = row.bytes
		}
	}
	return refusal
}

func (p *Plan) change(change *wire.ChangeTxn, hasRoom bool) parts.Decision {
	if !hasRoom {
		return parts.RefuseFull()
	}
	key := wire.WithOwner(change.Name, change.Owner)
	refusal := p.planStep(key, quota.Reservation{Command: change, User: change.Owner}, func(row *Row, step txnStep) { row.apply(change, step) })
	if refusal != nil {
		return parts.Decision{Result: *refusal}
	}
	row := p.Row(key)
	return parts.Decision{Command: change, Result: goOnAs(row.Producer, row.Number)}
}

func goOnAs(producer wire.TxnProducer, number uint64) wire.Result {
	return wire.Result{Index: wire.Index(producer.ID), Offset: wire.Offset(producer.Epoch), Sequence: wire.Sequence(number)}
}

// checkProducer refuses any but the present one, and that one too while it is Publishing.
func (t *Row) checkProducer(asked *wire.TxnRef) *wire.Result {
	switch id := asked.Producer.ID; {
	case t.Publishing && asked.Producer == t.Producer:
		return stillPublishing()
	case t.Exists() && asked.Producer == t.Producer:
		return nil
	case isRescueBetween(id, t.Producer.ID): // Flink repeats its checkpoint's commits, and could never start if they got NotIssued.
		return new(wire.Refusal(wire.StaleEpoch, "a rescue has fenced this producer of transactional ID %q", asked.Name))
	case !t.Exists() || id != t.Producer.ID && id != t.Producer.ID-1:
		return new(wire.Refusal(wire.NotIssued, "transactional ID %q has no producer %d: it may have expired", asked.Name, id))
	case asked.Producer == t.EndedBy && t.Outcome == wire.TxnFailed:
		return new(wire.Refusal(wire.StaleEpoch, "the transaction of %q was aborted: it timed out, its input went to another consumer, "+
			"an erasure took one of its records, or a topic would no longer take them", asked.Name))
	}
	return new(wire.Refusal(wire.StaleEpoch, "transactional ID %q has moved on from epoch %d", asked.Name, asked.Producer.Epoch))
}

func (p *Plan) decide(request *wire.TxnRequest, hasRoom bool) parts.Decision {
	if err := request.Check(); err != nil {
		return parts.Decision{Result: wire.Refusal(wire.Invalid, "%v", err)}
	}
	key := wire.WithOwner(request.Name, request.Owner)
	row := p.Row(key)
	if row.Publishing {
		return parts.Decision{Result: row.answerWhilePublishing(request)}
	}
	change := &wire.ChangeTxn{Action: request.Action, Name: request.Name, Owner: request.Owner}
	var answer *wire.Result
	var doubted string
	switch request.Action {
	case wire.InitTxn:
		change.Timeout, change.NewEpoch = request.Timeout, request.Producer != wire.TxnProducer{}
		if change.Action, answer = wire.InitTxnKeepingOutcomes, row.judgeInit(request); answer == nil && !row.Exists() {
			answer = p.log.RefuseNewTxn(request.Owner)
		}
	case wire.ExtendTxn:
		change.Streams, answer = p.judgeExtension(&row, request)
		if request.Door.Node != 0 {
			change.Action, doubted = row.extensionAt(request.MayIgnoreFailures, change.Streams)
		}
		if change.Action != wire.ExtendTxn {
			change.Door = request.Door
		}
	default:
		change.NewEpoch, answer = request.OwnEpoch, row.judgeEnd(request, p.mayHaveIssued(request.Producer.ID))
		if answer == nil && request.Action == wire.CommitTxn && row.weight > 0 {
			change.Action, answer = wire.DecideTxn, p.judgeCommit(&row, request.Streams)
		} else if request.Action == wire.AbortTxn && !request.OwnEpoch {
			change.Action = wire.AbandonTxn
		}
	}
	if answer != nil {
		return parts.Decision{Result: *answer}
	}
	decision := p.change(change, hasRoom)
	if decision.Command != nil {
		decision.Result.Stream = doubted
	}
	if change.Action == wire.DecideTxn && decision.Command != nil {
		p.publishing = append(p.publishing, newPublication(key, &row))
		decision.Result = row.answerWhilePublishing(request)
	}
	return decision
}

// FreesRecords reports whether a request would drop staged batches. Every checkpoint holds those, so they can keep the disks full.
func (p *Plan) FreesRecords(request *wire.TxnRequest) bool {
	ends := request.Action == wire.AbortTxn || request.Action == wire.FailTxn || request.Action == wire.InitTxn
	return ends && p.Row(wire.WithOwner(request.Name, request.Owner)).weight > 0
}

// The judges return the answer to a request that is refused or changes nothing, and otherwise nil.

func (t *Row) judgeInit(request *wire.TxnRequest) *wire.Result {
	switch request.Producer {
	case wire.TxnProducer{}, t.Producer:
		return nil
	case t.Previous:
		return new(goOnAs(t.Producer, t.Number))
	}
	if !t.Exists() {
		return new(wire.Refusal(wire.StaleEpoch, "transactional ID %q is not known, so this producer may have been fenced", request.Name))
	}
	return new(wire.Refusal(wire.StaleEpoch, "transactional ID %q has another producer now", request.Name))
}

// judgeExtension also returns the streams that are to be added.
func (p *Plan) judgeExtension(row *Row, request *wire.TxnRequest) (added []string, _ *wire.Result) {
	if refusal := row.checkProducer(&request.TxnRef); refusal != nil {
		return nil, refusal
	}
	streams := len(row.Streams)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.Streams))) {
		if refusal := p.checkPartition(name); refusal != nil {
			return nil, refusal
		}
		if _, found := row.find(name); !found {
			streams++
		}
		if !row.stream(name).isAdded {
			added = append(added, name)
		}
	}
	switch {
	case streams > wire.MaxTxnStreams:
		return nil, refuseManyStreams()
	case row.IsOpen() && len(added) == 0:
		return nil, new(goOnAs(row.Producer, row.Number))
	}
	return added, nil
}

func refuseManyStreams() *wire.Result {
	return new(wire.Refusal(wire.Invalid, "a transaction has at most %d partitions", wire.MaxTxnStreams))
}

func (p *Plan) checkPartition(stream string) *wire.Result {
	if name, partition, isPartition := wire.StreamPartition(stream); isPartition && partition < int(p.log.Topic(name).Partitions) {
		return nil
	}
	result := wire.Refusal(wire.NoTopic, "no topic has a partition %q", stream)
	result.Stream = stream
	return &result
}

func (t *Row) judgeEnd(request *wire.TxnRequest, wasIssued bool) *wire.Result {
	// A producer that takes an epoch for each transaction, and has the present one, is ending an empty transaction.
	endsAnother := request.OwnEpoch && request.Producer == t.Producer
	if t.Outcome != wire.NoOutcome && request.Producer == t.EndedBy && !endsAnother {
		return t.repeatOutcome(request)
	}
	if refusal := t.refuseRescuedCommit(&request.TxnRef); refusal != nil && request.Action != wire.AbortTxn {
		return refusal
	}
	if answer := t.recallCommit(&request.TxnRef, wasIssued); answer != nil && request.Action != wire.AbortTxn {
		return answer
	}
	if refusal := t.checkProducer(&request.TxnRef); refusal != nil {
		return refusal
	}
	if !t.IsOpen() && !request.OwnEpoch {
		return new(wire.Refusal(wire.NoTxn, "transactional ID %q has no open transaction", request.Name))
	}
	return t.checkNumber(&request.TxnRef)
}

// checkNumber keeps a late request from ending the next transaction, where the two have one epoch.
func (t *Row) checkNumber(asked *wire.TxnRef) *wire.Result {
	if asked.OwnEpoch || asked.Number == t.Number {
		return nil
	}
	return t.askAgain()
}

func (t *Row) askAgain() *wire.Result {
	return &wire.Result{Code: wire.Busy, Sequence: wire.Sequence(t.Number), Detail: "the request may be for an earlier transaction"}
}

// repeatOutcome answers a request to end the transaction that ended last.
func (t *Row) repeatOutcome(request *wire.TxnRequest) *wire.Result {
	// A request to fail it comes of a commit that could not be published, so it too must learn whether an earlier try was.
	wantsCommit := request.Action != wire.AbortTxn
	isCurrent := t.EndedBy == t.Previous || t.EndedBy == t.Producer
	switch {
	case t.Outcome == wire.TxnFailed && (wantsCommit || !isCurrent):
		return t.checkProducer(&request.TxnRef)
	case t.Outcome == wire.TxnCommitted && !wantsCommit && request.OwnEpoch && !isCurrent:
		return t.checkProducer(&request.TxnRef) // Its commit gave it no new epoch, so this is the abort of its next transaction.
	case wantsCommit != (t.Outcome == wire.TxnCommitted):
		return new(wire.Refusal(wire.NoTxn, "the transaction of %q has already ended the other way", request.Name))
	}
	result := goOnAs(t.EndedBy, 0) // One that has been fenced since is told nothing that it could go on with.
	if result.Repeat = true; isCurrent {
		result.Index, result.Offset = wire.Index(t.Producer.ID), wire.Offset(t.Producer.Epoch)
	}
	return &result
}

// CheckCommit is for the append that publishes a transaction.
func (p *Plan) CheckCommit(request *wire.AppendRequest) *wire.Result {
	rider := request.Rider.Txn
	key := wire.WithOwner(rider.Name, request.Owner)
	row := p.Row(key)
	switch {
	case rider.IsPiece && row.Publishing && row.Version == rider.Version && key == p.publishing[0].key:
		return nil
	case rider.IsPiece:
		return &wire.Result{Code: wire.NoTxn, Detail: "this piece has been published already, or is out of turn"}
	case !row.IsOpen() || row.Producer != rider.Producer || row.Version != rider.Version || row.checkNumber(&rider.TxnRef) != nil:
		return &wire.Result{Code: wire.Busy, Detail: "the transaction has changed since its batches were read"}
	case row.Publishing || p.needsPieces(&row):
		return &wire.Result{Code: wire.Busy, Detail: "the transaction is too large for one append"}
	}
	return p.checkPublishable(&row)
}

func (p *Plan) PlanCommit(saving *wire.Append) {
	commit := commitOf(saving)
	p.planStep(wire.WithOwner(commit.Name, commit.Owner), quota.Reservation{}, func(row *Row, step txnStep) { row.apply(commit, step) })
}
