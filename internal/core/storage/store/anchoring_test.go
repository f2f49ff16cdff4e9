package store_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// newAnchoredRig has a frame in the log, and has just sealed it.
func newAnchoredRig(t *testing.T) *rig {
	r := newHastyRig(t, 1)
	r.anchor = new(store.Anchor)
	r.open()
	r.enterTerm()
	r.drain()
	r.append(1)
	for r.run(r.take(store.JobSeal, sealPause)...); r.store.Saved().Floor != lastOf(r.log); {
		r.run(r.take(store.JobSeal, 0)...)
	}
	return r
}

// write appends a frame and flushes it. It returns the writes to the anchor that then begin.
func (r *rig) write() []*store.Job {
	r.append(1)
	r.run(r.take(store.JobFlush, 0)...)
	return r.take(store.JobAnchor, 0)
}

func TestAFrameIsDurableOnceTheAnchorHasFollowedIt(t *testing.T) {
	r := newAnchoredRig(t)
	before := lastOf(r.log)
	r.append(1)
	flushes := r.take(store.JobFlush, 0)
	if early := r.take(store.JobAnchor, 0); len(early) > 0 || r.anchor.Held != before || r.store.Written() != before.End {
		t.Fatalf("while the frame is being written, the anchor is at %v and the log is written to %v", r.anchor.Held, r.store.Written())
	}
	if r.run(flushes...); r.store.Written() != lastOf(r.log).End || r.store.Durable() != before.End {
		t.Fatalf("after the flush the log is written to %v, and durable to %v", r.store.Written(), r.store.Durable())
	}
	if r.run(r.take(store.JobAnchor, 0)...); r.store.Durable() != lastOf(r.log).End || r.store.Saved().Floor != before {
		t.Fatalf("after the anchor's write the log is durable to %v, and sealed to %v", r.store.Durable(), r.store.Saved().Floor)
	}
	if r.run(r.take(store.JobSeal, sealPause)...); r.store.Saved().Floor != lastOf(r.log) {
		t.Errorf("after the pause the log is sealed to %v", r.store.Saved().Floor)
	}
}

func TestTheDirectoryAloneShowsDamageToAFrameThatIsDurableAndNotSealed(t *testing.T) {
	for _, hasOneCopy := range []bool{false, true} {
		r := newAnchoredRig(t)
		old := *r.anchor
		r.run(r.write()...)
		r.disk.LoseUnsynced()
		if survey, err := store.TakeSurvey(r.disk); err != nil || survey.Damage != nil || survey.Manifest.Floor != lastOf(r.log) {
			t.Fatalf("the intact directory is %+v: %v", survey, err)
		}
		if r.damageLastFrame(); hasOneCopy {
			r.destroyFloorRecords(2*wire.BlockBytes, 0)
		}
		*r.anchor = old
		if hard := r.open().Manifest.Hard; hard.Standing != wire.Lost || hard.Held != lastOf(r.log) {
			t.Errorf("the disk is %v and has held %v (one copy of each record is damaged: %t)", hard.Standing, hard.Held, hasOneCopy)
		}
	}
}

// The writes land in any order, and a power cut tears all that are in flight.
func TestNoFloorRecordIsWrittenOverTheFurthestThatHasLanded(t *testing.T) {
	r := newAnchoredRig(t)
	var inFlight []*store.Job
	for range 200 {
		inFlight = append(inFlight, r.write()...)
		durable := r.store.Durable()
		at := r.random.IntN(len(inFlight))
		if len(inFlight) < store.AnchorWritesInFlight {
			continue
		}
		torn := r.disk.AfterPowerLoss(1)
		var offsets []int64
		torn.After = func(write disk.Operation) {
			if write.Verb == disk.Write {
				offsets = append(offsets, write.Offset, write.Offset+wire.BlockBytes)
			}
		}
		for _, job := range inFlight {
			job.Run(store.Devices{Disk: torn})
		}
		torn.After = nil
		for _, offset := range offsets {
			r.must(torn.WriteSynced("manifest", offset, make([]byte, wire.BlockBytes)))
		}
		if survey, err := store.TakeSurvey(torn); err != nil || survey.Manifest.Floor.End < durable {
			t.Fatalf("the log is durable to %v, and a power cut leaves the floor at %v: %v", durable, survey.Manifest.Floor, err)
		}
		r.run(inFlight[at])
		inFlight = slices.Delete(inFlight, at, at+1)
	}
}

func TestAHungAnchorSoonStopsWhatIsWrittenFromCounting(t *testing.T) {
	r := newAnchoredRig(t)
	var hung []*store.Job
	for range store.AnchorWritesInFlight + 2 {
		hung = append(hung, r.write()...)
	}
	if len(hung) != store.AnchorWritesInFlight || r.store.Written() != r.log[len(hung)].End() || r.store.Durable() != r.log[0].End() {
		t.Fatalf("beside %d hung writes the log is written to %v, and durable to %v", len(hung), r.store.Written(), r.store.Durable())
	}
	r.run(hung[len(hung)-1])
	if r.run(hung[0]); r.store.Written() != lastOf(r.log).End || r.store.Durable() != r.log[len(hung)].End() {
		t.Errorf("once the last and the first have landed the log is written to %v, and durable to %v", r.store.Written(), r.store.Durable())
	}
}

