package caller

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// reading starts a client with one open read, among so many relays. It returns a way to ask who has the read.
func reading(seed uint64, relays wire.NodeID) (w *world, source func() wire.NodeID) {
	w = newWorld(Config{Seeds: []string{addrOf(1)}}, seed)
	for i := range relays {
		w.replicas[wire.FirstRelay+i] = &pretendReplica{state: "up", cluster: 7, view: wire.Pong{Term: 1, Leader: 1, Reading: true}}
	}
	var latest Send
	w.delivered = func(Delivery) {}
	w.sent = func(send Send) {
		if _, isRead := send.Message.(*wire.ReadRequest); isRead {
			latest = send
		}
	}
	w.caller.Submit(0, &Call{Request: &wire.ReadRequest{Until: wire.Forever}})
	return w, func() wire.NodeID {
		for range 10 {
			w.settle()
			if latest.Message != nil {
				w.caller.Received(w.now, latest.Link, &wire.Entries{ID: latest.Message.(*wire.ReadRequest).ID, Until: wire.Forever})
			}
			w.wait(time.Second)
		}
		return w.links[latest.Link]
	}
}

func TestReadersSpreadOverFollowersAndRelays(t *testing.T) {
	const each = 100
	for relays, followerWeight := range map[wire.NodeID]int{2: wire.FollowerWeight, 8: wire.FollowerWeight, 16: 0} {
		counts := map[wire.NodeID]int{}
		for seed := range uint64(each * (4*followerWeight + int(relays))) {
			_, source := reading(seed, relays)
			counts[source()]++
		}
		shares := map[wire.NodeID]int{1: 0, 2: followerWeight, 3: followerWeight, 4: followerWeight, 5: followerWeight}
		for i := range relays {
			shares[wire.FirstRelay+i] = 1
		}
		for node, share := range shares {
			if count := counts[node]; count < each*share*6/10 || count > each*share*14/10 {
				t.Fatalf("with %d relays the readers went to %v", relays, counts)
			}
		}
	}
}

func TestAReaderLeavesALaggingRelayAndReturns(t *testing.T) {
	w, source := reading(1, 16)
	first := source()
	w.replicas[first].view.Leader = 0
	if second := source(); second == first || !second.IsRelay() {
		t.Fatalf("it went from relay %d to %d", first, second)
	}
	for i := range wire.NodeID(16) {
		w.replicas[wire.FirstRelay+i].state = "down"
		w.cut(wire.FirstRelay + i)
	}
	if third := source(); third <= 1 || third.IsRelay() {
		t.Fatalf("with every relay down it reads from %d", third)
	}
	w.replicas[first].state, w.replicas[first].view.Leader = "up", 1
	if last := source(); last != first {
		t.Fatalf("relay %d is back, and it reads from %d", first, last)
	}
}

// By the replicas' word the relays and edges are enough for all readers, and by the relays' they are not.
func TestAReaderDoesNotFlitBetweenNodesThatDisagreeAboutTheRelays(t *testing.T) {
	for seed := range uint64(20) {
		w, _ := reading(seed, 2)
		for node := range wire.NodeID(5) {
			w.replicas[node+1].edges = 4
		}
		w.replicas[wire.FirstRelay].lag, w.replicas[wire.FirstRelay+1].lag = relayAllowance, relayAllowance
		moves := 0
		w.sent = func(send Send) {
			if _, isRead := send.Message.(*wire.ReadRequest); isRead {
				moves++
			}
		}
		for range 100 {
			w.wait(time.Millisecond)
			w.settle()
		}
		if moves > 4 {
			t.Fatalf("seed %d: the read moved %d times in 100 ms", seed, moves)
		}
	}
}

func TestAReaderLeavesACrowdedRelayForGood(t *testing.T) {
	w, source := reading(1, 16)
	first := source()
	w.replicas[first].view.Crowded = true
	second := source()
	if w.replicas[first].view.Crowded = false; second == first || !second.IsRelay() || source() != second {
		t.Fatalf("it went from relay %d to %d, and then to %d", first, second, source())
	}
}

func TestGatewaysTakeTheWritersAndLeaveTheRelaysToReaders(t *testing.T) {
	const clients = 600
	readers, writers := map[wire.NodeID]int{}, map[wire.NodeID]int{}
	for seed := range uint64(clients) {
		w, source := reading(seed, 2)
		for i := range wire.NodeID(4) {
			w.replicas[wire.FirstGateway+i] = &pretendReplica{state: "up", cluster: 7, view: wire.Pong{Term: 1, Leader: 1}}
		}
		readers[source()]++
		if slices.ContainsFunc(w.connected(), wire.NodeID.IsGateway) {
			t.Fatalf("seed %d: a reader is connected to %v", seed, w.connected())
		}
		writers[w.caller.route.firstNode(func(p *peer) bool { return p.node != 1 }).node]++
	}
	for _, node := range []wire.NodeID{2, 3, 4, 5, wire.FirstRelay, wire.FirstRelay + 1} {
		if readers[node] < clients/6*6/10 {
			t.Fatalf("the readers went to %v", readers)
		}
	}
	if len(writers) != 4 || writers[wire.FirstGateway] == 0 {
		t.Errorf("apart from the leader, the writers would first try %v", writers)
	}
}
