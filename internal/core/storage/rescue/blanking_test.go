package rescue

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

const blankedEntry = 9

// newBlankingSite has asked for an erasure that will be blanked. Replica 1 keeps the whole log, and the image is of its disk before that.
func newBlankingSite(t *testing.T) (s *site, before disk.Image) {
	t.Parallel()
	s = newSiteWith(t, disk.NewArchive(1), 40, func(config *replica.Config) {
		config.Limits.BlankedSegments, config.Limits.UncommittedBytes = replica.DefaultLimits().BlankedSegments, 64<<10
		config.Timing.CleanPause, config.Timing.PurgeWait, config.Timing.LateUpload = time.Second, time.Second, 0
		if config.Node == 1 {
			config.RetainBytes = 0
		}
	})
	before = s.disks[0].Image()
	s.write(&wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: blankedEntry, Until: blankedEntry + 1}}})
	return s, before
}

func (s *site) blankUntil(stage wire.BlankingStage) {
	s.Helper()
	must(s.T, s.Until(func() bool {
		round := s.Members[0].State().Cleaning.Erasures.Blanking
		return round.Begun == 1 && round.Stage == stage
	}))
}

// endsTheErasure requires that a successor has every other entry, and that the erased one leaves its disks and the archive.
func (s *site) endsTheErasure(salvage *Salvage) {
	s.Helper()
	if len(salvage.Damage) > 0 || countOf(salvage) != len(s.values) {
		s.Fatalf("the rescue keeps %d entries of %d: %q", countOf(salvage), len(s.values), salvage.Damage)
	}
	seed, erased := s.seed(salvage), s.values[blankedEntry]
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	for _, m := range s.Members {
		must(s.T, s.Until(func() bool {
			status := m.Status()
			return status.MissingBytes == 0 && min(status.Erasures.Erased, status.Erasures.Wiped) == 1
		}))
		batches, err := s.ReadWith(m, wire.ReadRequest{Streams: []string{"s"}, Origin: wire.FromOldest, Linearizable: true, Credit: 1 << 20})
		must(s.T, err)
		if got := valuesOf(batches); !slices.EqualFunc(got, slices.Delete(slices.Clone(s.values), blankedEntry, blankedEntry+1), bytes.Equal) {
			s.Fatalf("replica %d has %q", m.Status().Node, got)
		}
	}
	for _, name := range s.archive.Names() {
		if bytes.Contains(s.archive.Stored(name, 0, math.MaxInt), erased) {
			s.Errorf("the archive's %s has the erased entry", name)
		}
	}
	for i, d := range s.disks {
		for _, name := range d.Names() {
			if bytes.Contains(d.Durable(name, 0, int(d.Size(name))), erased) {
				s.Errorf("%s of replica %d has the erased entry", name, i+1)
			}
		}
	}
}

func TestARescueAtAnyStageOfBlankingKeepsEveryOtherEntry(t *testing.T) {
	t.Parallel()
	loseObject := func(s *site) {
		s.archive.Lose(store.ArchiveName(s.Members[0].State().History, s.Members[0].State().Hashes.Amendments[0].Segment))
	}
	for _, stage := range []wire.BlankingStage{wire.BlankingAmended, wire.BlankingRewrites, wire.BlankingDone} {
		for _, row := range []struct {
			name                      string
			isRestore, isOld, isHoled bool
		}{
			{name: "a restore", isRestore: true},
			{name: "a survivor"},
			{name: "an old survivor", isOld: true},
			{name: "a survivor and a lost object", isHoled: true},
			{name: "an old survivor and a lost object", isOld: true, isHoled: true},
		} {
			t.Run(fmt.Sprint("stage ", stage, ", ", row.name), func(t *testing.T) {
				s, before := newBlankingSite(t)
				if s.blankUntil(stage); stage == wire.BlankingAmended {
					must(t, s.Until(func() bool {
						return slices.ContainsFunc(s.archive.Names(), func(name string) bool { return strings.HasSuffix(name, ".blanked") })
					}))
				}
				if row.isHoled {
					loseObject(s)
				}
				if s.die(1, 2, 3, 4); row.isOld {
					s.disks[0].RollBack(before)
				}
				if row.isRestore {
					s.die(0)
					s.endsTheErasure(s.fromArchive())
				} else {
					s.endsTheErasure(s.fromSurvivor(0))
				}
			})
		}
	}
}
