package store_test

import (
	"errors"
	"fmt"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// life asks a store for every kind of change, several of them while others are being written.
func (r *rig) life() {
	r.enterTerm()
	r.append(1, 2)
	r.drain()
	r.store.SetCheckpoint(r.writeCheckpoint())
	r.append(1, 1, 3, 1)
	r.drain()

	// Frames of the same sizes take the places of frames that are still in flight.
	r.append(1, 1)
	finish := r.begin()
	r.enterTerm()
	r.truncate(3)
	r.append(1, 1)
	finish()
	r.drain()

	// A snapshot lands in the middle of a longer suffix, which it replaces.
	committed := lastOf(r.log).End
	r.store.SaveHints(committed, nil, wire.LogSummary{}, "")
	r.append(1, 1, 1)
	finish = r.begin()
	r.append(1, 2)
	r.enterTerm()
	r.forget(5)
	gap := r.seal(1, 1)
	r.store.Join(r.writeCheckpoint(), committed, committed)
	r.append(1)
	finish()
	r.drain()

	for _, frame := range gap {
		r.must(store.Fill(r.disk, r.store.Manifest().Key, []wire.Frame{frame}, segmentBytes))
		r.store.SetMissing(r.store.Manifest().Missing.Without(store.Range{From: frame.Start(), To: frame.End()}))
	}
	r.store.Drop(r.store.Manifest().Checkpoint.LogID.End.Segment())
	r.append(5, 1)
	r.drain()
}

// dies runs a function until the disk's n-th operation, and reports whether it got that far.
func (r *rig) dies(n int, run func()) (died bool) {
	death := errors.New("the process died")
	r.disk.Before = func(disk.Operation) error {
		if n--; n < 0 {
			panic(death)
		}
		return nil
	}
	defer func() {
		r.disk.Before = nil
		cause := recover()
		if died = cause == death; cause != nil && !died {
			panic(cause)
		}
	}()
	run()
	return false
}

// The process dies before each disk operation in turn. The power fails then, or during the recovery, or only in the
// next life, when what the dead process left in the cache has been built upon.
func TestCrashAtEveryOperation(t *testing.T) { crashAtEveryOperation(t, newRig) }

func TestCrashAtEveryOperationWithFlushesInAnyOrder(t *testing.T) {
	crashAtEveryOperation(t, newHastyRig)
}

func crashAtEveryOperation(t *testing.T, newRig func(*testing.T, uint64) *rig) {
	t.Parallel()
	for died, n := true, 0; died; n++ {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			for seed := range 60 {
				r := newRig(t, uint64(n*1000+seed))
				died = r.dies(n, r.life)
				switch r.disk.Crash(); seed % 3 {
				case 0:
					r.disk.PowerLoss()
				case 1:
					r.dies(seed/3, func() { r.open() })
					r.disk.PowerLoss()
				}
				r.checkIntact(r.open())
				r.dies(seed*7%40, r.life)
				r.disk.PowerLoss()
				r.checkIntact(r.open())
			}
		})
	}
}

// The worst power loss ruins every block that was being written.
func TestATornManifestLeavesThePreviousOne(t *testing.T) {
	r := newRig(t, 1)
	for range 3 {
		r.enterTerm()
		r.drain()
		var written []int64
		r.disk.After = func(operation disk.Operation) {
			if operation.Verb == disk.Write {
				written = append(written, operation.Offset)
			}
		}
		r.enterTerm()
		const writes = 2 // The power fails before the sync that follows them has returned.
		r.dies(writes, r.drain)
		r.must(r.disk.Sync("manifest"))
		r.disk.After = nil
		for _, at := range written {
			r.disk.FlipBit("manifest", at, 0)
		}
		if hard := r.open().Manifest.Hard; hard.Term != r.term-1 || hard.Standing != wire.Unproven {
			t.Fatalf("came back %v in term %d, not %d", hard.Standing, hard.Term, r.term-1)
		}
	}
}

func TestAFailedSyncPromisesNothingMore(t *testing.T) {
	for seed := range uint64(30) {
		r := newRig(t, seed)
		r.enterTerm()
		r.append(1)
		r.drain()
		r.disk.Before = func(operation disk.Operation) error {
			if operation.Verb != disk.Sync {
				return nil
			}
			r.disk.Before = nil
			return disk.ErrDevice
		}
		for range 2 {
			r.append(1)
			r.drain()
		}
		if !errors.Is(r.store.Failure(), disk.ErrDevice) || len(r.promised) != 1 {
			t.Fatalf("failure %v, with %d frames promised", r.store.Failure(), len(r.promised))
		}
		r.disk.Crash()
		r.checkIntact(r.open())
		r.disk.PowerLoss()
		r.checkIntact(r.open())
	}
}

func TestAFullDiskKeepsAReserveAndResumes(t *testing.T) {
	r := newRig(t, 1)
	r.enterTerm()
	r.drain()
	r.disk.Capacity = r.disk.Used()
	r.append(4)
	r.begin()()
	r.begin()()
	if !r.store.Full() || !r.store.HasRoom(lastOf(r.log).End) {
		t.Fatal("a disk that cannot allocate ahead is full, and still has its reserve")
	}

	r.append(4, 9) // The last outgrows its file, so the flush stops half way.
	r.enterTerm()
	r.begin()()
	if r.store.Failure() != nil || r.store.StateSaved() || len(r.promised) == len(r.log) || r.store.HasRoom(lastOf(r.log).End) {
		t.Fatalf("a write without room must wait (failure: %v)", r.store.Failure())
	}

	r.disk.Capacity = 0
	r.drain()
	if r.store.Full() || !r.store.StateSaved() || len(r.promised) != len(r.log) {
		t.Fatal("the queue did not resume")
	}
	r.disk.LoseUnsynced()
	r.checkIntact(r.open())
}
