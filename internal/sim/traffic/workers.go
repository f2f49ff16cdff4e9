package traffic

import (
	"slices"
	"strconv"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
)

const (
	// WorkedStream has the workers' output, and is not in the History.
	WorkedStream = "worked"

	rivalsCursor = "rivals"
	groupOfThree = "crew"
	groupShards  = 3
)

// Workers read the writers' streams from cursors, and move those with their output. Two are rivals for one cursor, which an
// operator sets and deletes. Three share a group, and stall beyond their leases.
//
// Exactly once follows from two checks. Each message has just the batches that the ledger has in its range, and the ledger lets
// each saved move begin only where its cursor stands.
type Workers struct {
	*Traffic
	outputs []*output // An output's place here is the value of its record.
}

type output struct {
	move    wire.Move
	verdict caller.Verdict
}

// worker does one round after another: it learns its cursor, reads from there, and sends a move for each message.
type worker struct {
	*client
	all     *Workers
	inGroup bool
	open    int // Calls of this round.
}

// StartWorkers sets them going.
func (t *Traffic) StartWorkers() *Workers {
	all := &Workers{Traffic: t}
	for number := range 5 {
		w := &worker{client: t.newClient("worker", number), all: all, inGroup: number >= 2}
		w.restart("")
		t.crashers = append(t.crashers, func() {
			if w.restart(""); w.open > 0 {
				w.open = 0
				w.rest()
			}
		})
		w.rest()
	}
	watcher := &worker{client: t.newClient("prefix-follower", 0), all: all}
	watcher.window = max(watcher.window, longReadWindowBytes)
	watcher.restart("")
	watcher.follow()
	return all
}

// follow reads for long enough to be striped, and to be served at the log's tail, which no round does.
func (w *worker) follow() {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Until: wire.Forever}
	request.Filter = chance.Pick(w.random, wire.Filter{Prefix: "s"}, wire.Filter{Prefix: "s0"}, wire.Filter{Prefix: "s", Shard: 1, Shards: 2})
	call := &caller.Call{Request: request}
	w.submit(call, handlers{
		deliver: func(entries *wire.Entries) {
			if w.checkFiltered(entries, request.Filter); w.caller.Consumed(call, len(entries.Data)) {
				w.flushSoon()
			}
		},
		done: func(*caller.Outcome) { w.Timeline.After(w.random.Latency(w.mix.Pause), w.follow) },
	})
}

// call begins the next round once all of this one's calls have ended.
func (w *worker) call(call *caller.Call, deliver func(*wire.Entries), done func(*caller.Outcome)) {
	w.open++
	call.Timeout = w.timeout()
	w.submit(call, handlers{deliver: deliver, done: func(outcome *caller.Outcome) {
		done(outcome)
		if w.open--; w.open == 0 {
			w.rest()
		}
	}})
}

func (w *worker) rest() {
	const pausesBetween = 6
	pause := w.random.Latency(pausesBetween * w.mix.Pause)
	if w.random.OneIn(20) {
		pause += time.Second
	}
	w.Timeline.After(pause, func() {
		switch {
		case w.paused:
			w.rest()
		case w.inGroup:
			w.claim()
		default:
			w.look([]string{rivalsCursor}, func(cursors []wire.Cursor) { w.rival(cursors[0]) })
		}
	})
}

// look reads some cursors, each of which must have had that value since it was asked for.
func (w *worker) look(names []string, then func([]wire.Cursor)) {
	var known []int
	for _, name := range names {
		known = append(known, len(w.Ledger.CursorHistory(name))-1)
	}
	w.call(&caller.Call{Request: &wire.CatalogRequest{Linearizable: true, Cursors: names}}, nil, func(outcome *caller.Outcome) {
		if outcome.Verdict != caller.Succeeded {
			return
		}
		cursors := outcome.Reply.(*wire.Catalog).Cursors
		for i, cursor := range cursors {
			if since := w.Ledger.CursorHistory(names[i])[known[i]:]; !w.stopped && !slices.Contains(since, cursor) {
				w.wrong("was shown %+v, which has been only %+v since it asked", cursor, since)
			}
		}
		then(cursors)
	})
}

