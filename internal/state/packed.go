package state

import (
	"math/bits"

	"tideline/internal/assert"
	"tideline/internal/wire"
)

// packed is the pages of a decoded table that nobody has looked at yet, still as they were encoded. Making a million
// rows takes seconds, and six times the memory of their bytes, and a replica that starts or joins would wait for it.
type packed[T any] struct {
	pages  [][]byte // Never changed, so frozen tables share it.
	rows   int      // In the pages that are still packed.
	finder finder
	fields func(*T, *wire.Codec)
}

// decode fills an empty table. It checks every row, and shows it to note, which must keep nothing of it.
func (t *table[T]) decode(c *wire.Codec, fields func(*T, *wire.Codec), note func(name []byte, value *T)) {
	count := c.Count(0)
	p := packed[T]{rows: count, fields: fields, finder: newFinder(count, wire.Checksum(c.Rest()[:min(len(c.Rest()), 1<<16)]))}
	var (
		name     []byte
		value    T
		namesake []int // Pages that may hold the same name twice.
	)
	for page := 0; page*pageRows < count; page++ {
		start, hashes := c.Rest(), make([]uint64, 0, pageRows)
		for range min(pageRows, count-page*pageRows) {
			c.Bytes(&name)
			if fields(&value, c); len(name) == 0 || c.Failed() {
				c.Require(false)
				return
			}
			note(name, &value)
			hashes = append(hashes, hashOf(p.finder.seed, name))
		}
		p.finder.add(hashes, page, func(other int) { namesake = append(namesake, other, page) })
		p.pages = append(p.pages, start[:len(start)-len(c.Rest())])
	}
	*t = table[T]{pages: make([]*page[T], len(p.pages)), owned: make([]bool, len(p.pages)), used: count, packed: p}
	for _, number := range namesake {
		t.unpack(number)
	}
	c.Require(t.count() == count)
}

// unpack makes a page's rows, unless that has been done.
func (t *table[T]) unpack(number int) {
	if t.pages[number] != nil {
		return
	}
	fresh, count := new(page[T]), min(pageRows, t.used-number*pageRows)
	err := wire.Unmarshal(t.packed.pages[number], rowList[T]{fresh[:count], t.packed.fields})
	assert.That(err == nil, "a packed page was checked as it was decoded")
	for i := range count {
		t.index(fresh[i].name, number*pageRows+i)
	}
	t.pages[number], t.owned[number] = fresh, true
	if t.packed.rows -= count; t.packed.rows == 0 {
		t.packed = packed[T]{}
	}
}

// rowList codes the rows that are in use, with no count. To decode, all must be.
type rowList[T any] struct {
	rows   []row[T]
	fields func(*T, *wire.Codec)
}

func (l rowList[T]) Fields(c *wire.Codec) {
	for i := range l.rows {
		if c.Decoding() || l.rows[i].name != "" {
			c.Text(&l.rows[i].name)
			l.fields(&l.rows[i].value, c)
		}
	}
}

// finder says which packed pages may hold a name. It is an open hash table whose entries are a page's number, plus one,
// beneath as many bits of the name's hash as there is room for.
type finder struct {
	entries  []uint32
	pageMask uint32
	seed     uint32 // From the data, so that nobody can choose names that collide.
}

func newFinder(rows int, seed uint32) finder {
	return finder{make([]uint32, 2*rows), 1<<bits.Len(uint(rows/pageRows+1)) - 1, seed}
}

// hashOf is FNV-1a, stirred so that its high bits depend on the last bytes too.
func hashOf[Name string | []byte](seed uint32, name Name) uint64 {
	hash := uint64(seed)
	for i := range len(name) {
		hash = (hash ^ uint64(name[i])) * 0x100000001b3
	}
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
	return hash ^ hash>>32
}

// search visits the pages that may hold a name, and returns the vacancy that ends them.
func (f finder) search(hash uint64, visit func(page int)) (vacancy *uint32) {
	for at := int((hash >> 32) * uint64(len(f.entries)) >> 32); ; at++ {
		if at == len(f.entries) {
			at = 0
		}
		if entry := f.entries[at]; entry == 0 {
			return &f.entries[at]
		} else if (entry^uint32(hash))&^f.pageMask == 0 {
			visit(int(entry&f.pageMask) - 1)
		}
	}
}

// add enters a page's names. Taken together their cache misses overlap, which halves the time of a decoding.
func (f finder) add(hashes []uint64, page int, alike func(page int)) {
	for _, hash := range hashes {
		*f.search(hash, alike) = uint32(hash)&^f.pageMask | uint32(page+1)
	}
}
