package state

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/wire"
)

// A row that is not cached is three dependent misses away in the processor's cache: its slot, its page and its bytes. One at
// a time, those waits are most of what an append to a quiet stream costs. So rows are asked for a group at a time, one step for all of them and then the next, and the waits overlap.

// PrefetchGroup is how many rows are asked for together.
const PrefetchGroup = 16

// How much of a page to ask for, from the start of a row. A row that changes moves the rest of its page.
const bytesToRead, bytesToChange = 128, 512

// allCached reports whether the table is so small that no row ever leaves its cache.
func (t *table[T]) allCached() bool { return t.used <= t.cacheRows }

// prefetch prepares for the use of up to PrefetchGroup rows, and calls visit with the likely slot of each that is not
// cached. It changes nothing but speed.
func (t *table[T]) prefetch(names []string, bytes int, visit func(slot int)) {
	var hashMemory [PrefetchGroup]slotindex.Hash
	hashes := hashMemory[:0]
	for _, name := range names {
		if _, cached := t.places[name]; !cached {
			hashes = append(hashes, slotindex.Of(name))
			t.slots.Prefetch(hashes[len(hashes)-1])
		}
	}
	var slotMemory [PrefetchGroup]int
	slots := slotMemory[:0]
	for _, hash := range hashes {
		if slot, found := t.slots.Find(hash, func(int) bool { return true }); found {
			slots = append(slots, slot)
			prefetch.Value(t.pages.pageOf(slot))
			visit(slot)
		}
	}
	for _, slot := range slots {
		page := t.pages.pageOf(slot)
		start, _ := page.bounds(slot % pageRows)
		prefetch.Bytes(page.data[start:], bytes)
	}
}

// prefetchBatches prepares for the rows of the batches' streams and producers.
func (s *State) prefetchBatches(batches []ownedBatch, bytes int, visitStream func(slot int)) {
	var nameMemory [PrefetchGroup]string
	if !s.streams.allCached() {
		names := nameMemory[:0]
		for i := range batches {
			names = append(names, batches[i].Stream)
		}
		s.streams.prefetch(names, bytes, visitStream)
	}
	if !s.producers.allCached() {
		keys := nameMemory[:0]
		for i := range batches {
			if mark, marked := batches[i].Batch.Producer(); marked {
				keys = append(keys, producerKey(mark.ID, batches[i].owner, batches[i].Stream))
			}
		}
		s.producers.prefetch(keys, bytes, func(int) {})
	}
}

// Prefetch prepares to decide up to PrefetchGroup appends that have passed their Check. It changes nothing but speed.
func (p *Planner) Prefetch(requests []*wire.AppendRequest) {
	if p.state.streams.allCached() && p.state.producers.allCached() {
		return
	}
	var batches [PrefetchGroup]ownedBatch
	for i, request := range requests {
		batches[i] = ownedBatch{StreamBatch: request.Batches[0], owner: request.Owner}
	}
	p.state.prefetchBatches(batches[:len(requests)], bytesToRead, p.offsets.prefetch)
}

// prefetchStreams prepares to plan up to PrefetchGroup batches. It changes nothing but speed.
func (p *Planner) prefetchStreams(batches []wire.StreamBatch) {
	if p.state.streams.allCached() {
		return
	}
	var names [PrefetchGroup]string
	for i := range batches {
		names[i] = batches[i].Stream
	}
	p.state.streams.prefetch(names[:len(batches)], bytesToRead, p.offsets.prefetch)
}
