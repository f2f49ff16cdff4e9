package feed_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// Both the end of the read's job and the Cancel have to wait while a wide append is applied.
func TestAReadThatIsCancelledDuringAWideAppendIsSentNothing(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.CacheBytes = 1
	limits.WideBatches = 1
	r := newRig(t, limits)
	for range 5 {
		r.appendTo("old")
	}
	reader := r.connect()
	reader.send(&wire.ReadRequest{ID: 1, Streams: []string{"old"}, Until: wire.Forever, Credit: 1 << 20})
	var readDone replica.Event
	r.until("the disk was read", func() bool {
		for i, event := range r.inbox {
			if done, isJob := event.(replica.JobDone); isJob && done.Job.Kind == store.JobRead {
				readDone = event
				r.inbox = append(r.inbox[:i], r.inbox[i+1:]...)
				return true
			}
		}
		return false
	})

	wide := lockstep.Append("", 0, "first", nil)
	for _, stream := range names(50) {
		wide.Batches = append(wide.Batches, lockstep.Append("", 0, stream, nil).Batches...)
	}
	r.write(wide)
	r.turn()
	r.inbox = append(r.inbox, readDone)
	r.turn()
	reader.send(&wire.Cancel{ID: 1})
	for range 100 {
		r.turn()
	}
	if len(reader.replies) > 0 {
		t.Errorf("it was sent %+v", reader.replies[0])
	}
}

// A reader whose node has failed arrives at another most of a second behind, and so do a thousand others.
func TestYoungFramesStayInMemoryAndOldOnesDoNot(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.CacheBytes = 10 * wire.BlockBytes
	r := newRig(t, limits)
	for range 20 {
		r.appendTo("stream")
	}
	needsDisk := func() (needs bool) {
		reader := r.connect()
		reader.send(&wire.ReadRequest{ID: 1, Streams: []string{"stream"}, Credit: 1 << 20})
		r.turn()
		return len(reader.replies) == 0
	}
	wait := func(span time.Duration) {
		end := r.now + span
		r.until("the time had passed", func() bool { return r.now >= end })
	}
	wait(800 * time.Millisecond)
	if needsDisk() {
		t.Error("entries that are under a second old were read from the disk")
	}
	wait(2 * time.Second)
	if !needsDisk() {
		t.Error("the cache has not gone back to its usual size")
	}
}

// Each job takes so long that the segments which were on the disk when it began have been archived and dropped.
func TestAReadOfTheArchiveGetsOnWhileSegmentsAreDropped(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.CacheBytes = 1
	limits.SegmentBytes = 4 * wire.BlockBytes
	limits.CheckpointBytes = limits.SegmentBytes
	r := newRigWith(t, replica.Config{Limits: limits, HasArchive: true, RetainBytes: 1})
	dropPresentSegments := func() {
		present := r.replica.Status().Commit.Segment()
		for r.replica.Status().FirstLocal <= present {
			r.appendTo("filler")
		}
	}
	r.appendTo("rare")
	dropPresentSegments()
	r.appendTo("rare")

	r.holdsReads = true
	reader := r.connect()
	reader.send(&wire.ReadRequest{ID: 1, Streams: []string{"rare"}, Until: wire.Forever, Credit: 1 << 20})
	for jobs := 0; len(reader.replies) == 0; jobs++ {
		if jobs == 4 {
			t.Fatal("four jobs have brought it nothing")
		}
		r.until("a job began", func() bool { return len(r.heldReads) > 0 })
		dropPresentSegments()
		r.appendTo("rare")
		job := r.heldReads[0]
		r.heldReads = r.heldReads[1:]
		job.Run(r.devices)
		r.inbox = append(r.inbox, replica.JobDone{Job: job})
		r.turn()
	}
	if entries, ok := reader.replies[0].(*wire.Entries); !ok || entries.Next == 0 {
		t.Errorf("it was sent %+v", reader.replies[0])
	}
}

// A node that is being sent a large state may need more of them, but youth alone is no reason.
func TestALargeStateKeepsNoMoreYoungFrames(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.CacheBytes = 10 * wire.BlockBytes
	r := newRig(t, limits)
	r.appendTo(names(10_000)...)
	checkpointed := r.now + 2*replica.DefaultTiming().Checkpoint
	r.until("the state had been checkpointed", func() bool { return r.now >= checkpointed })
	for range 50 {
		r.appendTo("young")
	}
	reader := r.connect()
	reader.send(&wire.ReadRequest{ID: 1, Streams: []string{"young"}, Credit: 1 << 20})
	if r.turn(); len(reader.replies) > 0 {
		t.Error("five times the cache was kept in memory")
	}
}
