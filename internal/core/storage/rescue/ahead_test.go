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
	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// afterADeletion and afterAGiveUp leave a stopped cluster with no archive, and return the first index beyond what no replay can pass.
func afterADeletion(t *testing.T) (*site, wire.Index) {
	s := newSite(t, nil, 0)
	s.adjust = func(config *replica.Config) {
		config.DeleteOld = s.archive == nil
		config.RetainBytes = 20 * int64(config.Limits.SegmentBytes)
	}
	s.restartAll()
	s.append(160)
	first := s.Members[0].Status().FirstLocal
	if s.die(); first == 0 {
		t.Fatal("nothing was deleted")
	}
	return s, s.framesOf(0)[0].FirstIndex()
}

func afterAGiveUp(t *testing.T) (*site, wire.Index) {
	s := newSite(t, nil, 100)
	s.die(1, 2, 3, 4)
	lost := s.framesOf(0)[9]
	s.harm(0, lost)
	s.startDespiteDamage(s.fromSurvivor(0))
	s.giveUp(s.losses())
	s.die()
	return s, lost.EndIndex()
}

// archiveUpTo adds an archive that takes no segment from this one on, and returns the index at which its segments end.
func (s *site) archiveUpTo(end wire.Segment) (entries wire.Index) {
	s.archive = disk.NewArchive(1)
	s.archive.Before = func(operation disk.Operation) error {
		_, file, _ := strings.Cut(operation.Name, "/")
		if segment, isSegment := store.ParseSegmentName(file); isSegment && segment >= end {
			return disk.ErrDevice
		}
		return nil
	}
	s.start(0, 1, 2, 3, 4)
	must(s.T, s.Wait(time.Minute))
	s.die()
	s.archive.Before = nil
	for _, name := range s.archive.Names() {
		if _, file, _ := strings.Cut(name, "/"); strings.HasSuffix(file, ".segment") {
			segment, _ := store.ParseSegmentName(file)
			shelf, err := openShelf(s.archive, s.id, wire.History{{Cluster: s.id}}, usualWindow)
			must(s.T, err)
			if frames, err := shelf.readSegment(segment, nil, func(wire.Frame) bool { return true }); err == nil {
				entries = max(entries, frames[len(frames)-1].EndIndex())
			}
		}
	}
	return entries
}

func (s *site) requireEntries(from, to wire.Index) {
	s.Helper()
	until := to
	for _, rescue := range s.Members[1].State().Rescues {
		if until > rescue.Index {
			until = wire.Lift(rescue.Floor, until)
		}
	}
	for _, streams := range [][]string{nil, {"s"}} {
		batches, err := s.ReadWith(s.Members[1], wire.ReadRequest{Streams: streams, From: uint64(from), Until: until, Credit: 1 << 30})
		got := valuesOf(batches)
		if err != nil || !bytes.Equal(bytes.Join(got, nil), bytes.Join(s.values[from:to], nil)) {
			s.Fatalf("a read of %q from %d before %d gave %d entries and %v", streams, from, to, len(got), err)
		}
	}
}

// L63. The archive is added late, and every disk is lost while it works off its backlog.
func TestARestoreKeepsTheSegmentsThatOnlyAStateAheadOfThemCanReach(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) (*site, wire.Index){"deletion": afterADeletion, "give-up": afterAGiveUp} {
		for _, backlog := range []wire.Segment{0, 1, 9} {
			s, first := prepare(t)
			frames := s.framesOf(0)
			archived := s.archiveUpTo(frames[len(frames)-1].End().Segment() - backlog)
			s.die(0, 1, 2, 3, 4)
			salvage := s.fromArchive()
			if kept, _ := salvage.Kept(); kept != archived || salvage.Tail == nil || len(salvage.Damage) != 1 {
				t.Fatalf("after a %s, with a backlog of %d, %d of %d entries are kept: %q", name, backlog, kept, archived, salvage.Damage)
			}
			seed := s.seed(salvage)
			for i := range s.disks {
				must(t, s.plant(seed, i))
			}
			s.start(0, 1, 2, 3, 4)

			// The first append that was not kept is sent again. It must be saved anew or refused.
			resumed := wire.Index(len(s.values))
			result := s.write(lockstep.Append("named", wire.Sequence(archived+1), "other", []byte("again")))
			isSaved := result.Code == wire.OK && !result.Repeat && wire.Distance(0, result.Index) == resumed
			if !isSaved && (result.Code != wire.ClientRetired || resumed-archived < wire.MinKeep) {
				t.Fatalf("after a %s, with %d entries given up, sending one again gave %+v", name, resumed-archived, result)
			}
			s.requireEntries(first, archived)
			_, err := s.ReadWith(s.Members[1], wire.ReadRequest{From: uint64(first), Until: resumed + 1, Credit: 1 << 30})
			if isStopped := err != nil && strings.Contains(err.Error(), "given up"); isStopped != (resumed > archived) {
				t.Errorf("with %d entries given up, a read across them gave %v", resumed-archived, err)
			}

			// The new cluster needs no more help, and can be restored in its turn.
			s.Members = s.Members[:4]
			s.disks[4].Wipe()
			s.start(4)
			for range 3 * entriesPerSegment {
				s.write(lockstep.Append("", 0, "other", []byte("later")))
			}
			must(t, s.Wait(time.Minute))
			for _, m := range s.Members {
				if got := m.Status(); got.Standing != wire.Proven || got.MissingBytes != 0 || got.Archived != got.Commit.Segment() {
					t.Fatalf("after a %s, with a backlog of %d: %+v", name, backlog, got)
				}
			}
			s.requireEntries(first, archived)
			if again := s.fromArchive(); countOf(again) <= int(resumed) || again.Damage != nil {
				t.Errorf("a second restore keeps %d entries, and the first had %d: %q", again.State.Entries(), resumed, again.Damage)
			}
		}
	}
}

