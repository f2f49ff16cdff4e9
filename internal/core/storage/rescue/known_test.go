package rescue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim/lockstep"
)

// What the stories count, of the outcomes that their oracle excuses.
const (
	lostBeneathOtherHashes = "archived frames given up beneath the other side's hashes"
	suspectedOfAnEdit      = "sound segments suspected beside overruled frames"
)

// tellKnownStory reports an excused outcome as the bug. A change to the replicas' timing changes the story.
func tellKnownStory(t *testing.T, report func(string, ...any), seed uint64, outcome string) {
	counts := map[string]int{}
	for _, fault := range tellUnder(true, seed, counts) {
		t.Error(fault)
	}
	if counts[outcome] > 0 {
		report("story %d had %d %s", seed, counts[outcome], outcome)
	}
}

func TestSegmentsFromBeforeAForkAreReadFromTheOtherSidesArchive(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "L60")
	if testing.Short() {
		t.Skip("a page of hashes needs a long story")
	}
	tellKnownStory(t, bug.Errorf, 2031839, lostBeneathOtherHashes)
}

func TestASoundSegmentBeforeOverruledFramesIsNotSuspected(t *testing.T) {
	t.Parallel()
	tellKnownStory(t, t.Errorf, 2035288, suspectedOfAnEdit)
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
