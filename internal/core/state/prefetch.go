package state

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
)

// A row is three dependent misses away in the processor's cache: its entry, then itself or its page, and then its name and what it
// points to. One at a time, those waits are most of what an append costs. So rows are asked for a group at a time, one step for all
// of them and then the next, and the waits overlap. Apart from the keys that it works out, this changes nothing but speed.

// PrefetchGroup is how many rows are asked for together. One append's always fit.
const PrefetchGroup = wire.MaxPlainBatches

// How much of a page to ask for, from the start of a row. A row that changes moves the rest of its page.
const bytesToRead, bytesToChange = 128, 512

// allCached reports whether the table is so small that no row ever leaves its cache.
func (t *table[T]) allCached() bool { return t.used <= t.cacheRows }

// prefetcher is a group of one table's rows on their way into the processor's cache.
type prefetcher[T any] struct {
	count int
	keys  [PrefetchGroup]key
	rows  [PrefetchGroup]*row[T] // Nil where a row is not cached.
	slots [PrefetchGroup]int     // Of those, or -1 if there is no such row. These are likely, and not certain.
}

// add is the first step, for one more row.
func (f *prefetcher[T]) add(t *table[T], name string) {
	k := keyOf(name)
	f.keys[f.count] = k
	f.count++
	prefetch.Line(t.places.home(k))
	if !t.allCached() {
		t.slots.Prefetch(k.hash)
	}
}

// askForRows is the second step.
func (f *prefetcher[T]) askForRows(t *table[T]) {
	for i, k := range f.keys[:f.count] {
		f.slots[i] = -1
		if f.rows[i] = t.places.guess(k); f.rows[i] != nil {
			prefetch.Value(f.rows[i])
		} else if slot, found := t.slots.Guess(k.hash); found {
			f.slots[i] = slot
			prefetch.Value(t.pages.pageOf(slot))
		}
	}
}

// askForContents is the third step. It notes the slots of the cached rows too.
func (f *prefetcher[T]) askForContents(t *table[T], bytes int) {
	for i, cached := range f.rows[:f.count] {
		if cached != nil {
			f.slots[i] = cached.slot
			prefetch.Text(cached.name)
		} else if slot := f.slots[i]; slot >= 0 {
			page := t.pages.pageOf(slot)
			start, _ := page.bounds(slot % pageRows)
			prefetch.Bytes(page.data[start:], bytes)
		}
	}
}

// finish takes the steps after the first.
func (f *prefetcher[T]) finish(t *table[T], bytes int) {
	f.askForRows(t)
	f.askForContents(t, bytes)
}

// cached is one of the rows, if the second step found it. That spares a search. It may have left the cache since, so it is
// true only until the table is next changed.
func (f *prefetcher[T]) cached(i int) *row[T] {
	if guess := f.rows[i]; guess != nil && guess.name == f.keys[i].name {
		return guess
	}
	return nil
}

// editable is the value of a cached row that can be changed as it is, or nil. It holds until a row is removed, since the memory of a
// row of the present epoch is never copied, and gets another name if the row is evicted.
func (f *prefetcher[T]) editable(t *table[T], i int) *T {
	if found := f.cached(i); found != nil && found.dirty && found.epoch == t.pages.epoch {
		return &found.value
	}
	return nil
}

// rowKeys are the client IDs and the streams of a group of wire.Rows, in order.
type rowKeys struct {
	clients     prefetcher[client] // A client that sends several in a row is here once.
	clientOf    [PrefetchGroup]uint8
	streams     prefetcher[stream]
	hasProduces bool
}

func (k *rowKeys) client(row int) key { return k.clients.keys[k.clientOf[row]] }

// prefetchRows fills in the keys of some rows, from one on, given the list that begins with their names. It returns the rest of that.
func (s *State) prefetchRows(keys *rowKeys, rows wire.Rows, names string, bytes int) (rest string) {
	keys.clients.count, keys.streams.count, keys.hasProduces = 0, 0, false
	for i := range rows.Len() {
		row := rows.At(i)
		client, stream := row.Names(names)
		names = names[row.NameBytes():]
		if i == 0 || client != keys.client(i-1).name {
			keys.clients.add(&s.clients, client)
		}
		keys.clientOf[i] = uint8(keys.clients.count - 1)
		keys.streams.add(&s.streams, stream)
		keys.hasProduces = keys.hasProduces || row.IsProduce()
	}
	keys.clients.askForRows(&s.clients)
	keys.streams.askForRows(&s.streams)
	keys.clients.askForContents(&s.clients, bytesToRead)
	if keys.streams.askForContents(&s.streams, bytes); s.Cold.Generation > 0 {
		s.prefetchOlder(&keys.streams)
	}
	return names
}

