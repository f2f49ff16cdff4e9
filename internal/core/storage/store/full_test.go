package store_test

import (
	"slices"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// advance runs the store for a while. Unlike drain it ends on a full disk, where the store never stops trying.
func (r *rig) advance() {
	for range 20 {
		r.begin()()
	}
}

// fillDisk writes until the disk, which has room for ten segments, is full, and saves a checkpoint there.
func fillDisk(t *testing.T) *rig {
	r := newRig(t, 1)
	r.enterTerm()
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.advance()
	r.disk.Capacity = r.disk.Used() + 7*segmentBytes
	for !r.store.Full() {
		r.append(4)
		r.advance()
	}
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.advance()
	return r
}

// The runbook's cure is to lower retain_mb and restart. Just after a restart the store has yet to find out that the disk
// is full, and if it recycles the dropped files then, the spare segment that it lacks can never be allocated.
func TestDroppingSegmentsAfterARestartCuresAFullDisk(t *testing.T) {
	for dropped := range wire.Segment(5) {
		for delay := range 4 {
			r := fillDisk(t)
			r.open()
			for range delay {
				r.begin()()
			}
			r.store.Drop(dropped + 1)
			r.advance()
			if r.store.Full() {
				t.Fatalf("%d segments were dropped after %d steps, and the disk is still full: %v", dropped+1, delay, r.disk.Names())
			}
		}
	}
}

// Without a newer checkpoint nothing more can be dropped, so its need comes before recycling.
func TestACheckpointWithoutRoomGetsThatOfTheNextDroppedSegment(t *testing.T) {
	r := fillDisk(t)
	r.disk.Capacity += segmentBytes
	r.advance()
	growCheckpoint := func() bool {
		_, err := r.store.Manifest().Checkpoint.WriteNext(r.disk, lastOf(r.log), make([]byte, 2*wire.BlockBytes))
		return r.store.Check(err)
	}
	if r.store.Full() || growCheckpoint() {
		t.Fatal("there should be room for the spare segments, and for nothing else")
	}
	r.store.Drop(1)
	r.advance()
	if !growCheckpoint() {
		t.Errorf("there is still no room: %v", r.disk.Names())
	}
}

// Lowering retain_mb also lowers the segment size. The old files would hold on to their room for ever.
func TestAFileFarLargerThanASegmentIsNotRecycled(t *testing.T) {
	r := writeSlowly(t)
	r.must(r.disk.Allocate(store.SegmentName(0), 8*segmentBytes))
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.store.Drop(1)
	r.drain()
	if slices.ContainsFunc(r.disk.Names(), func(name string) bool { return r.disk.Size(name) == 8*segmentBytes }) {
		t.Errorf("the large file is still there: %v", r.disk.Names())
	}
}

// Otherwise an older manifest would be written over a newer one, and take back a term that was reported as saved.
func TestWritesThatFoundNoRoomAreRetriedBeforeLaterOnes(t *testing.T) {
	r := fillDisk(t)
	r.append(4, 4, 4) // More than the spare segments hold.
	finish := r.begin()
	r.enterTerm()
	finish()
	if r.store.Durable() == lastOf(r.log).End || r.store.StateSaved() {
		t.Fatal("the flush should have found no room")
	}
	r.disk.Capacity = 0
	r.drain()
	if saved := r.store.Saved(); saved.Hard.Term != r.term || saved.Floor != lastOf(r.log) {
		t.Fatalf("term %d and the log to %v were written, but the manifest has %d and %v", r.term, lastOf(r.log), saved.Hard.Term, saved.Floor)
	}
	r.checkIntact(r.open())
}

// The vote is durable, and so is sent, although the frame behind it found no room.
func TestABackupFromBeforeAVoteOnAFullDiskIsNoticed(t *testing.T) {
	r := fillDisk(t)
	backup := r.disk.Image()
	r.enterTerm()
	r.append(4, 4, 4, 4)
	r.advance()
	if r.store.Idle() || !r.store.StateSaved() {
		t.Fatal("the vote should be saved, and a frame should wait for room")
	}
	r.disk.LoseUnsynced()
	r.disk.Capacity = 0
	r.disk.CopyOver(backup, false)
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("the disk came back %v without its vote", m.Hard.Standing)
	}
}

// The drop overtakes a frame, a vote and a truncation, and the power may fail at any step.
func TestADropOvertakesFramesThatFoundNoRoom(t *testing.T) {
	const enough = 12
	for steps := range enough + 1 {
		r := fillDisk(t)
		r.append(4, 4, 4, 4)
		r.enterTerm()
		r.truncate(1)
		r.advance()
		r.store.Drop(5)
		for range steps {
			if r.begin()(); r.store.StateSaved() && r.store.Saved().Hard.Term != r.term {
				t.Fatal("the drop was taken for the vote")
			}
		}
		if saved := r.store.Saved(); steps == enough && (!r.store.Idle() || saved.Floor != lastOf(r.log)) {
			t.Fatalf("the queue has not drained: %v", r.disk.Names())
		}
		r.disk.LoseUnsynced()
		m := r.open().Manifest
		if m.Hard.Standing == wire.Lost || len(m.Missing) > 0 || m.Floor.End < lastOf(r.promised).End {
			t.Fatalf("after %d steps the disk came back %v at %v, without %v", steps, m.Hard.Standing, m.Floor, m.Missing)
		}
		if m.Hard.Term == r.term && m.Floor != lastOf(r.log) {
			t.Fatalf("after %d steps the frame that was cut off is back", steps)
		}
	}
}
