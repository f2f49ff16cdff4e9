package state

import (
	"cmp"
	"slices"
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/wire"
)

// table maps names to values. It is made for millions of rows, of which a few thousand are busy at any time.
//
// Rows are kept encoded, just as a snapshot has them (pages.go), which takes a quarter of the memory and gives the collector
// nothing to scan. A row is decoded when it is used, and stays in a write-back cache until cacheRows others have been.
// So a pointer to a row or a value is good only until the next call on the table.
//
// A snapshot shares the pages and the cached rows, and each is copied when it is next changed. A value may hold slices, so
// long as their elements are never overwritten.
type table[T any] struct {
	fields func(*T, *wire.Codec)
	pages  pages
	slots  slotindex.Index
	used   int // Slots ever given out.
	free   []uint32
	added  func(k key, slot int) // May be nil. See ahead.follow.

	cacheRows int
	cache     []*row[T] // A ring, with nil where a row was removed.
	oldest    int       // In the ring, once it is full.
	places    places[T]

	codec   wire.Codec
	buffer  []byte
	scratch row[T]
}

// defaultCacheRows holds Harrowgate's streams or clients several times over.
const defaultCacheRows = 8 << 10

type row[T any] struct {
	name  string // Empty in a free slot.
	value T
	slot  int
	epoch epoch
	dirty bool // Its page has an older value.
}

func newTable[T any](fields func(*T, *wire.Codec)) table[T] {
	return table[T]{fields: fields, cacheRows: defaultCacheRows, places: newPlaces[T]()}
}

func (t *table[T]) count() int { return t.used - len(t.free) }

// find returns a row for reading, or nil.
func (t *table[T]) find(name string) *row[T] { return t.findKey(keyOf(name)) }

func (t *table[T]) findKey(k key) *row[T] {
	if entry := t.load(k); entry != nil {
		return entry.row
	}
	return nil
}

// has leaves the cache as it is.
func (t *table[T]) has(k key) bool {
	if t.places.find(k) != nil {
		return true
	}
	_, _, found := t.findSlot(k)
	return found
}

// get returns a value for reading, or nil.
func (t *table[T]) get(name string) *T {
	if found := t.find(name); found != nil {
		return &found.value
	}
	return nil
}

// at returns the row in a slot, for reading. It is for a pass over the table, and so leaves the cache as it is.
func (t *table[T]) at(slot int) *row[T] {
	name, value := splitRow(t.pages.row(slot))
	if entry := t.places.find(keyOf(string(name))); entry != nil {
		return entry.row
	}
	if len(name) == 0 {
		t.scratch = row[T]{}
	} else {
		t.scratch.name = string(name)
		t.decodeValue(value, &t.scratch.value)
	}
	t.scratch.slot = slot
	return &t.scratch
}

// names is in order, which unlike that of the slots is the same on every replica.
func (t *table[T]) names() (names []string) {
	for slot := range t.used {
		if name, _ := splitRow(t.pages.row(slot)); len(name) > 0 {
			names = append(names, string(name))
		}
	}
	slices.Sort(names)
	return names
}

// edit returns a value for changing, adding a zero one if need be.
func (t *table[T]) edit(name string) *T {
	value, _ := t.create(name)
	return value
}

// create is edit, and also reports whether the row is new.
func (t *table[T]) create(name string) (value *T, created bool) { return t.createKey(keyOf(name)) }

func (t *table[T]) createKey(k key) (value *T, created bool) {
	if cached := t.places.entries[t.places.search(k)].row; cached != nil && cached.dirty && cached.epoch == t.pages.epoch {
		return &cached.value, false
	}
	entry := t.load(k)
	if created = entry == nil; created {
		entry = t.add(k)
	}
	if entry.row.epoch != t.pages.epoch {
		copied := *entry.row
		copied.epoch = t.pages.epoch
		entry.row, t.cache[entry.place] = &copied, &copied
	}
	entry.row.dirty = true
	return &entry.row.value, created
}

func (t *table[T]) remove(name string) {
	k := keyOf(name)
	entry := t.load(k)
	assert.That(entry != nil, "only a row that exists is removed")
	slot := entry.row.slot
	t.cache[entry.place] = nil
	t.places.remove(k)
	t.slots.Remove(k.hash, slot)
	t.pages.put(slot, nil)
	t.free = append(t.free, uint32(slot))
}

