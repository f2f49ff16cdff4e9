package rescue

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/sim/disk"
)

// foundAgain is another log under the same cluster ID. It starts at another moment, and so draws another first term.
func foundAgain(t *testing.T, first *site, after time.Duration, entries int) *site {
	s := &site{T: t, id: first.id}
	must(t, s.Wait(after))
	for i, member := range members {
		s.disks = append(s.disks, disk.New(uint64(i)))
		must(t, replica.Found(s.disks[i], s.id, member.ID, members))
	}
	s.start(0, 1, 2, 3, 4)
	s.append(entries)
	return s
}

// The archive was out of reach when the second was founded, and has the longer log.
func TestAForcedRestartDoesNotTakeAnotherFoundingsArchive(t *testing.T) {
	first := newSite(t, disk.NewArchive(1), 40)
	second := foundAgain(t, first, time.Millisecond, 3)
	second.die()
	second.archive = first.archive
	salvage := second.fromSurvivor(0)
	if kept := salvage.State.Entries(); kept != 3 || len(salvage.Damage) == 0 {
		t.Errorf("%d entries are kept from %s, with damage %q", kept, salvage.Source, salvage.Damage)
	}
}

func TestSurvivorsOfTwoFoundingsAreKeptApart(t *testing.T) {
	first := newSite(t, nil, 3)
	second := foundAgain(t, first, time.Millisecond, 3)
	first.die()
	second.die()
	if _, err := FromSurvivors(Wreck{Cluster: first.id, Disks: []store.Disk{first.disks[0], second.disks[1]}}); !errors.Is(err, ErrOtherFounding) {
		t.Errorf("piecing them together gave: %v", err)
	}
	seeds := map[*site]*Seed{second: first.fromSurvivor(0).Seed(7, members), first: second.fromSurvivor(0).Seed(7, members)}
	for other, seed := range seeds {
		if err := other.plant(seed, 1); !errors.Is(err, ErrOtherFounding) {
			t.Errorf("planting over the other log gave: %v", err)
		}
	}
}

// Its manifest still says where the checkpoint was, and that was committed.
func TestASurvivorWithADamagedCheckpointTakesNoOtherFoundingsArchive(t *testing.T) {
	first := newSite(t, disk.NewArchive(1), 80)
	second := foundAgain(t, first, time.Millisecond, 30)
	second.die()
	second.archive = first.archive
	for _, name := range second.disks[0].Names() {
		if strings.HasPrefix(name, "checkpoint") && second.disks[0].Size(name) > 0 {
			second.disks[0].FlipBit(name, 1, 0)
		}
	}
	salvage := second.fromSurvivor(0)
	if kept := salvage.State.Entries(); kept > 30 || len(salvage.Damage) == 0 {
		t.Errorf("%d entries are kept from %s, with damage %q", kept, salvage.Source, salvage.Damage)
	}
}

// Each rescue reads an archive that holds all its forebears, and plants over survivors of different ages.
func TestAClusterThatWasRescuedBeforeIsOneFounding(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	for _, entries := range []int{0, 20, 1} {
		s.Members = s.Members[:4]
		s.append(entries)
		s.die()
		salvage, err := FromSurvivors(Wreck{Cluster: s.id, Disks: []store.Disk{s.disks[4], s.disks[0]}, Archive: s.archive})
		must(t, err)
		if len(salvage.Damage) > 0 || countOf(salvage) != len(s.values) {
			t.Fatalf("%d of %d entries are kept, with damage %q", salvage.State.Entries(), len(s.values), salvage.Damage)
		}
		s.carryOn(salvage)
	}
}
