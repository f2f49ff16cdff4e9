package state

import (
	"strings"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// familiar is the busy client IDs and streams against which nothing speaks. Their appends are decided without a look at the state,
// which another thread may therefore have meanwhile (loan.go).
//
// It holds no number of its own, but points to where the planner keeps each (table.Ahead). A name joins just after an append to it
// has been planned. From then on the planned number is never behind the applied one, so it is the whole truth.
type familiar struct {
	clients slotindex.Map[*wire.Sequence]
	streams slotindex.Map[familiarStream]

	// What was found for a group of rows, as far as all are familiar. A row without a client has a nil sequence.
	sequences [table.PrefetchGroup]*wire.Sequence
	keys      [table.PrefetchGroup]table.Key
	found     [table.PrefetchGroup]*familiarStream
}

type familiarStream struct {
	next      *wire.Offset
	takesKeys bool // It is known to be no topic of several partitions.
	// Its row is looked at for a block after so many more batches, or else with the first from this index on.
	batchesToLook int32
	lookAt        wire.Index
}

// familiarPerCached bounds each kind of name, as a multiple of the rows that a table keeps decoded.
const familiarPerCached = 8

// looksPerBlock makes a familiar stream's block at most a quarter larger, or later, than another's.
const looksPerBlock = 4

// streamsMayChange reports whether a planned command may bring a stream rules, an end or another slot, or has reserved it.
func (p *Planner) streamsMayChange() bool {
	return p.topics.MayChange() || len(p.trims)+len(p.expiring) > 0 || p.tickets.HoldsAny() || p.isTurning || p.txns.ReservesAny()
}

// settle forgets the streams that a command may have changed. Until then streamsMayChange has stood for that.
func (f *familiar) settle(command wire.Command) {
	if f.streams.Len() == 0 {
		return
	}
	switch command := command.(type) {
	case *wire.SetTopic, *wire.TurnRows:
		f.streams.Clear()
	case *wire.Trim:
		f.streams.Remove(slotindex.Of(command.Stream), command.Stream)
	case *wire.ExpireStreams:
		for _, name := range command.Names {
			f.streams.Remove(slotindex.Of(name), name)
		}
	}
}

// forgetClient must be called when an ID's retirement or shelving is planned.
func (f *familiar) forgetClient(id string) { f.clients.Remove(slotindex.Of(id), id) }

// befriend follows saveUsual, and takes the append's names if its streams are busy enough to be cached.
func (p *Planner) befriend(rows wire.Rows, keys *rowKeys, at int, sequence *wire.Sequence) {
	f, most := &p.familiar, familiarPerCached*p.state.Streams.Young.CacheRows
	if rows.At(0).IsProduce() || p.streamsMayChange() {
		return
	}
	for i := range rows.Len() {
		row := keys.streams.Cached(at + i)
		if row == nil {
			return
		}
		hash := keys.streams.Keys[at+i].Hash
		if known := f.streams.Get(hash, row.Name); known != nil {
			known.takesKeys = known.takesKeys || rows.At(i).IsKeyedBareName()
			continue
		}
		if f.streams.Len() >= most {
			f.streams.Clear()
		}
		f.streams.Put(hash, strings.Clone(row.Name), familiarStream{next: p.offsets.BySlot.At(row.Slot), takesKeys: rows.At(i).IsKeyedBareName()})
	}
	if client := keys.client(at); sequence != nil && f.clients.Get(client.Hash, client.Name) == nil {
		if f.clients.Len() >= most {
			f.clients.Clear()
		}
		f.clients.Put(client.Hash, strings.Clone(client.Name), sequence)
	}
}

// Familiar is BundlePart while there is room, but stops at the first append that it cannot simply save. The state may be on loan.
func (p *Planner) Familiar(bundle *wire.AppendBundle, from, to int, plan *Plan) (next int) {
	if p.streamsMayChange() {
		return from
	}
	var group wire.Rows // Those that have been looked up,
	at := 0             // and the next append's place among them.
	for next = from; next < to; next++ {
		count := bundle.RowsBetween(next, next+1)
		if at+count > group.Len() {
			group, at = p.familiar.lookUp(bundle.Between(next, to)), 0
		}
		if count > group.Len() || plan.Sieve != nil && plan.Sieve.IsBehind(next) || !p.saveFamiliar(group, at, at+count, plan) {
			break
		}
		at += count
	}
	p.addOrder(plan, bundle, from, next)
	return next
}

// lookUp returns up to a group of the rows, as far as their names are familiar. It goes in steps, so that the misses in the
// processor's cache overlap.
func (f *familiar) lookUp(rows wire.Rows, names string) wire.Rows {
	if _, first := rows.At(0).Names(names); rows.At(0).IsProduce() || f.streams.Get(slotindex.Of(first), first) == nil {
		return nil // Where few names are familiar, this is all that it costs.
	}
	rows, later := rows.Cut(table.PrefetchGroup)
	var clients [table.PrefetchGroup]table.Key
	var isSameClient [table.PrefetchGroup]bool // As that of the row before.
	for i := range rows.Len() {
		client, stream := rows.At(i).Names(names)
		names = names[rows.At(i).NameBytes():]
		if isSameClient[i] = i > 0 && client == clients[i-1].Name; isSameClient[i] {
			clients[i] = clients[i-1]
		} else {
			clients[i] = table.KeyOf(client)
			f.clients.Prefetch(clients[i].Hash)
		}
		f.keys[i] = table.KeyOf(stream)
		f.streams.Prefetch(f.keys[i].Hash)
	}
	for i, client := range clients[:rows.Len()] {
		if f.streams.PrefetchItem(f.keys[i].Hash); !isSameClient[i] {
			f.clients.PrefetchItem(client.Hash)
		}
	}
	prefetch.Bytes(later, len(rows))
	prefetch.Text(names)
	for i, client := range clients[:rows.Len()] {
		f.sequences[i], f.found[i] = nil, f.streams.Get(f.keys[i].Hash, f.keys[i].Name)
		if isSameClient[i] {
			f.sequences[i] = f.sequences[i-1]
		} else if sequence := f.clients.Get(client.Hash, client.Name); sequence != nil {
			f.sequences[i] = *sequence
		}
		row := rows.At(i)
		if f.found[i] == nil || f.sequences[i] == nil && client.Name != "" || row.IsProduce() || row.IsKeyedBareName() && !f.found[i].takesKeys {
			rows, _ = rows.Cut(i)
			break
		}
	}
	return rows
}

// saveFamiliar plans the append that has these of a group's rows, if it is its client's next and its conditions hold.
func (p *Planner) saveFamiliar(group wire.Rows, from, to int, plan *Plan) (saved bool) {
	f := &p.familiar
	for i := from; i < to; i++ {
		if row := group.At(i); row.IsConditional() && row.Offset() != *f.found[i].next {
			return false
		}
	}
	if sequence := f.sequences[from]; sequence != nil {
		if group.At(from).Sequence() != *sequence+1 {
			return false
		}
		*sequence++
	}
	plan.Outcomes = append(plan.Outcomes, Outcome{Index: p.entries, Offset: *f.found[from].next})
	for i := from; i < to; i++ {
		stream, name := f.found[i], f.keys[i].Name
		p.placeRow(group.At(i), stream.next, plan)
		p.blocks.CountBatch(name)
		if stream.batchesToLook--; stream.batchesToLook <= 0 || p.entries >= stream.lookAt {
			stream.batchesToLook = int32(p.limits.IndexFanout / looksPerBlock)
			stream.lookAt = p.entries + wire.Index(p.limits.LoosePointers/looksPerBlock)
			p.blocks.NoteGrown(name)
		}
	}
	return true
}