// load brings a row into the cache, or returns nil if there is none.
func (t *table[T]) load(k key) *placed[T] {
	if entry := t.places.find(k); entry != nil {
		return entry
	}
	slot, _, found := t.findSlot(k)
	if !found {
		return nil
	}
	// Admitting may write another row back, and so move this one within its page.
	entry := t.admit(k, slot)
	_, value := splitRow(t.pages.row(slot))
	t.decodeValue(value, &entry.row.value)
	return entry
}

// findSlot also returns the value as the row's page has it.
func (t *table[T]) findSlot(k key) (slot int, value []byte, found bool) {
	slot, found = t.slots.Find(k.hash, func(slot int) bool {
		var stored []byte
		stored, value = splitRow(t.pages.row(slot))
		return string(stored) == k.name
	})
	return slot, value, found
}

// quietRowBytes is the largest value that is cheaper to use where it lies than to cache.
const quietRowBytes = 256

// findQuiet returns a row's encoded value if it is small and not cached, and the table is too large to cache every row.
// Otherwise it returns nil, and the caller should use find or edit.
func (t *table[T]) findQuiet(k key) (slot int, value []byte) {
	if t.allCached() || t.places.find(k) != nil {
		return 0, nil
	}
	slot, value, found := t.findSlot(k)
	if !found || len(value) > quietRowBytes {
		return 0, nil
	}
	return slot, value
}

// startRow begins an encoded row. The caller appends the value, and gives the whole to putRow.
func (t *table[T]) startRow(name string) []byte {
	t.codec.StartEncoding(t.buffer[:0])
	t.codec.Text(&name)
	return t.codec.Encoded()
}

func (t *table[T]) putRow(slot int, encoded []byte) {
	t.pages.put(slot, encoded)
	t.buffer = encoded
}

// add makes a row. It goes into its page at once, so that its name can be found from its slot.
func (t *table[T]) add(k key) *placed[T] {
	entry := t.admit(k, t.newSlot(k))
	t.writeBack(entry.row)
	return entry
}

// newSlot gives a name that has no row a slot, in which the caller must put one.
func (t *table[T]) newSlot(k key) int {
	assert.That(k.name != "", "a row has a name")
	slot := t.used
	if last := len(t.free) - 1; last >= 0 {
		slot = int(t.free[last])
		t.free = t.free[:last]
	} else {
		t.used++
	}
	if t.slots.Add(k.hash, slot); t.added != nil {
		t.added(k, slot)
	}
	return slot
}

// addEncoded makes a row, and leaves it out of the cache.
func (t *table[T]) addEncoded(k key, value []byte) (slot int) {
	slot = t.newSlot(k)
	t.putRow(slot, append(t.startRow(k.name), value...))
	return slot
}

// setEncoded makes a row or replaces its value.
func (t *table[T]) setEncoded(k key, value []byte) {
	if t.places.find(k) != nil {
		t.decodeValue(value, t.edit(k.name))
	}
	if slot, _, found := t.findSlot(k); found {
		t.putRow(slot, append(t.startRow(k.name), value...))
	} else {
		t.addEncoded(k, value)
	}
}

// drain empties the table, and returns its rows as one that must never be changed or have a row loaded. So any thread may read it.
// It keeps its cache, since to write that back would stall every replica at once for over 10 ms.
func (t *table[T]) drain() table[T] {
	full := *t
	*t = newTable(t.fields)
	t.cacheRows, full.added = full.cacheRows, nil
	return full
}

// dirtyBySlot has the cached rows whose pages are out of date.
func (f frozen[T]) dirtyBySlot() map[int]*row[T] {
	dirty := make(map[int]*row[T])
	for _, cached := range f.cache {
		if cached != nil && cached.dirty {
			dirty[cached.slot] = cached
		}
	}
	return dirty
}

// admit puts a row with a zero value in the cache, in place of the oldest if that is full.
func (t *table[T]) admit(k key, slot int) *placed[T] {
	var place int
	if len(t.cache) < t.cacheRows {
		place = len(t.cache)
		t.cache = append(t.cache, nil)
	} else {
		place = t.oldest
		t.oldest = (t.oldest + 1) % len(t.cache)
	}
	evicted := t.cache[place]
	if evicted != nil {
		if evicted.dirty {
			t.writeBack(evicted)
		}
		t.places.remove(keyOf(evicted.name))
	}
	if evicted == nil || evicted.epoch != t.pages.epoch {
		t.cache[place] = new(row[T])
	}
	*t.cache[place] = row[T]{name: strings.Clone(k.name), slot: slot, epoch: t.pages.epoch} // The key may be part of a long list.
	return t.places.add(placed[T]{row: t.cache[place], tag: k.tag(), place: uint32(place)})
}

