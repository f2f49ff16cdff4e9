package rescue

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestAClusterThatIsCutOffAcknowledgesNothingOnceItHasASuccessor(t *testing.T) {
	t.Parallel()
	bug, s := knownbug.Expect(t, "K7"), newSite(t, disk.NewArchive(1), 20)
	old := s.Cluster
	s.Cluster = lockstep.Cluster{}
	for i := range s.disks {
		s.disks[i] = disk.New(uint64(i))
	}
	s.carryOn(s.fromArchive())
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	must(t, old.Wait(time.Minute))
	if results, err := old.Write(lockstep.Append("", 0, "s", nil)); err == nil && results[0].Code == wire.OK {
		bug.Errorf("a minute later it acknowledged entry %d, which its successor will never have", results[0].Index)
	}
}

func TestAnIdempotencyKeyOutlastsARestore(t *testing.T) {
	t.Parallel()
	s := newSite(t, disk.NewArchive(1), 0)
	try := func() *wire.Result { return s.write(lockstep.Append(wire.IdempotencyID("key", ""), 1, "s", nil)) }
	if first, second := try(), try(); first.Code != wire.OK || !second.Repeat {
		t.Fatalf("before the restore, two tries got %+v and %+v", first, second)
	}
	for range 5 * entriesPerSegment {
		s.write(lockstep.Append("", 0, "s", nil))
	}
	must(t, s.Wait(2*time.Second))
	s.values = make([][]byte, s.Members[0].Status().Entries)
	s.restore()
	if retry := try(); retry.Code != wire.OK || !retry.Repeat {
		t.Errorf("entry 0 was restored, and its retry got %+v", retry)
	}
}

// restore loses every disk, and starts the next cluster from the archive.
func (s *site) restore() {
	s.die(0, 1, 2, 3, 4)
	seed := s.seed(s.fromArchive())
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
}

func TestARestoreBringsBackNoTopicThatWasDeletedWhileTheArchiveWasDown(t *testing.T) {
	t.Parallel()
	bug, s := knownbug.Expect(t, "K33"), newSealingSite(t)
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	s.change(&wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	s.archive.Before = nil
	s.restore()
	if batches, _ := s.Read(s.Members[0], "s"); len(batches) > 0 {
		bug.Errorf("%d entries are back, of a topic that was deleted", len(batches))
	}
}
