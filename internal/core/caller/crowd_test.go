package caller

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// crowdReader follows one stream in a cluster of 1,000 nodes. It is told of 32 relays, and each names the same 16 edges.
type crowdReader struct {
	*world
	at      wire.NodeID // Who has the read.
	relayed int         // How often anyone but an edge was given it.
}

func newCrowdReader(t *testing.T, seed uint64) *crowdReader {
	r := &crowdReader{world: newWorld(Config{Seeds: []string{addrOf(2)}}, seed)}
	r.layout = wire.Layout{Partial: true, AllEdges: 960}
	for i := range wire.NodeID(32) {
		for _, id := range []wire.NodeID{wire.FirstRelay + i, wire.FirstEdge + i/2} {
			r.replicas[id] = &pretendReplica{state: "up", cluster: 7, view: wire.Pong{Term: 1, Leader: 1, Reading: true}}
		}
	}
	var opened []Send
	r.delivered = func(Delivery) {}
	r.sent = func(send Send) {
		if _, isRead := send.Message.(*wire.ReadRequest); isRead {
			if opened, r.at = append(opened, send), r.links[send.Link]; !r.at.IsEdge() {
				r.relayed++
			}
		}
	}
	r.afterStep = func() {
		for ; len(opened) > 0; opened = opened[1:] {
			if send := opened[0]; r.answers(send.Link) {
				r.caller.Received(r.now, send.Link, &wire.Entries{ID: send.Message.(*wire.ReadRequest).ID, Until: wire.Forever})
			}
		}
	}
	r.caller.Submit(0, &Call{Request: &wire.ReadRequest{Streams: []string{"s"}, Until: wire.Forever}})
	r.settle()
	if r.wait(20*time.Second + time.Duration(seed)*17*time.Millisecond); !r.at.IsEdge() || r.dials != 3 {
		t.Fatalf("seed %d: after %d dials it reads at %d", seed, r.dials, r.at)
	}
	return r
}

func TestAReaderGoesFromADeadEdgeToAnotherAndBack(t *testing.T) {
	for seed := range uint64(40) {
		r := newCrowdReader(t, seed)
		first := r.at
		r.replicas[first].state, r.replicas[r.caller.reading.source.peer.node].state = "silent", "silent"
		if r.wait(time.Second); r.at == first {
			t.Fatalf("seed %d: it is still at the dead edge", seed)
		}
		r.replicas[first].state = "up"
		if r.wait(15 * time.Second); r.at != first || r.relayed > 0 {
			t.Fatalf("seed %d: it is at %d and not %d, and %d times it burdened a relay", seed, r.at, first, r.relayed)
		}
	}
}

func TestACrowdInTroubleDialsLittleAndSparesTheReplicas(t *testing.T) {
	troubles := map[string]func(*pretendReplica){
		"no leader": func(node *pretendReplica) { node.view.Leader = 0 },
		"silence":   func(node *pretendReplica) { node.state = "silent" },
	}
	for name, trouble := range troubles {
		const readers = 100
		dials, ofReplicas := 0, 0
		for seed := range uint64(readers) {
			r := newCrowdReader(t, seed)
			for _, node := range r.replicas {
				trouble(node)
			}
			r.dials, r.replicaDials = 0, 0
			r.wait(time.Minute)
			dials, ofReplicas = dials+r.dials, ofReplicas+r.replicaDials
			for _, node := range r.replicas {
				node.state, node.view.Leader = "up", 1
			}
			if r.wait(30 * time.Second); !r.at.IsEdge() || !r.caller.queries[0].query.open {
				t.Fatalf("%s, seed %d: afterwards it reads at %d", name, seed, r.at)
			}
		}
		if t.Logf("%s: %d readers made %d dials in a minute, %d of them to replicas", name, readers, dials, ofReplicas); dials > 24*readers || ofReplicas > 3*readers {
			t.Error("that is too many")
		}
	}
}

func TestACrowdReadsAtTheReplicasIfAllElseIsDown(t *testing.T) {
	for seed := range uint64(20) {
		r := newCrowdReader(t, seed)
		for id, node := range r.replicas {
			if id.IsRelay() {
				node.state = "silent"
			}
		}
		if r.wait(80 * time.Second); r.at.IsRelay() {
			t.Fatalf("seed %d: it still waits for %d", seed, r.at)
		}
	}
}

