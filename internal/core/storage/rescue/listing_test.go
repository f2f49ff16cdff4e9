package rescue

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// endless lists a folder with two objects for each of so many segments.
type endless struct {
	store.Archive
	segments wire.Segment
	requests int
}

func (e *endless) ListAfter(_, after string, most int) (names []string, err error) {
	from, _ := store.NumberOf(after)
	for segment := from; segment < e.segments && len(names) < most+2; segment++ {
		prefix := store.NumberedPrefix(7, segment)
		names = append(names, prefix+"0.hashes", prefix+"segment")
	}
	names = slices.DeleteFunc(append(names, "identity/1"), func(name string) bool { return name <= after })
	names = names[:min(len(names), most)]
	e.requests += 1 + len(names)/1000
	return names, nil
}

func TestListingAnArchiveOfAnyAgeTakesFewRequests(t *testing.T) {
	for _, segments := range []wire.Segment{10, 40_000, 82_000_000, 4_000_000_000} {
		archive := &endless{segments: segments}
		l, err := listArchive(archive, usualWindow)
		must(t, err)
		if archive.requests > 200 || len(l.names) > 5*usualWindow || !slices.IsSorted(l.names) || !l.has("identity/1") {
			t.Errorf("%d segments took %d requests for %d names", segments, archive.requests, len(l.names))
		}
		for _, segment := range []wire.Segment{0, usualWindow/2 - 1, usualWindow / 2, segments / 2, segments - 1, segments} {
			if l.has(store.NumberedPrefix(7, segment)+"segment") != (segment < segments) {
				t.Errorf("of %d segments, the listing is wrong about %d", segments, segment)
			}
		}
		if newest := store.NumberedPrefix(7, segments-min(segments, usualWindow)); len(l.under(newest)) != 2 {
			t.Errorf("of %d segments, the listing has %q", segments, l.under(newest))
		}
	}
}

func TestARescueThatListsOnlyTheEndsKeepsAsMuch(t *testing.T) {
	const window = 40
	s := newSite(t, disk.NewArchive(1), 800)
	s.die(0, 1, 2, 3)
	whole := s.fromArchive()
	forced, err := FromSurvivors(Wreck{Cluster: s.id, Disks: []store.Disk{s.disks[4]}, Archive: s.archive, window: window})
	must(t, err)
	if countOf(forced) != len(s.values) || forced.Damage != nil {
		t.Errorf("a forced restart keeps %d entries of %d: %q", forced.State.Entries(), len(s.values), forced.Damage)
	}

	middle, late := whole.State.Archived/2, whole.State.Archived-30
	for _, lost := range []wire.Segment{middle, late} {
		name := s.objectOf(lost)
		object := slices.Clone(s.archive.Stored(name, 0, 1<<30))
		s.archive.Lose(name)
		got, err := fromArchive(s.archive, s.id, window)
		must(t, err)
		if got.State.LogID != whole.State.LogID || (got.Damage != nil) != (lost == late) {
			t.Errorf("without segment %d the log ends at %v, and not %v: %q", lost, got.State.LogID, whole.State.LogID, got.Damage)
		}
		got.Damage = nil
		must(t, got.ReadArchive(s.archive, Reading{Together: func(count int, task func(int)) {
			for i := range count {
				task(count - 1 - i)
			}
		}}))
		if len(got.Damage) != 1 || !strings.Contains(got.Damage[0], fmt.Sprintf("from %v to %v, which held the entries from index", lost.Start(), (lost+1).Start())) {
			t.Errorf("without segment %d a reading finds %q", lost, got.Damage)
		}
		must(t, s.archive.Put(name, object))
	}

	s.die(4)
	restored, err := fromArchive(s.archive, s.id, window)
	must(t, err)
	s.carryOn(restored)
}