// prefetchToApply also asks for the memory that the next result and the next pointer will take.
func (s *State) prefetchToApply(keys *rowKeys, rows wire.Rows, names string) (rest string) {
	rest = s.prefetchRows(keys, rows, names, bytesToChange)
	for _, c := range keys.clients.rows[:keys.clients.count] {
		if c != nil {
			prefetch.Spare(c.value.results)
		}
	}
	for i := range rows.Len() {
		if stream := keys.streams.rows[i]; stream != nil {
			prefetch.Spare(stream.value.LoosePointers())
		}
	}
	return rest
}

// prefetchToDecide takes the first group of some writes' rows, and also asks for what has been planned.
func (p *Planner) prefetchToDecide(keys *rowKeys, bundle *wire.AppendBundle, from, to int) (group wire.Rows, producers []key) {
	p.prefetchWhole(bundle.WholeBetween(from, min(from+PrefetchGroup, to)))
	rows, names := bundle.Between(from, to)
	group, rest := rows.Cut(PrefetchGroup)
	prefetch.Bytes(rest, len(group))
	prefetch.Text(p.state.prefetchRows(keys, group, names, bytesToRead))
	p.sequences.bySlot.prefetch(keys.clients.slots[:keys.clients.count])
	if p.offsets.bySlot.prefetch(keys.streams.slots[:group.Len()]); p.offsets.older != nil {
		p.offsets.byOlderSlot.prefetch(p.state.scratch.older.slots[:p.state.scratch.older.count])
	}
	if keys.hasProduces {
		producers = p.state.prefetchProducers(group, names)
	}
	return group, producers
}

// prefetchBatches prepares for the rows of the batches' streams and producers, and returns the streams' likely slots.
// It leaves their keys in the scratch.
func (s *State) prefetchBatches(batches []ownedBatch, bytes int) (slots []int) {
	streams, producers := &s.scratch.streams, &s.scratch.producers
	streams.count, producers.count = 0, 0
	for i := range batches {
		streams.add(&s.streams, batches[i].Stream)
		if mark, marked := batches[i].Batch.Producer(); marked {
			producers.add(&s.producers, producerKey(mark.ID, batches[i].owner, batches[i].Stream))
		}
	}
	streams.finish(&s.streams, bytes)
	producers.finish(&s.producers, bytes)
	return streams.slots[:streams.count]
}

// prefetchNames prepares for the rows of up to PrefetchGroup streams.
func (s *State) prefetchNames(names []string) {
	streams := &s.scratch.streams
	streams.count = 0
	for _, name := range names {
		streams.add(&s.streams, name)
	}
	if streams.finish(&s.streams, quietRowBytes); s.Cold.Generation > 0 {
		s.prefetchOlder(streams)
	}
}

// prefetchOlder follows the last step for some streams, and prepares for those that are not young.
func (s *State) prefetchOlder(young *prefetcher[stream]) {
	older := &s.scratch.older
	older.count = 0
	for i, k := range young.keys[:young.count] {
		if young.slots[i] < 0 {
			older.keys[older.count] = k
			older.count++
			prefetch.Line(s.older.places.home(k))
			s.older.slots.Prefetch(k.hash)
			s.fetched.newer.Prefetch(k.hash)
			s.fetched.older.Prefetch(k.hash)
		}
	}
	if s.older.used > 0 {
		older.finish(&s.older, bytesToRead)
	}
}

// scratch is too large to clear for each use.
type scratch struct {
	row       []byte
	rows      rowKeys
	older     prefetcher[stream]
	streams   prefetcher[stream]
	producers prefetcher[producer]

	producerKeys [PrefetchGroup]key
}

// prefetchWhole prepares for the first batch of each append among up to PrefetchGroup writes.
func (p *Planner) prefetchWhole(writes []wire.Write) {
	if len(writes) < 2 {
		return
	}
	batches := make([]ownedBatch, 0, PrefetchGroup)
	for _, write := range writes {
		if request, isAppend := write.(*wire.AppendRequest); isAppend {
			batches = append(batches, ownedBatch{StreamBatch: request.Batches[0], owner: request.Owner})
		}
	}
	p.offsets.bySlot.prefetch(p.state.prefetchBatches(batches, bytesToRead))
}

// prefetchStreams prepares to plan up to PrefetchGroup batches.
func (p *Planner) prefetchStreams(batches []wire.StreamBatch) {
	var names [PrefetchGroup]string
	for i := range batches {
		names[i] = batches[i].Stream
	}
	p.state.prefetchNames(names[:len(batches)])
	p.offsets.bySlot.prefetch(p.state.scratch.streams.slots[:len(batches)])
}
