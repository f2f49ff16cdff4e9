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
)

// startDespiteDamage founds and starts the next cluster.
func (s *site) startDespiteDamage(salvage *Salvage) {
	s.trustsUnchecked = true // What the archive has lost cannot be compared.
	seed := s.seed(salvage)
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	s.append(1)
}

// losses is what no replica can find, once they have had time to look.
func (s *site) losses() wire.Spans {
	must(s.T, s.Wait(10*time.Second))
	shared := s.Members[0].Status().Unfound
	for _, m := range s.Members {
		shared = shared.Shared(m.Status().Unfound)
	}
	return shared
}

func (s *site) giveUp(spans wire.Spans) {
	for _, span := range slices.Concat(spans, spans) { // To repeat it does no harm.
		if result := s.write(&wire.GiveUpRequest{Span: span}); result.Code != wire.OK {
			s.Fatalf("giving up %v gave %+v", span, result)
		}
	}
}

// rebuilds requires that a replica with an empty disk counts again, and that all that is sealed is archived.
func (s *site) rebuilds() {
	s.Helper()
	s.Members = s.Members[:4]
	s.disks[4].Wipe()
	s.start(4)
	s.append(2 * entriesPerSegment)
	must(s.T, s.Wait(20*time.Second))
	for _, m := range s.Members {
		if got := m.Status(); got.Standing != wire.Proven || got.MissingBytes != 0 || got.Archived != got.Commit.Segment() {
			s.Fatalf("replica %d is %v, lacks %d bytes, and has archived %d of %d segments",
				got.Node, got.Standing, got.MissingBytes, got.Archived, got.Commit.Segment())
		}
	}
}

func TestAFrameThatIsGivenUpCostsOnlyItself(t *testing.T) {
	for _, lostFrames := range [][]int{{8}, {9}, {10}, {11}, {8, 10}, {8, 9, 10, 11, 12, 13, 14}} { // Each place in a segment.
		s := newSite(t, nil, 50)
		s.die(1, 2, 3, 4)
		frames := s.framesOf(0)
		for _, i := range lostFrames {
			s.harm(0, frames[i])
		}
		s.archive = disk.NewArchive(1)
		s.startDespiteDamage(s.fromSurvivor(0))
		whole := wire.Span{From: frames[20].Start(), To: frames[20].End()}
		if result := s.write(&wire.GiveUpRequest{Span: whole}); result.Code != wire.Unsafe {
			t.Errorf("giving up a frame that is there gave %+v", result)
		}
		for losses := s.losses(); len(losses) > 0; losses = s.losses() {
			s.giveUp(losses)
		}
		s.rebuilds()
		if _, err := s.Read(s.Members[4]); err == nil || !strings.Contains(err.Error(), "given up") {
			t.Errorf("a read across the loss gave %v", err)
		}
		for i, frame := range frames {
			name, at := store.ArchiveName(wire.History{{Cluster: frame.Cluster()}}, frame.Start().Segment()), frame.Address().Within()
			if i < 40 && bytes.Equal(s.archive.Stored(name, at, len(frame)), frame) == slices.Contains(lostFrames, i) {
				t.Errorf("with frames %v lost, the archive is wrong about frame %d", lostFrames, i)
			}
		}
		// Without the later states, a restore must start from the one that went up with the hole.
		s.archive = s.copyArchive(1, func(name string) bool {
			saved, err := state.Decode(s.archive.Stored(name, 0, math.MaxInt))
			return err != nil || saved.Archived <= frames[slices.Max(lostFrames)].Start().Segment()
		})
		if salvage := s.fromArchive(); len(s.values)-countOf(salvage) >= entriesPerSegment || salvage.Damage != nil {
			t.Errorf("a restore keeps %d of %d entries: %q", salvage.State.Entries(), len(s.values), salvage.Damage)
		}
	}
}

