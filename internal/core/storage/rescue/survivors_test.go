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

// framesOf lists the frames that hold entries.
func (s *site) framesOf(i int) (frames []wire.Frame) {
	_, err := Inspect(s.disks[i], func(frame wire.Frame, _ bool) error {
		if frame.Entries() > 0 {
			frames = append(frames, frame)
		}
		return nil
	})
	must(s.T, err)
	return frames
}

func (s *site) harm(i int, frame wire.Frame) {
	s.disks[i].FlipBit(store.SegmentName(frame.Start().Segment()), frame.Address().Within()+wire.FrameHeaderBytes, 0)
}

// restart is what a supervisor does to a survivor before the operator comes.
func (s *site) restart(i int) {
	_, err := store.Recover(s.disks[i], store.Owner{Cluster: s.id, Node: members[i].ID}, 99, new(notice.Board))
	must(s.T, err)
}

// forEachDamage harms a frame of survivor 0, at several distances from the end of its log. Survivor 1 lacks the last six.
func forEachDamage(t *testing.T, newArchive func() *disk.Archive, test func(s *site, lost wire.Frame)) {
	for _, at := range []int{0, 3, 5, 6, 8, 34} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprint(at, restarted), func(t *testing.T) {
				s := staggered(t, newArchive(), 6)
				frames := s.framesOf(0)
				lost := frames[max(0, len(frames)-2-at)]
				if s.harm(0, lost); restarted {
					s.restart(0)
				}
				test(s, lost)
			})
		}
	}
}

func noArchive() *disk.Archive { return nil }

func TestNoDamageCostsAWholeEntryInSilence(t *testing.T) {
	stranded := 0
	forEachDamage(t, noArchive, func(s *site, lost wire.Frame) {
		heedless := s.fromSurvivor(0)
		if heedless.Damage == nil {
			s.Fatalf("entry %d is damaged, and nothing is said", lost.FirstIndex())
		}
		if countOf(heedless) == len(s.values) {
			return // It lies before the checkpoint, so it is a gap, and all that follows is kept.
		}
		stranded++
		if err := s.plant(heedless.Seed(99, members), 0); !errors.Is(err, ErrStranded) {
			s.Fatalf("planting over the stranded entries gave %v", err)
		}
		wreck, next := s.wreck(s.id, 0), lost.EndIndex()
		wreck.SetAside = func(frame wire.Frame) {
			if frame.FirstIndex() == next {
				next = frame.EndIndex()
			}
		}
		salvage, err := FromSurvivors(wreck)
		must(s.T, err)
		if salvage.State.Entries() != lost.FirstIndex() || int(next) != len(s.values) ||
			salvage.Stranded != int(next-lost.EndIndex()) {
			s.Fatalf("%d are kept and %d stranded, up to %d", salvage.State.Entries(), salvage.Stranded, next)
		}
		s.die(1)
		s.carryOn(salvage)
	})
	if stranded == 0 {
		t.Error("no damage lay after the checkpoint")
	}
}

func TestAnotherSurvivorOrTheArchiveMendsDamage(t *testing.T) {
	keepsAll := func(s *site, salvage *Salvage) {
		if countOf(salvage) != len(s.values) || salvage.Damage != nil {
			s.Fatalf("%d of %d entries are kept: %q", salvage.State.Entries(), len(s.values), salvage.Damage)
		}
		s.carryOn(salvage)
	}
	forEachDamage(t, noArchive, func(s *site, lost wire.Frame) {
		if lost.FirstIndex() >= 30 {
			return
		}
		if err := s.plant(s.fromSurvivor(1).Seed(99, members), 0); err == nil {
			s.Fatal("the seed of the worse survivor was planted over the better, which damage made look short")
		}
		keepsAll(s, s.fromSurvivor(1, 0))
	})
	forEachDamage(t, func() *disk.Archive { return disk.NewArchive(1) }, func(s *site, lost wire.Frame) {
		if lost.Start().Segment() < s.fromArchive().State.Archived {
			s.die(1)
			keepsAll(s, s.fromSurvivor(0))
		}
	})
}

