package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tideline/assay/history"
)

const (
	second  = history.Instant(1e6)
	dawn    = 1000 * second
	entries = 20
)

// story is a small history that a test may doctor before it is written down and checked.
type story struct {
	appends []history.Append
	reads   []history.Read
	faults  []Fault
}

// honest has one append a second, to two streams by turns. Two readers get everything, and a third gets stream 1.
func honest() *story {
	s := &story{}
	whole := history.Read{Stream: history.Everything, Began: dawn + entries*second, Position: entries, Finished: true}
	for i := range uint64(entries) {
		name, began := history.Name{Writer: 1, Serial: uint32(i + 1)}, dawn+history.Instant(i)*second
		s.appends = append(s.appends,
			history.Append{Name: name, Parts: 1, Began: began, Ended: began + 1000, Index: i, Offset: i / 2})
		whole.Entries = append(whole.Entries,
			history.Entry{Name: name, Index: i, Offset: i / 2, Stream: uint16(i % 2), Intact: true})
	}
	again, odd := whole, whole
	again.Entries = slices.Clone(whole.Entries)
	odd.Stream, odd.Replica, odd.Linearizable = 1, 3, true
	odd.Entries = slices.DeleteFunc(slices.Clone(whole.Entries), func(e history.Entry) bool { return e.Stream != 1 })
	s.reads = []history.Read{whole, again, odd}
	return s
}

// rewrite changes an entry for every reader alike.
func (s *story) rewrite(index uint64, change func(*history.Entry)) {
	for _, read := range s.reads {
		for i := range read.Entries {
			if read.Entries[i].Index == index {
				change(&read.Entries[i])
			}
		}
	}
}

// forget leaves the readers only the entries before an index, and no claim to have reached the end.
func (s *story) forget(from uint64) {
	for i := range s.reads {
		read := &s.reads[i]
		read.Entries = slices.DeleteFunc(read.Entries, func(e history.Entry) bool { return e.Index >= from })
		read.Position, read.Finished = from, false
	}
}

// cutShort makes the read of stream 1 end one entry early.
func (s *story) cutShort() {
	s.reads[2].Entries, s.reads[2].Position = s.reads[2].Entries[:entries/2-1], entries-1
}

// stall saves nothing for 5.1 seconds after the fourth append.
func (s *story) stall() {
	for i := 4; i <= 8; i++ {
		s.appends[i].Ended = s.appends[3].Ended + 5*second + second/10
	}
}

// throughKafka has every append and the last two reads go through the door that tells only one number.
func (s *story) throughKafka() {
	for i := range s.appends {
		s.appends[i].Door, s.appends[i].Index = history.Kafka, 0
	}
	all, odd := &s.reads[1], &s.reads[2]
	all.Door, odd.Door, odd.Position = history.Kafka, history.Kafka, uint64(len(odd.Entries))
	for i := range all.Entries {
		all.Entries[i].Offset = 0
	}
	for i := range odd.Entries {
		odd.Entries[i].Index = odd.Entries[i].Offset
	}
}

func (s *story) during(fault Fault) {
	fault.From, fault.To = dawn+3*second, dawn+4*second
	s.faults = append(s.faults, fault)
}