func TestACrowdFindsTheFewRelaysThatAreLeft(t *testing.T) {
	for seed := range uint64(20) {
		r := newCrowdReader(t, seed)
		for id, node := range r.replicas {
			if id%4 != 0 || !id.IsRelay() || id.IsEdge() {
				node.state = "silent"
			}
		}
		if r.wait(time.Minute); r.relayed == 0 || !r.caller.queries[0].query.open {
			t.Fatalf("seed %d: it still waits for %d", seed, r.at)
		}
	}
}

func TestAReaderLeavesASlowEdgeUnlessItsSourceIsAsLate(t *testing.T) {
	for _, sourceLag := range []time.Duration{0, time.Second} {
		r := newCrowdReader(t, 1)
		first := r.at
		r.replicas[first].lag, r.replicas[r.caller.reading.source.peer.node].lag = time.Second, sourceLag
		if r.wait(10 * time.Second); (r.at == first) != (sourceLag > 0) || r.relayed > 0 {
			t.Errorf("with a source that is %v late, it went from %d to %d", sourceLag, first, r.at)
		}
		r.replicas[first].lag = 0
		if r.wait(2 * avoidSlowFor); r.at != first {
			t.Errorf("it stays at %d, apart from the stream's other readers", r.at)
		}
	}
}

// When a whole crowd asks at once, every relay is slow. To ask another must not throw away the wait at the first.
func TestALateAnswerToAnEarlierTryEndsAQuestion(t *testing.T) {
	const delay = 3500 * time.Millisecond
	r := newCrowdReader(t, 1)
	type question struct {
		Send
		dueAt time.Duration
	}
	var questions []question
	noteRead := r.sent
	r.sent = func(send Send) {
		if _, isEnd := send.Message.(*wire.EndRequest); isEnd {
			questions = append(questions, question{send, r.now + delay})
		}
		noteRead(send)
	}
	r.done = func(*Call) {}
	call, began := &Call{Request: &wire.EndRequest{Linearizable: true}}, r.now
	r.caller.Submit(r.now, call)
	for r.settle(); !call.ended() && r.now < began+time.Minute; r.settle() {
		if r.wait(100 * time.Millisecond); len(questions) > 0 && questions[0].dueAt <= r.now {
			r.caller.Received(r.now, questions[0].Link, &wire.End{ID: questions[0].Message.(*wire.EndRequest).ID})
			questions = questions[1:]
		}
	}
	if took := r.now - began; took > delay || call.Outcome.Verdict != Succeeded {
		t.Errorf("each relay takes %v, and the call took %v", delay, took)
	}
}

func TestACrowdsQuestionIsAnsweredSoonAfterALongSilence(t *testing.T) {
	bug := knownbug.Expect(t, "K65")
	var longest time.Duration
	for seed := range uint64(200) {
		r := newCrowdReader(t, seed)
		for _, node := range r.replicas {
			node.state = "silent"
		}
		r.wait(20 * time.Second)
		for _, node := range r.replicas {
			node.state = "up"
		}
		isAsked, noteRead, began := false, r.sent, r.now
		r.sent = func(send Send) {
			_, isEnd := send.Message.(*wire.EndRequest)
			isAsked = isAsked || isEnd
			noteRead(send)
		}
		r.caller.Submit(r.now, &Call{Request: &wire.EndRequest{Linearizable: true}})
		for r.settle(); !isAsked; r.wait(100 * time.Millisecond) {
			if r.now-began > 30*time.Second {
				t.Fatalf("seed %d: no node was asked in 30 s, which is worse than the known bug", seed)
			}
		}
		longest = max(longest, r.now-began)
	}
	if longest > 5*time.Second {
		bug.Errorf("a reader waited %v to ask", longest)
	}
}

func TestAReaderInACrowdSoonPassesOverASilentRelay(t *testing.T) {
	for seed := range uint64(20) {
		r := newCrowdReader(t, seed)
		for _, node := range r.replicas {
			node.state = "silent"
		}
		for end := r.now + 10*time.Second; r.now < end; r.wait(10 * time.Millisecond) {
			for _, p := range r.caller.peers {
				isCandidate := p.asking && p.view == nil && p.node.IsRelay() && !p.node.IsEdge()
				if due := p.silentSince() + suspectAfter; isCandidate && r.now < due && r.wakeAt > due {
					t.Fatalf("seed %d: relay %d has until %v to answer, but the reader sleeps until %v", seed, p.node, due, r.wakeAt)
				}
			}
		}
	}
}
