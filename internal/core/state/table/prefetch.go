package table

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
)

// A row is three dependent misses away in the processor's cache: its entry, then itself or its page, and then its name and what it
// points to. One at a time, those waits are most of what an append costs. So rows are asked for a group at a time, one step for all
// of them and then the next, and the waits overlap. Apart from the keys that it works out, this changes nothing but speed.

// PrefetchGroup is how many rows are asked for together. One append's always fit.
const PrefetchGroup = wire.MaxPlainBatches

// AllCached reports whether the table is so small that no row ever leaves its cache.
func (t *Table[T]) AllCached() bool { return t.used <= t.CacheRows }

// Prefetcher is a group of one table's rows on their way into the processor's cache.
type Prefetcher[T any] struct {
	Count int
	Keys  [PrefetchGroup]Key
	Rows  [PrefetchGroup]*Row[T] // Nil where a row is not cached.
	Slots [PrefetchGroup]int     // Of those, or -1 if there is no such row. These are likely, and not certain.
}

// Add is the first step, for one more row.
func (f *Prefetcher[T]) Add(t *Table[T], name string) {
	k := KeyOf(name)
	f.Keys[f.Count] = k
	f.Count++
	prefetch.Line(t.places.home(k))
	if !t.AllCached() {
		t.slots.Prefetch(k.Hash)
	}
}

// AddKey is add for a table that is likely to have left the row out of its cache.
func (f *Prefetcher[T]) AddKey(t *Table[T], k Key) {
	f.Keys[f.Count] = k
	f.Count++
	t.Prefetch(k)
}

// Prefetch is the first step for a row by itself.
func (t *Table[T]) Prefetch(k Key) {
	prefetch.Line(t.places.home(k))
	t.slots.Prefetch(k.Hash)
}

// AskForRows is the second step.
func (f *Prefetcher[T]) AskForRows(t *Table[T]) {
	for i, k := range f.Keys[:f.Count] {
		f.Slots[i] = -1
		if f.Rows[i] = t.places.guess(k); f.Rows[i] != nil {
			prefetch.Value(f.Rows[i])
		} else if slot, found := t.slots.Guess(k.Hash); found {
			f.Slots[i] = slot
			prefetch.Value(t.pages.pageOf(slot))
		}
	}
}

// AskForContents is the third step. It notes the slots of the cached rows too.
func (f *Prefetcher[T]) AskForContents(t *Table[T], bytes int) {
	for i, cached := range f.Rows[:f.Count] {
		if cached != nil {
			f.Slots[i] = cached.Slot
			prefetch.Text(cached.Name)
		} else if slot := f.Slots[i]; slot >= 0 {
			page := t.pages.pageOf(slot)
			start, _ := page.bounds(slot % pageRows)
			prefetch.Bytes(page.data[start:], bytes)
		}
	}
}

// Finish takes the steps after the first.
func (f *Prefetcher[T]) Finish(t *Table[T], bytes int) {
	f.AskForRows(t)
	f.AskForContents(t, bytes)
}

// Cached is one of the rows, if the second step found it. That spares a search. It may have left the cache since, so it is
// true only until the table is next changed.
func (f *Prefetcher[T]) Cached(i int) *Row[T] {
	if guess := f.Rows[i]; guess != nil && guess.Name == f.Keys[i].Name {
		return guess
	}
	return nil
}

// Editable is the value of a cached row that can be changed as it is, or nil. It holds until a row is removed, since the memory of a
// row of the present epoch is never copied, and gets another name if the row is evicted.
func (f *Prefetcher[T]) Editable(t *Table[T], i int) *T {
	if found := f.Cached(i); found != nil && found.dirty && found.epoch == t.pages.epoch {
		return &found.Value
	}
	return nil
}
