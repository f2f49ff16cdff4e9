package table

import "tideline/internal/core/base/slotindex"

// Key is a row's name with its hash, which is computed once for all the steps of a look-up.
type Key struct {
	Name string
	Hash slotindex.Hash
}

func KeyOf(name string) Key { return Key{name, slotindex.Of(name)} }

func (k Key) Tag() uint32 { return uint32(k.Hash >> 32) }

// places finds a table's cached rows by their names. It is a hash table with linear probing, and no Go map, because a look-up must
// be split into steps whose misses in the processor's cache can overlap with those of others (prefetch.go).
type places[T any] struct {
	entries []placed[T] // Its length is a power of two, and over twice the count.
	count   int
}

// placed is a cached row, or a vacancy if that is nil.
type placed[T any] struct {
	row   *Row[T]
	tag   uint32
	place uint32 // In the table's ring.
}

func newPlaces[T any]() places[T] { return places[T]{entries: make([]placed[T], 4)} }

func (p *places[T]) wrap(at uint32) uint32 { return at & uint32(len(p.entries)-1) }

// home is where the search for a key begins.
func (p *places[T]) home(k Key) *placed[T] { return &p.entries[p.wrap(k.Tag())] }

// find returns nil if the row is not cached. The entry is good until the next add or remove.
func (p *places[T]) find(k Key) *placed[T] {
	if entry := &p.entries[p.search(k)]; entry.row != nil {
		return entry
	}
	return nil
}

// search stops at the key's entry, or else at a vacancy.
func (p *places[T]) search(k Key) uint32 {
	tag, mask := k.Tag(), uint32(len(p.entries)-1)
	for at := tag & mask; ; at = (at + 1) & mask {
		if entry := &p.entries[at]; entry.row == nil || entry.tag == tag && entry.row.Name == k.Name {
			return at
		}
	}
}

// guess is nearly always the row that find would give, or nil, and does not look at it.
func (p *places[T]) guess(k Key) *Row[T] {
	tag, mask := k.Tag(), uint32(len(p.entries)-1)
	for at := tag & mask; ; at = (at + 1) & mask {
		if entry := &p.entries[at]; entry.row == nil || entry.tag == tag {
			return entry.row
		}
	}
}

func (p *places[T]) add(added placed[T]) *placed[T] {
	if p.count++; 2*p.count >= len(p.entries) {
		old := p.entries
		p.entries = make([]placed[T], 2*len(old))
		for _, entry := range old {
			if entry.row != nil {
				p.put(entry)
			}
		}
	}
	return p.put(added)
}

func (p *places[T]) put(entry placed[T]) *placed[T] {
	at := p.wrap(entry.tag)
	for p.entries[at].row != nil {
		at = p.wrap(at + 1)
	}
	p.entries[at] = entry
	return &p.entries[at]
}

// remove takes out a key that is there.
func (p *places[T]) remove(k Key) {
	at := p.search(k)
	p.entries[at] = placed[T]{}
	p.count--
	// A search stops at a vacancy, so the entries that follow this one must be put again.
	for at = p.wrap(at + 1); p.entries[at].row != nil; at = p.wrap(at + 1) {
		displaced := p.entries[at]
		p.entries[at] = placed[T]{}
		p.put(displaced)
	}
}