func (t *table[T]) writeBack(cached *row[T]) {
	t.codec.StartEncoding(t.startRow(cached.name))
	t.fields(&cached.value, &t.codec)
	t.putRow(cached.slot, t.codec.Encoded())
}

func (t *table[T]) decodeValue(data []byte, value *T) {
	t.codec.StartDecoding(data)
	t.fields(value, &t.codec)
	assert.That(!t.codec.Failed(), "a row in a page was encoded here, or was checked as it came")
}

// frozen is a table as it once was. Any thread may read it.
type frozen[T any] struct {
	fields func(*T, *wire.Codec)
	pages  pages
	cache  []*row[T]
	used   int
	count  int
	byName bool // Its rows are to be encoded in the order of their names, and not of their slots.
}

func (t *table[T]) freeze() frozen[T] {
	return frozen[T]{fields: t.fields, pages: t.pages.freeze(), cache: slices.Clone(t.cache), used: t.used, count: t.count()}
}

// size is about that of the encoding. Cached rows are counted as their pages have them.
func (f frozen[T]) size() int { return f.pages.bytes }

// encode writes the count and then the rows, leaving out the free slots.
func (f frozen[T]) encode(c *wire.Codec) {
	if f.byName {
		f.encodeByName(c)
		return
	}
	var dirty []*row[T]
	for _, cached := range f.cache {
		if cached != nil && cached.dirty {
			dirty = append(dirty, cached)
		}
	}
	slices.SortFunc(dirty, func(a, b *row[T]) int { return cmp.Compare(a.slot, b.slot) })
	c.Count(f.count)
	for slot := 0; slot < f.used; slot++ {
		if slot%pageRows == 0 && (len(dirty) == 0 || dirty[0].slot >= slot+pageRows) && f.pages.pageOf(slot).large == nil {
			c.Verbatim(f.pages.pageOf(slot).data)
			slot += pageRows - 1
			continue
		}
		if len(dirty) == 0 || dirty[0].slot != slot {
			c.Verbatim(f.pages.row(slot))
			continue
		}
		c.Text(&dirty[0].name)
		f.fields(&dirty[0].value, c)
		dirty = dirty[1:]
	}
}

// decode fills an empty table. Rows of an older version are encoded anew, so their Fields may ask wire.Codec.Since.
func (t *table[T]) decode(c *wire.Codec, note func(value *T)) {
	if c.Since(Version) {
		t.adopt(c, note)
	} else {
		t.convert(c, t.fields, func(_ string, value *T) { note(value) })
	}
}

// adopt fills an empty table, whose pages then refer to the codec's data. It checks every row, and shows it to note, which
// must keep nothing of it.
func (t *table[T]) adopt(c *wire.Codec, note func(value *T)) {
	count := c.Count(0)
	if count > shelfRows {
		t.slots.Reserve(count)
	}
	var name []byte
	var value T
	for t.used < count {
		start, rows := c.Rest(), min(pageRows, count-t.used)
		var ends [pageRows]uint32
		var hashes [pageRows]slotindex.Hash
		for i := range pageRows {
			if i < rows {
				c.Bytes(&name)
				t.fields(&value, c)
				c.Require(len(name) > 0)
				if c.Failed() {
					return
				}
				note(&value)
				hashes[i] = slotindex.OfBytes(name)
			}
			ends[i] = uint32(len(start) - len(c.Rest()))
		}
		t.pages.adopt(t.used, start[:ends[pageRows-1]], ends)
		// Taken together, the names' misses in the processor's cache overlap.
		for _, hash := range hashes[:rows] {
			c.Require(!t.hasNamesake(hash, t.used))
			t.slots.Add(hash, t.used)
			t.used++
		}
	}
}

// hasNamesake reports whether the index already has a row with the same name as the one in this slot.
func (t *table[T]) hasNamesake(hash slotindex.Hash, slot int) bool {
	_, found := t.slots.Find(hash, func(other int) bool {
		name, _ := splitRow(t.pages.row(slot))
		otherName, _ := splitRow(t.pages.row(other))
		return string(name) == string(otherName)
	})
	return found
}

// convert fills an empty table from rows in an older encoding.
func (t *table[T]) convert(c *wire.Codec, oldFields func(*T, *wire.Codec), note func(name string, value *T)) {
	for range c.Count(0) {
		var name string
		c.Text(&name)
		c.Require(name != "" && t.find(name) == nil)
		if c.Failed() {
			return
		}
		var value T
		oldFields(&value, c)
		if c.Failed() {
			return
		}
		note(name, &value)
		*t.edit(name) = value
	}
}
