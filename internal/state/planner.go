package state

import (
	"fmt"

	"tideline/internal/index"
	"tideline/internal/notice"
	"tideline/internal/wire"
)

// Planner decides writes for one leader in one term. It sees the committed state and everything that it has itself
// planned, which is the whole log provided that it is made only once every earlier frame is applied. So a duplicate
// is recognised even while its original is uncommitted, and nothing needs undoing when the term ends.
type Planner struct {
	state  *State
	term   wire.Term
	limits PlanLimits
	board  *notice.Board

	// What is planned and not yet applied.
	entries   wire.Index
	issued    uint64
	offsets   ahead[index.Tree, wire.Offset]
	sequences ahead[client, wire.Sequence]
	retiring  map[string]bool

	topics     map[string]*wire.SetTopic
	producers  plannedProducers
	forgotten  uint64
	partitions int // Of all topics, planned or applied.

	chores
}

// PlanLimits say when a planner does its housekeeping.
type PlanLimits struct {
	IndexFanout      int
	LoosePointers    int
	IssuedClients    int
	ClientIdleMillis int64
}

type plannedClient struct {
	last    wire.Sequence
	retired bool
	at      spot[client, wire.Sequence]
}

// Decision is what becomes of a write. Its Result may rest on planned commands, so it must be held back until all
// that was planned before it has committed.
type Decision struct {
	Command wire.Command // Nil if the log gets nothing.
	Entries int
	Result  wire.Result
	// Retry marks a duplicate. Its result comes from State.Recall, once the original is applied.
	Retry bool
}

// NewPlanner makes a planner for a term.
func NewPlanner(state *State, term wire.Term, limits PlanLimits, board *notice.Board) *Planner {
	return &Planner{
		state: state, term: term, limits: limits, board: board, entries: state.Entries(), issued: state.Issued,
		offsets: newAhead[index.Tree, wire.Offset](&state.streams), sequences: newAhead[client, wire.Sequence](&state.clients),
		retiring: make(map[string]bool),
		topics:   make(map[string]*wire.SetTopic), producers: newPlannedProducers(), forgotten: state.Forgotten,
		partitions: state.countPartitions(),
		chores:     chores{packing: make(map[string]bool)},
	}
}

// Append decides a request that has passed its Check. It writes the offsets into the request's batches.
func (p *Planner) Append(request *wire.AppendRequest, hasRoom bool) Decision {
	if request.ToTopic {
		return p.produce(request, hasRoom)
	}
	return p.append(request, hasRoom)
}

func (p *Planner) append(request *wire.AppendRequest, hasRoom bool) Decision {
	var c plannedClient
	if request.Client != "" {
		switch c = p.client(request.Client); {
		case c.retired:
			return refuseRetired(request.Client)
		case request.Sequence <= c.last:
			p.traceRetry(request)
			return Decision{Retry: true}
		case request.Sequence > c.last+1 && hasRoom:
			return Decision{Result: wire.Result{Code: wire.SequenceGap, Sequence: c.last, Detail: fmt.Sprintf(
				"client %q sent number %d, but its next is %d", request.Client, request.Sequence, c.last+1)}}
		}
	}
	if !hasRoom {
		return RefuseFull()
	}
	for _, condition := range request.Conditions {
		if next := p.nextOffset(condition.Stream); next != condition.NextOffset {
			return Decision{Result: wire.Result{Code: wire.ConditionFailed, Stream: condition.Stream, Offset: next,
				Detail: fmt.Sprintf("the next offset of stream %q is %d, not %d", condition.Stream, next, condition.NextOffset)}}
		}
	}

	decision := Decision{Command: &request.Append, Result: wire.Result{Index: p.entries}}
	for _, part := range request.Batches {
		p.place(part)
		decision.Entries += part.Batch.Count()
	}
	decision.Result.Offset = request.Batches[0].Batch.Offset()
	p.entries += wire.Index(decision.Entries)
	if request.Client != "" {
		p.sequences.set(c.at, request.Sequence)
	}
	return decision
}

