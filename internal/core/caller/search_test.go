package caller

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// TestAppendsResumeWithinFiveSeconds is the client's share of promise 5. Every connection has gone dead without a word,
// two replicas stay bad in any way, and the cluster takes anything up to four seconds to get a leader, which may be
// one of the two.
func TestAppendsResumeWithinFiveSeconds(t *testing.T) {
	var worst time.Duration
	for seed := range uint64(3000) {
		worst = max(worst, timeToResume(t, seed))
	}
	t.Logf("the longest wait was %v", worst)
}

func timeToResume(t *testing.T, seed uint64) time.Duration {
	random := rand.New(rand.NewPCG(seed, 3))
	w := newWorld(Config{Seeds: []string{addrOf(1)}}, seed)
	w.done = func(*Call) {}
	var tries []Send
	w.sent = func(send Send) { tries = append(tries, send) }
	call := &Call{Request: appendOf("a", 0)}
	w.caller.Submit(0, call)
	w.settle()
	for _, replica := range w.replicas {
		replica.state = "silent"
	}
	w.wait(time.Duration(random.IntN(8000)) * time.Millisecond)

	w.deadBefore = w.caller.lastLink + 1
	order := random.Perm(5)
	node := func(place int) wire.NodeID { return wire.NodeID(order[place] + 1) }
	leader, good := node(random.IntN(4)), map[wire.NodeID]bool{node(0): true, node(1): true, node(2): true}
	for place := range 5 {
		replica := w.replicas[node(place)]
		if replica.state, replica.view.Leader = "up", 0; place >= 3 {
			replica.state = []string{"silent", "down", "up"}[random.IntN(3)]
			replica.view.Leader = []wire.NodeID{0, node(place)}[random.IntN(2)] // Cut off, or deposed and unaware.
		}
	}
	healedAt := w.now
	w.wait(min(time.Duration(random.IntN(6000))*time.Millisecond, 4*time.Second))
	for place := range 5 {
		// The last may hear the leader and yet be unable to forward to it.
		if id := node(place); good[id] || id == leader || random.IntN(2) == 0 {
			w.replicas[id].view.Term, w.replicas[id].view.Leader = 2, leader
		}
	}
	for tries = nil; !call.ended(); w.wait(time.Millisecond) {
		if w.now > healedAt+5*time.Second {
			t.Fatalf("seed %d: nothing is saved after five seconds", seed)
		}
		for ; len(tries) > 0; tries = tries[1:] {
			link, route := tries[0].Link, tries[0].Message.(wire.Write).Routing()
			if to := w.links[link]; w.answers(link) && (to == leader || good[to]) {
				w.caller.Received(w.now, link, &wire.Result{ID: route.ID, Client: "~1"})
				w.settle()
			}
		}
	}
	return w.now - healedAt
}

// TestSearchAmongOldAddresses gives a client ten addresses, most of them silent. Replica 1 knows no leader. Replica 2 is
// down when it is first called, and then leads.
func TestSearchAmongOldAddresses(t *testing.T) {
	for name, first := range map[string]pretendReplica{
		"a member answers":        {state: "up", omits: []wire.NodeID{4, 5, 6, 7, 8, 9, 10}},
		"a stale replica answers": {state: "up", omits: []wire.NodeID{2}},
		"nobody answers":          {state: "silent"},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(100) {
				if !findsReplicaTwo(first, seed) {
					t.Fatalf("seed %d: no try has reached the leader after five seconds", seed)
				}
			}
		})
	}
}

func findsReplicaTwo(first pretendReplica, seed uint64) (found bool) {
	replicas, seeds := map[wire.NodeID]*pretendReplica{}, []string{}
	for node := range wire.NodeID(10) {
		replicas[node+1], seeds = &pretendReplica{state: "down", cluster: 7}, append(seeds, addrOf(node+1))
	}
	first.cluster, replicas[1] = 7, &first
	w := newWorld(Config{Seeds: seeds}, seed)
	w.replicas, w.sent = replicas, func(send Send) { found = found || w.links[send.Link] == 2 }
	w.caller.Submit(0, &Call{Request: appendOf("a", 0)})
	w.settle()
	w.wait(3*time.Second + time.Duration(seed)*10*time.Millisecond)

	for node := wire.NodeID(3); replicas[node] != nil; node++ {
		replicas[node].state = "silent"
	}
	replicas[2].state, replicas[2].view = "up", wire.Pong{Term: 2, Leader: 2}
	w.wait(5 * time.Second)
	return found
}

// TestTroubleCausesFewDials counts what one client costs while no replica answers, and during an election.
func TestTroubleCausesFewDials(t *testing.T) {
	for _, test := range []struct {
		state string
		span  time.Duration
		dials int
	}{{"silent", 10 * time.Second, 20}, {"up", 500 * time.Millisecond, 2}} {
		w := newWorld(Config{Seeds: []string{addrOf(1)}}, 1)
		w.sent = func(Send) {}
		w.caller.Submit(0, &Call{Request: appendOf("a", 0)})
		w.settle()
		w.dials = 0
		for _, replica := range w.replicas {
			replica.state, replica.view.Leader = test.state, 0
		}
		if w.wait(test.span); w.dials > test.dials {
			t.Errorf("%d dials in %v, with every replica %s", w.dials, test.span, test.state)
		}
	}
}

func TestAStalledClientBlamesNoReplica(t *testing.T) {
	w := newWorld(Config{Seeds: []string{addrOf(1)}}, 1)
	w.replicas[1].state = "silent"
	w.caller.Submit(0, &Call{Request: appendOf("a", 0)})
	w.settle()
	if effects := w.caller.Flush(time.Minute); len(effects.Closes) > 0 {
		t.Error("it hung up without giving itself time to read the answer")
	}
}

// TestSearchReturnsSoonToAnAddressThatRefused has one node of nine in reach, which is restarting when it is first called.
// The client must not first call again on all those that it has just found silent.
func TestSearchReturnsSoonToAnAddressThatRefused(t *testing.T) {
	for seed := range uint64(100) {
		replicas, seeds := map[wire.NodeID]*pretendReplica{}, []string{}
		for node := wire.NodeID(1); node <= 9; node++ {
			replicas[node] = &pretendReplica{state: "silent", cluster: 7, view: wire.Pong{Term: 1, Leader: 1}}
			seeds = append(seeds, addrOf(node))
		}
		replicas[1].state = "down"
		w, found := newWorld(Config{Seeds: seeds}, seed), false
		w.replicas = replicas
		w.sent = func(Send) { found = true }
		w.caller.Submit(0, &Call{Request: appendOf("a", 0)})
		w.settle()
		for !slices.ContainsFunc(w.caller.peers, func(p *peer) bool { return p.addr == addrOf(1) && p.failure != "" }) {
			w.wait(10 * time.Millisecond)
		}
		replicas[1].state = "up"
		w.wait(2500 * time.Millisecond)
		if !found {
			t.Fatalf("seed %d: it has not called again by %v", seed, w.now)
		}
	}
}