func (w *worker) rival(cursor wire.Cursor) {
	switch {
	case cursor.Generation == 0, w.random.OneIn(15):
		w.set(cursor, w.end-min(w.end, wire.Index(w.random.Below(100))))
	case w.random.OneIn(50):
		w.set(cursor, w.end+1_000_000)
	case w.random.OneIn(30):
		w.change(&wire.CursorRequest{Action: wire.DeleteCursor, Cursor: cursor}, wire.Cursor{Name: cursor.Name})
	default:
		w.work(cursor, wire.Filter{})
	}
}

func (w *worker) set(cursor wire.Cursor, position wire.Index) {
	after := cursor
	after.Position = position
	w.change(&wire.CursorRequest{Action: wire.SetCursor, Cursor: after}, after)
}

// change holds a success to the cursor's having gone straight from what the request required to what it asked for.
func (w *worker) change(request *wire.CursorRequest, after wire.Cursor) {
	known := len(w.Ledger.CursorHistory(after.Name)) - 1
	w.call(&caller.Call{Request: request}, nil, func(outcome *caller.Outcome) {
		if w.checkRefusal(outcome, known); outcome.Verdict != caller.Succeeded || w.stopped {
			return
		}
		after.Generation = wire.Generation(outcome.Result.Sequence)
		history := w.Ledger.CursorHistory(after.Name)[known:]
		for i, was := range history[:len(history)-1] {
			isRequired := was.Generation == request.Generation
			if request.Action == wire.MoveCursors {
				isRequired = was.Generation == request.Moves[0].Generation && was.Position == request.Moves[0].From
			}
			if request.Action == wire.SetCursor {
				after.Since = sinceAfterSet(was, history[i+1])
			}
			if isRequired && history[i+1] == after {
				return
			}
		}
		w.wrong("was told that %+v is saved, and the cursor has been %+v", request, history)
	})
}

// sinceAfterSet is the Since that a cursor must have once it is set. At 0 the leader chooses it, but never none, nor an earlier one.
func sinceAfterSet(was, set wire.Cursor) wire.Position {
	switch {
	case set.Position == 0:
		return max(set.Since, was.Since, 1)
	case set.Position < was.Position:
		return 0
	}
	return was.Since
}

// checkRefusal holds the position that a loser is told to being one that the cursor has had since the request was made.
func (w *worker) checkRefusal(outcome *caller.Outcome, known int) {
	switch result := outcome.Result; {
	case w.stopped:
	case result.Code == wire.Invalid:
		w.wrong("had a good request refused: %s", result.Detail)
	case result.Code == wire.CursorChanged:
		since := w.Ledger.CursorHistory(result.Stream)[known:]
		isTold := func(c wire.Cursor) bool {
			return c.Position == result.Index && c.Generation == wire.Generation(result.Sequence)
		}
		if !slices.ContainsFunc(since, isTold) {
			w.wrong("was told that %s, and it has been only %+v", result.Detail, since)
		}
	}
}

func (w *worker) claim() {
	request := &wire.CursorRequest{Action: wire.ClaimShards, Cursor: wire.Cursor{
		Name: groupOfThree, Shards: groupShards, Worker: w.name, Lease: 500 * time.Millisecond,
	}}
	if w.random.OneIn(20) {
		request.Action = wire.ReleaseShards
	}
	w.call(&caller.Call{Request: request}, nil, func(outcome *caller.Outcome) {
		w.checkRefusal(outcome, 0)
		w.look(request.Names(), func(cursors []wire.Cursor) {
			for shard, cursor := range cursors {
				if cursor.Worker == w.name {
					w.work(cursor, wire.Filter{Shard: uint8(shard), Shards: groupShards})
				}
			}
		})
	})
}

