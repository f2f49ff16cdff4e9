package rescue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// The twin is the cluster after every machine was reverted with its memory, along with a copy of the archive that is now lost.
// Its survivor has dropped the segments since the fork, so the page of their hashes cannot be computed.
func TestSegmentsFromBeforeAForkAreReadFromTheOtherSidesArchive(t *testing.T) {
	t.Parallel()
	const beforeFork = 100
	s, twin := newSite(t, disk.NewArchive(1), beforeFork), newSite(t, disk.NewArchive(1), beforeFork)
	for s.Members[0].Status().Archived <= hashtree.Fanout {
		s.write(lockstep.Append("", 0, "s", []byte("before the revert")))
	}
	for twin.Members[0].Status().FirstLocal <= hashtree.Fanout {
		twin.append(50)
	}
	s.die(0, 1, 2, 3, 4)
	s.disks[0], s.values = twin.disks[0], twin.values
	s.startDespiteDamage(s.fromSurvivor(0))
	s.requireEntries(0, beforeFork-2*entriesPerSegment)
}

// suspectedOfAnEdit is an outcome that the stories' oracle excuses, and counts.
const suspectedOfAnEdit = "sound segments suspected beside overruled frames"

// A change to the replicas' timing changes the story.
func TestASoundSegmentBeforeOverruledFramesIsNotSuspected(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for _, fault := range tellUnder(true, 2035288, counts) {
		t.Error(fault)
	}
	if counts[suspectedOfAnEdit] > 0 {
		t.Errorf("the story had %d %s", counts[suspectedOfAnEdit], suspectedOfAnEdit)
	}
}

// The seed gives up the whole segments beyond a hole too. They are never written over, so the operator must be told to move them.
func TestStatusNamesTheSegmentsThatARestoreGaveUp(t *testing.T) {
	t.Parallel()
	s, _ := afterADeletion(t)
	frames := s.framesOf(0)
	end := frames[len(frames)-1].End().Segment() - 1
	s.archiveUpTo(end)
	s.die(0, 1, 2, 3, 4)
	s.archive.Lose(s.objectOf(end - 3))
	inTheWay := []string{s.objectOf(end - 2), s.objectOf(end - 1)}
	seed := s.seed(s.fromArchive())
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	must(t, s.Wait(20*time.Second))
	if !slices.ContainsFunc(s.Members, func(m *lockstep.Member) bool { return strings.Contains(m.Status().Archive.Stall, inTheWay[0]) }) {
		t.Error("no status says why nothing is archived")
	}
	for _, name := range inTheWay {
		s.archive.Lose(name)
	}
	must(t, s.Wait(time.Minute))
	if got := s.Members[0].Status(); got.Archived != got.Commit.Segment() || got.Archive.Stall != "" {
		t.Errorf("once they are moved: %+v", got)
	}
}
