package rescue

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

var lossSeeds = flag.Uint64("loss-seeds", 5, "how many sets of lost frames an erasure is tried with")

// fate is what became of one entry.
type fate struct {
	stream           string
	isLost, isErased bool
}

func valueAt(index int) []byte { return fmt.Appendf(nil, "<entry %d>", index) }

// loseSome appends to a few streams, and gives up a share of the frames, with whatever blocks of the index they hold.
func (s *site) loseSome(random *rand.Rand) (fates []fate) {
	const entries = 120
	for i := range entries {
		fates = append(fates, fate{stream: []string{"a", "a", "a", "b", "b", "c"}[random.IntN(6)]})
		s.write(lockstep.Append("", 0, fates[i].stream, valueAt(i)))
		s.values = append(s.values, valueAt(i))
	}
	must(s.T, s.Wait(2*time.Second))
	s.die(1, 2, 3, 4)
	_, err := Inspect(s.disks[0], func(frame wire.Frame, _ bool) error {
		if frame.EndIndex() < entries*2/3 && frame.Start() > 0 && random.IntN(5) == 0 {
			s.harm(0, frame)
			for i := frame.FirstIndex(); i < frame.EndIndex(); i++ {
				fates[i].isLost = true
			}
		}
		return nil
	})
	if must(s.T, err); random.IntN(2) == 0 {
		s.archive = disk.NewArchive(1)
	}
	s.giveUpWhatIsLost()
	return fates
}

func (s *site) giveUpWhatIsLost() {
	s.trustsUnchecked = true
	seed := s.seed(s.fromSurvivor(0))
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	for losses := s.losses(); len(losses) > 0; losses = s.losses() {
		s.giveUp(losses)
	}
}

// erases reports whether the bytes leave within a minute.
func (s *site) erases(fates []fate, stream string, from, until wire.Offset) bool {
	request := &wire.TopicRequest{Action: wire.EraseStream, Name: stream, Ranges: wire.OffsetRanges{{From: from, Until: until}}}
	if result := s.write(request); result.Code != wire.OK {
		s.Fatalf("the erasure gave %+v", result)
	}
	offset := wire.Offset(0)
	for i := range fates {
		if fates[i].stream == stream {
			fates[i].isErased = from <= offset && offset < until
			offset++
		}
	}
	for range 60 {
		must(s.T, s.Wait(time.Second))
		if status := s.Members[0].Status().Erasures; status.Erased == status.Hidden {
			return true
		}
	}
	return false
}

func newErasingSite(t *testing.T, fanout int) *site {
	t.Parallel()
	s := newSite(t, nil, 0)
	s.adjust = func(config *replica.Config) {
		config.Limits.IndexFanout, config.Timing.CleanPause, config.Timing.PurgeWait = fanout, time.Second, time.Second
		config.Limits.UncommittedBytes = 64 << 10 // An erasure seals as many segments as that fills.
	}
	s.restartAll()
	return s
}

// requireFates reads from every index, by the whole log and by the stream, as far as the next entry that is gone.
func (s *site) requireFates(fates []fate) {
	for from, first := range fates {
		for _, streams := range [][]string{nil, {first.stream}} {
			var want [][]byte
			until := from
			for i := from; i < len(fates) && len(want) < 12; i++ {
				if f := fates[i]; streams != nil && f.stream != first.stream {
					continue
				} else if f.isLost || f.isErased {
					break
				}
				want, until = append(want, valueAt(i)), i
			}
			batches, err := s.ReadWith(s.Members[1], wire.ReadRequest{Streams: streams, From: uint64(from), Until: wire.Index(until + 1), Credit: 1 << 20})
			switch got := valuesOf(batches); {
			case !slices.EqualFunc(got, want, bytes.Equal), (err == nil) != (want != nil),
				first.isLost && !first.isErased && !strings.Contains(err.Error(), "given up"):
				s.Fatalf("entry %d is %+v, and a read of %q from there gave %q and %v", from, first, streams, got, err)
			}
		}
		for i := 0; first.isErased && s.archive != nil && i < len(s.archive.Names()); i++ {
			if name := s.archive.Names()[i]; bytes.Contains(s.archive.Stored(name, 0, math.MaxInt), valueAt(from)) {
				s.Fatalf("%s has the erased entry %d", name, from)
			}
		}
	}
}