// work reads the same streams by their prefix or by their names. It sends each move without waiting for the last.
func (w *worker) work(cursor wire.Cursor, filter wire.Filter) {
	const mostMessages = 3
	request := &wire.ReadRequest{Origin: wire.FromIndex, From: uint64(cursor.Position), Filter: filter}
	if filter.Prefix = "s"; w.random.OneIn(2) && w.mix.HoarderStreams == 0 && len(w.streams) <= wire.MaxStreamsPerRead {
		request.Streams = w.streams
	} else {
		request.Filter = filter
	}
	call, messages, running := &caller.Call{Request: request}, 0, w.caller
	reached := cursor.Position
	deliver := func(entries *wire.Entries) {
		given := w.checkFiltered(entries, filter)
		reached = entries.Next
		if entries.Next > cursor.Position && messages < mostMessages && !w.paused && (given > 0 || messages == 0) {
			w.commit(cursor, entries.Next, given > 0)
			cursor.Position = entries.Next
			messages++
		}
		if messages == mostMessages || w.paused {
			running.Cancel(w.now(), call)
		} else {
			running.Consumed(call, len(entries.Data))
		}
		w.flushSoon()
	}
	w.call(call, deliver, func(outcome *caller.Outcome) {
		switch {
		case outcome.Verdict == caller.Succeeded || outcome.Cause != caller.Answered || w.stopped:
		case outcome.Result.Code == wire.Gone && w.Ledger.Oldest() > 0:
			if !outcome.Result.Unsure && !w.hasLostFrom(reached, filter) {
				w.wrong("read %+v and was refused as gone at %d, though it had lost nothing", request, reached)
			}
			w.set(cursor, w.end)
		default:
			w.wrong("read %+v and was refused: %v: %s", request, outcome.Result.Code, outcome.Result.Detail)
		}
	})
}

// hasLostFrom reports whether the operator's rule has deleted an entry of the filter's, from an index on.
func (w *worker) hasLostFrom(from wire.Index, filter wire.Filter) bool {
	for from > 0 && len(w.Ledger.BatchesOf(wire.Filter{}, from, from+1)) == 0 && from < w.Ledger.Count() {
		from-- // A cursor can be set to the middle of a batch.
	}
	return len(w.Ledger.BatchesOf(filter, from, w.Ledger.Oldest())) > 0
}

func (w *worker) checkFiltered(entries *wire.Entries, filter wire.Filter) (batches int) {
	var given []wire.Index
	w.judge(entries.Deliveries(func(delivery wire.Delivery) {
		if entries.From <= delivery.Index && delivery.Index < entries.Next {
			given = append(given, delivery.Index)
		}
	}))
	if committed := w.Ledger.BatchesOf(filter, entries.From, entries.Next); !w.stopped && !slices.Equal(given, committed) {
		w.wrong("was given %v of %+v, which has %v in [%d, %d)", given, filter, committed, entries.From, entries.Next)
	}
	return len(given)
}

func (w *worker) commit(cursor wire.Cursor, to wire.Index, hasOutput bool) {
	moves := []wire.Move{{Cursor: cursor.Name, Generation: cursor.Generation, From: cursor.Position, To: to, Selection: wire.AnySelection}}
	if !hasOutput || w.random.OneIn(8) {
		cursor.Position = to
		w.change(&wire.CursorRequest{Action: wire.MoveCursors, Moves: moves}, cursor)
		return
	}
	request, sent := new(wire.AppendRequest), &output{move: moves[0]}
	request.Rider = &wire.Rider{Moves: moves}
	for range chance.Pick(w.random, 1, 1, 1, 2, 12) { // The last makes it wide in some plans.
		request.AddBatch(wire.Address{Name: WorkedStream}, wire.NewBatch(wire.Record{Value: []byte(strconv.Itoa(len(w.all.outputs)))}))
	}
	w.all.outputs = append(w.all.outputs, sent)
	known := len(w.Ledger.CursorHistory(cursor.Name)) - 1
	w.call(&caller.Call{Request: request}, nil, func(outcome *caller.Outcome) {
		sent.verdict = outcome.Verdict
		w.checkRefusal(outcome, known)
	})
}

// Audit holds each output to being in the log as its worker was told, and no two of them to having begun at the same place.
func (all *Workers) Audit() {
	if all == nil {
		return
	}
	saved, begun := make([]bool, len(all.outputs)), map[wire.Move]int{}
	all.Ledger.Entries(func(entry *audit.Entry) {
		if entry.Stream == WorkedStream {
			number, _ := strconv.Atoi(string(entry.Value))
			saved[number] = true
		}
	})
	for number, sent := range all.outputs {
		if saved[number] && sent.verdict == caller.Refused || !saved[number] && sent.verdict == caller.Succeeded {
			failure.Raise(failure.RightAnswer, "output %d, %+v, is saved: %v", number, *sent, saved[number])
		}
		start := sent.move
		start.To = 0
		if rival, isTaken := begun[start]; saved[number] && isTaken {
			failure.Raise(failure.CursorsHold, "outputs %d and %d are both saved, and both begin at %+v", rival, number, start)
		} else if saved[number] {
			begun[start] = number
		}
	}
}
