package rescue

import (
	"io/fs"
	"slices"
	"strings"
	"testing"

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
	salvage.AddPredecessors(salvage.Unplaced...)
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