func TestALateWriteToTheAnchorUndoesNoCut(t *testing.T) {
	r := newAnchoredRig(t)
	late := r.write()
	r.enterTerm()
	r.truncate(1)
	r.drain()
	if r.run(late...); r.store.Written() != lastOf(r.log).End || r.store.Durable() != lastOf(r.log).End {
		t.Errorf("the log ends at %v, is written to %v, and durable to %v", lastOf(r.log), r.store.Written(), r.store.Durable())
	}
	if standing := r.open().Standing(); standing == wire.Lost {
		t.Error("the anchor accuses the intact disk")
	}
}

func TestAFrameWaitsForItsSealWhereTheAnchorWouldNotShowItsLoss(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"of an earlier term": func(r *rig) { r.store.SaveState(raft.HardState{Term: r.term + 1, Standing: wire.Proven}) },
		"on a Lost disk":     func(r *rig) { r.store.SaveState(raft.HardState{Term: r.term, Standing: wire.Lost}) },
		"short of a cut":     func(r *rig) { r.append(1, 1); r.drain(); r.truncate(2) },
		"with no anchor":     func(r *rig) { r.anchor = nil; r.open() },
		"with a new anchor":  func(r *rig) { r.anchor = new(store.Anchor); r.open() },
	} {
		r := newAnchoredRig(t)
		prepare(r)
		r.drain()
		r.append(1)
		r.run(r.take(store.JobFlush, 0)...)
		seals := r.take(store.JobSeal, 0)
		if r.store.Written() != r.log[0].End() {
			t.Errorf("a frame %s counts as written ahead of its seal", name)
		}
		if r.run(seals...); r.store.Durable() != lastOf(r.log).End {
			t.Errorf("a frame %s is not sealed at once", name)
		}
	}
}

// That bounds what a backup of both the directory and the anchor can lack, and still pass.
func TestASealThatIsLateHoldsUpFramesThoughTheAnchorWorks(t *testing.T) {
	r := newAnchoredRig(t)
	r.run(r.write()...)
	hung := r.take(store.JobSeal, sealPause)
	r.take(store.JobSeal, store.MaxSealLag)
	r.run(r.write()...)
	r.take(store.JobSeal, time.Millisecond)
	if r.run(r.write()...); r.store.Written() != r.log[2].End() || r.store.Durable() != r.log[2].End() {
		t.Fatalf("beside a late seal the log is written to %v, and durable to %v", r.store.Written(), r.store.Durable())
	}
	r.run(hung...)
	if r.run(r.take(store.JobAnchor, 0)...); r.store.Durable() != lastOf(r.log).End {
		t.Errorf("once it has ended the log is durable to %v", r.store.Durable())
	}
}

func (r *rig) damageLastFrame() {
	at := r.log[len(r.log)-1].Start()
	r.disk.FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.StampBytes+wire.FrameHeaderBytes, 0)
}

func (r *rig) damageFloorRecords(step int64) {
	for offset := int64(4 * wire.BlockBytes); offset < r.disk.Size("manifest"); offset += step {
		r.disk.FlipBit("manifest", offset, 0)
	}
}

func TestADamagedFrameIsNoticedThoughItsFloorRecordIsGoneAndItsAnchorOld(t *testing.T) {
	r := newAnchoredRig(t)
	old := *r.anchor
	r.run(r.write()...)
	r.damageLastFrame()
	r.damageFloorRecords(wire.BlockBytes)
	if *r.anchor = old; r.open().Standing() != wire.Lost {
		t.Errorf("the disk has lost a durable frame, and does not know")
	}
}

func TestADamagedDiskKnowsWhatItHeldThoughItsFloorRecordIsGone(t *testing.T) {
	r := newAnchoredRig(t)
	r.run(r.write()...)
	r.damageLastFrame()
	r.damageFloorRecords(wire.BlockBytes)
	if hard := r.open().Manifest.Hard; hard.Standing != wire.Lost {
		t.Fatalf("the disk is %v", hard.Standing)
	} else if hard.Held != lastOf(r.log) {
		t.Errorf("the disk counts as rolled back, and abstains")
	}
}

func (r *rig) destroyFloorRecords(step int64, with byte) {
	for offset := int64(4 * wire.BlockBytes); offset < r.disk.Size("manifest"); offset += step {
		r.must(r.disk.WriteSynced("manifest", offset, slices.Repeat([]byte{with}, wire.BlockBytes)))
	}
}