func (s *story) broken(t *testing.T) []Rule {
	dir := t.TempDir()
	appends, reads := history.CreateAppends(dir, 1), history.CreateReads(dir, 1)
	for _, a := range s.appends {
		appends.Append(a)
	}
	for _, read := range s.reads {
		reads.Read(read)
	}
	for _, file := range []*history.File{appends, reads} {
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
	}
	report, err := History(dir, s.faults, 100*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(maps.Keys(report.Broken))
}

// Each doctored history breaks exactly one rule, and each that names none is a near miss that must pass.
var doctorings = map[string]struct {
	breaks Rule
	doctor func(*story)
}{
	"untouched":              {"", func(*story) {}},
	"the last entry is lost": {Lost, func(s *story) { s.forget(entries - 1) }},
	"another takes a saved entry's place": {Lost, func(s *story) {
		usurper := history.Append{Name: history.Name{Writer: 2}, Kind: history.Hasty, Outcome: history.Unknown, Parts: 1}
		s.appends = append(s.appends, usurper)
		s.rewrite(5, func(e *history.Entry) { e.Name = usurper.Name })
	}},
	"a client ID's last number is lost": {Lost, func(s *story) { s.appends[5].Outcome = history.Denied }},
	"a forgotten append is nowhere": {Lost, func(s *story) {
		s.appends[entries-1].Outcome = history.Forgotten
		s.forget(entries - 1)
	}},
	"a retry is saved twice": {Duplicate, func(s *story) {
		s.appends[5].Name, s.appends[5].Outcome = s.appends[4].Name, history.Unknown
		s.rewrite(5, func(e *history.Entry) { e.Name = s.appends[4].Name })
	}},
	"one reader sees another order": {TwoOrders, func(s *story) {
		seen := s.reads[1].Entries
		seen[4].Name, seen[6].Name = seen[6].Name, seen[4].Name
	}},
	"an entry's bytes change":     {Corrupt, func(s *story) { s.reads[1].Entries[4].Intact = false }},
	"an entry comes from nowhere": {Invented, func(s *story) { s.appends = slices.Delete(s.appends, 5, 6) }},
	"a refused append appears":    {Appeared, func(s *story) { s.appends[5].Outcome = history.Refused }},
	"an unknown append appears":   {"", func(s *story) { s.appends[5].Outcome = history.Unknown }},
	"half an append is saved":     {Torn, func(s *story) { s.appends[5].Parts, s.appends[5].Outcome = 2, history.Unknown }},
	"a condition is ignored":      {Unfenced, func(s *story) { s.appends[5].Kind = history.Conditional }},
	"a retired ID is accepted":    {Trespass, func(s *story) { s.appends[5].Kind = history.Forbidden }},
	"an offset is skipped": {Offsets, func(s *story) {
		s.appends[entries-1].Offset++
		s.rewrite(entries-1, func(e *history.Entry) { e.Offset++ })
	}},
	"an append goes before one that was acknowledged": {Reordered, func(s *story) {
		s.appends[5].Began, s.appends[5].Ended = dawn+7*second, dawn+7*second
	}},
	"a reader skips an entry": {Gap, func(s *story) { s.reads[2].Entries = slices.Delete(s.reads[2].Entries, 3, 4) }},
	"a reader gets an entry twice": {Gap, func(s *story) {
		s.reads[2].Entries = slices.Insert(s.reads[2].Entries, 3, s.reads[2].Entries[3])
	}},
	"a linearizable read is stale": {Stale, (*story).cutShort},
	"a linearizable read misses an append in flight": {"", func(s *story) {
		s.cutShort()
		s.reads[2].Began = s.appends[entries-1].Ended - 1
	}},
	"a plain read is stale": {"", func(s *story) { s.cutShort(); s.reads[2].Linearizable = false }},
	"a restarted replica answers too soon": {Early, func(s *story) {
		s.cutShort()
		s.reads[2].Linearizable = false
		s.faults = []Fault{{Restarts: []uint32{3}, Stopped: s.reads[2].Began - second/2}}
	}},
	"a pause of 5.1 s":        {Paused, (*story).stall},
	"a pause with two down":   {Paused, func(s *story) { s.stall(); s.during(Fault{Impaired: []int{1, 2}}) }},
	"a pause with three down": {"", func(s *story) { s.stall(); s.during(Fault{Impaired: []int{1, 2, 3}}) }},
	"a pause with no three connected": {"", func(s *story) {
		s.stall()
		s.during(Fault{Impaired: []int{1, 2}, Cut: [][2]int{{3, 4}}})
	}},
	"appends never resume": {Paused, func(s *story) {
		for i := 10; i < entries; i++ {
			s.appends[i].Outcome = history.Unknown
		}
	}},
	"a first try is saved without its index": {Placeless, func(s *story) { s.appends[5].Outcome = history.Forgotten }},
	"Kafka: untouched":                       {"", (*story).throughKafka},
	"Kafka: the last entry is lost":          {Lost, func(s *story) { s.forget(entries - 1); s.throughKafka() }},
	"Kafka: a receipt has the wrong offset":  {Offsets, func(s *story) { s.throughKafka(); s.appends[5].Offset++ }},
	"Kafka: a topic has another order": {TwoOrders, func(s *story) {
		s.throughKafka()
		seen := s.reads[2].Entries
		seen[4].Name, seen[6].Name = seen[6].Name, seen[4].Name
	}},
	"Kafka: an entry is served that never commits": {TwoOrders, func(s *story) {
		s.throughKafka()
		s.reads[1].Entries = append(s.reads[1].Entries, history.Entry{Index: entries, Intact: true})
	}},
	"Kafka: a consumer skips an entry": {Gap, func(s *story) {
		s.throughKafka()
		s.reads[2].Entries = slices.Delete(s.reads[2].Entries, 3, 4)
	}},
	"Kafka: the latest offset is stale": {Stale, func(s *story) {
		s.throughKafka()
		s.reads[2].Entries, s.reads[2].From, s.reads[2].Position = nil, entries/2-1, entries/2-1
	}},
	"Kafka: the latest offset is beyond the log": {TwoOrders, func(s *story) {
		s.throughKafka()
		s.reads[2].Entries, s.reads[2].From, s.reads[2].Position = nil, entries/2+1, entries/2+1
	}},
	"Kafka: a committed offset is lost": {Lost, func(s *story) {
		s.appends = append(s.appends, history.Append{Door: history.Kafka, Kind: history.CommittedOffset, Outcome: history.Denied})
	}},
	"no reader saw the first entry": {Unwitnessed, func(s *story) {
		for i := range 2 {
			s.reads[i].From, s.reads[i].Entries = 1, s.reads[i].Entries[1:]
		}
	}},
}

func TestDoctoredHistoriesAreRejected(t *testing.T) {
	for name, doctoring := range doctorings {
		t.Run(name, func(t *testing.T) {
			s := honest()
			doctoring.doctor(s)
			var want []Rule
			if doctoring.breaks != "" {
				want = []Rule{doctoring.breaks}
			}
			if got := s.broken(t); !slices.Equal(got, want) {
				t.Errorf("it broke %q, not %q", got, want)
			}
		})
	}
}
