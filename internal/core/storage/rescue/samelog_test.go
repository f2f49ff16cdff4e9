package rescue

import (
	"bytes"
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// Nothing ties it to its disks. What it was made from is still there, and gives a new one.
func TestASeedOfAnEarlierReleaseIsRefused(t *testing.T) {
	data, err := os.ReadFile("testdata/version4.seed")
	must(t, err)
	var version *wire.VersionError
	if _, err := DecodeSeed(data); !errors.As(err, &version) || version.Found != 4 {
		t.Errorf("it gave %v", err)
	}
}

// A crash can leave such a hole, so it is no damage.
func TestSegmentsBehindAHoleAreReportedHoweverFew(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	s.die(0, 1, 2, 3, 4)
	whole := s.fromArchive()
	end := whole.State.Archived
	s.archive.Lose(s.objectOf(end - 2))
	if got := s.fromArchive(); whole.OutOfReach != nil || !slices.Equal(got.OutOfReach, []wire.Segment{end - 1}) {
		t.Errorf("%v are out of reach, and %v without segment %d", whole.OutOfReach, got.OutOfReach, end-2)
	}
}

// harmRecordOf damages the archived frame that records a segment's hash.
func (s *site) harmRecordOf(segment wire.Segment) {
	history := wire.History{{Cluster: s.id}}
	for later, found := segment+1, false; !found; later++ {
		_, err := store.UnverifiedArchive(s.archive, history).Scan(store.WholeSegment(later), chunkBytes, func(frame wire.Frame, _ []byte) bool {
			return frame.Commands(func(command wire.Command) {
				if record, isRecord := command.(*wire.ArchivedSegment); isRecord && record.Segment == segment {
					s.archive.FlipBit(s.objectOf(later), frame.Address().Within()+50, 0)
					found = true
				}
			}) == nil
		})
		must(s.T, err)
	}
}

// The survivor led, and does not know that its last segments were committed. The archive has lost one of them with its hash, so
// that one is not put back. It is the last copy, and lies far beyond the new cluster's retention.
func TestASegmentThatWasNotPutBackIsNotDropped(t *testing.T) {
	for _, running := range [][]int{{0, 1, 2, 3, 4}, {0, 1, 2, 3}} {
		s := newSite(t, disk.NewArchive(1), 5) // Too few for a checkpoint, which the survivor must not have.
		everyone, survivor := s.Members, int(s.Members[0].Status().Leader-1)
		leader := everyone[survivor]
		s.Members = []*lockstep.Member{leader}
		lost := leader.Status().Commit.Segment() + 1
		for leader.Status().Durable.Segment() <= lost {
			end, value := leader.Status().Durable, []byte("in doubt")
			leader.Submit(lockstep.Append("", 0, "s", value))
			s.values = append(s.values, value)
			must(t, s.Until(func() bool { return leader.Status().Durable > end }))
		}
		image := s.disks[survivor].Image()
		s.Members = everyone
		must(t, s.Wait(2*time.Second))
		for leader.Results(); leader.Status().Archived <= hashtree.Fanout; {
			s.values = append(s.values, []byte("later"))
			s.write(lockstep.Append("", 0, "s", []byte("later")))
		}
		s.die(0, 1, 2, 3, 4)
		s.disks[survivor].RollBack(image)
		object := s.objectOf(lost)
		committed := slices.Clone(s.archive.Stored(object, 0, math.MaxInt))
		s.removeObjects(func(name string) bool { return name == object || isHashes(name) })
		s.harmRecordOf(lost)
		// This release refuses, and with the flag withholds nothing. An earlier one made a seed of this.
		salvage, err := FromSurvivors(s.wreck(s.id, survivor))
		if !errors.Is(err, ErrUntied) {
			t.Fatalf("with the hashes lost it gave %v", err)
		}
		if !slices.Contains(salvage.withheld, lost) {
			t.Fatalf("segment %d was not withheld: %q", lost, salvage.Damage)
		}
		seed := s.seed(salvage)
		s.trustsUnchecked = true
		for i := range s.disks {
			must(t, s.plant(seed, i))
		}
		for _, i := range running {
			s.start((survivor + i) % len(s.disks))
		}
		for range 10 * entriesPerSegment {
			s.write(lockstep.Append("", 0, "s", nil))
		}
		must(t, s.Wait(time.Minute))
		isMended := bytes.Equal(s.archive.Stored(object, 0, math.MaxInt), committed)
		own, _ := store.OnDisk(s.disks[survivor])(lost.Start(), len(committed))
		if !isMended && bytes.Count(own, []byte("in doubt")) < bytes.Count(committed, []byte("in doubt")) {
			t.Errorf("with %d replicas running, segment %d is neither in the archive nor on the survivor", len(running), lost)
		}
	}
}
