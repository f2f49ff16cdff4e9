package audit

import (
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// History is what the clients on one clock sent and got back. Its times count from any origin, and never go back.
// It is plain data, so it can be encoded and carried to the machine that checks it.
type History struct {
	Seed      uint64
	Machine   uint8
	Writers   []*Writer
	Reads     []*Read
	Sightings []Sighting
	// Connected lists the times during which promise 5 applied. Overlapping spans should be given as one.
	Connected []Span
}

// Span is a stretch of time.
type Span struct{ From, Until time.Duration }

// Sighting is a client's view of where the log ended: the answer to a query, or where a read to the end stopped.
type Sighting struct {
	Client       string
	Span         Span // From before the request was sent until after the answer came.
	Linearizable bool
	End          wire.Index    // The number of entries in the log.
	Streams      []string      // Optional: streams whose ends were given too,
	Offsets      []wire.Offset // and those ends.
}

// NewHistory starts an empty history. Histories that are checked together share a seed and differ in machine.
func NewHistory(seed uint64, machine uint8) *History { return &History{Seed: seed, Machine: machine} }

// Writer adds a source of appends. A client that restarts under the same ID goes on with the same Writer.
func (h *History) Writer(name string) *Writer {
	assert.That(len(h.Writers) < 1<<writerBits, "a writer's number fits its stamp")
	writer := &Writer{Name: name, seed: h.Seed, next: Stamp{Machine: h.Machine, Writer: uint32(len(h.Writers))}}
	h.Writers = append(h.Writers, writer)
	return writer
}

// Read adds a read of some streams, or with none of the whole log, that starts at an index or at Anywhere.
// It may last through any number of reconnections.
func (h *History) Read(name string, streams []string, from wire.Index) *Read {
	read := NewRead(name, streams, from)
	h.Reads = append(h.Reads, read)
	return read
}

// Saw adds a sighting.
func (h *History) Saw(sighting Sighting) { h.Sightings = append(h.Sightings, sighting) }
