package feed

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	// A query that takes more than shortQueryWork is put with the long ones.
	shortQueryWork = 256
	// replyWork is about what any reply costs, however small.
	replyWork = 16
	// Long queries get another turnWork for each longTurn since the last turn. After a failover every Kafka client asks for its topics,
	// and those who are answered first make the turns long, so that the rest would wait for seconds.
	longTurn = 600 * time.Microsecond
)

// query is a request that has one reply: an EndRequest or a CatalogRequest.
type query struct {
	bytes int // The memory that is reserved for it.
	id    wire.RequestID
	start func() builder
	fetch func(then func(ok bool)) // See awaitsRows.
}

// builder adds the next item to a reply, and says how much work that was. It returns the reply once it is whole.
type builder func() (work int, reply wire.Message)

// queryQueues is the connections that have a query to answer. They take turns, a query each.
//
// A long query is built over many turns of the replica, so that appends go on meanwhile. Only one is built at a time,
// which bounds the memory of unfinished replies. Short queries have a queue of their own, and never wait for a long one.
type queryQueues struct {
	short, long []*Reader
	building    builder // For the first of long, once it has been started.
}

func (q *queryQueues) waiting() bool { return len(q.short) > 0 || len(q.long) > 0 }

// End answers an EndRequest.
func (f *Feed) End(reader *Reader, request *wire.EndRequest) {
	if err := checkStreams(request.Streams); err != nil {
		reader.refuse(request.ID, &wire.Result{Code: wire.Invalid, Detail: err.Error()})
		return
	}
	build := func(q *query) (int, wire.Message) { // In one step, since its figures are from one instant.
		if (rowGate{f}).lacks(q, reader.User, request.Streams) {
			return len(request.Streams), awaitsRows
		}
		end := &wire.End{ID: request.ID, Index: f.state.Entries(), LogID: f.state.LogID}
		end.Floor = f.state.Rescues.Floor()
		end.Index = min(end.Index, f.withholding.stopOfStreams(request.Streams))
		for _, stream := range request.Streams {
			end.Offsets = append(end.Offsets, f.state.Withheld.End(stream, f.state.EndOffset(stream)))
			end.Partitions = append(end.Partitions, uint32(f.state.Partitions(stream)))
		}
		if len(request.Streams) == 1 {
			end.Former = f.state.Topics.Get(request.Streams[0]).Starts
		}
		return len(request.Streams), end
	}
	isWithheld := func() bool { return f.withholding.stopOfStreams(request.Streams) != wire.Forever }
	f.admitQuery(reader, request.ID, request.Linearizable, isWithheld, Footprint(request), func(q *query) {
		q.start = func() builder { return func() (int, wire.Message) { return build(q) } }
	})
}

// admitQuery reserves a query's memory, and queues it once it may be answered. Just before that it calls prepare.
func (f *Feed) admitQuery(reader *Reader, id wire.RequestID, linearizable bool, isWithheld func() bool, bytes int, prepare func(*query)) {
	if refusal := f.reserve(reader, bytes); refusal != nil {
		reader.refuse(id, refusal)
		return
	}
	f.withholding.whenWhole(reader, linearizable, isWithheld, func(refusal *wire.Result) {
		switch {
		case reader.closed:
			f.free(reader, bytes)
		case refusal != nil:
			f.free(reader, bytes)
			reader.refuse(id, refusal)
		default:
			q := &query{bytes: bytes, id: id}
			prepare(q)
			reader.queries = append(reader.queries, q)
			f.scheduleQueries(reader)
		}
	})
}

func (f *Feed) scheduleQueries(reader *Reader) {
	if len(reader.queries) > 0 && !reader.scheduled && !reader.clogged {
		reader.scheduled = true
		f.queries.short = append(f.queries.short, reader)
	}
}

func (f *Feed) answerQueries() {
	f.answerShortQueries()
	budget := turnWork * int(min(1+(f.now-f.advancedAt)/longTurn, maxTurnScale))
	for budget > 0 && len(f.queries.long) > 0 {
		budget -= max(f.continueLongQuery(budget), turnWork)
	}
}

func (f *Feed) answerShortQueries() {
	queues := &f.queries
	for spent := 0; spent < turnWork && len(queues.short) > 0; spent += replyWork {
		reader := queues.short[0]
		queues.short = queues.short[1:]
		if reader.closed || reader.clogged {
			reader.scheduled = false
			continue
		}
		work, reply := build(reader.queries[0].start(), shortQueryWork)
		spent += work
		if reply != nil {
			f.finishQuery(reader, reply)
		} else {
			queues.long = append(queues.long, reader)
		}
	}
}

func (f *Feed) continueLongQuery(budget int) (spent int) {
	queues := &f.queries
	for len(queues.long) > 0 && queues.long[0].closed {
		queues.long, queues.building = queues.long[1:], nil
	}
	if len(queues.long) == 0 {
		return 0
	}
	reader := queues.long[0]
	if queues.building == nil {
		queues.building = reader.queries[0].start()
	}
	spent, reply := build(queues.building, budget)
	if reply != nil {
		queues.long, queues.building = queues.long[1:], nil
		f.finishQuery(reader, reply)
	}
	return spent
}

// build runs a builder until it has a reply or has used the budget.
func build(next builder, budget int) (spent int, reply wire.Message) {
	for reply == nil && spent < budget {
		var work int
		work, reply = next()
		spent += max(work, 1)
	}
	return spent, reply
}

func (f *Feed) finishQuery(reader *Reader, reply wire.Message) {
	if reply == awaitsRows {
		rowGate{f}.fetchFor(reader)
		return
	}
	f.free(reader, reader.queries[0].bytes)
	reader.queries[0] = nil
	reader.queries = reader.queries[1:]
	reader.send(reply)
	reader.scheduled = false
	f.scheduleQueries(reader)
}
