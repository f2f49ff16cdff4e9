package feed_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// The first reader's credit ends once its replay has grown to all of the node's read-ahead.
func TestAReaderThatStopsInTheArchiveHoldsUpNoOther(t *testing.T) {
	const entries = 1600
	limits := replica.DefaultLimits()
	limits.ChunkBytes, limits.SegmentBytes, limits.FrameBytes, limits.CacheBytes = 1024, 128<<10, 16<<10, 1
	r := newRigWith(t, replica.Config{Limits: limits, HasArchive: true, RetainBytes: 1})
	for range entries / 8 {
		var requests []wire.Write
		for range 8 {
			requests = append(requests, lockstep.Append("", 0, "s", make([]byte, 1000)))
		}
		r.write(requests...)
	}
	wait := func(length time.Duration) {
		end := r.now + length
		r.until("time had passed", func() bool { return r.now >= end })
	}
	wait(12 * time.Second)
	r.connect().send(&wire.ReadRequest{ID: 1, Streams: []string{"s"}, Credit: 400_000})
	wait(200 * time.Millisecond)

	other := r.connect()
	other.send(&wire.ReadRequest{ID: 1, Streams: []string{"s"}, Credit: 1 << 30})
	for next := wire.Index(0); next < entries; {
		asked := r.now
		replies := other.take(1)
		if r.now-asked > 100*time.Millisecond {
			t.Fatalf("at index %d it was sent nothing for %v", next, r.now-asked)
		}
		next = replies[len(replies)-1].(*wire.Entries).Next
	}
}