func TestASurvivorWithSomeOfTheTailIsNotFoundedOver(t *testing.T) {
	s, _ := afterADeletion(t)
	stale := s.disks[0].Image()
	frames := s.framesOf(0)
	s.archiveUpTo(frames[len(frames)-1].End().Segment() - 5)
	s.disks[0].RollBack(stale) // It ends before the state does.
	if err := s.plant(s.seed(s.fromArchive()), 0); err == nil || !strings.Contains(err.Error(), "the seed gives up all from") {
		t.Errorf("founding the survivor gave %v", err)
	}
}

// No frame in the archive records the hash of such a state, so it needs a signature.
func TestAStateThatIsAheadIsTakenOnTheArchivesWord(t *testing.T) {
	s, _ := afterADeletion(t)
	frames := s.framesOf(0)
	s.archiveUpTo(frames[len(frames)-1].End().Segment() - 5)
	salvage := s.fromArchive()
	must(t, salvage.CheckSignatures(func([]byte, []byte, []wire.ClusterID) error { return nil }))
	name, _, _ := strings.Cut(salvage.Unsigned[0], ":")
	if _, err := state.Decode(s.archive.Stored(name, 0, math.MaxInt)); err != nil {
		t.Errorf("the state is not among the unsigned objects: %q", salvage.Unsigned)
	}
}

// L63. One replica is down while the others write on and are given an archive, and only its disk survives.
func TestAForcedRestartSaysSoIfARestoreKeepsMore(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) (*site, wire.Index){"deletion": afterADeletion, "give-up": afterAGiveUp} {
		for _, lag := range []int{0, 24} {
			s, _ := prepare(t)
			s.start(0, 1, 2, 3, 4)
			must(t, s.Wait(10*time.Second)) // The others fill in.
			s.die()
			lagging := s.disks[0]
			s.disks[0] = disk.New(9)
			s.start(1, 2, 3, 4)
			s.append(lag)
			s.die()
			frames := s.framesOf(1)
			s.archiveUpTo(frames[len(frames)-1].End().Segment() - 1)
			s.disks[0] = lagging
			restored, _ := s.fromArchive().Kept()
			forced := s.fromSurvivor(0)
			if forced.State.Entries() < restored || len(forced.Damage) > 0 {
				t.Errorf("after a %s, with a lag of %d, %d entries are kept, and a restore keeps %d: %q",
					name, lag, forced.State.Entries(), restored, forced.Damage)
			}
			if lag == 0 {
				continue
			}
			for _, file := range []string{"checkpoint-0", "checkpoint-1"} { // No state is left to replay the archive from.
				if lagging.Size(file) > 10 {
					lagging.FlipBit(file, 10, 0)
				}
			}
			forced = s.fromSurvivor(0)
			if forced.State.Entries() >= restored || !strings.Contains(strings.Join(forced.Damage, " "), "tideline restore") {
				t.Errorf("after a %s, with no checkpoint, %d entries are kept, and a restore keeps %d: %q",
					name, forced.State.Entries(), restored, forced.Damage)
			}
		}
	}
}

