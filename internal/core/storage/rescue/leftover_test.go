package rescue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
)

// A deposed leader has a frame that was never committed. The frame that took its place is given up, so nothing replaces it.
// That disk then loses its checkpoints and its later segments, and takes the leftover for its last committed frame.
func TestADiskThatEndsInALeftoverIsNotCalledAFork(t *testing.T) {
	bug := knownbug.Expect(t, "W36")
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
	if _, err = FromSurvivors(s.wreck(s.id, sound, deposed)); errors.Is(err, ErrForked) {
		bug.Errorf("two disks of one log are refused: %v", err)
	} else {
		must(t, err)
	}
	if kept := s.fromSurvivor(sound).State.Entries(); int(kept) != len(s.values) {
		t.Errorf("without that disk, %d of %d entries are kept", kept, len(s.values))
	}
}
