package state

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// This file asks for the rows of a group of appends together. See table.Prefetcher.

// How much of a page to ask for, from the start of a row. A row that changes moves the rest of its page.
const bytesToRead, bytesToChange = 128, 512

// rowKeys are the client IDs and the streams of a group of wire.Rows, in order.
type rowKeys struct {
	clients     table.Prefetcher[clients.Row] // A client that sends several in a row is here once.
	clientOf    [table.PrefetchGroup]uint8
	streams     table.Prefetcher[stream]
	hasProduces bool
}

func (k *rowKeys) client(row int) table.Key { return k.clients.Keys[k.clientOf[row]] }

// prefetchRows fills in the keys of some rows, from one on, given the list that begins with their names. It returns the rest of that.
func (s *State) prefetchRows(keys *rowKeys, rows wire.Rows, names string, bytes int) (rest string) {
	keys.clients.Count, keys.streams.Count, keys.hasProduces = 0, 0, false
	for i := range rows.Len() {
		row := rows.At(i)
		client, stream := row.Names(names)
		names = names[row.NameBytes():]
		if i == 0 || client != keys.client(i-1).Name {
			keys.clients.Add(&s.Clients.Rows, client)
		}
		keys.clientOf[i] = uint8(keys.clients.Count - 1)
		keys.streams.Add(&s.streams, stream)
		keys.hasProduces = keys.hasProduces || row.IsProduce()
	}
	keys.clients.AskForRows(&s.Clients.Rows)
	keys.streams.AskForRows(&s.streams)
	keys.clients.AskForContents(&s.Clients.Rows, bytesToRead)
	if keys.streams.AskForContents(&s.streams, bytes); s.Cold.Generation > 0 {
		s.prefetchOlder(&keys.streams)
	}
	return names
}

// prefetchToApply also asks for the memory that the next result and the next pointer will take.
func (s *State) prefetchToApply(keys *rowKeys, rows wire.Rows, names string) (rest string) {
	rest = s.prefetchRows(keys, rows, names, bytesToChange)
	for _, c := range keys.clients.Rows[:keys.clients.Count] {
		if c != nil {
			prefetch.Spare(c.Value.Results)
		}
	}
	for i := range rows.Len() {
		if stream := keys.streams.Rows[i]; stream != nil {
			prefetch.Spare(stream.Value.LoosePointers())
		}
	}
	return rest
}

// prefetchToDecide takes the first group of some writes' rows, and also asks for what has been planned.
func (p *Planner) prefetchToDecide(keys *rowKeys, bundle *wire.AppendBundle, from, to int) (group wire.Rows, senders []table.Key) {
	p.prefetchWhole(bundle.WholeBetween(from, min(from+table.PrefetchGroup, to)))
	rows, names := bundle.Between(from, to)
	group, rest := rows.Cut(table.PrefetchGroup)
	prefetch.Bytes(rest, len(group))
	prefetch.Text(p.state.prefetchRows(keys, group, names, bytesToRead))
	p.clients.Sequences.BySlot.Prefetch(keys.clients.Slots[:keys.clients.Count])
	if p.offsets.BySlot.Prefetch(keys.streams.Slots[:group.Len()]); p.offsets.Older != nil {
		p.offsets.ByOlderSlot.Prefetch(p.state.scratch.older.Slots[:p.state.scratch.older.Count])
	}
	if keys.hasProduces {
		senders = p.state.prefetchProducers(group, names)
	}
	return group, senders
}

// prefetchBatches prepares for the rows of the batches' streams and producers, and returns the streams' likely slots.
// It leaves their keys in the scratch.
func (s *State) prefetchBatches(batches []ownedBatch, bytes int) (slots []int) {
	streams, senders := &s.scratch.streams, &s.scratch.producers
	streams.Count, senders.Count = 0, 0
	for i := range batches {
		streams.Add(&s.streams, batches[i].Stream)
		if mark, marked := batches[i].Batch.Producer(); marked {
			senders.Add(&s.Producers.Rows, producers.Key(mark.ID, batches[i].owner, batches[i].Stream))
		}
	}
	streams.Finish(&s.streams, bytes)
	senders.Finish(&s.Producers.Rows, bytes)
	return streams.Slots[:streams.Count]
}

// prefetchNames prepares for the rows of up to PrefetchGroup streams.
func (s *State) prefetchNames(names []string) {
	streams := &s.scratch.streams
	streams.Count = 0
	for _, name := range names {
		streams.Add(&s.streams, name)
	}
	if streams.Finish(&s.streams, table.QuietRowBytes); s.Cold.Generation > 0 {
		s.prefetchOlder(streams)
	}
}

// prefetchOlder follows the last step for some streams, and prepares for those that are not young.
func (s *State) prefetchOlder(young *table.Prefetcher[stream]) {
	older := &s.scratch.older
	older.Count = 0
	for i, k := range young.Keys[:young.Count] {
		if young.Slots[i] < 0 {
			older.AddKey(&s.older, k)
			s.fetched.newer.Prefetch(k.Hash)
			s.fetched.older.Prefetch(k.Hash)
		}
	}
	if s.older.Slots() > 0 {
		older.Finish(&s.older, bytesToRead)
	}
}

// scratch is too large to clear for each use.
type scratch struct {
	row       []byte
	rows      rowKeys
	older     table.Prefetcher[stream]
	streams   table.Prefetcher[stream]
	producers table.Prefetcher[producers.Row]

	producerKeys [table.PrefetchGroup]table.Key
}

// prefetchWhole prepares for the first batch of each append among up to PrefetchGroup writes.
func (p *Planner) prefetchWhole(writes []wire.Write) {
	if len(writes) < 2 {
		return
	}
	batches := make([]ownedBatch, 0, table.PrefetchGroup)
	for _, write := range writes {
		if request, isAppend := write.(*wire.AppendRequest); isAppend {
			batches = append(batches, ownedBatch{StreamBatch: request.Batches[0], owner: request.Owner})
		}
	}
	p.offsets.BySlot.Prefetch(p.state.prefetchBatches(batches, bytesToRead))
}

// prefetchStreams prepares to plan up to PrefetchGroup batches.
func (p *Planner) prefetchStreams(batches []wire.StreamBatch) {
	var names [table.PrefetchGroup]string
	for i := range batches {
		names[i] = batches[i].Stream
	}
	p.state.prefetchNames(names[:len(batches)])
	p.offsets.BySlot.Prefetch(p.state.scratch.streams.Slots[:len(batches)])
}
