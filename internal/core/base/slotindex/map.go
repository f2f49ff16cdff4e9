package slotindex

import (
	"iter"

	"tideline/internal/core/base/prefetch"
)

// Map is for some thousands of names that come and go quickly, where a Go map would miss the processor's cache at nearly every use.
// Its newest items lie together, it is searched by a hash that the caller has already, and it shrinks after a burst. Its zero value is empty.
type Map[V any] struct {
	index shard
	items []item[V]
}

type item[V any] struct {
	hash  Hash
	name  string
	value V
}

// Len is the number of names.
func (m *Map[V]) Len() int { return len(m.items) }

// All yields each name and its value. Nothing may be put or removed meanwhile.
func (m *Map[V]) All() iter.Seq2[string, *V] {
	return func(yield func(string, *V) bool) {
		for i := range m.items {
			if !yield(m.items[i].name, &m.items[i].value) {
				return
			}
		}
	}
}

// Get returns nil for a name that is not there. A value is good until the next Put or Remove.
func (m *Map[V]) Get(hash Hash, name string) *V {
	if at := m.search(hash, name); at >= 0 {
		return &m.items[m.index.entries[at].slot()].value
	}
	return nil
}

// search returns the place of a name's entry, or -1.
func (m *Map[V]) search(hash Hash, name string) int {
	if len(m.items) == 0 {
		return -1
	}
	s, top := &m.index, entry(hash>>32)
	for at := s.home(top << 32); s.entries[at] != 0; at = s.after(at) {
		if candidate := s.entries[at]; candidate>>32 == top && m.items[candidate.slot()].name == name {
			return at
		}
	}
	return -1
}

// Prefetch prepares for a Get.
func (m *Map[V]) Prefetch(hash Hash) {
	if len(m.items) > 0 {
		prefetch.Line(&m.index.entries[m.index.home(newEntry(hash, 0))])
	}
}

// PrefetchItem is the step after Prefetch.
func (m *Map[V]) PrefetchItem(hash Hash) {
	if len(m.items) > 0 {
		if likely := m.index.entries[m.index.home(newEntry(hash, 0))]; likely != 0 {
			prefetch.Value(&m.items[likely.slot()])
		}
	}
}

// Put adds a name, or replaces its value.
func (m *Map[V]) Put(hash Hash, name string, value V) {
	if old := m.Get(hash, name); old != nil {
		*old = value
		return
	}
	m.index.add(newEntry(hash, len(m.items)))
	m.items = append(m.items, item[V]{hash, name, value})
}

// Remove returns the value that a name had, if it had any.
func (m *Map[V]) Remove(hash Hash, name string) (value V, found bool) {
	at := m.search(hash, name)
	if at < 0 {
		return value, false
	}
	slot, last := m.index.entries[at].slot(), len(m.items)-1
	value = m.items[slot].value
	if m.index.vacate(at); slot != last {
		moved := m.items[last]
		m.items[slot], m.index.entries[m.index.placeOf(newEntry(moved.hash, last))] = moved, newEntry(moved.hash, slot)
	}
	m.items[last], m.items = item[V]{}, m.items[:last]
	if m.isSparse() {
		items := m.items
		*m = Map[V]{}
		for _, kept := range items {
			m.Put(kept.hash, kept.name, kept.value)
		}
	}
	return value, true
}

// Clear keeps room for as many names again.
func (m *Map[V]) Clear() {
	if m.isSparse() {
		*m = Map[V]{}
	}
	clear(m.index.entries)
	clear(m.items)
	m.index.count, m.items = 0, m.items[:0]
}

func (m *Map[V]) isSparse() bool {
	const keptEntries, mostEntriesEach = 2048, 64
	return len(m.index.entries) > max(keptEntries, mostEntriesEach*len(m.items))
}
