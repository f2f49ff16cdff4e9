package store_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func newHastyRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed)
	r.isHasty = true
	r.open()
	return r
}

// take starts what is due after a while, and returns the jobs of one kind. It runs the others.
func (r *rig) take(kind store.JobKind, after time.Duration) (taken []*store.Job) {
	r.now += after
	r.store.Advance(r.now)
	for _, job := range r.jobs.Take() {
		if job.Kind == kind {
			taken = append(taken, job)
		} else {
			r.run(job)
		}
	}
	return taken
}

func (r *rig) run(jobs ...*store.Job) {
	for _, job := range jobs {
		job.Run(r.devices())
		job.Finish()
		r.notePromises()
	}
}

func newLeadingRig(t *testing.T) *rig {
	r := newHastyRig(t, 1)
	r.enterTerm()
	r.drain()
	return r
}

// newEarlierRig leads as 59dc9c7f did.
func newEarlierRig(t *testing.T) *rig {
	r := newHastyRig(t, 1)
	r.acknowledgesUnsealed = true
	r.enterTerm()
	r.drain()
	return r
}

func TestWithNoAnchorAFrameIsDurableOnlyOnceItIsSealed(t *testing.T) {
	r := newLeadingRig(t)
	var verbs []disk.Verb
	r.disk.After = func(operation disk.Operation) { verbs = append(verbs, operation.Verb) }
	r.append(1)
	r.run(r.take(store.JobFlush, 0)...)
	if len(r.promised) != 0 || !slices.Equal(verbs, []disk.Verb{disk.Write, disk.Sync}) {
		t.Fatalf("%d frames are durable after %v", len(r.promised), verbs)
	}
	if r.run(r.take(store.JobSeal, 0)...); len(r.promised) != 1 {
		t.Errorf("%d frames are durable after the seal that should follow at once", len(r.promised))
	}
}

// Each frame fills a segment, so the last flush lands three segments beyond the log's end.
func TestAFlushThatOvertakesOthersCountsForNothingAndAccusesNobody(t *testing.T) {
	r := newLeadingRig(t)
	r.append(4, 4, 4, 4)
	flushes := r.take(store.JobFlush, 0)
	if len(flushes) != 4 {
		t.Fatalf("%d flushes are in flight", len(flushes))
	}
	if r.run(flushes[3]); len(r.promised) != 0 {
		t.Fatalf("%d frames are durable", len(r.promised))
	}
	r.disk.LoseUnsynced()
	r.checkIntact(r.open())
}

func TestFramesOvertakeHintsAndWaitForAVote(t *testing.T) {
	r := newLeadingRig(t)
	r.store.SaveHints(0, nil, wire.LogSummary{}, "")
	r.append(1)
	writes := 0
	r.disk.After = func(operation disk.Operation) {
		if operation.Verb == disk.Write {
			writes++
		}
	}
	seals := r.take(store.JobSeal, 0)
	r.enterTerm()
	r.append(1)
	if r.take(store.JobSeal, 0); writes != 1 {
		t.Fatalf("%d frames are written, and only the first should be", writes)
	}
	r.run(seals...)
	if r.drain(); len(r.promised) != 2 {
		t.Errorf("%d frames are durable in the end", len(r.promised))
	}
}

func TestAHungSealHoldsUpEveryFrameAndRaisesAnAlarm(t *testing.T) {
	r := newLeadingRig(t)
	r.append(1)
	r.take(store.JobSeal, 0)
	hung := r.take(store.JobSeal, 0)
	r.append(1)
	if r.take(store.JobSeal, store.MaxSealLag); len(hung) != 1 || len(r.promised) != 0 || r.store.Waited(r.now) != store.MaxSealLag {
		t.Fatalf("%d frames are durable beside %d seals, after a wait of %v", len(r.promised), len(hung), r.store.Waited(r.now))
	}
	r.append(1)
	r.take(store.JobSeal, time.Millisecond)
	isAlarm := func(posted notice.Notice) bool { return posted.Name == notice.SealLags }
	if len(r.promised) != 0 || r.store.Waited(r.now) <= store.MaxSealLag || !slices.ContainsFunc(r.board.Take(), isAlarm) {
		t.Fatalf("%d frames are durable after a wait of %v, or there was no alarm", len(r.promised), r.store.Waited(r.now))
	}
	if r.run(hung...); len(r.promised) != 1 {
		t.Errorf("%d frames are durable once the seal has ended", len(r.promised))
	}
	if r.drain(); len(r.promised) != 3 {
		t.Errorf("%d frames are durable in the end", len(r.promised))
	}
}

// On a disk of 59dc9c7f the floor is no upper bound on what was acknowledged.
func TestADamagedDiskRemembersItsUnsealedFramesOrNothing(t *testing.T) {
	for _, alsoUnsealed := range []bool{false, true} {
		r := newEarlierRig(t)
		r.append(1)
		r.drain()
		for range 2 {
			r.append(1)
			r.take(store.JobSeal, 0)
		}
		want := lastOf(r.log)
		if r.disk.FlipBit(store.SegmentName(0), wire.StampBytes, 0); alsoUnsealed {
			r.disk.FlipBit(store.SegmentName(0), wire.BlockBytes+wire.StampBytes, 0)
			want = wire.LogID{}
		}
		if hard := r.open().Manifest.Hard; len(r.promised) != 3 || hard.Standing != wire.Lost || hard.Held != want {
			t.Errorf("with %d frames promised it is %v, and held %v, not %v", len(r.promised), hard.Standing, hard.Held, want)
		}
	}
}

func TestADiskSaysThatItAcknowledgedUnsealedFramesUntilACarefulRunIsAdmitted(t *testing.T) {
	r := newEarlierRig(t)
	r.acknowledgesUnsealed = false
	r.open()
	r.store.SaveState(raft.HardState{Term: 2, Standing: wire.Unproven})
	if r.drain(); !r.open().Manifest.AcknowledgedUnsealed {
		t.Error("it forgot before it was admitted")
	}
	r.store.SaveState(raft.HardState{Term: 3, Standing: wire.Proven})
	if r.drain(); r.open().Manifest.AcknowledgedUnsealed {
		t.Error("it still says so")
	}
}

func TestAManifestThatFindsNoRoomStaysAheadOfLaterOnes(t *testing.T) {
	r := newLeadingRig(t)
	r.enterTerm()
	refused := r.take(store.JobSeal, 0)
	r.enterTerm()
	r.disk.Before = func(disk.Operation) error { return store.ErrNoSpace }
	r.run(refused...)
	r.disk.Before = nil
	if r.drain(); !r.store.StateSaved() || r.store.Saved().Hard.Term != r.term {
		t.Errorf("term %d is saved, and %d was the last", r.store.Saved().Hard.Term, r.term)
	}
}
