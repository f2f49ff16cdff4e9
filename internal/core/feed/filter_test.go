package feed_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAReadIsToldOfItsProgressWhileItsFilterLeavesAllOut(t *testing.T) {
	t.Parallel()
	limits := replica.DefaultLimits()
	limits.ChunkBytes = 4 << 10
	r := newRig(t, limits)
	for range 500 {
		r.write(lockstep.Append("", 0, "other", make([]byte, limits.ChunkBytes)))
	}
	r.appendTo("wanted")
	c := r.connect()
	r.step = 30 * time.Millisecond
	c.send(&wire.ReadRequest{ID: 1, Filter: wire.Filter{Prefix: "want"}, Credit: 1 << 20})
	messages := 0
	for next := wire.Index(0); next < 501; {
		heardAt := r.now
		for _, reply := range c.take(1) {
			entries := reply.(*wire.Entries)
			if entries.From != next || r.now-heardAt > time.Second {
				t.Fatalf("after %v at index %d it got %+v", r.now-heardAt, next, entries)
			}
			next, messages = entries.Next, messages+1
		}
	}
	if messages < 4 || messages > 20 {
		t.Errorf("a search of a few seconds brought %d messages", messages)
	}
}
