package store_test

import (
	"errors"
	"slices"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The last synced batch is no exception here, and neither is anything written on the strength of a failed read.
func TestAnUnreadableBlockIsHarmlessOrNoticedAndMayPass(t *testing.T) {
	r := writeSlowly(t)
	image := r.disk.Image()
	for _, name := range r.disk.Names() {
		for _, at := range r.disk.Written(name) {
			mend := r.disk.Spoil(name, at)
			r.disk.After = func(operation disk.Operation) {
				if operation.Verb == disk.Write && name != "manifest" {
					t.Errorf("with %s unreadable at %d: %v", name, at, operation)
				}
			}
			recovered := r.open()
			if name == "manifest" {
				r.checkIntact(recovered)
			} else if r.drain(); recovered.Manifest.Hard.Standing != wire.Lost || !follows(r.log, recovered) {
				t.Errorf("with %s unreadable at %d: came back %v", name, at, recovered.Manifest.Hard.Standing)
			}
			r.disk.After = nil
			mend()
			r.checkIntact(r.open())
			r.disk.RollBack(image)
		}
	}
}

func TestAnAcceptedVerdictOutlastsTheFault(t *testing.T) {
	r := writeSlowly(t)
	mend := r.disk.Spoil(store.SegmentName(0), 0)
	r.open()
	if r.store.AcceptVerdict(); r.store.StateSaved() {
		t.Error("the verdict is called saved before it is written")
	}
	r.drain()
	mend()
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("came back %v", m.Hard.Standing)
	}
}

func TestAnOlderManifestIsNotBelievedForAnUnreadableOne(t *testing.T) {
	for first := range int64(2) {
		r := writeSlowly(t)
		r.disk.Spoil("manifest", first*wire.BlockBytes)
		r.disk.Spoil("manifest", (first+2)*wire.BlockBytes)
		if found := r.open(); found.Manifest.Hard.Standing != wire.Lost || !r.store.Provisional() {
			t.Errorf("without blocks %d and %d it came back %v", first, first+2, found.Manifest.Hard.Standing)
		}
		r.disk.Spoil("manifest", (1-first)*wire.BlockBytes)
		r.disk.Spoil("manifest", (3-first)*wire.BlockBytes)
		if _, err := store.Recover(r.disk, owner, 1, &r.board); !errors.Is(err, store.ErrUnreadable) {
			t.Errorf("a device that reads nothing is not an empty one, but: %v", err)
		}
	}
}

// However a range is cut into reads, they give each frame before the first bad one, and then an error.
func TestBoundedReadsMissNoFrameAndNoDamage(t *testing.T) {
	r := writeSlowly(t)
	image := r.disk.Image()
	harms := []func(string, int64){
		func(name string, at int64) { r.disk.Spoil(name, at) },
		func(name string, at int64) { r.disk.FlipBit(name, at+wire.StampBytes+5, 1) },
	}
	for bad, frame := range r.log {
		for at := 0; at < frame.SlotBytes(); at += wire.BlockBytes {
			for _, harm := range harms {
				harm(store.SegmentName(frame.Start().Segment()), frame.Start().Within()+int64(at))
				for count := 1; count <= len(r.log); count++ {
					for _, maxBytes := range []int{1, 2 * wire.BlockBytes, 3 * wire.BlockBytes, 1 << 20} {
						read, err := readInSteps(r, r.log[count-1].End(), maxBytes)
						if !slices.EqualFunc(read, r.log[:min(bad, count)], slices.Equal) || errors.Is(err, store.ErrDamaged) != (bad < count) {
							t.Fatalf("frame %d of %d is bad at %d, and steps of %d gave %d frames and %v", bad, count, at, maxBytes, len(read), err)
						}
					}
				}
				r.disk.RollBack(image)
			}
		}
	}
}

func readInSteps(r *rig, end wire.Position, maxBytes int) (all []wire.Frame, err error) {
	for rest := (store.Range{To: end}); rest.From < rest.To && err == nil; rest.From = lastOf(all).End {
		var frames []wire.Frame
		frames, err = store.OnDisk(r.disk).Frames(historyOf(r.log), rest, maxBytes)
		all = append(all, frames...)
	}
	return all, err
}
