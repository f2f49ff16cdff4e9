package rescue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestARestoreReportsNoDamageInASegmentThatWasGivenUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, disk.NewArchive(1), 100)
	const lost wire.Segment = 2
	s.die(0, 1, 2, 3, 4)
	s.archive.Lose(s.objectOf(lost))
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.startDespiteDamage(s.fromArchive())
	s.giveUp(s.losses())
	s.append(80) // So that the archive gets a later state.
	s.die(0, 1, 2, 3, 4)
	salvage := s.fromArchive()
	if want := (wire.Spans{{From: lost.Start(), To: (lost + 1).Start()}}); !slices.Equal(salvage.State.GivenUp, want) {
		t.Fatalf("the restored log has given up %v, and not %v", salvage.State.GivenUp, want)
	}
	if len(salvage.Damage) > 0 {
		t.Errorf("nothing more is lost, and the damage is %q", salvage.Damage)
	}
}

// Stream b has every third entry. It loses blocks of its index, and stream a loses entry 8.
func TestAfterAnErasurePastALossNoReadFailsThatLostNothing(t *testing.T) {
	s := newErasingSite(t, 2)
	for i := range 24 {
		s.write(lockstep.Append("", 0, []string{"b", "a", "a"}[i%3], valueAt(i)))
		s.values = append(s.values, valueAt(i))
	}
	must(t, s.Wait(2*time.Second))
	s.die(1, 2, 3, 4)
	_, err := Inspect(s.disks[0], func(frame wire.Frame, _ bool) error {
		isLost := frame.FirstIndex() == 8 && frame.Entries() == 1
		err := frame.Commands(func(command wire.Command) {
			block, isBlock := command.(*wire.IndexBlock)
			isLost = isLost || isBlock && block.Stream == "b" && frame.Entries() == 0 && frame.FirstIndex() < 21
		})
		if isLost {
			s.harm(0, frame)
		}
		return err
	})
	must(t, err)
	s.giveUpWhatIsLost()
	read := func(from uint64, want int) error {
		batches, err := s.ReadWith(s.Members[1], wire.ReadRequest{Streams: []string{"b"}, From: from, Credit: 1 << 20})
		if err == nil && len(batches) != want {
			t.Fatalf("a read from index %d gave %d entries, and not %d", from, len(batches), want)
		}
		return err
	}
	must(t, read(0, 8))
	if !s.erases(nil, "b", 2, 3) { // Index 6.
		t.Fatal("the erasure does not end")
	}
	s.restartAll() // Which forgets what that read rebuilt.
	must(t, read(9, 5))
	if err := read(7, 5); err != nil {
		t.Errorf("the stream has all of its entries from index 7 on, and a read from there gave: %v", err)
	}
}

// The twin is the cluster after every machine was reverted with its memory. It cannot reach the archive, and one disk survives it.
// The cluster that is forced from that disk archives one segment, just before one of the other side's, and dies.
func TestARestoreKeepsTheSoundSegmentBeforeOverruledFrames(t *testing.T) {
	t.Parallel()
	s, twin := newSite(t, disk.NewArchive(1), 20), newSite(t, disk.NewArchive(1), 20)
	s.secure() // A real node signs its uploads even without security.
	twin.signer = s.signer
	twin.restartAll()
	sound, dead := s.Members[0].Status().Commit.Segment(), s.id
	name, overruled := s.objectOf(sound), s.objectOf(sound+1)
	s.append(2 * entriesPerSegment)
	s.archive = s.without(sound, sound+1) // That upload never ended.
	twin.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	for twin.Members[0].Status().Commit <= (sound + 1).Start() {
		twin.write(lockstep.Append("", 0, "s", []byte("after the revert")))
	}
	s.die(0, 1, 2, 3, 4)
	s.disks[0] = twin.disks[0]
	wreck := s.wreck(dead, 0)
	wreck.Archive = nil
	salvage, err := FromSurvivors(wreck)
	must(t, err)
	seed := s.seed(salvage)
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	must(t, s.Wait(5*time.Second))
	s.die(0, 1, 2, 3, 4)
	s.removeObjects(func(name string) bool { return strings.HasPrefix(name, s.id.String()) }) // Nor did those of its own folder.
	if names := s.archive.Names(); !slices.Contains(names, name) || !slices.Contains(names, overruled) {
		t.Fatalf("the archive has %q", names)
	}
	s.id = dead
	beside := s.fromArchive()
	if len(beside.Damage) == 0 || !slices.ContainsFunc(beside.roots.objects(), func(o hashed) bool { return o.name == name }) {
		t.Errorf("the damage is %q, and only these must be signed: %v", beside.Damage, beside.roots.objects())
	}
	s.archive.Lose(overruled)
	if without := s.fromArchive(); beside.State.Entries() < without.State.Entries() {
		t.Errorf("a restore keeps %d entries, and %d once the overruled segment is moved away: %q",
			beside.State.Entries(), without.State.Entries(), beside.Damage)
	}
}

// The restore gives up all from a hole on, and so the whole segment beyond it.
func TestAClusterArchivesThoughASegmentThatItGaveUpIsInTheWay(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "L36")
	s, _ := afterADeletion(t)
	frames := s.framesOf(0)
	end := frames[len(frames)-1].End().Segment() - 1
	s.archive = disk.NewArchive(1)
	s.archive.Before = func(operation disk.Operation) error {
		if strings.HasSuffix(operation.Name, ".segment") && operation.Name >= s.objectOf(end) {
			return disk.ErrDevice
		}
		return nil
	}
	s.start(0, 1, 2, 3, 4)
	must(t, s.Wait(20*time.Second))
	s.archive.Before = nil
	s.archive.Lose(s.objectOf(end - 2))
	inTheWay := s.objectOf(end - 1)
	s.restore()
	must(t, s.Wait(10*time.Second))
	for _, m := range s.Members {
		if got := m.Status(); got.Archived < got.Commit.Segment() && strings.Contains(got.Archive.Stall, inTheWay) {
			bug.Errorf("%s", got.Archive.Stall)
			break
		}
	}
}
