package caller

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// TestOutcomesAreTrue faces the caller with a log that does the worst that the protocol allows: above all, a try that
// was lost may land at any later time. Whatever the caller then reports must agree with what the log holds.
func TestOutcomesAreTrue(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(1500) {
		h := newHostileLog(seed)
		for range 300 {
			h.misbehave()
			h.settle()
		}
		if err := h.recoverAndCheck(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, call := range h.calls {
			seen[fmt.Sprint(call.Outcome.Verdict, call.Outcome.Cause, slices.Contains(h.saved, call.Tag.(string)))]++
		}
	}
	for _, needed := range []string{
		fmt.Sprint(Succeeded, Answered, true), fmt.Sprint(Refused, TimedOut, false), fmt.Sprint(Refused, Stranded, false),
		fmt.Sprint(Unknown, TimedOut, true), fmt.Sprint(Unknown, Answered, true), fmt.Sprint(Unknown, Stranded, false),
	} {
		if seen[needed] == 0 {
			t.Errorf("no call had the verdict, cause and presence in the log %q, so the test is too gentle", needed)
		}
	}
}

type hostileLog struct {
	*world
	random  *rand.Rand
	calls   []*Call
	endings int
	pending []Send
	ghosts  []*wire.AppendRequest

	saved   []string
	clients map[string][]wire.Index
}

func newHostileLog(seed uint64) *hostileLog {
	config := Config{Seeds: []string{addrOf(1), addrOf(2), addrOf(3)}, BufferBytes: 4000}
	if seed%4 == 0 {
		config.ClientID = "named"
	}
	h := &hostileLog{
		world: newWorld(config, seed), random: rand.New(rand.NewPCG(seed, 2)), clients: map[string][]wire.Index{},
	}
	h.sent = func(send Send) { h.pending = append(h.pending, send) }
	h.done = func(*Call) { h.endings++ }
	return h
}

func (h *hostileLog) submit(timeout time.Duration) *Call {
	name := fmt.Sprint(len(h.calls))
	call := &Call{Request: appendOf(name, 0), Timeout: timeout, Tag: name}
	h.calls = append(h.calls, call)
	h.caller.Submit(h.now, call)
	return call
}

func (h *hostileLog) misbehave() {
	node := wire.NodeID(1 + h.random.IntN(5))
	switch dice := h.random.IntN(100); {
	case dice < 25:
		h.submit(time.Duration(1+h.random.IntN(2000)) * time.Millisecond)
	case dice < 65:
		h.answer(wire.OK)
	case dice < 73:
		codes := []wire.Code{wire.Unknown, wire.NotLeader, wire.Busy, wire.DiskFull, wire.ConditionFailed}
		h.answer(codes[h.random.IntN(len(codes))])
	case dice < 77 && len(h.ghosts) > 0:
		h.decide(h.ghosts[h.random.IntN(len(h.ghosts))], wire.OK)
	case dice < 79 && len(h.calls) > 0:
		h.caller.Cancel(h.now, h.calls[len(h.calls)-1-h.random.IntN(min(len(h.calls), 4))])
	case dice < 82:
		h.cut(node)
	case dice < 85:
		h.replicas[node].state = []string{"up", "up", "silent", "down"}[h.random.IntN(4)]
	case dice < 86:
		for _, replica := range h.replicas {
			replica.view.Term, replica.view.Leader = replica.view.Term+1, node
		}
	default:
		h.wait(time.Duration(h.random.IntN(200)) * time.Millisecond)
	}
}

// answer decides a try, with the given trouble if the protocol permits it. It is usually the oldest, but tries that go
// through a proxy can overtake each other.
func (h *hostileLog) answer(trouble wire.Code) {
	if len(h.pending) == 0 {
		return
	}
	at := 0
	if h.random.IntN(4) == 0 {
		at = h.random.IntN(len(h.pending))
	}
	send := h.pending[at]
	h.pending = slices.Delete(h.pending, at, at+1)
	result := &wire.Result{}
	_, connected := h.links[send.Link]
	switch request := send.Message.(type) {
	case *wire.ClientRequest:
		result.Client, result.Sequence = fmt.Sprint("~", request.ID), wire.Sequence(len(h.clients[request.Client]))
	case *wire.AppendRequest:
		if !connected || trouble == wire.Unknown {
			h.ghosts, result.Code = append(h.ghosts, request), wire.Unknown
		} else {
			result = h.decide(request, trouble)
		}
	}
	result.ID = send.Message.(wire.Write).Routing().ID
	h.caller.Received(h.now, send.Link, result)
}

// decide knows an append only by its number, as the real log does.
func (h *hostileLog) decide(request *wire.AppendRequest, trouble wire.Code) *wire.Result {
	indexes := h.clients[request.Client]
	switch last := wire.Sequence(len(indexes)); {
	case trouble != wire.OK && trouble != wire.ConditionFailed:
		return &wire.Result{Code: trouble}
	case request.Sequence <= last:
		return &wire.Result{Index: indexes[request.Sequence-1]}
	case request.Sequence > last+1:
		return &wire.Result{Code: wire.SequenceGap, Sequence: last}
	case trouble != wire.OK:
		return &wire.Result{Code: trouble}
	}
	index := wire.Index(len(h.saved))
	h.saved, h.clients[request.Client] = append(h.saved, request.Batches[0].Stream), append(indexes, index)
	return &wire.Result{Index: index}
}

func (h *hostileLog) recoverAndCheck() error {
	for _, node := range slices.Sorted(maps.Keys(h.replicas)) {
		h.replicas[node].state = "up"
	}
	last := h.submit(5 * time.Second)
	for h.settle(); !last.ended(); h.wait(10 * time.Millisecond) {
		for len(h.pending) > 0 {
			h.answer(wire.OK)
			h.settle()
		}
	}
	if stranded := last.Outcome.Cause == Stranded && h.caller.config.ClientID != ""; !stranded &&
		last.Outcome.Verdict != Succeeded {
		return fmt.Errorf("an append after the trouble ended as %+v", last.Outcome)
	}
	h.wait(time.Minute)
	if a := h.caller.appends; h.endings != len(h.calls) || a.bytes != 0 || a.litter != 0 || h.wakeAt != Never {
		return fmt.Errorf("%d of %d calls ended, leaving %+v and an alarm at %v", h.endings, len(h.calls), a, h.wakeAt)
	}
	for range 3 {
		for _, ghost := range h.ghosts {
			h.decide(ghost, wire.OK)
		}
	}
	return h.checkLog()
}

func (h *hostileLog) checkLog() error {
	previous := -1
	for _, call := range h.calls {
		name := call.Tag.(string)
		at := slices.Index(h.saved, name)
		switch verdict := call.Outcome.Verdict; {
		case at >= 0 && slices.Contains(h.saved[at+1:], name):
			return fmt.Errorf("append %s was saved twice", name)
		case verdict == Refused && at >= 0:
			return fmt.Errorf("append %s was refused, and is in the log", name)
		case verdict == Succeeded && (at != int(call.Outcome.Result.Index) || at <= previous):
			return fmt.Errorf("append %s was reported at %d, is at %d, and should follow %d",
				name, call.Outcome.Result.Index, at, previous)
		case verdict == Succeeded:
			previous = at
		}
	}
	return nil
}

// TestReadersSpread gives every reader the same single address, and expects them to share the followers about evenly.
func TestReadersSpread(t *testing.T) {
	readers := map[wire.NodeID]int{}
	for seed := range uint64(1000) {
		w := newWorld(Config{Seeds: []string{addrOf(2)}}, seed)
		w.sent = func(send Send) { readers[w.links[send.Link]]++ }
		w.caller.Submit(0, &Call{Request: &wire.ReadRequest{}})
		w.settle()
	}
	if readers[1] != 0 || min(readers[2], readers[3], readers[4], readers[5]) < 200 {
		t.Errorf("replica 1 leads, and the readers went to %v", readers)
	}
}

// TestOutageHoldsBoundedMemory times out many appends behind one that is in doubt.
func TestOutageHoldsBoundedMemory(t *testing.T) {
	h := newHostileLog(1)
	h.submit(time.Millisecond)
	h.settle()
	h.answer(wire.OK)
	h.settle()
	for node, replica := range h.replicas {
		replica.state = "down"
		h.cut(node)
	}
	for range 1000 {
		h.submit(time.Millisecond)
		h.settle()
		h.wait(10 * time.Millisecond)
	}
	if held := h.caller.appends.queue.len(); held < 1 || held > 20 {
		t.Errorf("the queue holds %d appends", held)
	}
}

func TestUnpackDropsEntriesOutsideTheRange(t *testing.T) {
	batch := wire.NewBatch(wire.Record{}, wire.Record{Value: []byte("wanted")}, wire.Record{})
	batch.Place(40, 1)
	entries := &wire.Entries{From: 8, Next: 9}
	entries.Lend([]wire.Delivery{{Stream: "s", Index: 7, Batch: batch}})
	entries.Settle()
	var got string
	err := Unpack(entries, func(e Entry) { got += fmt.Sprintf("%d %s %d %s;", e.Index, e.Stream, e.Offset, e.Value) })
	if err != nil || got != "8 s 41 wanted;" {
		t.Errorf("got %q, %v", got, err)
	}
	entries.Data[len(entries.Data)-1] ^= 1
	if Unpack(entries, func(Entry) { t.Error("a damaged entry was delivered") }) == nil {
		t.Error("the damage went unnoticed")
	}
}
