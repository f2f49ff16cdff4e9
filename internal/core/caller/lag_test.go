package caller

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// quietReader is a client that follows a quiet stream, so that only Pongs tell it of lag.
type quietReader struct {
	*world
	source wire.NodeID
	moves  int
}

func newQuietReader(seed uint64) *quietReader {
	r := &quietReader{world: newWorld(Config{Seeds: []string{addrOf(1)}}, seed)}
	r.delivered = func(Delivery) {}
	var unanswered []Send
	r.sent = func(send Send) {
		if _, isRead := send.Message.(*wire.ReadRequest); isRead {
			r.source = r.links[send.Link]
			r.moves++
			unanswered = append(unanswered, send)
		}
	}
	r.afterStep = func() {
		for len(unanswered) > 0 {
			send := unanswered[0]
			unanswered = unanswered[1:]
			r.caller.Received(r.now, send.Link, &wire.Entries{ID: send.Message.(*wire.ReadRequest).ID, Until: wire.Forever})
			r.settle()
		}
	}
	r.caller.Submit(0, &Call{Request: &wire.ReadRequest{Until: wire.Forever}})
	r.settle()
	r.wait(5 * time.Second)
	r.moves = 0
	return r
}

func TestAReaderLeavesASlowNodeAndReturnsOnceItHasRecovered(t *testing.T) {
	for seed := range uint64(20) {
		r := newQuietReader(seed)
		first := r.source
		r.replicas[first].lag = 100 * time.Millisecond
		r.wait(time.Second)
		if r.source == first || r.source == 1 {
			t.Fatalf("seed %d: a second after replica %d slowed, it reads from %d", seed, first, r.source)
		}
		r.wait(3 * time.Minute)
		if r.moves != 1 {
			t.Fatalf("seed %d: it moved %d times while one node stayed slow", seed, r.moves)
		}
		r.replicas[first].lag = 0
		r.wait(time.Minute)
		if r.source != first {
			t.Fatalf("seed %d: replica %d has recovered, and it reads from %d", seed, first, r.source)
		}
	}
}

func TestAReaderFindsTheOneFastFollower(t *testing.T) {
	for seed := range uint64(20) {
		r := newQuietReader(seed)
		fast := 2 + (r.source-1)%4
		for node, replica := range r.replicas {
			if node != fast && node != 1 {
				replica.lag = 100 * time.Millisecond
			}
		}
		r.wait(3 * time.Second)
		if r.source != fast || r.moves != 1 {
			t.Fatalf("seed %d: it reads from %d and not %d, after %d moves", seed, r.source, fast, r.moves)
		}
	}
}

func TestNoReaderMovesWhenEveryNodeIsSlow(t *testing.T) {
	for seed := range uint64(20) {
		r := newQuietReader(seed)
		dials := r.dials
		for step := range 80 { // The lag grows steadily, and the nodes differ by a tenth, now one way and now another.
			for node, replica := range r.replicas {
				replica.lag = time.Duration(step*(20+(step+int(node))%3)) * time.Millisecond
			}
			r.wait(100 * time.Millisecond)
		}
		if r.moves > 0 || r.dials-dials > 6 {
			t.Fatalf("seed %d: it moved %d times, and dialled %d", seed, r.moves, r.dials-dials)
		}
	}
}

func TestAHiccupThatHasPassedCostsNoConnection(t *testing.T) {
	for seed := range uint64(20) {
		r := newQuietReader(seed)
		r.wait(2 * linger)
		dials, source := r.dials, r.caller.reading.source.peer
		usual := source.lag
		for _, excess := range []time.Duration{40 * time.Millisecond, 0} {
			clock := (r.now - usual - excess).Milliseconds()
			r.caller.Received(r.now, source.link, &wire.Entries{ID: r.caller.queries[0].query.id, Until: wire.Forever, Clock: clock})
			r.settle()
			r.wait(20 * time.Millisecond)
		}
		if r.wait(time.Second); r.dials > dials {
			t.Fatalf("seed %d: it dialled %d times", seed, r.dials-dials)
		}
	}
}