// withDamagedStates gives a log that no replay can pass an archive, and damages every state there.
func withDamagedStates(t *testing.T, prepare func(*testing.T) (*site, wire.Index), copiesToo bool) (s *site, archived wire.Index, states []string) {
	s, _ = prepare(t)
	archived = s.archiveUpTo(math.MaxUint32)
	s.die(0, 1, 2, 3, 4)
	for _, name := range s.archive.Names() {
		if isStateOf(name, s.id) {
			s.archive.FlipBit(name, 50, 0)
			states = append(states, name)
		} else if copiesToo && strings.Contains(name, store.StateSuffix) {
			s.archive.FlipBit(name, 50, 0)
		}
	}
	return s, archived, states
}

// L66.
func TestAStateThatNoReplayReachesHasASecondCopy(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) (*site, wire.Index){"deletion": afterADeletion, "give-up": afterAGiveUp} {
		s, archived, _ := withDamagedStates(t, prepare, false)
		salvage, err := FromArchive(s.archive, s.id)
		if err != nil {
			t.Errorf("after a %s: %v", name, err)
		} else if kept, _ := salvage.Kept(); kept != archived {
			t.Errorf("after a %s, %d of %d entries are kept: %q", name, kept, archived, salvage.Damage)
		}
	}
}

func TestARestoreNamesTheDamagedStateThatItNeeds(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T) (*site, wire.Index){"deletion": afterADeletion, "give-up": afterAGiveUp} {
		s, _, states := withDamagedStates(t, prepare, true)
		salvage, err := FromArchive(s.archive, s.id)
		said := fmt.Sprint(err)
		if err == nil {
			said = strings.Join(salvage.Damage, " ")
		}
		if !strings.Contains(said, states[len(states)-1]) || !strings.Contains(said, "cannot be kept") {
			t.Errorf("after a %s, with %v damaged, a restore says: %s", name, states, said)
		}
	}
}

// Every state and copy is harmed while the log is quiet, and every disk is lost a little over a minute later.
func TestARestoreAfterADeletionSurvivesDamagedStates(t *testing.T) {
	for name, harm := range map[string]func(*disk.Archive, string){
		"damaged": func(archive *disk.Archive, object string) { archive.FlipBit(object, 50, 0) },
		"lost":    (*disk.Archive).Lose,
	} {
		s, _ := afterADeletion(t)
		archived := s.archiveUpTo(math.MaxUint32)
		s.start(0, 1, 2, 3, 4)
		must(t, s.Wait(5*time.Second))
		for _, object := range s.archive.Names() {
			if strings.Contains(object, store.StateSuffix) {
				harm(s.archive, object)
			}
		}
		must(t, s.Wait(65*time.Second))
		s.die(0, 1, 2, 3, 4)
		if kept, _ := s.fromArchive().Kept(); kept < archived {
			t.Errorf("with the states %s, %d of %d entries are kept", name, kept, archived)
		}
	}
}

func TestAStatesCopyIsFoundThoughItsPlainNameIsLost(t *testing.T) {
	s, archived, states := withDamagedStates(t, afterADeletion, false)
	for _, name := range states {
		s.archive.Lose(name)
	}
	if kept, _ := s.fromArchive().Kept(); kept != archived {
		t.Errorf("%d of %d entries are kept", kept, archived)
	}
}

// H70.
func TestARestoreFromAStateThatIsAheadEndsAtADamagedBlockList(t *testing.T) {
	s, _ := afterADeletion(t)
	frames := s.framesOf(0)
	end := frames[len(frames)-1].End().Segment() - 2
	s.archiveUpTo(end)
	list := store.HashesName(wire.History{{Cluster: s.id}}, hashtree.Above(end-1, 0))
	s.archive.FlipBit(list, 10, 0)
	calls := 0
	s.archive.Before = func(disk.Operation) error {
		if calls++; calls > 10_000 {
			t.Fatal("the restore goes round in circles")
		}
		return nil
	}
	salvage := s.fromArchive()
	if _, kept := salvage.Kept(); kept != (end-1).Start() || !strings.Contains(strings.Join(salvage.Damage, " "), list) {
		t.Errorf("with %s damaged, the log is kept to %v: %q", list, kept, salvage.Damage)
	}
	if !slices.Contains(salvage.OutOfReach, end-1) {
		t.Errorf("segment %d is given up, and only %v are listed", end-1, salvage.OutOfReach)
	}
}

func TestAStateThatCannotBeReadIsTakenFromItsCopy(t *testing.T) {
	s, archived, states := withDamagedStates(t, afterADeletion, false)
	for _, name := range states {
		s.archive.Spoil(name, 50)
	}
	salvage, err := FromArchive(s.archive, s.id)
	if err != nil {
		t.Fatal(err)
	}
	if kept, _ := salvage.Kept(); kept != archived {
		t.Errorf("%d of %d entries are kept: %q", kept, archived, salvage.Damage)
	}
}
