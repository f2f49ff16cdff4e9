package traffic

import (
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/machine"
)

// Load is a steady stream of plain appends, on top of the writers' odd ones.
type Load struct {
	Producers        int
	EntriesPerSecond int // Offered by all of them together, however slowly they are answered.
	EntriesPerAppend int
	EntryBytes       int
	// FlightBytes is how much each producer may have in flight however slow the answers are. 0 is the client's default.
	FlightBytes int
	// Blank leaves each value zeros after its stamp, which costs the simulator almost no memory to store.
	Blank bool
}

// producers take turns at random to make the load's appends.
type producers struct {
	*Traffic
	random  *chance.Stream
	writers []*writer
	records []wire.Record // Their values are used again for each append.
}

func (t *Traffic) startProducers() {
	load := t.mix.Load
	if load.Producers <= 0 || load.EntriesPerSecond <= 0 {
		return
	}
	p := &producers{
		Traffic: t, random: chance.New(t.Seed, "load", 0), records: make([]wire.Record, max(load.EntriesPerAppend, 1)),
	}
	for i := range p.records {
		p.records[i].Value = make([]byte, max(load.EntryBytes, audit.StampBytes))
	}
	for number := range load.Producers {
		c := t.newClient("producer", number)
		c.flight = load.FlightBytes
		w := t.newWriter(c, issued)
		w.record.Blank, p.writers = load.Blank, append(p.writers, w)
	}
	// Each append comes at a random moment of its own slot, so that the rate is exact and arrivals are not regular.
	slot := time.Duration(len(p.records)) * time.Second / time.Duration(load.EntriesPerSecond)
	var due time.Duration
	var next func()
	next = func() {
		if due += slot; !t.paused {
			p.produce(chance.Pick(p.random, p.writers...))
		}
		t.Timeline.At(due+chance.Between(p.random, 0, slot), next)
	}
	t.Timeline.At(due, next)
}

// produce skips its turn if the client's buffer is full, as a user that is made to wait would.
func (p *producers) produce(w *writer) {
	if w.open*len(p.records)*len(p.records[0].Value) >= caller.DefaultBufferBytes {
		return
	}
	fresh, stream := &attempt{id: w.record.Begin(p.now()), began: p.now()}, p.stream(p.random)
	for i := range p.records {
		p.records[i].Time = machine.Epoch + p.now().Milliseconds()
		w.record.Add(stream, &p.records[i], p.now())
	}
	fresh.request = new(wire.AppendRequest)
	fresh.request.Batches = []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(p.records...)}}
	w.send(fresh, 0, nil)
}
