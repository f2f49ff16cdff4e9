package rescue

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/sim/disk"
)

// A deposed leader has a frame that was never committed. The frame that took its place is given up, so nothing replaces it.
// That disk then loses its checkpoints and its later segments, and takes the leftover for its last committed frame.
func TestADiskThatEndsInALeftoverIsNotCalledAFork(t *testing.T) {
	const entries = 10 // The next frame ends a segment.
	s := newSite(t, nil, entries)
	deposed := int(s.Members[0].Status().Leader - 1)
	sound := (deposed + 1) % len(s.disks)
	s.sealAlone(deposed, "leftover")
	leftover := s.framesOf(deposed)[entries]
	s.Members = slices.Delete(s.Members, deposed, deposed+1)
	must(t, s.Wait(3*time.Second))
	s.append(30)

	s.die((deposed+2)%5, (deposed+3)%5, (deposed+4)%5)
	s.harm(sound, leftover) // It has the next leader's frame in that place.
	s.startDespiteDamage(s.fromSurvivor(sound))
	s.giveUp(s.losses())
	s.append(1)
	s.die()
	if !s.fromSurvivor(sound, deposed).State.GivenUp.Overlaps(leftover.Start(), leftover.End()) {
		t.Fatal("the leftover's place was not given up, so this tests nothing")
	}

	s.disks[deposed].FlipBit("checkpoint-0", 10, 0)
	s.disks[deposed].FlipBit("checkpoint-1", 10, 0)
	s.restart(deposed)
	segments, err := store.ListSegments(s.disks[deposed])
	must(t, err)
	for _, segment := range segments {
		if segment > leftover.Start().Segment() {
			must(t, s.disks[deposed].Remove(store.SegmentName(segment)))
		}
	}
	both := s.fromSurvivor(sound, deposed)
	if countOf(both) != len(s.values) || len(both.Uncompared) != 1 || both.Uncompared[0] != members[deposed].ID {
		t.Errorf("%d of %d entries are kept, and replicas %v could not be compared", both.State.Entries(), len(s.values), both.Uncompared)
	}
	s.trustsUnchecked = false
	if err := s.plant(both.Seed(77, members), deposed); !errors.Is(err, ErrUnchecked) || !strings.Contains(err.Error(), "given up") {
		t.Errorf("it may be the end of a fork, and founding it gave %v", err)
	}
	if kept := countOf(s.fromSurvivor(sound)); kept != len(s.values) {
		t.Errorf("without that disk, %d of %d entries are kept", kept, len(s.values))
	}
}

// The more is appended, the more of the hole's segment, the give-up and a later state has reached the archive.
func TestAFrameThatWasGivenUpIsNoDamage(t *testing.T) {
	for _, example := range []struct {
		archive  *disk.Archive
		appended int
	}{{nil, 0}, {disk.NewArchive(1), 0}, {disk.NewArchive(1), 20}} {
		archive, appended := example.archive, example.appended
		s := newSite(t, nil, 20)
		s.die(1, 2, 3, 4)
		s.harm(0, s.framesOf(0)[9])
		s.archive = archive
		s.startDespiteDamage(s.fromSurvivor(0))
		s.giveUp(s.losses())
		s.append(appended)
		s.die()
		salvage := s.fromSurvivor(1)
		if archive != nil {
			must(t, salvage.ReadArchive(archive, Reading{}))
		}
		if len(salvage.Damage) > 0 || len(salvage.State.GivenUp) == 0 {
			t.Errorf("after %d appends: %v was given up, and the damage is %q", appended, salvage.State.GivenUp, salvage.Damage)
		}
		if archive == nil {
			continue
		}
		s.removeObjects(func(name string) bool { return strings.Contains(name, store.StateSuffix) }) // The replay now comes to the hole.
		if damage := s.fromSurvivor(1).Damage; len(damage) > 0 {
			t.Errorf("after %d appends, and with no archived state, the damage is %q", appended, damage)
		}
	}
}
