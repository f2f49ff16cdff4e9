package streams

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"

	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// sortedSlots has, for each generation, its first so many slots in the order of their names. Rows are only ever added, so these stay true.
// They are made when somebody lists.
type sortedSlots struct{ young, older []uint32 }

// mostUnsorted is how many rows a listing looks at one by one, before it has them sorted.
const mostUnsorted = 1024

// Sorting returns the work that should come before List, for any thread to do, and what the state's thread must do after that.
// They are nil if there is none.
func (t *Table) Sorting() (run, finish func()) {
	sorted, young, older := t.sorted, t.Young.Slots(), t.Older.Slots()
	if young-len(sorted.young)+older-len(sorted.older) <= mostUnsorted {
		return nil, nil
	}
	youngNames, olderNames, generation := t.Young.FreezeNames(), t.Older.FreezeNames(), t.summary.Cold.Generation
	run = func() {
		sorted = sortedSlots{youngNames.Sort(sorted.young, young), olderNames.Sort(sorted.older, older)}
	}
	return run, func() {
		if t.summary.Cold.Generation == generation {
			t.sorted = sorted
		}
	}
}

// Listed is a stream as a listing finds it.
type Listed struct {
	Name       string
	Start, End wire.Offset
	IsVacant   bool // It has been deleted, or has expired.
	Birth      wire.Birth
}

// Page is the streams with a prefix, from a name on. It has one more than was asked for, unless there are no more.
type Page struct {
	Streams []Listed

	prefix, from string
	count        int
	runs         rowfile.Runs
}

// List begins a page with the rows in memory. If it NeedsFiles, Finish must follow.
func (t *Table) List(prefix, from string, count int) *Page {
	const leastName = " " // Any before it is no stream's.
	p := &Page{prefix: prefix, from: max(from, prefix, leastName), count: count + 1, runs: t.summary.Cold.Runs}
	p.Streams = p.join(p.within(&t.Young, t.sorted.young), p.within(&t.Older, t.sorted.older))
	return p
}

func (p *Page) within(t *table.Table[Row], sorted []uint32) (found []Listed) {
	first := sort.Search(len(sorted), func(i int) bool { return string(t.NameAt(sorted[i])) >= p.from })
	slots := slices.Clone(sorted[first:min(first+p.count, len(sorted))])
	for slot := len(sorted); slot < t.Slots(); slot++ {
		slots = append(slots, uint32(slot))
	}
	slots = slices.DeleteFunc(slots, func(slot uint32) bool { return !p.takes(t.NameAt(slot)) })
	slices.SortFunc(slots, func(a, b uint32) int { return bytes.Compare(t.NameAt(a), t.NameAt(b)) })
	for _, slot := range slots[:min(len(slots), p.count)] {
		next := listed(t.Encoded(int(slot)))
		if entry := t.Cached(table.KeyOf(next.Name)); entry != nil {
			row := &entry.Value
			next = Listed{next.Name, row.Start, row.End.Offset, row.IsVacant(), row.Birth}
		}
		found = append(found, next)
	}
	return found
}

func (p *Page) takes(name []byte) bool {
	return string(name) >= p.from && string(name[:min(len(name), len(p.prefix))]) == p.prefix
}

func listed(name, value []byte) Listed {
	life := Encoded(value).Life()
	return Listed{string(name), life.Start, Encoded(value).Head().Offset, life.IsVacant(), life.Birth}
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
