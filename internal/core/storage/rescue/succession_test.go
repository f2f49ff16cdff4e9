package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func newDeadSite(t *testing.T) *site {
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(0, 1, 2, 3, 4)
	return s
}

// restoredAs makes a seed of the site's cluster, which stays the site's.
func (s *site) restoredAs(cluster wire.ClusterID) *Seed {
	salvage := s.fromArchive()
	must(s.T, salvage.Record(s.archive, cluster, 1))
	return salvage.Seed(cluster, members)
}

// Three machines lose their disks and anchors, and are founded from a fresh copy of the seed while the other two are down.
func TestACopyOfAUsedSeedStartsNoSecondLog(t *testing.T) {
	for _, archive := range []*disk.Archive{nil, disk.NewArchive(1)} {
		s := newSite(t, archive, 0)
		s.die(1, 2, 3, 4)
		seed := s.seed(s.fromSurvivor(0))
		for i := range s.disks {
			must(t, s.plant(seed, i))
		}
		s.start(0, 1, 2, 3, 4)
		s.append(2)

		s.die(2, 3, 4)
		for _, i := range []int{2, 3, 4} {
			if err := s.plant(seed, i); archive == nil {
				must(t, err)
			} else if !errors.Is(err, store.ErrAlreadyFounded) {
				t.Errorf("planting the copy gave %v", err)
			}
		}
		s.start(2, 3, 4)
		must(t, s.Wait(10*time.Second))
		saysWhy := false
		for _, m := range s.Members {
			if saysWhy = saysWhy || m.Posted[notice.FoundersAwaited]; m.Status().Standing == wire.Proven {
				t.Errorf("with an archive: %t. A second log has begun: %+v", archive != nil, m.Status())
			}
		}
		if archive == nil && !saysWhy {
			t.Error("no replica says what it waits for")
		}
	}
}

func TestAMajorityOfARestoresDisksStarts(t *testing.T) {
	s := newDeadSite(t)
	seed := s.seed(s.fromArchive())
	for _, i := range []int{2, 3, 4} {
		must(t, s.plant(seed, i))
	}
	s.start(2, 3, 4)
	s.append(1)
}

func TestAPlantingThatIsCutShortIsRepeatedOnlyOnItsDisk(t *testing.T) {
	s := newDeadSite(t)
	seed := s.seed(s.fromArchive())
	begun := s.disks[0]
	begun.Before = func(o disk.Operation) error {
		if o.Name == "manifest" && o.Verb == disk.Write {
			return disk.ErrDevice
		}
		return nil
	}
	if s.plant(seed, 0) == nil {
		t.Fatal("it was not cut short")
	}
	s.disks[0] = disk.New(9)
	if err := s.plant(seed, 0); !errors.Is(err, store.ErrAlreadyFounded) {
		t.Errorf("another disk gave %v", err)
	}
	s.disks[0], begun.Before = begun, nil
	must(t, begun.Remove("manifest"))
	must(t, s.plant(seed, 0))
}

// The second cluster is lost before it has archived anything, so the third is restored from the first's log.
func TestEveryReplicaKnowsOfAPredecessorThatLeftNoFrame(t *testing.T) {
	s := newDeadSite(t)
	want := []wire.ClusterID{s.id, 77}
	must(t, s.plant(s.restoredAs(77), 0))
	s.die(0)
	s.carryOn(s.fromArchive())
	s.die(4)
	s.works()
	for _, m := range s.Members {
		if !slices.Equal(m.Forebears(), want) {
			t.Errorf("replica %d stops the replicas of %v", m.Status().Node, m.Forebears())
		}
	}
}

func TestARestoreSucceedsEveryClusterOfItsLogAndNoOther(t *testing.T) {
	s := newDeadSite(t)
	const noted, notedLater, recorded, stranger, unrelated wire.ClusterID = 71, 70, 72, 73, 74
	for _, pair := range [][2]wire.ClusterID{{noted, s.id}, {notedLater, noted}, {stranger, unrelated}} {
		must(t, s.archive.Put(fmt.Sprintf("%s/%v-after-%v", store.AnchorsFolder, pair[0], pair[1]), []byte("note")))
	}
	seed := s.restoredAs(recorded)
	s.restoredAs(wire.RehearsalPrefix)
	must(t, (&Salvage{State: s.fromArchive().State, Predecessors: []wire.ClusterID{stranger}, lastSuccession: 1}).Record(s.archive, 75, 1))
	must(t, s.plant(seed, 0))
	if got := s.fromArchive().Predecessors; !slices.Equal(slices.Sorted(slices.Values(got)), []wire.ClusterID{notedLater, noted, recorded, s.id}) {
		t.Errorf("the predecessors are %v", got)
	}
}

// One machine is down while its cluster is given up and replaced. Then it is founded from the stale seed.
func TestAnOvertakenSeedFoundsNothing(t *testing.T) {
	for _, wasUsed := range []bool{true, false} {
		s := newDeadSite(t)
		abandoned := s.restoredAs(77)
		if wasUsed {
			must(t, s.plant(abandoned, 0))
		}
		live := s.restoredAs(78)
		if err := s.plant(abandoned, 1); !errors.Is(err, ErrOvertaken) {
			t.Errorf("the stale seed gave %v", err)
		}
		must(t, s.plant(live, 1))
		if got, _ := live.Predecessors(); !slices.Equal(got, []wire.ClusterID{s.id, 77}) {
			t.Errorf("the live cluster is to stop the replicas of %v", got)
		}
	}
}

func TestOfTwoRestoresAtOnceOnlyOneGivesASeed(t *testing.T) {
	s := newDeadSite(t)
	slower := s.fromArchive()
	s.restoredAs(77)
	if err := slower.Record(s.archive, 78, 1); !errors.Is(err, store.ErrExists) {
		t.Errorf("a restore that does not know of the other gave %v", err)
	}
}

func TestASeedIsPlantedOnlyBesideItsRecord(t *testing.T) {
	s := newDeadSite(t)
	seed := s.restoredAs(77)
	for what, archive := range map[string]*disk.Archive{
		"no archive": nil, "a mount point": disk.NewBareArchive(1), "another archive": disk.NewArchive(2), "an earlier copy": disk.NewArchive(1),
	} {
		s.archive, seed.Archive = archive, nil
		if err := s.plant(seed, 0); !errors.Is(err, store.ErrOtherArchive) {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func TestAForcedRestartRecordsNothingBeneathAMountPoint(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.die()
	salvage := s.fromSurvivor(0)
	s.archive = disk.NewBareArchive(1)
	if _, err := FromSurvivors(s.wreck(s.id, 0)); !errors.Is(err, store.ErrOtherArchive) {
		t.Errorf("the salvage gave %v", err)
	}
	if err := salvage.Record(s.archive, 77, 1); !errors.Is(err, store.ErrOtherArchive) || len(s.archive.Names()) > 0 {
		t.Errorf("it gave %v, and left %q", err, s.archive.Names())
	}
}

func TestADamagedRecordIsReportedAndNotReplaced(t *testing.T) {
	s := newDeadSite(t)
	stale := s.restoredAs(77)
	s.restoredAs(78)
	s.archive.FlipBit(store.SuccessionName(2), 5, 0)
	if err := s.plant(stale, 0); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("the stale seed gave %v", err)
	}
	if damage := s.fromArchive().Damage; len(damage) != 1 || !strings.Contains(damage[0], store.SuccessionName(2)) {
		t.Errorf("a restore reports %q", damage)
	}
	must(t, s.plant(s.restoredAs(79), 0))
}
