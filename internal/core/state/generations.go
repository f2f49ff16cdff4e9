package state

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Memory has two generations of streams' rows. Any change moves a row to the young one. The older one never changes, and every replica
// writes it to a file (files.go). Once that is adopted, a wire.TurnRows drops it. When the young one is full, another makes that the
// older. So nothing is evicted row by row, and all replicas have the same rows in memory.
//
// A row that is only in the files is cold. The leader fetches it and logs it ahead of any command that needs it (cold_plan.go), so to
// apply a frame takes no disk. Readers fetch rows too. What has been fetched differs between replicas, and no frame's applying reads it.
//
// The partitions of topics that were created never go cold. There are at most wire.MaxAllPartitions.

// Rows is the part of a State that says where streams' rows are.
type Rows struct{ *State }

// Rows is cheap.
func (s *State) Rows() Rows { return Rows{s} }

// fetchedRows is the results of searches of the files, with nil for a name that they lack. Each is right whenever its name is not in
// memory, since a row changes only there, and leaves only at a turn.
type fetchedRows struct {
	newer, older slotindex.Map[encodedStream]
	addedBytes   int // Since it last aged.
	// sought has the names that are being searched for, with false if the row has since been through memory.
	sought slotindex.Map[bool]
}

func (f *fetchedRows) get(k table.Key) (_ encodedStream, found bool) {
	value := f.newer.Get(k.Hash, k.Name)
	if value == nil {
		if value = f.older.Get(k.Hash, k.Name); value == nil {
			return nil, false
		}
	}
	return *value, true
}

func (f *fetchedRows) add(k table.Key, value encodedStream) {
	f.addedBytes += len(value)
	f.newer.Put(k.Hash, k.Name, value)
}

func (f *fetchedRows) age() {
	f.older.Clear()
	f.addedBytes = 0
	f.newer, f.older = f.older, f.newer
}

// Seek notes that a search has been asked for, for a name that is not in memory.
func (r Rows) Seek(name string) { r.fetched.sought.Put(slotindex.Of(name), name, true) }

// Fetched takes the result of a search, however long that took. It drops one that may be out of date.
func (r Rows) Fetched(name string, value []byte) {
	k := table.KeyOf(name)
	if holds := r.fetched.sought.Get(k.Hash, name); holds != nil && *holds {
		r.fetched.add(k, value)
	}
}

// EndSearch undoes Seek.
func (r Rows) EndSearch(name string) { r.fetched.sought.Remove(slotindex.Of(name), name) }

// carryFetched keeps what has been fetched true as the older generation leaves memory. Nothing is forgotten while a search is out,
// or a request that needs two rows could lose each while it waited for the other.
func (r Rows) carryFetched() {
	f := &r.fetched
	if f.sought.Len() == 0 {
		f.age()
	}
	for name, holds := range f.sought.All() {
		*holds = *holds && r.leaving(name) == nil
	}
	for _, rows := range [...]*slotindex.Map[encodedStream]{&f.newer, &f.older} {
		for name, value := range rows.All() {
			if latest := r.leaving(name); latest != nil {
				*value, f.addedBytes = slices.Clone(latest), f.addedBytes+len(latest)
			}
		}
	}
}

// leaving is a row that only the older generation has, or nil.
func (r Rows) leaving(name string) encodedStream {
	if k := table.KeyOf(name); !r.isYoung(k) {
		return r.inOlder(k)
	}
	return nil
}

// AgeFetched forgets the older half of what has been fetched if the newer has so many rows, and reports whether it did.
// It must not be called during a Placement.
func (r Rows) AgeFetched(rows int) bool {
	const mostBytes = 8 << 20 // A group's offsets make a large row.
	isFull := r.fetched.newer.Len() >= rows || r.fetched.addedBytes >= mostBytes
	if isFull {
		r.fetched.age()
	}
	return isFull
}

// cachedInOlder is a row that was busy as its generation ended, for reading, or nil.
func (r Rows) cachedInOlder(k table.Key) *stream {
	if entry := r.older.Cached(k); entry != nil {
		return &entry.Value
	}
	return nil
}

func (r Rows) inOlder(k table.Key) encodedStream {
	if r.older.Slots() == 0 {
		return nil
	}
	_, value, found := r.older.FindSlot(k)
	if !found {
		return nil
	}
	if cached := r.cachedInOlder(k); cached != nil {
		return wire.Marshal(nil, cached)
	}
	return value
}

