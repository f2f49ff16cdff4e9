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
	slots map[string]int
	pages []*page[T]
	owned []bool // Whether each page is safe to change.
	used  int    // Slots ever given out.
	free  []int
}

type page[T any] [pageRows]row[T]

type row[T any] struct {
	name  string // Empty in a free slot.
	value T
}

func (t *table[T]) count() int { return len(t.slots) }

func (t *table[T]) at(slot int) *row[T] { return &t.pages[slot/pageRows][slot%pageRows] }

// get returns the value for reading, or nil.
func (t *table[T]) get(name string) *T {
	if slot, found := t.slots[name]; found {
		return &t.at(slot).value
	}
	return nil
}

// edit returns the value for changing, adding a zero one if need be. The pointer is good until the next freeze.
func (t *table[T]) edit(name string) *T {
	if slot, found := t.slots[name]; found {
		return &t.own(slot).value
	}
	assert.That(name != "", "a row has a name")
	var slot int
	if last := len(t.free) - 1; last >= 0 {
		slot, t.free = t.free[last], t.free[:last]
	} else {
		slot = t.extend()
	}
	if t.slots == nil {
		t.slots = make(map[string]int)
	}
	t.slots[name] = slot
	added := t.own(slot)
	added.name = name
	return &added.value
}

// extend gives out a slot that has never been used.
func (t *table[T]) extend() (slot int) {
	if t.used%pageRows == 0 {
		t.pages, t.owned = append(t.pages, new(page[T])), append(t.owned, true)
	}
	t.used++
	return t.used - 1
}

func (t *table[T]) remove(name string) {
	slot, found := t.slots[name]
	assert.That(found, "only a row that exists is removed")
	*t.own(slot) = row[T]{}
	delete(t.slots, name)
	t.free = append(t.free, slot)
}

func (t *table[T]) own(slot int) *row[T] {
	if number := slot / pageRows; !t.owned[number] {
		fresh := *t.pages[number]
		t.pages[number], t.owned[number] = &fresh, true
	}
	return t.at(slot)
}

// frozen is a table as it once was. Any thread may read it.
type frozen[T any] struct {
	pages []*page[T]
	count int
}

func (t *table[T]) freeze() frozen[T] {
	clear(t.owned)
	return frozen[T]{slices.Clone(t.pages), t.count()}
}

func (f frozen[T]) encode(c *wire.Codec, fields func(*T, *wire.Codec)) {
	c.Count(f.count)
	for _, page := range f.pages {
		for i := range page {
			if page[i].name != "" {
				c.Text(&page[i].name)
				fields(&page[i].value, c)
			}
		}
	}
}

// decode fills an empty table. A replica waits for it when it starts and when it joins. The map is made last, at its
// full size, because growing it row by row took most of that time.
func (t *table[T]) decode(c *wire.Codec, fields func(*T, *wire.Codec)) {
	for range c.Count(0) {
		added := t.at(t.extend())
		if c.Text(&added.name); added.name == "" {
			c.Require(false)
			return
		}
		fields(&added.value, c)
	}
	t.slots = make(map[string]int, t.used)
	for slot := range t.used {
		t.slots[t.at(slot).name] = slot
	}
	c.Require(len(t.slots) == t.used)
}
