package store_test

import (
	"errors"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// In the simulator a second defence hides each of these, so they are tried alone here.

// Older versions had no second sync, so their directories have acknowledged frames beyond the floor.
func TestALaterStampGivesAwayDamageBeyondTheFloor(t *testing.T) {
	r := newRig(t, 1)
	r.store = store.New(r.open(), store.Limits{SegmentBytes: segmentBytes, NeverAcknowledges: true}, &r.jobs, &r.board)
	r.enterTerm()
	r.drain()
	for range 2 {
		r.append(1)
		r.drain()
	}
	r.disk.FlipBit(store.SegmentName(0), wire.StampBytes, 0)
	if m := r.open().Manifest; m.Hard.Standing != wire.Lost {
		t.Errorf("came back %v with the log at %v", m.Hard.Standing, m.Floor)
	}
}

// garbler stores each object at its full length, with a wrong first byte.
type garbler struct{ store.Archive }

func (g garbler) Put(name string, parts ...[]byte) error {
	return g.Archive.Put(name, append([][]byte{{^parts[0][0]}, parts[0][1:]}, parts[1:]...)...)
}

func TestAnUploadOfTheRightLengthIsStillReadBack(t *testing.T) {
	if err := store.PutVerified(garbler{disk.NewArchive(1)}, "object", 4, []byte("entries")); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("the upload gave %v", err)
	}
}
