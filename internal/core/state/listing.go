package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// sortedSlots has, for each generation, its first so many slots in the order of their names. Rows are only ever added, so these stay true.
// They are made when somebody lists.
type sortedSlots struct{ young, older []uint32 }

// mostUnsorted is how many rows a listing looks at one by one, before it has them sorted.
const mostUnsorted = 1024

func (p *pages) nameAt(slot uint32) []byte {
	name, _ := splitRow(p.row(int(slot)))
	return name
}

// sortSlots extends an order to so many slots.
func (p *pages) sortSlots(sorted []uint32, slots int) []uint32 {
	added := make([]sortKey, slots-len(sorted))
	for i := range added {
		added[i].slot = uint32(len(sorted) + i)
	}
	p.sortFrom(added, 0)
	all := make([]uint32, 0, slots)
	for _, next := range added {
		before := sort.Search(len(sorted), func(i int) bool { return bytes.Compare(p.nameAt(sorted[i]), p.nameAt(next.slot)) > 0 })
		all, sorted = append(append(all, sorted[:before]...), next.slot), sorted[before:]
	}
	return append(all, sorted...)
}

type sortKey struct {
	digits uint64 // Seven bytes of the name, and then how many it has left, up to eight.
	slot   uint32
}

// sortFrom sorts rows whose names agree in so many bytes. It compares numbers, since each look at a name misses the processor's cache.
func (p *pages) sortFrom(keys []sortKey, agreed int) {
	const width = 7
	for i := range keys {
		var digits [width + 1]byte
		digits[width] = byte(copy(digits[:], p.nameAt(keys[i].slot)[agreed:]))
		keys[i].digits = binary.BigEndian.Uint64(digits[:])
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.digits, b.digits) })
	for len(keys) > 0 {
		alike := 1
		for alike < len(keys) && keys[alike].digits == keys[0].digits {
			alike++
		}
		if alike > 1 && byte(keys[0].digits) > width {
			p.sortFrom(keys[:alike], agreed+width)
		}
		keys = keys[alike:]
	}
}

// Sorting returns the work that should come before List, for any thread to do, and what the state's thread must do after that.
// They are nil if there is none.
func (r Rows) Sorting() (run, finish func()) {
	sorted, young, older := r.sorted, r.streams.used, r.older.used
	if young-len(sorted.young)+older-len(sorted.older) <= mostUnsorted {
		return nil, nil
	}
	youngPages, olderPages, generation := r.streams.pages.freeze(), r.older.pages, r.Cold.Generation
	run = func() {
		sorted = sortedSlots{youngPages.sortSlots(sorted.young, young), olderPages.sortSlots(sorted.older, older)}
	}
	return run, func() {
		if r.Cold.Generation == generation {
			r.sorted = sorted
		}
	}
}

// Listed is a stream as a listing finds it.
type Listed struct {
	Name       string
	Start, End wire.Offset
	IsVacant   bool // It has been deleted, or has expired.
	birth      wire.Birth
}

// Page is the streams with a prefix, from a name on. It has one more than was asked for, unless there are no more.
type Page struct {
	Streams []Listed

	prefix, from string
	count        int
	runs         rowfile.Runs
}

// List begins a page with the rows in memory. If it NeedsFiles, Finish must follow.
func (r Rows) List(prefix, from string, count int) *Page {
	const leastName = " " // Any before it is no stream's.
	p := &Page{prefix: prefix, from: max(from, prefix, leastName), count: count + 1, runs: r.Cold.Runs}
	p.Streams = p.join(p.within(&r.streams, r.sorted.young), p.within(&r.older, r.sorted.older))
	return p
}

func (p *Page) within(t *table[stream], sorted []uint32) (found []Listed) {
	first := sort.Search(len(sorted), func(i int) bool { return string(t.pages.nameAt(sorted[i])) >= p.from })
	slots := slices.Clone(sorted[first:min(first+p.count, len(sorted))])
	for slot := len(sorted); slot < t.used; slot++ {
		slots = append(slots, uint32(slot))
	}
	slots = slices.DeleteFunc(slots, func(slot uint32) bool { return !p.takes(t.pages.nameAt(slot)) })
	slices.SortFunc(slots, func(a, b uint32) int { return bytes.Compare(t.pages.nameAt(a), t.pages.nameAt(b)) })
	for _, slot := range slots[:min(len(slots), p.count)] {
		next := listed(splitRow(t.pages.row(int(slot))))
		if entry := t.places.find(keyOf(next.Name)); entry != nil {
			row := &entry.row.value
			next = Listed{next.Name, row.start, row.End.Offset, row.isVacant(), row.birth}
		}
		found = append(found, next)
	}
	return found
}

func (p *Page) takes(name []byte) bool {
	return string(name) >= p.from && string(name[:min(len(name), len(p.prefix))]) == p.prefix
}

func listed(name, value []byte) Listed {
	life := encodedStream(value).life()
	return Listed{string(name), life.start, encodedStream(value).head().Offset, life.isVacant(), life.birth}
}

func (p *Page) join(newer, older []Listed) []Listed {
	joined := make([]Listed, 0, min(len(newer)+len(older), p.count))
	for len(joined) < p.count && len(newer)+len(older) > 0 {
		order := cmp.Compare(len(older), len(newer))
		if len(newer) > 0 && len(older) > 0 {
			order = strings.Compare(newer[0].Name, older[0].Name)
		}
		if order <= 0 {
			joined, newer = append(joined, newer[0]), newer[1:]
		} else {
			joined = append(joined, older[0])
		}
		if order >= 0 {
			older = older[1:]
		}
	}
	return joined
}

// NeedsFiles reports whether there are any.
func (p *Page) NeedsFiles() bool { return len(p.runs) > 0 }

// Finish adds the rows from the files, on any thread. It reports false, and changes nothing, if the reader lacks a block.
func (p *Page) Finish(reader *rowfile.Reader) bool {
	var found []Listed
	isSound := reader.Scan(p.runs, p.from, func(name, value []byte) bool {
		if !p.takes(name) {
			return false
		}
		found = append(found, listed(name, value))
		return len(found) < p.count
	})
	if isSound {
		p.Streams = p.join(p.Streams, found)
	}
	return isSound
}

// TopicOf is State.Topic for a stream that has been listed, and need not be known.
func (r Rows) TopicOf(found Listed) wire.TopicView {
	topic := r.storedTopic(found.Name)
	if topic.Partitions > 0 {
		return r.Topic(found.Name)
	}
	if topic = implied(found.Name, topic, life{birth: found.birth}, found.End); found.IsVacant || topic.Partitions == 0 {
		return wire.TopicView{Name: found.Name}
	}
	if found.Start > 0 {
		topic.Starts = []wire.Offset{max(found.Start, topic.Start(0))}
	}
	return wire.TopicView{Name: found.Name, Topic: topic, Ends: []wire.Offset{found.End}}
}
