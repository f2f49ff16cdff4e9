package feed_test

import (
	"slices"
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

// The reader takes just enough to keep its replay, which holds the entry from before the erasure until after that has ended.
func TestAnExpressReplayGivesNothingThatWasErasedMeanwhile(t *testing.T) {
	const secretAt = 160
	limits := replica.DefaultLimits()
	limits.ChunkBytes, limits.SegmentBytes, limits.FrameBytes, limits.CacheBytes = 4096, 128<<10, 16<<10, 1
	limits.BlankedSegments = 0 // A blanked erasure stays pending, and so withheld.
	r := newRigWith(t, replica.Config{Limits: limits, HasArchive: true, RetainBytes: 1})
	r.step = 10 * time.Millisecond // So the log grows slowly, and its start is far behind.
	for i := 0; i < 1200; i += 4 {
		if i == secretAt {
			r.appendTo("secret")
		}
		var requests []wire.Write
		for range 4 {
			requests = append(requests, lockstep.Append("", 0, "s", make([]byte, 700)))
		}
		r.write(requests...)
	}
	wait := func(length time.Duration) {
		end := r.now + length
		r.until("time had passed", func() bool { return r.now >= end })
	}
	wait(12 * time.Second)
	r.step = time.Millisecond
	c := r.connect()
	c.send(&wire.ReadRequest{ID: 1, Credit: 24 * 4096, SkipRemoved: true})
	wait(100 * time.Millisecond)
	r.write(&wire.TopicRequest{Action: wire.EraseStream, Name: "secret", Ranges: wire.OffsetRanges{{Until: 1}}})
	for r.replica.Status().Erasures.Erased == 0 {
		wait(time.Second)
		c.send(&wire.Credit{ID: 1, Bytes: 600})
	}
	if last, _ := c.replies[len(c.replies)-1].(*wire.Entries); last != nil && last.Next > secretAt {
		t.Fatalf("the read came to %d before the erasure had ended", last.Next)
	}
	c.send(&wire.Credit{ID: 1, Bytes: 1 << 30})
	wait(time.Second)
	for _, reply := range c.replies {
		entries, _ := reply.(*wire.Entries)
		if entries != nil && slices.ContainsFunc(entries.Lent(), func(d wire.Delivery) bool { return d.Stream == "secret" }) {
			t.Error("it was given the erased entry")
		}
	}
}
