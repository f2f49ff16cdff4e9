package caller

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// A machine that is reverted with its memory keeps its connections. If its next request is as long as one that it has
// forgotten, TCP drops that as a repeat, and delivers the other's reply.
func TestARevertedClientTakesNoForgottenReplyForANewRequest(t *testing.T) {
	// run always reaches the same snapshot, and sends an append at some time after it.
	run := func(name string, after time.Duration) (w *world, call *Call, sent Send) {
		w = newWorld(Config{Seeds: []string{addrOf(1)}, ClientID: "c", DatesRequests: true}, 1)
		w.sent, w.done = func(send Send) { sent = send }, func(*Call) {}
		submit := func(name string, sequence wire.Sequence) {
			request := appendOf(name, 0)
			request.Sequence = sequence
			call = &Call{Request: request}
			w.caller.Submit(w.now, call)
			w.settle()
		}
		submit("first", 1)
		w.caller.Received(w.now, sent.Link, successOf(sent))
		w.settle()
		w.wait(after)
		submit(name, 2)
		if call.Outcome.Verdict != Pending || sent.Message.(*wire.AppendRequest).Sequence != 2 {
			t.Fatalf("%q is not in flight", name)
		}
		return w, call, sent
	}
	_, _, forgotten := run("old", time.Millisecond)
	w, call, _ := run("new", 2*time.Millisecond)

	w.caller.Received(w.now, forgotten.Link, successOf(forgotten))
	w.settle()
	if call.Outcome.Verdict != Pending {
		t.Errorf("an append was answered with the reply to another: %+v", call.Outcome)
	}
}

func successOf(send Send) *wire.Result {
	return &wire.Result{ID: send.Message.(wire.Write).Routing().ID, Code: wire.OK}
}

// Tries are found by a binary search, and a coarse clock gives many of them one time.
func TestRequestIDsRiseWhileTheClockStandsStill(t *testing.T) {
	c := New(Config{Seeds: []string{addrOf(1)}, DatesRequests: true}, [2]uint64{})
	var last wire.RequestID
	for _, c.now = range []time.Duration{0, 0, time.Hour, time.Hour, time.Second, time.Hour + 1} {
		id := c.newRequestID()
		if id <= last {
			t.Fatalf("at %v the ID %d came after %d", c.now, id, last)
		}
		last = id
	}
}