func TestAnErasurePassesWhatWasGivenUpAndHidesNothingElse(t *testing.T) {
	for seed := range *lossSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := newErasingSite(t, 2+int(seed%3)), rand.New(rand.NewPCG(seed, 0))
			fates := s.loseSome(random)
			for _, stream := range []string{"a", "b"} {
				from := wire.Offset(random.IntN(20))
				if !s.erases(fates, stream, from, from+8) {
					t.Fatal("the erasure does not end")
				}
				s.requireFates(fates)
				s.restartAll() // Which forgets the stand-ins.
			}
		})
	}
}

func TestAnErasurePassesACollectionsPackThatWasGivenUp(t *testing.T) {
	s := newErasingSite(t, 16)
	if s.append(20); !s.erases(nil, "s", 0, 1) {
		t.Fatal("the first erasure does not end")
	}
	s.append(50)
	s.die(1, 2, 3, 4)
	_, err := Inspect(s.disks[0], func(frame wire.Frame, _ bool) error {
		return frame.Commands(func(command wire.Command) {
			if pack, isPack := command.(*wire.Pack); isPack {
				s.disks[0].FlipBit(store.SegmentName(frame.Start().Segment()), frame.Address().Within()+int64(pack.DataAt), 0)
			}
		})
	})
	must(t, err)
	if s.giveUpWhatIsLost(); !s.erases(nil, "s", 30, 31) {
		t.Error("the erasure does not end")
	}
}

func TestASearchForAKeyPassesWhatWasGivenUpAndMissesNothingElse(t *testing.T) {
	for seed := range *lossSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newErasingSite(t, 2+int(seed%3))
			fates := s.loseSome(rand.New(rand.NewPCG(seed, 0)))
			for range 2 { // The second time the log has been collected.
				for _, stream := range []string{"a", "b", "c"} {
					var want [][]byte
					for i, f := range fates {
						if f.stream == stream && !f.isLost && !f.isErased {
							want = append(want, valueAt(i))
						}
					}
					for _, request := range []wire.ReadRequest{{Streams: []string{stream}}, {Filter: wire.Filter{Prefix: stream}}} {
						request.Origin, request.SkipGivenUp, request.Credit = wire.FromOldest, true, 1<<20
						if batches, err := s.ReadWith(s.Members[1], request); err != nil || !slices.EqualFunc(valuesOf(batches), want, bytes.Equal) {
							t.Fatalf("%+v gave %q for %q: %v", request, valuesOf(batches), want, err)
						}
					}
				}
				if !s.erases(fates, "a", 5, 13) {
					t.Fatal("the erasure does not end")
				}
			}
		})
	}
}

func TestRetentionPassesWhatWasGivenUp(t *testing.T) {
	for seed := range *lossSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const kept = 5
			s := newErasingSite(t, 2+int(seed%3))
			s.loseSome(rand.New(rand.NewPCG(seed, 0)))
			limit := wire.Setting{Name: "retention.bytes", Value: fmt.Sprint(kept * len(wire.NewBatch(wire.Record{Value: valueAt(100)})))}
			s.write(&wire.TopicRequest{Action: wire.ChangeSettings, Name: "a", Changes: []wire.SettingChange{{Setting: limit}}})
			must(t, s.Wait(5*time.Second))
			if batches, err := s.ReadWith(s.Members[1], wire.ReadRequest{Streams: []string{"a"}, Origin: wire.FromOldest, Credit: 1 << 20}); err != nil || len(batches) != kept {
				t.Errorf("%d batches are left: %v", len(batches), err)
			}
		})
	}
}

// A cluster that begins from a seed has yet to adopt the archive, which is not to have none.
func TestAnErasureWaitsForTheArchiveAfterARescue(t *testing.T) {
	t.Parallel()
	s := newSite(t, disk.NewArchive(1), 20)
	s.Members = s.Members[:4] // The erasure waits for the fifth disk.
	s.write(&wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: 0, Until: 1}}})
	must(t, s.Wait(20*time.Second))
	s.die(1, 2, 3, 4)
	seed := s.seed(s.fromSurvivor(0))
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	isArchived := func() bool {
		return slices.ContainsFunc(s.archive.Names(), func(name string) bool {
			return bytes.Contains(s.archive.Stored(name, 0, math.MaxInt), s.values[0])
		})
	}
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	s.start(0, 1, 2, 3, 4)
	for _, isDown := range []bool{true, false} {
		must(t, s.Wait(30*time.Second))
		if isErased := s.Members[0].State().Cleaning.Erasures.Erased > 0; isErased == isDown || isArchived() != isDown {
			t.Fatalf("the archive is down: %t; the erasure is called done: %t; its bytes are there: %t", isDown, isErased, isArchived())
		}
		s.archive.Before = nil
	}
}