func (r Rows) isYoung(k table.Key) bool { return r.streams.Has(k) }

func (r Rows) inMemory(k table.Key) bool {
	return r.isYoung(k) || r.older.Slots() > 0 && r.older.Has(k)
}

func (r Rows) isPinned(name string) bool {
	if !r.Topics.HasAny() {
		return false
	}
	topic, partition, isPartition := wire.StreamPartition(name)
	return isPartition && (partition < int(r.Topics.Get(topic).Partitions) || r.bases.Count() > 0 && r.bases.Get(name) != nil)
}

func (r Rows) knows(k table.Key) bool {
	if r.inMemory(k) || k.Name == "" {
		return true
	}
	_, isFetched := r.fetched.get(k)
	return isFetched || r.isPinned(k.Name)
}

// beyondYoung is the row of a known stream that is not in the young generation.
func (r Rows) beyondYoung(k table.Key) encodedStream {
	if r.Cold.Generation == 0 {
		return nil
	}
	if value := r.inOlder(k); value != nil {
		return value
	}
	value, isFetched := r.fetched.get(k)
	assert.That(isFetched || len(r.Cold.Runs) == 0 || k.Name == "" || r.isPinned(k.Name), "a row that may be cold is never taken to be absent")
	return value
}

// headOf is streamHead, but also describes a known stream that is not young.
func (r Rows) headOf(k table.Key) (slot int, head index.Head, isYoung bool) {
	if slot, head, isYoung = r.streamHead(k); !isYoung {
		head = r.beyondYoung(k).head()
	}
	return slot, head, isYoung
}

func (r Rows) treeOf(k table.Key) index.Tree {
	if row := r.streams.FindKey(k); row != nil {
		return row.Value.Tree
	}
	if cached := r.cachedInOlder(k); cached != nil {
		return cached.Tree
	}
	return r.beyondYoung(k).decode().Tree
}

func (r Rows) lifeOf(k table.Key) life {
	if entry := r.streams.Cached(k); entry != nil {
		return entry.Value.life
	}
	if _, value, found := r.streams.FindSlot(k); found {
		return encodedStream(value).life()
	}
	if cached := r.cachedInOlder(k); cached != nil {
		return cached.life
	}
	return r.beyondYoung(k).life()
}

// YoungBytes is about the memory that the young generation takes.
func (r Rows) YoungBytes() int {
	const bytesPerSlot = 24
	return r.streams.Bytes() + bytesPerSlot*r.streams.Slots()
}

func (r Rows) load(command *wire.LoadRows) {
	for i, row := range command.Rows {
		if i%table.PrefetchGroup == 0 {
			for _, next := range command.Rows[i:min(i+table.PrefetchGroup, len(command.Rows))] {
				r.prefetchAbsent(table.KeyOf(next.Name))
			}
		}
		if isShelfName(row.Name) {
			r.unshelve(row.Name, row.Value)
			continue
		}
		k := table.KeyOf(row.Name)
		assert.That(!r.inMemory(k), "only a cold row is loaded")
		r.surplusPointers += max(encodedStream(row.Value).head().Loose-rowPointers, 0)
		r.streams.AddEncoded(k, row.Value)
	}
}

func (r Rows) turn(command *wire.TurnRows) {
	cold := &r.Cold
	assert.That(cold.flushing == 0, "rows leave memory only once a file has them")
	keep := func(name string) {
		switch k := table.KeyOf(name); {
		case r.isYoung(k) || !r.older.Has(k):
		case r.cachedInOlder(k) != nil:
			r.edit(k, "")
		default:
			r.streams.AddEncoded(k, r.leaveOlder(k))
		}
	}
	for slot := 0; ; slot++ {
		topic, partitions, _, found := r.Topics.PolicyAt(slot)
		if !found {
			break
		}
		for partition := range partitions {
			keep(wire.PartitionStream(topic, partition))
		}
	}
	for slot := range r.bases.Slots() {
		keep(r.bases.At(slot).Name)
	}
	cold.Generation++
	r.carryFetched()
	if command.KeepsYoung {
		r.older, r.sorted.older = table.New((*stream).Fields), nil
		return
	}
	r.older, r.sorted, r.surplusPointers = r.streams.Drain(), sortedSlots{older: r.sorted.young}, 0
	if r.older.Slots() > 0 {
		cold.flushing, cold.fileBytes = cold.nextNumber(), command.FileBytes
	}
}
