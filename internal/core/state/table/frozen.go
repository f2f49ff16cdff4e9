package table

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"tideline/internal/core/wire"
)

// EncodeCanonical has the rows in the order of their names, and not of their slots.
func (f Frozen[T]) EncodeCanonical(c *wire.Codec) {
	dirty := f.dirtyBySlot()
	nameAt := func(slot int) []byte {
		name, _ := splitRow(f.pages.row(slot))
		return name
	}
	slots := make([]int, 0, f.Count)
	for slot := range f.used {
		if len(nameAt(slot)) > 0 {
			slots = append(slots, slot)
		}
	}
	slices.SortFunc(slots, func(a, b int) int { return bytes.Compare(nameAt(a), nameAt(b)) })

	c.Count(f.Count)
	for _, slot := range slots {
		if changed := dirty[slot]; changed != nil {
			c.Text(&changed.Name)
			f.fields(&changed.Value, c)
		} else {
			c.Verbatim(f.pages.row(slot))
		}
	}
}

// dirtyBySlot has the cached rows whose pages are out of date.
func (f Frozen[T]) dirtyBySlot() map[int]*Row[T] {
	dirty := make(map[int]*Row[T])
	for _, cached := range f.cache {
		if cached != nil && cached.dirty {
			dirty[cached.Slot] = cached
		}
	}
	return dirty
}

// Frozen is a table as it once was. Any thread may read it.
type Frozen[T any] struct {
	fields func(*T, *wire.Codec)
	pages  pages
	cache  []*Row[T]
	used   int
	Count  int
}

func (f Frozen[T]) Slots() int { return f.used }

// Encoded is as the row's page has it. See CachedRows.
func (f Frozen[T]) Encoded(slot int) (name, value []byte) { return splitRow(f.pages.row(slot)) }

// CachedRows yields those that may be newer than their pages.
func (f Frozen[T]) CachedRows() iter.Seq[*Row[T]] {
	return func(yield func(*Row[T]) bool) {
		for _, cached := range f.cache {
			if cached != nil && !yield(cached) {
				return
			}
		}
	}
}

// InOrder yields each name and encoded value, by name. The table must have no free slot.
func (f Frozen[T]) InOrder() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		dirty := f.dirtyBySlot()
		var c wire.Codec
		for _, slot := range f.pages.sortSlots(nil, f.used) {
			name, value := f.Encoded(int(slot))
			if cached := dirty[int(slot)]; cached != nil {
				c.StartEncoding(nil)
				f.fields(&cached.Value, &c)
				value = c.Encoded()
			}
			if !yield(name, value) {
				return
			}
		}
	}
}

// Size is about that of the encoding. Cached rows are counted as their pages have them.
func (f Frozen[T]) Size() int { return f.pages.bytes }

// Encode writes the count and then the rows, leaving out the free slots.
func (f Frozen[T]) Encode(c *wire.Codec) {
	var dirty []*Row[T]
	for _, cached := range f.cache {
		if cached != nil && cached.dirty {
			dirty = append(dirty, cached)
		}
	}
	slices.SortFunc(dirty, func(a, b *Row[T]) int { return cmp.Compare(a.Slot, b.Slot) })
	c.Count(f.Count)
	for slot := 0; slot < f.used; slot++ {
		if slot%pageRows == 0 && (len(dirty) == 0 || dirty[0].Slot >= slot+pageRows) && f.pages.pageOf(slot).large == nil {
			c.Verbatim(f.pages.pageOf(slot).data)
			slot += pageRows - 1
			continue
		}
		if len(dirty) == 0 || dirty[0].Slot != slot {
			c.Verbatim(f.pages.row(slot))
			continue
		}
		c.Text(&dirty[0].Name)
		f.fields(&dirty[0].Value, c)
		dirty = dirty[1:]
	}
}
