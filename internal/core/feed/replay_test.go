package feed_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// Two readers run out of credit, and their replays then hold all of the node's read-ahead.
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
	r.holdsReads = true // The window grows only while the reader waits for the archive.
	for trip := range 24 {
		if trip%12 == 0 {
			r.connect().send(&wire.ReadRequest{ID: 1, Streams: []string{"s"}, Credit: 400_000})
		}
		wait(40 * time.Millisecond)
		for _, job := range r.heldReads {
			job.Run(r.devices)
			r.inbox = append(r.inbox, replica.JobDone{Job: job})
		}
		r.heldReads = nil
	}
	r.holdsReads = false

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