func TestALogWithoutItsCheckpointIsReplayed(t *testing.T) {
	for _, archive := range []*disk.Archive{disk.NewArchive(1), nil} {
		for _, restarted := range []bool{false, true} {
			s := newSite(t, archive, 50)
			s.die(1, 2, 3, 4)
			s.disks[0].FlipBit("checkpoint-0", 10, 0)
			if s.disks[0].FlipBit("checkpoint-1", 10, 0); restarted {
				s.restart(0)
			}
			salvage := s.fromSurvivor(0)
			if salvage.State.Entries() != 50 || salvage.Damage != nil {
				t.Fatalf("%d entries are kept: %q", salvage.State.Entries(), salvage.Damage)
			}
			if s.carryOn(salvage); archive != nil {
				archive = disk.NewArchive(1)
			}
		}
	}
}

func TestSegmentsWithoutAManifestAreNotWrittenOver(t *testing.T) {
	s := staggered(t, nil, 6)
	must(t, s.disks[0].Remove("manifest"))
	if err := s.plant(s.fromSurvivor(1).Seed(99, members), 0); err == nil || !strings.Contains(err.Error(), "no manifest") {
		t.Errorf("planting gave %v", err)
	}
}

// The survivor's entries are all of one term. The kept log has a later term, but got it from an unconfirmed election
// and never saw them.
func TestALaterTermDoesNotOverruleEntriesAfterAnUnconfirmedElection(t *testing.T) {
	s := newSite(t, nil, 10)
	s.die()
	frames := s.framesOf(0)
	lost := frames[len(frames)-4]
	s.harm(0, lost)
	log := s.fromSurvivor(0).State
	if log.Entries() != lost.FirstIndex() {
		t.Fatalf("the damage lies before the checkpoint: %d entries are kept", log.Entries())
	}
	header := wire.FrameHeader{Cluster: s.id, Term: log.LogID.Term + 5, After: log.LogID, FirstIndex: log.Entries()}
	log.Apply(wire.SealFrame(header, []wire.Command{&wire.Unconfirmed{Voters: []wire.NodeID{3, 4, 5}}}), func(string) {})

	survivors, err := s.wreck(s.id, 0).survey()
	must(t, err)
	salvage := &Salvage{Cluster: s.id, State: log}
	must(t, salvage.findStranded(survivors, nil))
	if salvage.Stranded != 3 {
		t.Errorf("%d entries are stranded, not 3", salvage.Stranded)
	}
	if err := s.plant(salvage.Seed(99, members), 0); !errors.Is(err, ErrStranded) {
		t.Errorf("planting over them gave %v", err)
	}
}

// Two sides of a fork can each have elected a leader for one term, so the checkpoint's own mark may lie on both.
func TestASurvivorWithoutItsCheckpointKnowsWhereItsTermsBegan(t *testing.T) {
	s := newSite(t, nil, 3)
	deposed := int(s.Members[0].Status().Leader - 1)
	sound := (deposed + 1) % len(s.disks)
	s.Members = slices.Delete(s.Members, deposed, deposed+1)
	must(t, s.Wait(3*time.Second))
	s.append(50)
	s.die()
	first := s.framesOf(sound)[0]
	s.disks[sound].FlipBit("checkpoint-0", 10, 0)
	s.disks[sound].FlipBit("checkpoint-1", 10, 0)
	survey, err := store.TakeSurvey(s.disks[sound])
	must(t, err)
	from, err := newSurvivor(survey, s.disks[sound])
	must(t, err)
	if from.hasState() || from.CheckpointMark().Term <= first.Term() {
		t.Fatal("no earlier term lies beneath a lost checkpoint, so this tests nothing")
	}
	if !slices.ContainsFunc(from.earlier, func(mark wire.LogID) bool { return mark.Term == first.Term() }) {
		t.Errorf("it would compare only %v with a seed, and nothing of term %d", from.earlier, first.Term())
	}
}
