package peer

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/fault"
)

type station struct {
	*Mesh
	stop   func()
	faults *fault.Injector
	bell   queue.Bell
}

func startStation(t *testing.T, node wire.NodeID, address string) *station {
	s := &station{faults: new(fault.Injector), bell: queue.NewBell()}
	network := s.faults.Network(socket.TCP{Direct: true})
	listener, err := network.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	inbox := queue.New[replica.Event](1<<30, s.bell)
	s.Mesh = NewMesh(ctx, Options{
		Cluster: 7, Node: node, Address: listener.Addr().String(), WindowBytes: 1 << 20,
		Network: network, Urgent: inbox, Data: inbox, Arrived: s.bell.Ring, Log: slog.New(slog.DiscardHandler),
	})
	s.stop = func() {
		listener.Close()
		cancel()
	}
	go s.Serve(gate.Guard(listener, gate.Options{Connections: MaxConnections, Log: s.Log}))
	return s
}

func (s *station) Send(envelope *wire.Envelope) { s.Enqueue(envelope).Flush() }

// startPair makes two stations, of which only the first knows where the other is.
func startPair(t *testing.T) (*station, *station) {
	one, two := startStation(t, 1, "127.0.0.1:0"), startStation(t, 2, "127.0.0.1:0")
	one.Learn([]wire.Member{{ID: 2, Peer: two.Address}})
	return one, two
}

// await calls nudge until an event that it wants arrives.
func (s *station) await(t *testing.T, nudge func(), wanted func(replica.Event) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		nudge()
		select {
		case <-s.bell:
		case <-time.After(10 * time.Millisecond):
		}
		for _, event := range s.Urgent.Take(nil) {
			if wanted(event) {
				return
			}
		}
	}
	t.Fatal("the event never came")
}

// reach sends envelopes of the term until one arrives, since any may be dropped.
func reach(t *testing.T, from, to *station, term wire.Term, body wire.Body) {
	t.Helper()
	to.await(t, func() { from.Send(&wire.Envelope{From: from.Node, To: to.Node, Term: term, Body: body}) },
		func(event replica.Event) bool {
			arrival, ok := event.(replica.FromPeer)
			return ok && arrival.Envelope.Term == term
		})
}

func TestEveryLaneCarriesAndStrangersAreAnswered(t *testing.T) {
	one, two := startPair(t)
	for term, body := range []wire.Body{new(wire.PeerStatus), new(wire.Replicate), new(wire.Fetched)} {
		reach(t, one, two, wire.Term(term), body)
		reach(t, two, one, wire.Term(term), body)
	}
}

func TestAReplicaIsFoundAtEitherTheLogsAddressOrTheConfigs(t *testing.T) {
	two, stranger := startStation(t, 2, "127.0.0.1:0"), startStation(t, 3, "127.0.0.1:0")
	const nobody = "127.0.0.1:1"
	for term, addresses := range [][2]string{{nobody, two.Address}, {stranger.Address, two.Address}, {two.Address, nobody}} {
		one := startStation(t, 1, "127.0.0.1:0")
		one.Configured = []wire.Member{{ID: 2, Peer: addresses[1]}}
		one.Learn([]wire.Member{{ID: 2, Peer: addresses[0]}})
		reach(t, one, two, wire.Term(term), new(wire.PeerStatus))
		one.stop()
	}
}

func TestDeathIsNoticedWithNothingToSend(t *testing.T) {
	one, two := startPair(t)
	reach(t, one, two, 1, new(wire.PeerStatus))
	two.stop()
	one.await(t, func() {}, func(event replica.Event) bool { return event == replica.PeerGone{Node: 2} })
	reach(t, one, startStation(t, 2, two.Address), 2, new(wire.PeerStatus))
}

// Far more is sent than any queue and socket can hold. Send must drop it, and the lane must work afterwards.
func TestSilentPeerNeverBlocksTheSender(t *testing.T) {
	one, two := startPair(t)
	reach(t, one, two, 1, new(wire.Fetched))
	two.faults.Inject(fault.Set{Isolated: true})
	const sent = 2000
	chunk := &wire.SnapshotChunk{Data: make([]byte, 1<<20)}
	for range sent {
		one.Send(&wire.Envelope{From: 1, To: 2, Term: 2, Body: chunk})
	}
	time.Sleep(100 * time.Millisecond)
	for _, event := range two.Urgent.Take(nil) {
		if arrival, ok := event.(replica.FromPeer); ok && arrival.Envelope.Term == 2 {
			t.Fatal("an envelope crossed the partition")
		}
	}
	two.faults.Inject(fault.Set{})
	arrived := 0
	two.await(t, func() { one.Send(&wire.Envelope{From: 1, To: 2, Term: 3, Body: new(wire.Fetched)}) },
		func(event replica.Event) bool {
			arrival, ok := event.(replica.FromPeer)
			if ok && arrival.Envelope.Term == 2 {
				arrived++
			}
			return ok && arrival.Envelope.Term == 3
		})
	if arrived > sent/10 {
		t.Errorf("%d MiB were kept for a silent peer", arrived)
	}
}

