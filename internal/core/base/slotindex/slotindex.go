// Package slotindex finds a row's slot from its name, for tables of millions of rows that keep the names themselves.
//
// Unlike a Go map of strings it holds no pointers, so the garbage collector does not scan it. Its hash is keyed at random, so
// clients cannot choose names that collide. Nothing that it returns depends on that key, which is why pure code may use it.
package slotindex

import (
	"hash/maphash"

	"tideline/internal/core/base/prefetch"
)

var seed = maphash.MakeSeed()

// Hash is a name's hash.
type Hash uint64

// Of hashes a name.
func Of(name string) Hash { return Hash(maphash.String(seed, name)) }

// OfBytes is Of, for a name that is not a string.
func OfBytes(name []byte) Hash { return Hash(maphash.Bytes(seed, name)) }

// shardCount is enough that to double one shard of a table of millions takes about a tenth of a millisecond.
const shardCount = 256

// Index is a set of slots, each filed under its name's hash. Its zero value is empty.
type Index struct{ shards *[shardCount]shard }

// shard is a hash table with linear probing. Its length is 0 or a power of two.
type shard struct {
	entries []entry
	count   int
}

// entry has the top half of a hash above a slot plus one. Zero is a vacancy.
type entry uint64

func newEntry(hash Hash, slot int) entry { return entry(hash>>32<<32) | entry(slot+1) }

func (e entry) slot() int { return int(uint32(e)) - 1 }

func (s *shard) home(e entry) int { return int(e>>32) & (len(s.entries) - 1) }

func (s *shard) after(at int) int { return (at + 1) & (len(s.entries) - 1) }

func (x *Index) shardOf(hash Hash) *shard {
	if x.shards == nil {
		x.shards = new([shardCount]shard)
	}
	return &x.shards[hash%shardCount]
}

// Reserve makes room in an empty index for about this many slots.
func (x *Index) Reserve(count int) {
	for number := range Hash(shardCount) {
		for s := x.shardOf(number); !s.hasRoomFor(count / shardCount); {
			s.grow()
		}
	}
}

// Find returns the slot that holds a name. It calls holdsName for the slots that may, which is nearly always just that one.
func (x *Index) Find(hash Hash, holdsName func(slot int) bool) (slot int, found bool) {
	if x.shards == nil {
		return 0, false
	}
	s := x.shardOf(hash)
	if s.count == 0 {
		return 0, false
	}
	top, mask := entry(hash>>32), len(s.entries)-1
	for at := int(top) & mask; s.entries[at] != 0; at = (at + 1) & mask {
		if candidate := s.entries[at]; candidate>>32 == top && holdsName(candidate.slot()) {
			return candidate.slot(), true
		}
	}
	return 0, false
}

// Guess is Find without a look at any name, so it is rarely wrong.
func (x *Index) Guess(hash Hash) (slot int, found bool) {
	return x.Find(hash, func(int) bool { return true })
}

// Prefetch prepares for a Find.
func (x *Index) Prefetch(hash Hash) {
	if s := x.shardOf(hash); s.count > 0 {
		prefetch.Line(&s.entries[s.home(newEntry(hash, 0))])
	}
}

// Add files a slot that is not in the index.
func (x *Index) Add(hash Hash, slot int) { x.shardOf(hash).add(newEntry(hash, slot)) }

func (s *shard) add(e entry) {
	if !s.hasRoomFor(s.count + 1) {
		s.grow()
	}
	s.place(e)
	s.count++
}

// Remove takes out a slot that is in the index.
func (x *Index) Remove(hash Hash, slot int) {
	s := x.shardOf(hash)
	s.vacate(s.placeOf(newEntry(hash, slot)))
}

func (s *shard) placeOf(e entry) int {
	at := s.home(e)
	for s.entries[at] != e {
		at = s.after(at)
	}
	return at
}

func (s *shard) vacate(at int) {
	s.entries[at] = 0
	s.count--
	// A search stops at a vacancy, so the entries that follow this one must be placed again.
	for at = s.after(at); s.entries[at] != 0; at = s.after(at) {
		displaced := s.entries[at]
		s.entries[at] = 0
		s.place(displaced)
	}
}

func (s *shard) hasRoomFor(count int) bool { return 3*count <= 2*len(s.entries) }

func (s *shard) place(e entry) {
	at := s.home(e)
	for s.entries[at] != 0 {
		at = s.after(at)
	}
	s.entries[at] = e
}

func (s *shard) grow() {
	const leastEntries = 4
	old := s.entries
	s.entries = make([]entry, max(2*len(old), leastEntries))
	for _, e := range old {
		if e != 0 {
			s.place(e)
		}
	}
}
