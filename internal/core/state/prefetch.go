package state

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// This file asks for the rows of a group of appends together. See table.Prefetcher.

// rowKeys are the client IDs and the streams of a group of wire.Rows, in order.
type rowKeys struct {
	clients     table.Prefetcher[clients.Row] // A client that sends several in a row is here once.
	clientOf    [table.PrefetchGroup]uint8
	streams     table.Prefetcher[streams.Row]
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
		keys.streams.Add(&s.Streams.Young, stream)
		keys.hasProduces = keys.hasProduces || row.IsProduce()
	}
	keys.clients.AskForRows(&s.Clients.Rows)
	keys.streams.AskForRows(&s.Streams.Young)
	keys.clients.AskForContents(&s.Clients.Rows, streams.BytesToRead)
	if keys.streams.AskForContents(&s.Streams.Young, bytes); s.Cold.Generation > 0 {
		s.Streams.PrefetchOlder(&keys.streams, &s.scratch.older)
	}
	return names
}

// prefetchToApply also asks for the memory that the next result and the next pointer will take.
func (s *State) prefetchToApply(keys *rowKeys, rows wire.Rows, names string) (rest string) {
	rest = s.prefetchRows(keys, rows, names, streams.BytesToChange)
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
	prefetch.Text(p.state.prefetchRows(keys, group, names, streams.BytesToRead))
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
	young, senders := &s.scratch.streams, &s.scratch.producers
	young.Count, senders.Count = 0, 0
	for i := range batches {
		young.Add(&s.Streams.Young, batches[i].Stream)
		if mark, marked := batches[i].Batch.Producer(); marked {
			senders.Add(&s.Producers.Rows, producers.Key(mark.ID, batches[i].owner, batches[i].Stream))
		}
	}
	young.Finish(&s.Streams.Young, bytes)
	senders.Finish(&s.Producers.Rows, bytes)
	return young.Slots[:young.Count]
}

// scratch is too large to clear for each use.
type scratch struct {
	rows      rowKeys
	older     table.Prefetcher[streams.Row]
	streams   table.Prefetcher[streams.Row]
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
	p.offsets.BySlot.Prefetch(p.state.prefetchBatches(batches, streams.BytesToRead))
}

// prefetchStreams prepares to plan up to PrefetchGroup batches.
func (p *Planner) prefetchStreams(batches []wire.StreamBatch) {
	var names [table.PrefetchGroup]string
	for i := range batches {
		names[i] = batches[i].Stream
	}
	p.state.Streams.PrefetchNames(names[:len(batches)], &p.state.scratch.streams, &p.state.scratch.older)
	p.offsets.BySlot.Prefetch(p.state.scratch.streams.Slots[:len(batches)])
}
