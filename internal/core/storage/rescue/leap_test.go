package rescue

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// leaping is a site whose stream "a" has entries before, between and after two forced restarts.
type leaping struct {
	*site
	saved []*wire.Result
}

const perHistory = 8

func newLeapingSite(t *testing.T) *leaping {
	s := &leaping{site: newErasingSite(t, 3)}
	for history := range 3 {
		if history > 0 {
			s.die(1, 2, 3, 4)
			s.giveUpWhatIsLost() // Nothing is.
		}
		for range perHistory {
			s.write(lockstep.Append("", 0, "other", nil))
			s.saved = append(s.saved, s.write(lockstep.Append("", 0, "a", valueAt(len(s.saved)))))
			s.values = append(s.values, nil, nil)
		}
		must(t, s.Wait(2*time.Second))
	}
	return s
}

// requireAllBut reads on from each entry, and from just after it, which at the end of a history is a place that names nothing.
func (s *leaping) requireAllBut(isGone func(entry int) bool) {
	s.Helper()
	for i, saved := range s.saved {
		for past := range uint64(4) {
			if past > 0 && (i+1)%perHistory != 0 || i+1 == len(s.saved) && past > 1 {
				continue
			}
			var want [][]byte
			for entry := i + int(min(past, 1)); entry < len(s.saved); entry++ {
				if !isGone(entry) {
					want = append(want, valueAt(entry))
				}
			}
			for _, request := range []wire.ReadRequest{
				{Origin: wire.FromOffset, From: uint64(saved.Offset) + past, Streams: []string{"a"}},
				{Origin: wire.FromIndex, From: uint64(saved.Index) + past, Streams: []string{"a"}},
				{Origin: wire.FromIndex, From: uint64(saved.Index) + past},
			} {
				request.SkipRemoved, request.Credit = true, 1<<20
				batches, err := s.ReadWith(s.Members[1], request)
				got := valuesOf(slices.DeleteFunc(batches, func(d wire.Delivery) bool { return d.Stream != "a" }))
				if err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
					s.Fatalf("%+v gave %q and %v, and not %q", request, got, err, want)
				}
			}
		}
	}
}

func TestErasureAndCompactionPassALeap(t *testing.T) {
	s := newLeapingSite(t)
	s.requireAllBut(func(int) bool { return false })
	const from, until = perHistory - 2, perHistory + 2
	if !s.erases(nil, "a", s.saved[from].Offset, s.saved[until].Offset) {
		t.Fatal("the erasure does not end")
	}
	isErased := func(entry int) bool { return from <= entry && entry < until }
	s.requireAllBut(isErased)
	s.write(wire.NewSettingsRequest("a", map[string]string{"cleanup.policy": "compact"}))
	must(t, s.Wait(30*time.Second))
	if log := s.Members[0].State(); log.Base("a").Tree.End.Offset != log.EndOffset("a") {
		t.Fatalf("it is compacted up to offset %d of %d", log.Base("a").Tree.End.Offset, log.EndOffset("a"))
	}
	s.requireAllBut(isErased)
}

func TestRetentionBySizeCountsAcrossALeap(t *testing.T) {
	s := newLeapingSite(t)
	batches, err := s.Read(s.Members[0], "a")
	must(t, err)
	const kept = perHistory + 3
	s.write(wire.NewSettingsRequest("a", map[string]string{"retention.bytes": fmt.Sprint(kept * len(batches[len(batches)-1].Batch))}))
	must(t, s.Wait(10*time.Second))
	s.requireAllBut(func(entry int) bool { return entry < len(s.saved)-kept })
}

func TestALeapIsNoHoleBeneathALostBlockOfTheIndex(t *testing.T) {
	s := newLeapingSite(t)
	s.die(1, 2, 3, 4)
	var lost wire.Frame
	_, err := Inspect(s.disks[0], func(frame wire.Frame, _ bool) error {
		return frame.Commands(func(command wire.Command) {
			block, isBlock := command.(*wire.IndexBlock)
			if isBlock && block.Stream == "a" && lost == nil && frame.FirstIndex() > s.saved[perHistory].Index {
				lost = frame
			}
		})
	})
	must(t, err)
	s.harm(0, lost)
	s.giveUpWhatIsLost()
	request := wire.ReadRequest{Streams: []string{"a"}, Until: s.saved[perHistory].Index + 1, Credit: 1 << 20}
	if batches, err := s.ReadWith(s.Members[1], request); err != nil || len(batches) != perHistory+1 {
		t.Errorf("a read up to the first entry after the leap gets %d: %v", len(batches), err)
	}
}

// The survivor cannot tell its last frame from one that was acknowledged.
func TestAForcedRestartKeepsNoEntryUnderAnotherOnesIndex(t *testing.T) {
	t.Parallel()
	bug, s := knownbug.Expect(t, "K17"), newSite(t, nil, 3)
	deposed := int(s.Members[0].Status().Leader - 1)
	s.sealAlone(deposed, "leftover")
	s.Members = slices.Delete(s.Members, deposed, deposed+1)
	must(t, s.Wait(3*time.Second))
	s.append(1)
	s.die()
	if salvage := s.fromSurvivor(deposed); salvage.Uncertain != 1 || salvage.LostFrom() != 3 {
		t.Fatalf("the report calls %d entries uncertain, and all from index %d lost", salvage.Uncertain, salvage.LostFrom())
	} else if countOf(salvage) == 4 {
		bug.Errorf("index 3 is kept with the deposed leader's entry, and another was acknowledged there")
	}
}
