package lookback

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"

	"tideline/internal/core/wire"
)

// fakeLog holds the batches of one read's streams, among other streams' entries that it only counts.
type fakeLog struct {
	batches      []wire.Delivery
	end          wire.Index
	lost         wire.Index // Unless it is 0, a read that comes to this index is refused as Gone.
	reads, bytes int
	beforeRead   func()
	afterStart   func() // The read's end is fixed by then.
	removed      wire.Removals
}

func (l *fakeLog) add(gap wire.Index, records ...wire.Record) {
	l.batches = append(l.batches, wire.Delivery{Stream: "t", Index: l.end + gap, Batch: wire.NewBatch(records...)})
	l.end += gap + wire.Index(len(records))
}

func endOf(batch wire.Delivery) wire.Index { return batch.Index + wire.Index(batch.Batch.Count()) }

func (l *fakeLog) run(search Search) (isWhole bool) {
	for request := search.Next(); request != nil; request = search.Next() {
		if l.reads++; l.beforeRead != nil {
			l.beforeRead()
		}
		if !search.End(l.serve(request, search)) {
			return false
		}
	}
	return search.Err() == nil
}

func (l *fakeLog) serve(request *wire.ReadRequest, search Search) (isGone bool) {
	const messageBytes = 256 << 10
	from, until := wire.Index(request.From), cmp.Or(request.Until, l.end)
	if request.Origin == wire.FromEnd {
		from = l.end
	}
	if l.afterStart != nil {
		l.afterStart()
	}
	at := sort.Search(len(l.batches), func(i int) bool { return endOf(l.batches[i]) > from })
	for isFirst := true; isFirst || from < until; isFirst = false {
		message, first := &wire.Entries{From: from, Next: until, Until: until}, at
		for size := 0; at < len(l.batches) && l.batches[at].Index < until; at++ {
			if size >= messageBytes {
				message.Next = l.batches[at].Index
				break
			}
			size += len(l.batches[at].Batch)
		}
		if from <= l.lost && l.lost < message.Next && l.lost > 0 {
			return true
		}
		message.Lend(l.batches[first:at])
		message.Removed = l.removed.Within(from, message.Next)
		if l.bytes, from = l.bytes+message.Size(), message.Next; !search.Take(message) {
			break
		}
	}
	return false
}

func (l *fakeLog) indexes(from, until wire.Index) (indexes []wire.Index) {
	page := Page{From: from, Until: until, Batches: l.batches}
	return page.indexes()
}

// indexes has the latest first.
func (p *Page) indexes() (indexes []wire.Index) {
	for _, batch := range slices.Backward(p.Batches) {
		for from, until := p.Within(batch); from < until; until-- {
			indexes = append(indexes, until-1)
		}
	}
	return indexes
}

// unevenLog has crowded stretches, huge batches, long silences and leaps.
func unevenLog(random *rand.Rand) *fakeLog {
	l := new(fakeLog)
	for range 1 + random.IntN(5) {
		l.end += []wire.Index{0, 50, 1e6, wire.LeapUnit}[random.IntN(4)]
		value, count := make([]byte, []int{0, 1000, 300_000}[random.IntN(3)]), []int{1, 1, 30}[random.IntN(3)]
		for range random.IntN(1 + 4<<20/(count*(len(value)+2000))) {
			l.add(wire.Index(random.IntN(3)), slices.Repeat([]wire.Record{{Value: value}}, count)...)
		}
	}
	l.end += []wire.Index{0, 1e9}[random.IntN(2)]
	return l
}

