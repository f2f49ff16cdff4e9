// Package table is how the state keeps rows: by name, encoded, and shared with snapshots. It knows nothing of what a row means.
//
// A [Table] is the committed rows, a [Frozen] is a snapshot of one, and an [Overlay] is a leader's planned changes to one.
package table

import (
	"slices"
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/wire"
)

// Table maps names to values. It is made for millions of rows, of which a few thousand are busy at any time.
//
// Rows are kept encoded, just as a snapshot has them (pages.go), which takes a quarter of the memory and gives the collector
// nothing to scan. A row is decoded when it is used, and stays in a write-back cache until CacheRows others have been.
// So a pointer to a row or a value is good only until the next call on the table.
//
// A snapshot shares the pages and the cached rows, and each is copied when it is next changed. A value may hold slices, so
// long as their elements are never overwritten.
type Table[T any] struct {
	fields func(*T, *wire.Codec)
	pages  pages
	slots  slotindex.Index
	used   int // Slots ever given out.
	free   []uint32
	OnAdd  func(k Key, slot int) // May be nil. See Ahead.Follow.

	CacheRows int
	cache     []*Row[T] // A ring, with nil where a row was removed.
	oldest    int       // In the ring, once it is full.
	places    places[T]

	codec   wire.Codec
	buffer  []byte
	scratch Row[T]
}

// defaultCacheRows holds Harrowgate's streams or clients several times over.
const defaultCacheRows = 8 << 10

type Row[T any] struct {
	Name  string // Empty in a free slot.
	Value T
	Slot  int
	epoch Epoch
	dirty bool // Its page has an older value.
}

func New[T any](fields func(*T, *wire.Codec)) Table[T] {
	return Table[T]{fields: fields, CacheRows: defaultCacheRows, places: newPlaces[T]()}
}

func (t *Table[T]) Count() int { return t.used - len(t.free) }

// Slots is one more than the highest slot that has been given out. A pass over the table goes up to it.
func (t *Table[T]) Slots() int { return t.used }

// Bytes is the size of the encoded rows. Cached rows are counted as their pages have them.
func (t *Table[T]) Bytes() int { return t.pages.bytes }

// Epoch changes with each snapshot. Memory that a value got in this one is shared with none.
func (t *Table[T]) Epoch() Epoch { return t.pages.epoch }

// Cached returns a row for reading if it is in the cache, and otherwise nil. Only such a row can be newer than its page.
func (t *Table[T]) Cached(k Key) *Row[T] { return t.places.entries[t.places.search(k)].row }

// Encoded is a row as its page has it. A free slot has no name.
func (t *Table[T]) Encoded(slot int) (name, value []byte) { return splitRow(t.pages.row(slot)) }

func (t *Table[T]) BytesAt(slot int) int { return len(t.pages.row(slot)) }

func (t *Table[T]) NameAt(slot uint32) []byte { return t.pages.nameAt(slot) }

// FreezeNames is cheaper than freeze, since it leaves out the cache.
func (t *Table[T]) FreezeNames() Names { return Names{t.pages.freeze()} }

// Find returns a row for reading, or nil.
func (t *Table[T]) Find(name string) *Row[T] { return t.FindKey(KeyOf(name)) }

func (t *Table[T]) FindKey(k Key) *Row[T] {
	if entry := t.load(k); entry != nil {
		return entry.row
	}
	return nil
}

// Has leaves the cache as it is.
func (t *Table[T]) Has(k Key) bool {
	if t.places.find(k) != nil {
		return true
	}
	_, _, found := t.FindSlot(k)
	return found
}

// Get returns a value for reading, or nil.
func (t *Table[T]) Get(name string) *T {
	if found := t.Find(name); found != nil {
		return &found.Value
	}
	return nil
}

// At returns the row in a slot, for reading. It is for a pass over the table, and so leaves the cache as it is.
func (t *Table[T]) At(slot int) *Row[T] {
	name, value := splitRow(t.pages.row(slot))
	if entry := t.places.find(KeyOf(string(name))); entry != nil {
		return entry.row
	}
	if len(name) == 0 {
		t.scratch = Row[T]{}
	} else {
		t.scratch.Name = string(name)
		t.DecodeValue(value, &t.scratch.Value)
	}
	t.scratch.Slot = slot
	return &t.scratch
}

