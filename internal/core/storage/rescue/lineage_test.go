package rescue

import (
	"bytes"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// L66. The second cluster begins at the start of a segment, and the third in the middle of one.
func TestARestoreFindsTheForebearsWithoutAState(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 30)
	first := s.id
	s.die(0, 1, 2, 3, 4)
	s.carryOn(s.fromArchive())
	s.append(21)
	s.die(1, 2, 3, 4)
	s.carryOn(s.fromSurvivor(0))
	s.append(20)
	want := s.fromArchive().State.Freeze().Encode()
	for _, name := range s.archive.Names() {
		if isStateOf(name, s.id) {
			s.archive.FlipBit(name, 50, 0)
		}
	}
	for range 2 {
		if got := s.fromArchive(); !bytes.Equal(got.State.Freeze().Encode(), want) || got.Damage != nil {
			t.Errorf("%s gives another log, of %d entries: %q", got.Source, got.State.Entries(), got.Damage)
		}
		if old, err := FromArchive(s.archive, first); err != nil || len(old.Damage) != 2 {
			t.Errorf("a restore of the first cluster does not name both successors: %v", err)
		}
		s.removeObjects(isState)
	}

	own, _ := (&shelf{listing: listing{names: s.archive.Names()}}).firstSegmentOf(s.id)
	s.archive.Lose(s.objectOf(own))
	if _, err := FromArchive(s.archive, s.id); err == nil || !strings.Contains(err.Error(), "The ID is right") {
		t.Errorf("with its first segment lost too, the error is %v", err)
	}
}

// The forger files a segment that follows the other cluster's log under this one, and removes an earlier one to end the replay there.
func TestATracedForebearsTrueArchiveDoesNotPassByItself(t *testing.T) {
	s, authority := newSecureSite(t, 40)
	forebear := s.id
	s.die(0, 1, 2, 3, 4)
	salvage := s.fromArchive()
	end := salvage.State.Archived
	s.carryOn(salvage)
	s.append(10)
	s.removeObjects(func(name string) bool { return isStateOf(name, s.id) })
	if unsigned := s.unsigned(s.fromArchive(), authority); unsigned != nil {
		t.Fatalf("the true archive has %q", unsigned)
	}
	s.removeObjects(isState)
	s.archive.Lose(store.ArchiveName(wire.History{{Cluster: forebear}}, end-2))
	if got := s.fromArchive(); got.State.Entries() == 0 || s.unsigned(got, authority) == nil {
		t.Errorf("%d entries of the other cluster are kept, and pass", got.State.Entries())
	}
}
