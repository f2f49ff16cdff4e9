package session

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestTallyCountsOnlyAppendsAndTimesOnlySavedOnes(t *testing.T) {
	var got Tally
	got.count(pending{since: 1}, &wire.Result{Code: wire.OK}, 1+time.Millisecond)
	got.count(pending{since: 1}, &wire.Result{Code: wire.Duplicate}, 1+time.Minute)
	got.count(pending{since: 1}, &wire.Result{Code: wire.Unknown}, time.Second)
	got.count(pending{since: 1}, &wire.Result{Code: wire.NotLeader}, time.Second)
	got.count(pending{}, &wire.Result{Code: wire.OK}, time.Second)
	want := Tally{Saved: 2, Refused: 1, Unknown: 1, Waited: time.Minute + time.Millisecond}
	want.Waits[6], want.Waits[len(WaitBounds)] = 1, 1
	if got != want || WaitBounds[6] != time.Millisecond {
		t.Errorf("got %+v, want %+v, with the bounds %v", got, want, WaitBounds)
	}
}

// This is all that counting adds to the replica's goroutine for each append.
func BenchmarkTally(b *testing.B) {
	var tally Tally
	for i := time.Duration(0); b.Loop(); i++ {
		tally.count(pending{since: 1}, &wire.Result{Code: wire.OK}, time.Millisecond+i*7919%(4*time.Millisecond))
	}
}

func TestAppendsAreCountedInAnyOrder(t *testing.T) {
	s := open(newHub())
	for id := range wire.RequestID(4) {
		s.Submit(write(wire.Route{ID: id + 1}, 1))
	}
	reply(s, &wire.Result{ID: 4, Code: wire.Busy})
	reply(s, &wire.Result{ID: 3})
	reply(s, &wire.Result{ID: 9, Code: wire.Gone})
	expect(t, s.pending.count() == 2 && s.unanswered > 0, "1 and 2 are still charged")
	reply(s, &wire.Result{ID: 1})
	reply(s, &wire.Result{ID: 2})
	got := s.hub.Tally()
	expect(t, got.Saved == 3 && got.Refused == 1 && s.unanswered == 0, "each result of an append counts once")
}

func (p *pendings) count() int { return len(p.inOrder) - p.head + len(p.overtaken) }
