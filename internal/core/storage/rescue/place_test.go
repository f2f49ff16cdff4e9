package rescue

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/sim/disk"
)

// diedWithItsArchive is a dead cluster whose disks still have all of the log, and that archive.
func diedWithItsArchive(t *testing.T) (*site, *disk.Archive) {
	s := newSite(t, disk.NewArchive(1), 2*entriesPerSegment)
	s.die()
	return s, s.archive
}

func (s *site) forceInto(place *disk.Archive, despiteDamage bool) (*Salvage, error) {
	s.archive = place
	wreck := s.wreck(s.id, 0)
	wreck.RefillArchive = despiteDamage
	return FromSurvivors(wreck)
}

func TestAForcedRestartUploadsNothingBeneathAMountPoint(t *testing.T) {
	s, own := diedWithItsArchive(t)
	sound := s.fromSurvivor(0)
	for _, strays := range [][]string{nil, {s.objectOf(0)}, {s.objectOf(sound.State.Archived - 1)}} {
		for _, despiteDamage := range []bool{false, true} {
			beneath := disk.NewBareArchive(2)
			for _, name := range strays {
				must(t, beneath.Put(name, own.Stored(name, 0, 1<<30)))
			}
			if _, err := s.forceInto(beneath, despiteDamage); !errors.Is(err, store.ErrOtherArchive) {
				t.Errorf("beside %q, despite damage: %t, it gave %v", strays, despiteDamage, err)
			}
			if err := sound.Record(beneath, 77, 1); !errors.Is(err, store.ErrOtherArchive) {
				t.Errorf("after an unmount, the record beside %q gave %v", strays, err)
			}
			if !slices.Equal(beneath.Names(), strays) {
				t.Errorf("beneath the mount point lie %q", beneath.Names())
			}
		}
	}
}

func TestALostArchiveIsReplacedByAMarkedPlaceAndReported(t *testing.T) {
	for what, marker := range map[string]uint64{"emptied": 1, "new": 2} {
		s, _ := diedWithItsArchive(t)
		place := disk.NewArchive(marker)
		force := func(despiteDamage bool) *Salvage {
			salvage, err := s.forceInto(place, despiteDamage)
			if must(t, err); !strings.Contains(strings.Join(salvage.Damage, " "), "may hold more than is kept") {
				t.Errorf("in the %s archive, despite damage: %t, it reports %q", what, despiteDamage, salvage.Damage)
			}
			return salvage
		}
		if force(false); len(place.Names()) > 1 {
			t.Errorf("unasked, it wrote %q in the %s archive", place.Names(), what)
		}
		salvage := force(true)
		if salvage.PutBack == 0 {
			t.Errorf("nothing was put back in the %s archive", what)
		}
		if what == "new" {
			salvage = force(false) // Its own uploads do not make it the log's archive.
		}
		s.carryOn(salvage)
	}
}