func TestWrongCallersAreTurnedAway(t *testing.T) {
	s := startStation(t, 2, "127.0.0.1:0")
	hello := func(change func(*wire.PeerHello)) *wire.PeerHello {
		hello := &wire.PeerHello{Version: wire.PeerProtocolVersion, Cluster: 7, From: 1, To: 2}
		change(hello)
		return hello
	}
	for name, example := range map[string]struct {
		first wire.Message
		want  wire.Code
	}{
		"version":  {hello(func(h *wire.PeerHello) { h.Version++ }), wire.WrongVersion},
		"cluster":  {hello(func(h *wire.PeerHello) { h.Cluster++ }), wire.WrongCluster},
		"receiver": {hello(func(h *wire.PeerHello) { h.To++ }), wire.Invalid},
		"twin":     {hello(func(h *wire.PeerHello) { h.From = 2 }), wire.Invalid},
		"forger":   {hello(func(h *wire.PeerHello) { h.From = 3 }), wire.Invalid},
		"client":   {&wire.Hello{Version: wire.ProtocolVersion}, wire.Invalid},
	} {
		connection, err := net.Dial("tcp", s.Address)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		socket.Write[wire.Message](connection, example.first, &wire.Envelope{From: 1, To: 2, Body: new(wire.PeerStatus)})
		reply, err := socket.NewReader(connection, nil).Next()
		if result, ok := reply.(*wire.Result); !ok || result.Code != example.want || result.Detail == "" {
			t.Errorf("%s: got %+v, %v", name, reply, err)
		}
	}
	if events := s.Urgent.Take(nil); len(events) > 0 {
		t.Errorf("the replica was given %v", events)
	}
}

// Small envelopes are written by the caller, and large ones by the link's goroutine. Neither may overtake the other.
func TestSmallAndLargeEnvelopesKeepTheirOrder(t *testing.T) {
	one, two := startPair(t)
	reach(t, one, two, 0, new(wire.Fetched))
	const sent = 1000
	large := &wire.SnapshotChunk{Data: make([]byte, 2*directBytes)}
	for term := wire.Term(1); term <= sent; term++ {
		envelope := &wire.Envelope{From: 1, To: 2, Term: term, Body: new(wire.Fetched)}
		if term%10 == 0 {
			envelope.Body = large
		}
		one.Send(envelope)
	}
	var last wire.Term
	two.await(t, func() {}, func(event replica.Event) bool {
		arrival, ok := event.(replica.FromPeer)
		if !ok || arrival.Envelope.Term == 0 {
			return false
		}
		last++
		if arrival.Envelope.Term != last {
			t.Fatalf("envelope %d arrived in place of %d", arrival.Envelope.Term, last)
		}
		return last == sent
	})
}

// The caller's own writes must be held up by a partition as the link's are, but without blocking the caller.
func TestAnIsolatedSenderNeitherBlocksNorGetsThrough(t *testing.T) {
	one, two := startPair(t)
	reach(t, one, two, 1, new(wire.PeerStatus))
	one.faults.Inject(fault.Set{Isolated: true})
	for range 100 {
		one.Send(&wire.Envelope{From: 1, To: 2, Term: 2, Body: new(wire.PeerStatus)})
	}
	isHeldUp := func(event replica.Event) bool {
		arrival, ok := event.(replica.FromPeer)
		return ok && arrival.Envelope.Term == 2
	}
	time.Sleep(100 * time.Millisecond)
	if slices.ContainsFunc(two.Urgent.Take(nil), isHeldUp) {
		t.Fatal("an envelope crossed the partition")
	}
	one.faults.Inject(fault.Set{})
	two.await(t, func() {}, isHeldUp)
}

func TestALinkReportsItsSegmentsThroughTheSpool(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux counts segments")
	}
	one, _ := startPair(t)
	one.await(t, func() { one.Send(&wire.Envelope{From: 1, To: 2, Body: new(wire.PeerStatus)}) }, func(event replica.Event) bool {
		report, ok := event.(replica.SegmentsSent)
		return ok && report.Packets.Total > 0
	})
}

func TestALongMessageIsReportedWhileItArrives(t *testing.T) {
	s := startStation(t, 2, "127.0.0.1:0")
	connection, err := net.Dial("tcp", s.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	socket.Write(connection, &wire.PeerHello{Version: wire.PeerProtocolVersion, Cluster: 7, From: 1, To: 2, Lane: wire.BulkLane})
	long := wire.Encode(nil, &wire.Envelope{From: 1, To: 2, Body: &wire.SnapshotChunk{Data: make([]byte, 1<<20)}})
	unsent := long
	trickle := func() {
		connection.Write(unsent[:100])
		unsent = unsent[100:]
	}
	s.await(t, trickle, func(event replica.Event) bool {
		part, _ := event.(replica.PartArrived)
		isMeasured := part.Bytes > 0 && part.Bytes <= len(long)-len(unsent) && part.Elapsed >= replica.ArrivalPause
		return part.From == 1 && part.MessageBytes == len(long) && isMeasured
	})
}
