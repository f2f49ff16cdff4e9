package rescue

import (
	"io/fs"
	"slices"
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// L64.
func TestARestoreNamesTheClusterThatCarriedOnFromThisOne(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	first := s.id
	s.die(0, 1, 2, 3, 4)
	s.carryOn(s.fromArchive())
	s.append(20)
	salvage, err := FromArchive(s.archive, first)
	must(t, err)
	if len(salvage.Damage) != 1 || !strings.Contains(salvage.Damage[0], s.id.String()) {
		t.Errorf("a restore of the first cluster reports %q", salvage.Damage)
	}
	if damage := s.fromArchive().Damage; damage != nil {
		t.Errorf("a restore of the second reports %q", damage)
	}
}

func TestARehearsalDoesNotCarryOnFromTheClusterThatItCopied(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	live := s.id
	s.die(0, 1, 2, 3, 4)
	salvage := s.fromArchive()
	s.id = wire.RehearsalPrefix - 1<<32 // The site adds that.
	s.carryOn(salvage)
	s.append(20)
	salvage, err := FromArchive(s.archive, live)
	if must(t, err); salvage.Damage != nil || len(s.fromArchive().State.History.Forebears(s.id)) != 1 {
		t.Errorf("a restore of the live cluster reports %q", salvage.Damage)
	}
}

// L65. The second cluster is lost before it has archived anything, so the third is restored from the first's log.
func TestAClusterThatArchivedNothingCanBeNamedAsAForebear(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	first, second := s.id, wire.ClusterID(77)
	for _, cluster := range []wire.ClusterID{first, second} {
		must(t, s.archive.Put(store.AnchorName(store.Owner{Cluster: cluster, Node: 1}), []byte("anchor")))
	}
	s.die(0, 1, 2, 3, 4)
	salvage := s.fromArchive()
	s.adjust = func(config *replica.Config) { config.Forebears = salvage.Unplaced }
	s.carryOn(salvage)
	if got := s.Members[0].Forebears(); !slices.Equal(got, []wire.ClusterID{first, second}) {
		t.Errorf("the new cluster stops the replicas of %v", got)
	}
}

// L64. A disk of the first cluster turns up after the second has died too.
func TestAForcedRestartNamesTheClustersThatCarriedOnFromThisOne(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(1, 2, 3, 4)
	old, young := s.wreck(s.id, 0), wire.ClusterID(77)
	s.disks[0] = disk.New(9)
	s.carryOn(s.fromArchive())
	s.append(20)
	must(t, s.archive.Put(store.AnchorName(store.Owner{Cluster: young, Node: 1}), []byte("anchor")))
	salvage, err := FromSurvivors(old)
	must(t, err)
	if len(salvage.Damage) != 1 || !strings.Contains(salvage.Damage[0], s.id.String()) {
		t.Errorf("a forced restart of the first cluster reports %q", salvage.Damage)
	}
	if !slices.Equal(salvage.Unplaced, []wire.ClusterID{young}) {
		t.Errorf("the clusters with only anchors are given as %v", salvage.Unplaced)
	}
}

// L65.
func TestAFounderLearnsOfYoungForebearsAndOfNoOtherCluster(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	first := s.id
	s.die(0, 1, 2, 3, 4)
	const young, younger, grown, stranger, unrelated, rehearsal = 71, 70, 72, 73, 74, wire.RehearsalPrefix
	for _, founded := range [][2]wire.ClusterID{{young, first}, {younger, young}, {grown, first}, {stranger, unrelated}, {rehearsal, first}} {
		must(t, (&Seed{Cluster: founded[0], Dead: founded[1], Archive: s.archive}).NoteDescent())
	}
	must(t, s.archive.Put(store.StateName(grown, 9), []byte("state")))
	for cluster, want := range map[wire.ClusterID][]wire.ClusterID{80: {young, younger}, rehearsal + 1: nil} {
		seed := s.fromArchive().Seed(cluster, members)
		seed.Archive = s.archive
		for founder := range 3 {
			got, err := seed.YoungForebears()
			if err != nil || !slices.Equal(got, want) {
				t.Errorf("founder %d of cluster %v is to stop the replicas of %v: %v", founder, cluster, got, err)
			}
			must(t, seed.NoteDescent(got...))
		}
	}
}

// H72. One machine is down while its cluster is founded, given up and replaced. Then it is founded from the stale seed.
func TestALateFounderDoesNotTakeALaterClusterForItsForebear(t *testing.T) {
	for _, leftNote := range []bool{true, false} {
		s := newSite(t, disk.NewArchive(1), 20)
		s.die(0, 1, 2, 3, 4)
		abandoned, live := s.fromArchive().Seed(77, members), s.fromArchive().Seed(78, members)
		found := func(seed *Seed) []wire.ClusterID {
			seed.Archive = s.archive
			young, err := seed.YoungForebears()
			must(t, err)
			must(t, seed.NoteDescent(young...))
			return young
		}
		if leftNote {
			found(abandoned)
		} else {
			must(t, s.archive.Put(store.AnchorName(store.Owner{Cluster: abandoned.Cluster, Node: 1}), []byte("anchor")))
		}
		found(live)
		for range 2 {
			if young := found(abandoned); young != nil {
				t.Errorf("note left: %t. The abandoned cluster is to stop the replicas of %v", leftNote, young)
			}
		}
		if young := found(live); leftNote && !slices.Equal(young, []wire.ClusterID{abandoned.Cluster}) {
			t.Errorf("a late founder of the live cluster is to stop the replicas of %v", young)
		}
	}
}

// forbiddenObject is an archive that lists one object and refuses to read it.
type forbiddenObject struct {
	store.Archive
	name string
}

func (a forbiddenObject) Get(name string, offset int64, length int) ([]byte, error) {
	if name == a.name {
		return nil, fs.ErrPermission
	}
	return a.Archive.Get(name, offset, length)
}

// H71.
func TestAnUnreadableStateOfAnotherClusterIsOnlyDamage(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(1, 2, 3, 4)
	const other wire.ClusterID = 77
	archive := forbiddenObject{s.archive, store.StateName(other, 2)}
	must(t, archive.Put(archive.name, []byte("state")))
	check := func(salvage *Salvage, err error) {
		t.Helper()
		if err != nil {
			t.Errorf("the rescue is refused: %v", err)
		} else if len(salvage.Damage) != 1 || !strings.Contains(salvage.Damage[0], other.String()) {
			t.Errorf("the rescue reports %q", salvage.Damage)
		}
	}
	check(FromArchive(archive, s.id))
	wreck := s.wreck(s.id, 0)
	wreck.Archive = archive
	check(FromSurvivors(wreck))
}

// The second cluster leaves only anchors, as one does that e42393b founded.
func TestAYoungForebearThatLeftNoNoteIsFound(t *testing.T) {
	bug := knownbug.Expect(t, "L65")
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(0, 1, 2, 3, 4)
	second := s.fromArchive().Seed(77, members)
	must(t, s.plant(second, 0))
	must(t, s.archive.Put(store.AnchorName(store.Owner{Cluster: second.Cluster, Node: 1}), []byte("anchor")))
	third := s.fromArchive().Seed(78, members)
	third.Archive = s.archive
	young, err := third.YoungForebears()
	if must(t, err); !slices.Contains(young, second.Cluster) {
		bug.Errorf("the third cluster does not stop the replicas of the second")
	}
}

// H72.
func TestAFounderDoesNotTakeABareMountPointForTheArchive(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(0, 1, 2, 3, 4)
	seed := s.fromArchive().Seed(77, members)
	seed.Archive = disk.NewBareArchive(2)
	if _, err := seed.YoungForebears(); err == nil {
		t.Error("the founder is not warned")
	}
}

func TestASuccessorWhoseObjectsCannotBeReadIsNotLeftOutInSilence(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(0, 1, 2, 3, 4)
	ancestor := s.id
	s.carryOn(s.fromArchive())
	s.append(3 * entriesPerSegment)
	s.die(0, 1, 2, 3, 4)
	for _, name := range s.archive.Names() {
		if strings.HasPrefix(name, s.id.String()+"/") {
			s.archive.Spoil(name, 0)
		}
	}
	salvage, err := FromArchive(s.archive, ancestor)
	must(t, err)
	if !strings.Contains(strings.Join(salvage.Damage, " "), s.id.String()) {
		t.Errorf("the restore reports %q, and nothing of cluster %v", salvage.Damage, s.id)
	}
}