func TestAWalkGivesEachEntryOnceInBoundedPages(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, from, until := unevenLog(random), wire.Index(0), wire.Forever
		if all := l.indexes(0, wire.Forever); len(all) > 0 && seed%2 == 0 {
			from, until = all[random.IntN(len(all))], all[random.IntN(len(all))]
		}
		var got []wire.Index
		whole := 0
		isWhole := l.run(NewWalk(new(wire.ReadRequest), from, until, func(page *Page) bool {
			if got, whole = append(got, page.indexes()...), whole+page.Bytes; page.Bytes > 2*MostPageBytes {
				t.Errorf("seed %d: a page has %d bytes", seed, page.Bytes)
			}
			return true
		}))
		if !isWhole || !slices.Equal(got, l.indexes(from, until)) {
			t.Fatalf("seed %d: the walk gave %d entries of %d", seed, len(got), len(l.indexes(from, until)))
		}
		if l.reads > 400 || l.bytes > 2*whole+20*MostPageBytes {
			t.Errorf("seed %d: %d reads of %d bytes for %d", seed, l.reads, l.bytes, whole)
		}
		all, count := l.indexes(0, until), random.IntN(100)
		want := min(until, l.end)
		if taken := min(count, len(all)); taken > 0 {
			want = all[taken-1]
		}
		if last := NewLast(new(wire.ReadRequest), until, uint64(count)); !l.run(last) || last.Start() != want {
			t.Errorf("seed %d: the last %d begin at %d, not %d", seed, count, want, last.Start())
		}
	}
}

func TestAWalkGivesAllThatFollowsALoss(t *testing.T) {
	l := &fakeLog{lost: 400}
	for range 1000 {
		l.add(0, wire.Record{})
	}
	var got []wire.Index
	isWhole := l.run(NewWalk(new(wire.ReadRequest), 0, wire.Forever, func(page *Page) bool {
		got = append(got, page.indexes()...)
		return true
	}))
	if isWhole || !slices.Equal(got, l.indexes(401, 1000)) {
		t.Errorf("the walk gave %d entries, and its end was a success: %v", len(got), isWhole)
	}
}

func (l *fakeLog) lookUp(t *testing.T, keys *Keys, key string) (value []byte) {
	t.Helper()
	lookup := keys.Lookup("t", []byte(key), wire.Batch.Expand)
	if !l.run(lookup) {
		t.Fatal(lookup.Err())
	}
	if found := lookup.Found; found != nil {
		index := found.Batches[0].Index
		_ = found.Batches[0].Batch.Records(func(record wire.Record) {
			if index++; index == found.Until {
				value = record.Value
			}
		})
	}
	return value
}

func keyed(key, value string) wire.Record { return wire.Record{Key: []byte(key), Value: []byte(value)} }

func TestLookupsAgreeWithATableWhateverTheyRemember(t *testing.T) {
	for seed := range uint64(100) {
		random, l := rand.New(rand.NewPCG(seed, 1)), new(fakeLog)
		keys := NewKeys(new(sync.Mutex), []int{4, 40, 1000}[seed%3])
		for step := range 400 {
			key := fmt.Sprint(random.IntN(1 + random.IntN(60)))
			switch random.IntN(8) {
			case 0:
				l.add([]wire.Index{0, 1e5}[random.IntN(2)], wire.Record{Key: []byte(key)})
			case 1:
				at := random.IntN(len(l.batches) + 1)
				l.batches = slices.Delete(l.batches, at, min(at+1, len(l.batches)))
			case 2, 3, 4:
				l.add(wire.Index(random.IntN(3)), keyed(fmt.Sprint(random.IntN(60)), "other"), keyed(key, fmt.Sprint(step)))
			default:
				var want []byte
				for _, batch := range l.batches {
					_ = batch.Batch.Records(func(record wire.Record) {
						if string(record.Key) == key {
							want = record.Value
						}
					})
				}
				if got := l.lookUp(t, keys, key); !bytes.Equal(got, want) || keys.count > keys.capacity {
					t.Fatalf("seed %d, step %d: key %s is %q, not %q, with %d remembered", seed, step, key, want, got, keys.count)
				}
			}
		}
	}
}

