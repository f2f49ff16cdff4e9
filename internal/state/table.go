package state

import (
	"slices"

	"tideline/internal/assert"
	"tideline/internal/wire"
)

const pageRows = 64

// table maps names to values, and can be frozen in time proportional to its pages rather than its rows. After a
// freeze each page is copied the first time that it is changed, so a checkpoint of a million rows causes no pause.
// A value may hold slices, so long as their elements are never overwritten.
type table[T any] struct {
	slots  map[string]int
	pages  []*page[T] // Nil while a page is packed.
	owned  []bool     // Whether each page is safe to change.
	used   int        // Slots ever given out.
	free   []int
	packed packed[T]
}

type page[T any] [pageRows]row[T]

type row[T any] struct {
	name  string // Empty in a free slot.
	value T
}

func (t *table[T]) count() int { return len(t.slots) + t.packed.rows }

func (t *table[T]) at(slot int) *row[T] {
	if t.pages[slot/pageRows] == nil {
		t.unpack(slot / pageRows)
	}
	return &t.pages[slot/pageRows][slot%pageRows]
}

func (t *table[T]) find(name string) (slot int, found bool) {
	if slot, found = t.slots[name]; found || t.packed.rows == 0 {
		return slot, found
	}
	t.packed.finder.search(hashOf(t.packed.finder.seed, name), t.unpack)
	slot, found = t.slots[name]
	return slot, found
}

func (t *table[T]) index(name string, slot int) {
	if t.slots == nil {
		t.slots = make(map[string]int)
	}
	t.slots[name] = slot
}

// get returns the value for reading, or nil.
func (t *table[T]) get(name string) *T {
	if slot, found := t.find(name); found {
		return &t.at(slot).value
	}
	return nil
}

// edit returns the value for changing, adding a zero one if need be. The pointer is good until the next freeze.
func (t *table[T]) edit(name string) *T { return &t.own(t.ensure(name)).value }

// ensure returns a name's slot, adding a zero value if need be.
func (t *table[T]) ensure(name string) int {
	if slot, found := t.find(name); found {
		return slot
	}
	assert.That(name != "", "a row has a name")
	var slot int
	if last := len(t.free) - 1; last >= 0 {
		slot, t.free = t.free[last], t.free[:last]
	} else {
		slot = t.extend()
	}
	t.index(name, slot)
	t.own(slot).name = name
	return slot
}

// extend gives out a slot that has never been used.
func (t *table[T]) extend() (slot int) {
	if t.used%pageRows == 0 {
		t.pages, t.owned = append(t.pages, new(page[T])), append(t.owned, true)
	}
	t.unpack(t.used / pageRows) // While it is still known how many rows were packed.
	t.used++
	return t.used - 1
}

func (t *table[T]) remove(name string) {
	slot, found := t.find(name)
	assert.That(found, "only a row that exists is removed")
	*t.own(slot) = row[T]{}
	delete(t.slots, name)
	t.free = append(t.free, slot)
}

func (t *table[T]) own(slot int) *row[T] {
	number := slot / pageRows
	if t.unpack(number); !t.owned[number] {
		fresh := *t.pages[number]
		t.pages[number], t.owned[number] = &fresh, true
	}
	return t.at(slot)
}

// frozen is a table as it once was. Any thread may read it.
type frozen[T any] struct {
	pages  []*page[T]
	packed [][]byte
	count  int
}

func (t *table[T]) freeze() frozen[T] {
	clear(t.owned)
	return frozen[T]{slices.Clone(t.pages), t.packed.pages, t.count()}
}

func (f frozen[T]) encode(c *wire.Codec, fields func(*T, *wire.Codec)) {
	c.Count(f.count)
	for number, page := range f.pages {
		if page == nil {
			c.Verbatim(f.packed[number])
		} else {
			rowList[T]{page[:], fields}.Fields(c)
		}
	}
}