// Nothing is left of the write, so the disk cannot know. But it must not count for a resume.
func TestADiskIsInDoubtUntilItIsAdmittedOnceAFloorRecordIsDestroyed(t *testing.T) {
	for _, with := range []byte{0, 0xA5} {
		r := newAnchoredRig(t)
		old := *r.anchor
		r.run(r.write()...)
		r.damageLastFrame()
		r.destroyFloorRecords(wire.BlockBytes, with)
		*r.anchor = old
		for start := range 2 {
			if !r.open().Manifest.MayBeOld {
				t.Errorf("with its floor records overwritten by %#x, the disk is in no doubt at start %d", with, start)
			}
		}
		r.enterTerm()
		if r.drain(); r.open().Manifest.MayBeOld {
			t.Error("the doubt outlasts an admission")
		}
	}
}

// A file system that copies on write can refuse a write to blocks that it has allocated.
func TestSlotsThatFindNoRoomToBeClearedPutNoDiskInDoubt(t *testing.T) {
	r := newHastyRig(t, 1)
	r.anchor = new(store.Anchor)
	r.open()
	wasRefused := false
	r.disk.Before = func(operation disk.Operation) error {
		if operation.Verb != disk.Write || operation.Name != "manifest" || operation.Length == wire.BlockBytes {
			return nil
		}
		wasRefused = true
		return store.ErrNoSpace
	}
	r.enterTerm()
	r.run(r.take(store.JobSeal, sealPause)...)
	if survey, err := store.TakeSurvey(r.disk.AfterCrash(1)); err != nil || survey.FloorInDoubt || !wasRefused {
		t.Fatalf("the clearing was refused: %v, which leaves %+v: %v", wasRefused, survey, err)
	}
}

func TestNoPowerCutPutsAnIntactDiskInDoubt(t *testing.T) {
	r := newAnchoredRig(t)
	r.disk.After = func(disk.Operation) {
		for seed := range uint64(64) {
			if survey, err := store.TakeSurvey(r.disk.AfterPowerLoss(seed)); err != nil || survey.FloorInDoubt {
				t.Fatalf("a power cut leaves %+v: %v", survey, err)
			}
		}
	}
	for range 2 {
		r.open()
		r.enterTerm()
		r.drain()
		for range 3 {
			r.run(r.write()...)
		}
	}
}

// The anchor's write has landed, and the floor record's has not.
func TestADamagedDiskKnowsWhatItHeldFromItsAnchorAlone(t *testing.T) {
	flip := func(r *rig, frame int, within int64) {
		at := r.log[frame].Start()
		r.disk.FlipBit(store.SegmentName(at.Segment()), at.Within()+within, 0)
	}
	const header, payload = wire.StampBytes, wire.StampBytes + wire.FrameHeaderBytes
	for name, harm := range map[string]func(*rig){
		"its stamp":              func(r *rig) { flip(r, 1, 0) },
		"its header":             func(r *rig) { flip(r, 1, header) },
		"its payload":            func(r *rig) { flip(r, 1, payload) },
		"it and the one before":  func(r *rig) { flip(r, 0, payload); flip(r, 1, payload) },
		"it and the floor slots": func(r *rig) { flip(r, 1, 0); flip(r, 1, header); r.destroyFloorRecords(wire.BlockBytes, 0) },
	} {
		r := newAnchoredRig(t)
		r.write()
		*r.anchor = r.anchor.Holding(lastOf(r.log))
		harm(r)
		if hard := r.open().Manifest.Hard; hard.Standing != wire.Lost || hard.Held != lastOf(r.log) {
			t.Errorf("with damage to %s, the disk is %v and has held %v", name, hard.Standing, hard.Held)
		}
	}
}

func TestADiskWithNoTraceOfItsAnchorsFrameIsRolledBack(t *testing.T) {
	r := newAnchoredRig(t)
	old := r.disk.AfterCrash(1)
	r.run(r.write()...)
	r.disk = old
	if hard := r.open().Manifest.Hard; hard.Standing != wire.Lost || hard.Held != (wire.LogID{}) {
		t.Errorf("the disk is %v and has held %v", hard.Standing, hard.Held)
	}
}

// What is left is what a rollback leaves of a segment's file that has been used before.
func TestADamagedDiskKnowsWhatItHeldThoughNoTraceOfTheWriteIsLeft(t *testing.T) {
	bug := knownbug.Expect(t, "N71")
	r := newAnchoredRig(t)
	r.write()
	*r.anchor = r.anchor.Holding(lastOf(r.log))
	at := r.log[1].Start()
	r.must(r.disk.WriteSynced(store.SegmentName(at.Segment()), at.Within(), make([]byte, wire.BlockBytes)))
	if hard := r.open().Manifest.Hard; hard.Standing != wire.Lost {
		t.Fatalf("the disk is %v", hard.Standing)
	} else if hard.Held != lastOf(r.log) {
		bug.Errorf("the disk counts as rolled back, and abstains")
	}
}
