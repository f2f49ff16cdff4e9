package rescue

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

const tableKeys, tableRecords = 20, 50

// newTableSite has the topic "table", which is not yet compacted. It returns each key's last value too.
func newTableSite(t *testing.T, packBytes int) (s *site, latest [][]byte) {
	s = newErasingSite(t, 4)
	adjust := s.adjust
	s.adjust = func(config *replica.Config) {
		adjust(config)
		config.Limits.PackBytes = packBytes
	}
	s.restartAll()
	s.append(2)
	s.write(&wire.TopicRequest{Action: wire.CreateTopic, Name: "table", Partitions: 1})
	for i := range tableRecords {
		batch := wire.NewBatch(wire.Record{Key: fmt.Append(nil, i%tableKeys), Value: valueAt(i)})
		s.write(&wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "table", Batch: batch}}}})
		s.values = append(s.values, valueAt(i))
	}
	return s, slices.Clone(s.values[len(s.values)-tableKeys:])
}

func (s *site) fill() {
	for range 10 * entriesPerSegment {
		s.write(lockstep.Append("", 0, "filler", nil))
		s.values = append(s.values, nil)
	}
	must(s.T, s.Wait(2*time.Second))
}

func (s *site) setCleanup(policy string) {
	changes := []wire.SettingChange{{Setting: wire.Setting{Name: "cleanup.policy", Value: policy}}}
	if result := s.write(&wire.TopicRequest{Action: wire.ChangeSettings, Name: "table", Changes: changes}); result.Code != wire.OK {
		s.Fatalf("the change gave %+v", result)
	}
	must(s.T, s.Wait(20*time.Second))
}

func (s *site) readTable() [][]byte {
	s.Helper()
	batches, err := s.Read(s.Members[1], "table")
	must(s.T, err)
	return valuesOf(batches)
}

func (s *site) requireCompacts(latest [][]byte) {
	s.Helper()
	s.setCleanup("compact")
	if got := s.readTable(); !slices.EqualFunc(got, latest, bytes.Equal) {
		s.Fatalf("the compacted topic has %q", got)
	}
}

// lastPacksOf is the frames of a stream's latest pass, on a replica that has stopped.
func (s *site) lastPacksOf(stream string) (frames []wire.Frame) {
	_, err := Inspect(s.disks[0], func(frame wire.Frame, _ bool) error {
		return frame.Commands(func(command wire.Command) {
			if pack, isPack := command.(*wire.Pack); isPack && pack.Stream == stream {
				frames = append(frames[:min(len(frames), int(pack.Number))], frame)
			}
		})
	})
	must(s.T, err)
	return frames
}

func TestATopicWhosePackIsGivenUpIsReadAndCompactedAgain(t *testing.T) {
	for name, trial := range map[string]struct {
		packBytes   int
		isCollected bool
	}{"one pack": {1 << 10, false}, "beneath a block": {1, false}, "collected": {1 << 10, true}} {
		t.Run(name, func(t *testing.T) {
			s, latest := newTableSite(t, trial.packBytes)
			s.requireCompacts(latest)
			s.setCleanup("delete")
			if trial.isCollected && !s.erases(nil, "s", 0, 1) {
				t.Fatal("the first erasure does not end")
			}
			s.fill()
			s.die(1, 2, 3, 4)
			s.harm(0, s.lastPacksOf("table")[0])
			s.giveUpWhatIsLost()
			for round := range 2 {
				if got := s.readTable(); !slices.EqualFunc(got[max(0, len(got)-tableKeys):], latest, bytes.Equal) {
					t.Fatalf("in round %d the topic has %q", round, got)
				}
				if round == 0 && !s.erases(nil, "s", 1, 2) {
					t.Fatal("an erasure does not end")
				}
				s.restartAll()
			}
			s.requireCompacts(latest)
		})
	}
}

// restoreBefore loses every disk, while an archive that was added late has only the segments before a frame.
func (s *site) restoreBefore(frame wire.Frame) *Salvage {
	s.archiveUpTo(frame.Start().Segment())
	s.die(0, 1, 2, 3, 4)
	return s.fromArchive()
}

func TestATopicWhosePacksARestoreGivesUpIsKept(t *testing.T) {
	s, latest := newTableSite(t, 1<<10)
	s.erases(nil, "s", 0, 1)
	s.fill()
	s.requireCompacts(latest)
	s.die()
	salvage := s.restoreBefore(s.lastPacksOf("table")[0])
	if salvage.Tail == nil || salvage.Tail.Copied != (Entries{}) {
		t.Fatalf("the restore gives up %+v", salvage.Tail)
	}
	seed := s.seed(salvage)
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	s.requireCompacts(latest)
}

func TestARestoreNamesTheEntriesWhoseOnlyCopyItGivesUp(t *testing.T) {
	s, _ := newTableSite(t, 1<<8)
	s.erases(nil, "s", 0, 1)
	s.die()
	frames := s.lastPacksOf("")
	tail := s.restoreBefore(frames[len(frames)-1]).Tail
	if tail == nil || tail.Copied.From >= tail.Copied.To || tail.Copied.To != 2+tableRecords {
		t.Errorf("the restore gives up %+v", tail)
	}
}
