package rescue

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func TestAForcedRestartReplaysTheArchiveFromItsSurvivorsState(t *testing.T) {
	t.Parallel()
	s := newSite(t, disk.NewArchive(1), 100)
	s.Members = s.Members[1:]
	must(t, s.Wait(5*time.Second))
	s.append(40)
	s.die(1, 2, 3, 4)
	first := s.archive.Stored(s.objectOf(0), 0, 1<<30)
	s.archive.Lose(s.objectOf(0)) // As retention would. So no replay can begin at the start.
	want := s.fromSurvivor(0).State.Entries()
	s.archive = s.copyArchive(2, func(name string) bool { return !strings.Contains(name, store.StateSuffix) })
	salvage := s.fromSurvivor(0)
	if kept := salvage.State.Entries(); kept < want {
		t.Errorf("the survivor and the archive hold %d entries between them, and %d are kept", want, kept)
	}
	must(t, s.archive.Put(s.objectOf(0), first))
	s.carryOn(salvage)
}

// Retention has taken the start of the log, so the frames alone give no state.
func TestALoneSurvivorsSpareCheckpointStandsIn(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil, 0)
	s.Members, s.adjust = nil, func(c *replica.Config) { c.RetainBytes, c.DeleteOld = 20*int64(c.Limits.SegmentBytes), true }
	s.start(0, 1, 2, 3, 4)
	s.append(200)
	s.die(1, 2, 3, 4)
	survey, err := store.TakeSurvey(s.disks[0])
	must(t, err)
	if survey.Manifest.First == 0 {
		t.Fatal("the log still starts at 0")
	}
	s.disks[0].FlipBit(fmt.Sprint("checkpoint-", survey.Manifest.Checkpoint.File), 10, 0)
	salvage := s.fromSurvivor(0)
	if kept := salvage.State.Entries(); kept != 200 || len(salvage.Damage) > 0 {
		t.Fatalf("%d of 200 entries are kept, with the damage %q", kept, salvage.Damage)
	}
	seed := s.seed(salvage)
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	s.append(1)
	batches, err := s.ReadWith(s.Members[4], wire.ReadRequest{From: 170, Credit: 1 << 20})
	must(t, err)
	if got := valuesOf(batches); !slices.EqualFunc(got, s.values[170:], bytes.Equal) {
		t.Errorf("a new replica has %q", got)
	}
}
