package caller

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// heavyReader follows the whole of a log that grows by 100 entries of 1 KB each millisecond.
type heavyReader struct {
	*world
	call    *Call
	backlog wire.Index // The entries that the log had at the start.
	// delay is how long a node's messages take, and bytesPerTick what its connection carries each millisecond.
	delay        map[wire.NodeID]time.Duration
	bytesPerTick int

	reads    []*pretendRead
	inFlight []pretendMessage
	served   map[wire.NodeID]int
}

const entryBytes, entriesPerTick = 1000, 100

type pretendRead struct {
	link    Link
	request wire.ReadRequest
	credit  int
	started bool
}

type pretendMessage struct {
	link    Link
	entries *wire.Entries
	dueAt   time.Duration
}

var zeros = make([]byte, 1<<20)

func newHeavyReader(delay time.Duration, bytesPerSecond int, backlog wire.Index) *heavyReader {
	r := &heavyReader{
		world: newWorld(Config{Seeds: []string{addrOf(1)}}, 1), backlog: backlog, bytesPerTick: bytesPerSecond / 1000,
		delay: map[wire.NodeID]time.Duration{}, served: map[wire.NodeID]int{},
	}
	for node := range r.replicas {
		r.delay[node] = delay
	}
	r.sent = r.serve
	r.delivered = func(delivery Delivery) { r.caller.Consumed(delivery.Call, len(delivery.Entries.Data)) }
	r.done = func(*Call) {}
	r.call = &Call{Request: &wire.ReadRequest{Until: wire.Forever}}
	r.caller.Submit(0, r.call)
	return r
}

func (r *heavyReader) end() wire.Index {
	return r.backlog + wire.Index(r.now/time.Millisecond)*entriesPerTick
}

func (r *heavyReader) serve(send Send) {
	switch message := send.Message.(type) {
	case *wire.ReadRequest:
		r.reads = append(r.reads, &pretendRead{link: send.Link, request: *message, credit: int(message.Credit)})
	case *wire.Credit:
		for _, read := range r.reads {
			if read.request.ID == message.ID {
				read.credit += int(message.Bytes)
			}
		}
	case *wire.Cancel:
		r.reads = slices.DeleteFunc(r.reads, func(read *pretendRead) bool { return read.request.ID == message.ID })
	}
}

// run returns the greatest lag in that time.
func (r *heavyReader) run(span time.Duration) (worstLag time.Duration) {
	for range span / time.Millisecond {
		r.now += time.Millisecond
		r.sendEntries()
		r.inFlight = slices.DeleteFunc(r.inFlight, func(message pretendMessage) bool {
			if message.dueAt <= r.now {
				r.caller.Received(r.now, message.link, message.entries)
			}
			return message.dueAt <= r.now
		})
		r.settle()
		worstLag = max(worstLag, time.Duration(r.end()-r.call.query.next)*time.Millisecond/entriesPerTick)
	}
	return worstLag
}

func (r *heavyReader) sendEntries() {
	used := map[Link]int{}
	for _, read := range r.reads {
		from, node := wire.Index(read.request.From), r.links[read.link]
		room := wire.Index(max(min(read.credit+entryBytes-1, r.bytesPerTick-used[read.link]), 0) / entryBytes)
		next := max(from, min(from+room, r.end(), read.request.Until))
		waitsForOthers := from < r.end() && next == from
		if next == from && read.started || waitsForOthers {
			continue
		}
		data := zeros[:(next-from)*entryBytes]
		entries := &wire.Entries{ID: read.request.ID, From: from, Next: next, Until: read.request.Until, Data: data}
		r.inFlight = append(r.inFlight, pretendMessage{read.link, entries, r.now + r.delay[node]})
		read.started = true
		read.request.From = uint64(next)
		read.credit -= len(data)
		used[read.link] += len(data)
		r.served[node] += len(data)
	}
	r.reads = slices.DeleteFunc(r.reads, func(read *pretendRead) bool { return wire.Index(read.request.From) == read.request.Until })
}