func TestATopicIsGoneThroughOnce(t *testing.T) {
	l, keys := new(fakeLog), NewKeys(new(sync.Mutex), UsualKeys)
	for i := range 20_000 {
		l.add(3, keyed(fmt.Sprint(i), string(make([]byte, 500))))
	}
	l.lookUp(t, keys, "absent")
	l.batches = slices.Delete(l.batches, 15_000, 15_001)
	l.lookUp(t, keys, "15000")
	l.reads, l.bytes = 0, 0
	for key, isThere := range map[string]bool{"0": true, "9999": true, "15000": false, "never seen": false} {
		if value := l.lookUp(t, keys, key); (value != nil) != isThere {
			t.Errorf("key %s gave %q", key, value)
		}
	}
	if l.reads > 6 || l.bytes > 2000 {
		t.Errorf("four lookups took %d reads of %d bytes", l.reads, l.bytes)
	}
}

func TestALookupThatCompactionOvertakesFindsTheNewerValue(t *testing.T) {
	l := new(fakeLog)
	l.add(0, keyed("k", "old"))
	l.add(1000, keyed("other", ""))
	l.beforeRead = func() {
		if l.reads == 2 {
			l.add(0, keyed("k", "new"))
			l.batches = l.batches[1:]
		}
	}
	if got := l.lookUp(t, NewKeys(new(sync.Mutex), UsualKeys), "k"); string(got) != "new" {
		t.Errorf("the key, which always had a value, gave %q", got)
	}
}

func TestALookupThatCompactionOvertakesAsItCatchesUpGivesNoOlderValue(t *testing.T) {
	for _, isOldRemembered := range []bool{true, false} {
		l, keys := new(fakeLog), NewKeys(new(sync.Mutex), UsualKeys)
		if l.add(0, keyed("other", "")); !isOldRemembered {
			l.lookUp(t, keys, "k")
		}
		if l.add(0, keyed("k", "old")); isOldRemembered { // It stays, being in another partition or already sent.
			l.lookUp(t, keys, "k")
		}
		l.add(0, keyed("k", "acknowledged"))
		l.afterStart = func() {
			if len(l.removed) < 2 {
				l.batches, l.removed = l.batches[:len(l.batches)-1], append(l.removed, wire.Removal{From: l.end - 1, Until: l.end})
				l.add(0, keyed("k", "new"))
			}
		}
		if got := l.lookUp(t, keys, "k"); string(got) != "new" {
			t.Errorf("the key gave %q, which was replaced before the lookup began", got)
		}
	}
}

func TestNextOffsetsAreReadBackUnlessTheResultSettlesThem(t *testing.T) {
	a, b, topic := wire.Address{Name: "a"}, wire.Address{Name: "b"}, wire.Address{Name: "t", Addressing: wire.AsTopic}
	onB := []wire.Condition{{Stream: "b", NextOffset: 20}, {Stream: "unwritten", NextOffset: 3}}
	for name, test := range map[string]struct {
		runs   []Run
		result wire.Result
		want   map[string]wire.Offset // Nil if they must be read.
	}{
		"one stream":              {[]Run{{a, 2}, {a, 1}}, wire.Result{Offset: 7, Repeat: true}, map[string]wire.Offset{"a": 10}},
		"conditions":              {[]Run{{a, 2}, {b, 1}, {a, 1}}, wire.Result{Offset: 7}, map[string]wire.Offset{"a": 10, "b": 21}},
		"a chosen partition":      {[]Run{{topic, 2}}, wire.Result{Offset: 7, Stream: "t#3"}, map[string]wire.Offset{"t#3": 9}},
		"no condition":            {[]Run{{b, 1}, {a, 1}}, wire.Result{}, nil},
		"a repeat's conditions":   {[]Run{{a, 1}, {b, 1}}, wire.Result{Repeat: true}, nil},
		"a stream that has leapt": {[]Run{{a, 1}, {b, 1}}, wire.Result{Index: 2 * wire.LeapUnit}, nil},
		"a second key":            {[]Run{{topic, 1}, {topic, 1}}, wire.Result{Stream: "t"}, nil},
		"a repeat's partition":    {[]Run{{topic, 1}}, wire.Result{Repeat: true}, nil},
	} {
		if offsets := NewOffsets(test.runs, onB, &test.result); (offsets.Next() != nil) != (test.want == nil) || !maps.Equal(offsets.Of, test.want) {
			t.Errorf("%s: got %v, with the read %+v", name, offsets.Of, offsets.Next())
		}
	}
}
