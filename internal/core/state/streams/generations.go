package streams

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
// A row that is only in the files is cold. The leader fetches it and logs it ahead of any command that needs it (state.ColdPlan), so to
// apply a frame takes no disk. Readers fetch rows too. What has been fetched differs between replicas, and no frame's applying reads it.
//
// The partitions of topics that were created never go cold. There are at most wire.MaxAllPartitions.

// FetchedRows is the results of searches of the files, with nil for a name that they lack. Each is right whenever its name is not in
// memory, since a row changes only there, and leaves only at a turn.
type FetchedRows struct {
	Newer, older slotindex.Map[Encoded]
	addedBytes   int // Since it last aged.
	// sought has the names that are being searched for, with false if the row has since been through memory.
	sought slotindex.Map[bool]
}

func (f *FetchedRows) Get(k table.Key) (_ Encoded, found bool) {
	value := f.Newer.Get(k.Hash, k.Name)
	if value == nil {
		if value = f.older.Get(k.Hash, k.Name); value == nil {
			return nil, false
		}
	}
	return *value, true
}

func (f *FetchedRows) Add(k table.Key, value Encoded) {
	f.addedBytes += len(value)
	f.Newer.Put(k.Hash, k.Name, value)
}

func (f *FetchedRows) age() {
	f.older.Clear()
	f.addedBytes = 0
	f.Newer, f.older = f.older, f.Newer
}

// Seek notes that a search has been asked for, for a name that is not in memory.
func (t *Table) Seek(name string) { t.Found.sought.Put(slotindex.Of(name), name, true) }

// Fetched takes the result of a search, however long that took. It drops one that may be out of date.
func (t *Table) Fetched(name string, value []byte) {
	k := table.KeyOf(name)
	if holds := t.Found.sought.Get(k.Hash, name); holds != nil && *holds {
		t.Found.Add(k, value)
	}
}

// EndSearch undoes Seek.
func (t *Table) EndSearch(name string) { t.Found.sought.Remove(slotindex.Of(name), name) }

// carryFetched keeps what has been fetched true as the older generation leaves memory. Nothing is forgotten while a search is out,
// or a request that needs two rows could lose each while it waited for the other.
func (t *Table) carryFetched() {
	f := &t.Found
	if f.sought.Len() == 0 {
		f.age()
	}
	for name, holds := range f.sought.All() {
		*holds = *holds && t.leaving(name) == nil
	}
	for _, rows := range [...]*slotindex.Map[Encoded]{&f.Newer, &f.older} {
		for name, value := range rows.All() {
			if latest := t.leaving(name); latest != nil {
				*value, f.addedBytes = slices.Clone(latest), f.addedBytes+len(latest)
			}
		}
	}
}

// leaving is a row that only the older generation has, or nil.
func (t *Table) leaving(name string) Encoded {
	if k := table.KeyOf(name); !t.isYoung(k) {
		return t.inOlder(k)
	}
	return nil
}

// AgeFetched forgets the older half of what has been fetched if the newer has so many rows, and reports whether it did.
// It must not be called during a Placement.
func (t *Table) AgeFetched(rows int) bool {
	const mostBytes = 8 << 20 // A group's offsets make a large row.
	isFull := t.Found.Newer.Len() >= rows || t.Found.addedBytes >= mostBytes
	if isFull {
		t.Found.age()
	}
	return isFull
}

// CachedInOlder is a row that was busy as its generation ended, for reading, or nil.
func (t *Table) CachedInOlder(k table.Key) *Row {
	if entry := t.Older.Cached(k); entry != nil {
		return &entry.Value
	}
	return nil
}

func (t *Table) inOlder(k table.Key) Encoded {
	if t.Older.Slots() == 0 {
		return nil
	}
	_, value, found := t.Older.FindSlot(k)
	if !found {
		return nil
	}
	if cached := t.CachedInOlder(k); cached != nil {
		return wire.Marshal(nil, cached)
	}
	return value
}

func (t *Table) isYoung(k table.Key) bool { return t.Young.Has(k) }

func (t *Table) InMemory(k table.Key) bool {
	return t.isYoung(k) || t.Older.Slots() > 0 && t.Older.Has(k)
}