// Names is in order, which unlike that of the slots is the same on every replica.
func (t *Table[T]) Names() (names []string) {
	for slot := range t.used {
		if name, _ := splitRow(t.pages.row(slot)); len(name) > 0 {
			names = append(names, string(name))
		}
	}
	slices.Sort(names)
	return names
}

// Edit returns a value for changing, adding a zero one if need be.
func (t *Table[T]) Edit(name string) *T {
	value, _ := t.Create(name)
	return value
}

// Create is edit, and also reports whether the row is new.
func (t *Table[T]) Create(name string) (value *T, created bool) { return t.CreateKey(KeyOf(name)) }

func (t *Table[T]) CreateKey(k Key) (value *T, created bool) {
	if cached := t.places.entries[t.places.search(k)].row; cached != nil && cached.dirty && cached.epoch == t.pages.epoch {
		return &cached.Value, false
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
	return &entry.row.Value, created
}

func (t *Table[T]) Remove(name string) {
	k := KeyOf(name)
	entry := t.load(k)
	assert.That(entry != nil, "only a row that exists is removed")
	slot := entry.row.Slot
	t.cache[entry.place] = nil
	t.places.remove(k)
	t.slots.Remove(k.Hash, slot)
	t.pages.put(slot, nil)
	t.free = append(t.free, uint32(slot))
}

// load brings a row into the cache, or returns nil if there is none.
func (t *Table[T]) load(k Key) *placed[T] {
	if entry := t.places.find(k); entry != nil {
		return entry
	}
	slot, _, found := t.FindSlot(k)
	if !found {
		return nil
	}
	// Admitting may write another row back, and so move this one within its page.
	entry := t.admit(k, slot)
	_, value := splitRow(t.pages.row(slot))
	t.DecodeValue(value, &entry.row.Value)
	return entry
}

// FindSlot also returns the value as the row's page has it.
func (t *Table[T]) FindSlot(k Key) (slot int, value []byte, found bool) {
	slot, found = t.slots.Find(k.Hash, func(slot int) bool {
		var stored []byte
		stored, value = splitRow(t.pages.row(slot))
		return string(stored) == k.Name
	})
	return slot, value, found
}

// QuietRowBytes is the largest value that is cheaper to use where it lies than to cache.
const QuietRowBytes = 256

// FindQuiet returns a row's encoded value if it is small and not cached, and the table is too large to cache every row.
// Otherwise it returns nil, and the caller should use find or edit.
func (t *Table[T]) FindQuiet(k Key) (slot int, value []byte) {
	if t.AllCached() || t.places.find(k) != nil {
		return 0, nil
	}
	slot, value, found := t.FindSlot(k)
	if !found || len(value) > QuietRowBytes {
		return 0, nil
	}
	return slot, value
}

// StartRow begins an encoded row. The caller appends the value, and gives the whole to PutRow.
func (t *Table[T]) StartRow(name string) []byte {
	t.codec.StartEncoding(t.buffer[:0])
	t.codec.Text(&name)
	return t.codec.Encoded()
}

func (t *Table[T]) PutRow(slot int, encoded []byte) {
	t.pages.put(slot, encoded)
	t.buffer = encoded
}

// add makes a row. It goes into its page at once, so that its name can be found from its slot.
func (t *Table[T]) add(k Key) *placed[T] {
	entry := t.admit(k, t.NewSlot(k))
	t.writeBack(entry.row)
	return entry
}

// NewSlot gives a name that has no row a slot, in which the caller must put one.
func (t *Table[T]) NewSlot(k Key) int {
	assert.That(k.Name != "", "a row has a name")
	slot := t.used
	if last := len(t.free) - 1; last >= 0 {
		slot = int(t.free[last])
		t.free = t.free[:last]
	} else {
		t.used++
	}
	if t.slots.Add(k.Hash, slot); t.OnAdd != nil {
		t.OnAdd(k, slot)
	}
	return slot
}

// AddEncoded makes a row, and leaves it out of the cache.
func (t *Table[T]) AddEncoded(k Key, value []byte) (slot int) {
	slot = t.NewSlot(k)
	t.PutRow(slot, append(t.StartRow(k.Name), value...))
	return slot
}

// SetEncoded makes a row or replaces its value.
func (t *Table[T]) SetEncoded(k Key, value []byte) {
	if t.places.find(k) != nil {
		t.DecodeValue(value, t.Edit(k.Name))
	}
	if slot, _, found := t.FindSlot(k); found {
		t.PutRow(slot, append(t.StartRow(k.Name), value...))
	} else {
		t.AddEncoded(k, value)
	}
}

// Drain empties the table, and returns its rows as one that must never be changed or have a row loaded. So any thread may read it.
// It keeps its cache, since to write that back would stall every replica at once for over 10 ms.
func (t *Table[T]) Drain() Table[T] {
	full := *t
	*t = New(t.fields)
	t.CacheRows, full.OnAdd = full.CacheRows, nil
	return full
}

// admit puts a row with a zero value in the cache, in place of the oldest if that is full.
func (t *Table[T]) admit(k Key, slot int) *placed[T] {
	var place int
	if len(t.cache) < t.CacheRows {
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
		t.places.remove(KeyOf(evicted.Name))
	}
	if evicted == nil || evicted.epoch != t.pages.epoch {
		t.cache[place] = new(Row[T])
	}
	*t.cache[place] = Row[T]{Name: strings.Clone(k.Name), Slot: slot, epoch: t.pages.epoch} // The key may be part of a long list.
	return t.places.add(placed[T]{row: t.cache[place], tag: k.Tag(), place: uint32(place)})
}

func (t *Table[T]) writeBack(cached *Row[T]) {
	t.codec.StartEncoding(t.StartRow(cached.Name))
	t.fields(&cached.Value, &t.codec)
	t.PutRow(cached.Slot, t.codec.Encoded())
}

func (t *Table[T]) EncodeValue(buffer []byte, value *T) []byte {
	t.codec.StartEncoding(buffer)
	t.fields(value, &t.codec)
	return t.codec.Encoded()
}

func (t *Table[T]) DecodeValue(data []byte, value *T) {
	t.codec.StartDecoding(data)
	t.fields(value, &t.codec)
	assert.That(!t.codec.Failed(), "a row in a page was encoded here, or was checked as it came")
}

func (t *Table[T]) Freeze() Frozen[T] {
	return Frozen[T]{fields: t.fields, pages: t.pages.freeze(), cache: slices.Clone(t.cache), used: t.used, Count: t.Count()}
}

// Decode fills an empty table. Rows of an older version are encoded anew, so their Fields may ask wire.Codec.Since.
func (t *Table[T]) Decode(c *wire.Codec, note func(value *T)) {
	if c.Since(wire.BaseFormat) {
		t.Adopt(c, note)
	} else {
		t.Convert(c, t.fields, func(_ string, value *T) { note(value) })
	}
}

// Adopt fills an empty table, whose pages then refer to the codec's data. It checks every row, and shows it to note, which
// must keep nothing of it.
func (t *Table[T]) Adopt(c *wire.Codec, note func(value *T)) {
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
func (t *Table[T]) hasNamesake(hash slotindex.Hash, slot int) bool {
	_, found := t.slots.Find(hash, func(other int) bool {
		name, _ := splitRow(t.pages.row(slot))
		otherName, _ := splitRow(t.pages.row(other))
		return string(name) == string(otherName)
	})
	return found
}

// Convert fills an empty table from rows in an older encoding.
func (t *Table[T]) Convert(c *wire.Codec, oldFields func(*T, *wire.Codec), note func(name string, value *T)) {
	for range c.Count(0) {
		var name string
		c.Text(&name)
		c.Require(name != "" && t.Find(name) == nil)
		if c.Failed() {
			return
		}
		var value T
		oldFields(&value, c)
		if c.Failed() {
			return
		}
		note(name, &value)
		*t.Edit(name) = value
	}
}