func (p *Planner) place(part wire.StreamBatch) {
	stream := p.offsets.find(part.Stream)
	next := offsetAt(stream)
	part.Batch.Place(next, p.term)
	p.offsets.set(stream, next+wire.Offset(part.Batch.Count()))
	if stream.row != nil {
		p.notePointers(part.Stream, stream.row.Loose())
	}
}

// Client decides a request about a client ID.
func (p *Planner) Client(request *wire.ClientRequest, hasRoom bool) Decision {
	if request.Action == wire.OpenID {
		owner := request.Client
		if err := wire.CheckOwner(owner); err != nil && owner != "" {
			return Decision{Result: wire.Result{Code: wire.Invalid, Detail: err.Error()}}
		}
		if !hasRoom {
			return RefuseFull()
		}
		p.issued++
		return Decision{Command: &wire.OpenClient{Owner: owner}, Result: wire.Result{Client: issuedID(p.issued, owner)}}
	}
	if err := wire.CheckName(request.Client); err != nil {
		return Decision{Result: wire.Result{Code: wire.Invalid, Detail: "client ID: " + err.Error()}}
	}
	switch c := p.client(request.Client); {
	case request.Action == wire.LastSequence && c.retired:
		return refuseRetired(request.Client)
	case request.Action == wire.LastSequence:
		return Decision{Result: wire.Result{Sequence: c.last}}
	case request.Action != wire.RetireID:
		return Decision{Result: wire.Result{Code: wire.Invalid, Detail: "unknown action on a client ID"}}
	case c.retired:
		return Decision{}
	case !hasRoom:
		return RefuseFull()
	}
	return Decision{Command: p.retire(request.Client)}
}

// Settle forgets a planned command once the state has applied it.
func (p *Planner) Settle(command wire.Command) {
	p.producers.settle(command)
	switch command := command.(type) {
	case *wire.Append:
		if len(p.sequences.newcomers)+len(p.offsets.newcomers) == 0 {
			return // As is usual. Even to look at the command would cost a miss in the processor's cache.
		}
		p.sequences.settle(command.Client)
		for _, part := range command.Batches {
			p.offsets.settle(part.Stream)
		}
	case *wire.RetireClient:
		delete(p.retiring, command.Client)
	case *wire.SetTopic:
		if p.topics[command.Name] == command {
			delete(p.topics, command.Name)
		}
	case *wire.IndexBlock:
		delete(p.packing, command.Stream)
		tree := p.state.Stream(command.Stream)
		p.notePointers(command.Stream, tree.Loose())
	}
}

func (p *Planner) client(id string) plannedClient {
	at := p.sequences.find(id)
	c := plannedClient{last: at.planned, retired: wire.IsIssued(id), at: at}
	if at.row != nil {
		c.last, c.retired = max(c.last, at.row.last), at.row.retired
	}
	c.retired = c.retired || p.retiring[id]
	return c
}

func (p *Planner) retire(id string) wire.Command {
	p.retiring[id] = true
	p.sequences.forget(id)
	return &wire.RetireClient{Client: id}
}

func (p *Planner) nextOffset(stream string) wire.Offset { return offsetAt(p.offsets.find(stream)) }

func offsetAt(stream spot[index.Tree, wire.Offset]) wire.Offset {
	if stream.row == nil {
		return stream.planned
	}
	return max(stream.planned, stream.row.End.Offset)
}

func (p *Planner) traceRetry(request *wire.AppendRequest) {
	switch c := p.state.clients.get(request.Client); {
	case c == nil || request.Sequence > c.last:
		p.board.Trace(notice.RetryMetUncommitted)
	case p.state.Recall(request.Client, request.Sequence).Code == wire.Duplicate:
		p.board.Trace(notice.RetryBeyondWindow)
	default:
		p.board.Trace(notice.RetryMetCommitted)
	}
}

func refuseRetired(id string) Decision {
	return Decision{Result: wire.Result{Code: wire.ClientRetired,
		Detail: fmt.Sprintf("client ID %q was retired, has expired or was never issued; use a new one", id)}}
}

// RefuseFull is the decision on a write when there is no room for it.
func RefuseFull() Decision {
	return Decision{Result: wire.Result{Code: wire.DiskFull,
		Detail: "too many replicas' disks are full; free some space, or set retain_mb and an archive"}}
}