// Every node of a busy cluster is late, by an amount that keeps changing. To compare them would only add connections.
func TestAReaderStopsComparingNodesUnderSteadyLoad(t *testing.T) {
	dials := 0
	for seed := range uint64(20) {
		r := newQuietReader(seed)
		random := rand.New(rand.NewPCG(seed, 1))
		for step := range 400 {
			if step == 100 {
				dials -= r.dials
			}
			for node := range wire.NodeID(5) {
				r.replicas[node+1].lag = time.Duration(15+random.IntN(25)) * time.Millisecond
			}
			r.wait(100 * time.Millisecond)
		}
		dials += r.dials
	}
	if dials > 10 {
		t.Errorf("20 readers dialled %d times in 30 s", dials)
	}
}

func TestAReaderThatBeganOnASlowNodeLeavesItInTheEnd(t *testing.T) {
	r := newQuietReader(1)
	first := r.source
	r.wait(time.Minute)
	for _, replica := range r.replicas { // Nothing changes where the reader can see it.
		replica.lag = -100 * time.Millisecond
	}
	r.replicas[first].lag = 0
	r.wait(2*routineEvery + time.Second)
	if r.source == first {
		t.Error("it never looked at another node")
	}
}

func TestAReadsWindowGrowsWithItsRateAndTheRoundTrip(t *testing.T) {
	const megabyte = 1 << 20
	for _, test := range []struct {
		megabyteEvery, roundTrip time.Duration
		wanted                   int
	}{
		{50 * time.Millisecond, time.Millisecond, DefaultWindowBytes},
		{7 * time.Millisecond, time.Millisecond, 29 * megabyte}, // 200 ms of entries.
		{7 * time.Millisecond, 150 * time.Millisecond, MaxWindowBytes},
	} {
		r := newQuietReader(1)
		r.caller.config.StripeRate = 1 << 30
		call, source := r.caller.queries[0], r.caller.reading.source.peer
		source.leastRoundTrip = test.roundTrip
		data := make([]byte, megabyte)
		for index := range wire.Index(time.Second / test.megabyteEvery) {
			r.now += test.megabyteEvery
			r.caller.Received(r.now, source.link, &wire.Entries{ID: call.query.id, From: index, Next: index + 1, Until: wire.Forever, Data: data})
			r.caller.Consumed(call, len(data))
			r.caller.Flush(r.now)
		}
		if credit := call.query.credit; credit > test.wanted || credit < test.wanted*3/4 {
			t.Errorf("%+v: the replica has %d MiB of credit", test, credit>>20)
		}
	}
}

// A rival is chosen a moment before it is dialled. If the client has meanwhile been told that the node is gone, a connection
// to it would belong to no peer. Nothing would ever close that, and Close would wait for it.
func TestARivalThatHasBeenForgottenIsNotDialled(t *testing.T) {
	r := newQuietReader(1)
	r.done = func(*Call) {}
	c := r.caller
	r.wait(2 * linger)
	r.replicas[r.source].lag = 100 * time.Millisecond
	for step := 0; c.reading.lag.rival == nil; step++ {
		if step == 10_000 {
			t.Fatal("no comparison began")
		}
		r.wait(time.Millisecond)
	}
	rival := c.reading.lag.rival
	if rival.link != 0 {
		t.Fatal("the rival is connected already")
	}
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool { return p == rival })
	r.wait(3 * time.Second)
	c.Shutdown(r.now)
	r.settle()
	if len(r.links) != 0 {
		t.Errorf("still connected to %v", r.connected())
	}
}

func TestAReaderPutsOffAComparisonButNoRescueWhileOthersDial(t *testing.T) {
	for seed := range uint64(20) {
		r, othersDial := newQuietReader(seed), true
		r.wait(2 * linger)
		r.caller.config.OthersDial = func(string) bool { return othersDial }
		dials, first := r.dials, r.source
		r.replicas[first].lag = 300 * time.Millisecond
		if r.wait(700 * time.Millisecond); r.dials > dials {
			t.Fatalf("seed %d: it dialled %d times", seed, r.dials-dials)
		}
		othersDial = false
		if r.wait(300 * time.Millisecond); r.source == first {
			t.Fatalf("seed %d: it stayed on the slow node once the others had finished", seed)
		}
		r.wait(2 * linger)
		othersDial = true
		r.caller.Closed(r.now, r.caller.reading.source.peer.link, "it hung up")
		r.settle()
		if r.wait(200 * time.Millisecond); r.moves < 2 {
			t.Fatalf("seed %d: it lost its node, and waited for the others", seed)
		}
	}
}