func (t *Table) IsPinned(name string) bool {
	if !t.topics.HasAny() {
		return false
	}
	topic, partition, isPartition := wire.StreamPartition(name)
	return isPartition && (partition < int(t.topics.Get(topic).Partitions) || t.bases.Count() > 0 && t.bases.Get(name) != nil)
}

func (t *Table) Knows(k table.Key) bool {
	if t.InMemory(k) || k.Name == "" {
		return true
	}
	_, isFetched := t.Found.Get(k)
	return isFetched || t.IsPinned(k.Name)
}

// BeyondYoung is the row of a known stream that is not in the young generation.
func (t *Table) BeyondYoung(k table.Key) Encoded {
	if t.summary.Cold.Generation == 0 {
		return nil
	}
	if value := t.inOlder(k); value != nil {
		return value
	}
	value, isFetched := t.Found.Get(k)
	assert.That(isFetched || len(t.summary.Cold.Runs) == 0 || k.Name == "" || t.IsPinned(k.Name), "a row that may be cold is never taken to be absent")
	return value
}

// HeadOf is YoungHead, but also describes a known stream that is not young.
func (t *Table) HeadOf(k table.Key) (slot int, head index.Head, isYoung bool) {
	if slot, head, isYoung = t.YoungHead(k); !isYoung {
		head = t.BeyondYoung(k).Head()
	}
	return slot, head, isYoung
}

func (t *Table) TreeOf(k table.Key) index.Tree {
	if row := t.Young.FindKey(k); row != nil {
		return row.Value.Tree
	}
	if cached := t.CachedInOlder(k); cached != nil {
		return cached.Tree
	}
	return t.BeyondYoung(k).Decode().Tree
}

func (t *Table) LifeOf(k table.Key) Life {
	if entry := t.Young.Cached(k); entry != nil {
		return entry.Value.Life
	}
	if _, value, found := t.Young.FindSlot(k); found {
		return Encoded(value).Life()
	}
	if cached := t.CachedInOlder(k); cached != nil {
		return cached.Life
	}
	return t.BeyondYoung(k).Life()
}

// YoungBytes is about the memory that the young generation takes.
func (t *Table) YoungBytes() int {
	const bytesPerSlot = 24
	return t.Young.Bytes() + bytesPerSlot*t.Young.Slots()
}

// Load hands the rows that are no stream's to unshelve.
func (t *Table) Load(command *wire.LoadRows, unshelve func(name string, value Encoded)) {
	for i, row := range command.Rows {
		if i%table.PrefetchGroup == 0 {
			for _, next := range command.Rows[i:min(i+table.PrefetchGroup, len(command.Rows))] {
				t.PrefetchAbsent(table.KeyOf(next.Name))
			}
		}
		if IsShelfName(row.Name) {
			unshelve(row.Name, row.Value)
			continue
		}
		k := table.KeyOf(row.Name)
		assert.That(!t.InMemory(k), "only a cold row is loaded")
		t.SurplusPointers += max(Encoded(row.Value).Head().Loose-RowPointers, 0)
		t.Young.AddEncoded(k, row.Value)
	}
}

func (t *Table) Turn(command *wire.TurnRows, format wire.Format) {
	cold := t.summary.Cold
	assert.That(cold.Flushing == 0, "rows leave memory only once a file has them")
	keep := func(name string) {
		switch k := table.KeyOf(name); {
		case t.isYoung(k) || !t.Older.Has(k):
		case t.CachedInOlder(k) != nil:
			t.Edit(k, "")
		default:
			t.Young.AddEncoded(k, t.leaveOlder(k))
		}
	}
	for slot := 0; ; slot++ {
		topic, partitions, _, found := t.topics.PolicyAt(slot)
		if !found {
			break
		}
		for partition := range partitions {
			keep(wire.PartitionStream(topic, partition))
		}
	}
	for slot := range t.bases.Slots() {
		keep(t.bases.At(slot).Name)
	}
	if format >= wire.AuditFormat { // So that no change waits for that row.
		keep(wire.AuditStream)
	}
	cold.Generation++
	t.carryFetched()
	if command.KeepsYoung {
		t.Older, t.sorted.older = table.New((*Row).Fields), nil
		return
	}
	t.Older, t.sorted, t.SurplusPointers = t.Young.Drain(), sortedSlots{older: t.sorted.young}, 0
	if t.Older.Slots() > 0 {
		cold.Flushing, cold.fileBytes = cold.nextNumber(), command.FileBytes
	}
}