func TestRotInTheArchiveCanBeGivenUpButAnOutageCannot(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 100)
	s.die(0, 1, 2, 3, 4)
	s.archive.FlipBit(s.objectOf(2), wire.BlockBytes+50, 0)
	salvage := s.fromArchive()
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.archive.Before = func(operation disk.Operation) error {
		if strings.HasSuffix(operation.Name, ".segment") {
			return disk.ErrDevice
		}
		return nil
	}
	s.startDespiteDamage(salvage)
	if losses := s.losses(); losses != nil {
		t.Errorf("while the archive is down, %v is taken for lost", losses)
	}
	s.archive.Before = nil
	losses := s.losses()
	if len(losses) != 1 || losses[0].From.Segment() != 2 {
		t.Fatalf("%v is taken for lost", losses)
	}
	s.giveUp(losses)
	s.rebuilds()
}

// With no archive, a frame that is given up may have held the only way to the entries before it.
func TestAnIndexBlockThatIsGivenUpHidesNoEntry(t *testing.T) {
	s := newSite(t, nil, 100)
	s.die(1, 2, 3, 4)
	var intact []wire.Index
	blocks := 0
	var frames []wire.Frame
	_, err := Inspect(s.disks[0], func(frame wire.Frame, _ bool) error {
		frames = append(frames, frame)
		return nil
	})
	must(t, err)
	for _, frame := range frames[:45] {
		hasBlock := false
		must(t, frame.Commands(func(command wire.Command) {
			_, isBlock := command.(*wire.IndexBlock)
			hasBlock = hasBlock || isBlock
		}))
		if hasBlock {
			s.harm(0, frame)
			blocks++
		} else if frame.Entries() > 0 {
			intact = append(intact, frame.FirstIndex())
		}
	}
	s.startDespiteDamage(s.fromSurvivor(0))
	for losses := s.losses(); len(losses) > 0; losses = s.losses() {
		s.giveUp(losses)
	}
	if blocks < 4 {
		t.Fatalf("only %d frames had blocks", blocks)
	}
	for _, i := range intact {
		for _, streams := range [][]string{nil, {"s"}} {
			batches, err := s.ReadWith(s.Members[1], wire.ReadRequest{Streams: streams, From: uint64(i), Until: i + 1, Credit: 1})
			if got := valuesOf(batches); err != nil || len(got) != 1 || !bytes.Equal(got[0], s.values[i]) {
				t.Fatalf("a read of entry %d in %q gave %q and %v", i, streams, got, err)
			}
		}
	}
}

// The log records the hash of the whole segment, so what is left of it needs a hash of its own.
func TestASegmentThatWasArchivedAndThenPartlyGivenUpIsDropped(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.die()
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.start(0, 1, 2, 3, 4)
	s.append(100)
	s.die(1, 2, 3, 4)
	frames := s.framesOf(0)
	s.harm(0, frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start().Segment() == 2 })+1])
	s.archive.Lose(s.objectOf(2))
	s.adjust = nil
	s.startDespiteDamage(s.fromSurvivor(0))
	must(t, s.Wait(20*time.Second))
	s.giveUp(s.Members[0].Status().Unfound) // The others have dropped it.
	must(t, s.Wait(20*time.Second))
	if status := s.Members[0].Status(); status.MissingBytes > 0 {
		t.Errorf("the survivor still lacks %d bytes", status.MissingBytes)
	} else if status.FirstLocal <= 2 {
		t.Errorf("the survivor keeps the segments from %d", status.FirstLocal)
	}

	// The archive now has the only copy of the rest, and serves it.
	lost := frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start().Segment() == 2 })+1]
	for _, frame := range frames {
		if i := frame.FirstIndex(); frame.Start().Segment() == 2 && frame.Start() != lost.Start() && frame.Entries() > 0 {
			batches, err := s.ReadWith(s.Members[1], wire.ReadRequest{From: uint64(i), Until: i + 1, Credit: 1})
			if got := valuesOf(batches); err != nil || len(got) != 1 || !bytes.Equal(got[0], s.values[i]) {
				t.Errorf("a read of entry %d gave %q and %v", i, got, err)
			}
		}
	}
}

