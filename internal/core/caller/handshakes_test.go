package caller

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestDialsWaitForOthersHandshakesByTheirNeed(t *testing.T) {
	waiting := lineForTheLost + 1
	w := newWorld(Config{Seeds: []string{addrOf(1)}, HandshakesWaiting: func() int { return waiting }}, 1)
	w.sent = func(Send) {}
	w.caller.Submit(w.now, &Call{Request: &wire.StatusRequest{}})
	if w.settle(); w.dials > 0 {
		t.Fatal("it joined a line that was too long")
	}
	if w.wait(time.Second); w.dials > 0 || w.caller.peers[0].asking {
		t.Fatal("it dialled, or holds its own wait against the node")
	}
	waiting--
	if w.wait(2 * slowStep); w.dials != 1 {
		t.Fatalf("with no connection, it made %d dials", w.dials)
	}

	waiting = 1
	w.caller.Submit(w.now, &Call{Request: &wire.StatusRequest{}, Node: 3})
	w.settle()
	if w.wait(time.Second); w.dials != 1 {
		t.Fatal("it has a working node, and did not let the others go first")
	}
	if w.wait(3500 * time.Millisecond); !slices.Contains(w.connected(), 3) {
		t.Fatal("a line that never empties keeps it from the node that it needs")
	}
}