// A ping's best time says nothing of the queues on a busy network, or of the time to read an archive.
func TestAHeavyReadGainsOnTheLogThoughEveryReplyIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 60 * time.Millisecond, 200 * time.Millisecond} {
		r := newHeavyReader(delay, 50e6, 100_000)
		r.run(6 * time.Second)
		if lag := r.run(time.Second); lag > delay+50*time.Millisecond {
			t.Errorf("with replies after %v, it is %v behind", delay, lag)
		}
	}
}

func TestAHeavyReadIsSharedByTheFollowersAndLeavesOutASlowOne(t *testing.T) {
	for slow := wire.NodeID(2); slow <= 5; slow++ {
		r := newHeavyReader(time.Millisecond, 200e6, 0)
		r.run(2 * time.Second)
		if r.served[1] > 0 || r.served[slow] < 30e6 {
			t.Fatalf("replica 1 leads, and the bytes came from %v", r.served)
		}
		r.delay[slow] = time.Second
		if lag := r.run(time.Second); lag > 2*shortestStripeTimeout {
			t.Errorf("when replica %d slowed, it fell %v behind", slow, lag)
		}
		if lag := r.run(time.Second); lag > 5*time.Millisecond {
			t.Errorf("a second later, it is %v behind", lag)
		}
	}
}

// The read may stand in the middle of a batch, whose rest only a first stripe is sent.
func TestTheStripeThatTakesOverAReadIsMarkedAsTheFirst(t *testing.T) {
	r := newHeavyReader(time.Millisecond, 200e6, 0)
	stripes := 0
	r.sent = func(send Send) {
		if request, isRead := send.Message.(*wire.ReadRequest); isRead && request.Stripe {
			stripes++
			if takesOver := wire.Index(request.From) == r.call.query.next; request.FirstStripe != takesOver {
				t.Fatalf("the read is at %d, and asks for %+v", r.call.query.next, request)
			}
		}
		r.serve(send)
	}
	if r.run(time.Second); stripes < 2 {
		t.Errorf("it asked for %d stripes", stripes)
	}
}

func TestEdgesDoNotKeepAHeavyReadOffTheFollowers(t *testing.T) {
	r := newHeavyReader(time.Millisecond, 40e6, 0)
	r.layout.AllEdges = 6
	r.replicas[wire.FirstRelay] = &pretendReplica{state: "up", cluster: 7, view: wire.Pong{Term: 1, Leader: 1, Reading: true}}
	r.run(5 * time.Second)
	if lag := r.run(time.Second); lag > 100*time.Millisecond {
		t.Errorf("it lags by %v, and was served by %v", lag, r.served)
	}
}

func TestAHeavyReadTriesANodeThatStaysSlowEverLessOften(t *testing.T) {
	r := newHeavyReader(time.Millisecond, 200e6, 0)
	r.run(2 * time.Second)
	r.delay[3] = time.Second
	hiccups := 0
	for range 70 {
		if r.run(time.Second) > shortestStripeTimeout/2 {
			hiccups++
		}
	}
	if hiccups < 2 || hiccups > 4 {
		t.Errorf("it was held up %d times", hiccups)
	}
}

// A stripe may go to a node that has not applied an erasure which came before the read.
func TestTheStripesOfABoundedLinearizableReadAreLinearizable(t *testing.T) {
	for until, want := range map[wire.Index]bool{wire.Forever: false, wire.Forever - 1: true} {
		r := newHeavyReader(time.Millisecond, 200e6, 0)
		asked, stripes := r.call.Request.(*wire.ReadRequest), 0
		asked.Linearizable, asked.Until = true, until
		r.sent = func(send Send) {
			if request, isRead := send.Message.(*wire.ReadRequest); isRead && request.Stripe {
				if stripes++; request.Linearizable != want {
					t.Fatalf("a read until %d asks for %+v", until, request)
				}
			}
			r.serve(send)
		}
		if r.run(time.Second); stripes < 2 {
			t.Errorf("a read until %d asked for %d stripes", until, stripes)
		}
	}
}