// Segment 2 lies beneath a finished page. With its object, its block list and that page all lost, only the log gives its old hash.
func TestAPartlyGivenUpSegmentWhoseHashesAreLostIsDropped(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.append(300)
	s.die(1, 2, 3, 4)
	frames := s.framesOf(0)
	s.harm(0, frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start().Segment() == 2 })+1])
	s.archive.Lose(s.objectOf(2))
	salvage := s.fromSurvivor(0)
	for level := range 2 {
		s.archive.Lose(store.HashesName(salvage.State.History, hashtree.Above(2, level)))
	}
	s.adjust = nil
	s.startDespiteDamage(salvage)
	must(t, s.Wait(20*time.Second))
	s.giveUp(s.Members[0].Status().Unfound)
	must(t, s.Wait(20*time.Second))
	if first := s.Members[0].Status().FirstLocal; first < hashtree.Fanout {
		t.Errorf("the survivor keeps the segments from %d", first)
	}

	s.die()
	s.startDespiteDamage(s.fromSurvivor(0))
	must(t, s.Wait(20*time.Second))
	if first := s.Members[0].Status().FirstLocal; first < hashtree.Fanout {
		t.Errorf("after a forced restart the survivor keeps the segments from %d", first)
	}
}

func (s *site) loseObjectsOf(first, last wire.Segment) {
	s.removeObjects(func(name string) bool {
		segment, isNumbered := store.NumberOf(name)
		return isNumbered && first <= segment && segment <= last
	})
}

// The run takes the page, some of its block lists, and the log's records of their hashes. A restored state has no recent pages.
func TestWholeSegmentsAreReadBeforeARunThatIsLostWithTheirPage(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 400)
	s.die(0, 1, 2, 3, 4)
	s.loseObjectsOf(62, 66)
	s.startDespiteDamage(s.fromArchive())
	s.requireEntries(0, 100)
}

func TestAForcedRestartStartsTheHashesAfreshIfEveryCopyOfAPageIsLost(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 400)
	first := s.id
	s.die(0, 1, 2, 3, 4)
	s.startDespiteDamage(s.fromArchive())
	s.die()
	s.loseObjectsOf(62, 66)
	s.archive.Lose(store.NumberedPrefix(first, 0) + "1" + store.HashesSuffix)
	s.startDespiteDamage(s.fromVouchedSurvivor(0))
	s.requireEntries(0, 100)
	must(t, s.Wait(20*time.Second))
	if kept := s.Members[0].Status().FirstLocal; kept < hashtree.Fanout {
		t.Errorf("after a forced restart the survivor keeps the segments from %d", kept)
	}
}

// H59. The archive is lost together with a majority, and the new cluster has none.
func TestWhatWentWithTheArchiveCanBeGivenUpWithoutOne(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 100)
	s.die(1, 2, 3, 4)
	s.archive = nil
	s.startDespiteDamage(s.fromSurvivor(0))
	for losses := s.losses(); len(losses) > 0; losses = s.losses() {
		s.giveUp(losses)
	}
	s.Members = s.Members[:4]
	s.disks[4].Wipe()
	s.start(4)
	must(t, s.Wait(20*time.Second))
	for _, m := range s.Members {
		if got := m.Status(); got.Standing != wire.Proven || got.MissingBytes != 0 {
			t.Errorf("replica %d is %v, and lacks %d bytes", got.Node, got.Standing, got.MissingBytes)
		}
	}
	s.requireEntries(wire.Index(len(s.values)-2*entriesPerSegment), wire.Index(len(s.values)))
}

func TestAReaderThatGoesOnWhereItIsToldMissesOnlyWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, nil, 50)
	s.die(1, 2, 3, 4)
	frames, want := s.framesOf(0), len(s.values)
	for _, i := range []int{9, 11, 22} {
		s.harm(0, frames[i])
		want -= frames[i].Entries()
	}
	s.giveUpWhatIsLost()
	for _, streams := range [][]string{nil, {"s"}} {
		got := 0
		for from := uint64(0); ; {
			batches, err := s.ReadWith(s.Members[4], wire.ReadRequest{Streams: streams, From: from, Until: 50, Credit: 1 << 30})
			if got += len(batches); err == nil {
				break
			}
			_, rest, _ := strings.Cut(err.Error(), "before index ")
			if _, unsaid := fmt.Sscan(rest, &from); unsaid != nil {
				t.Fatal(err)
			}
		}
		if got != want {
			t.Errorf("a read of %q got %d of the %d entries that are left", streams, got, want)
		}
	}
}
