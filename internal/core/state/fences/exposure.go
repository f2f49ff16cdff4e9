package fences

import (
	"slices"

	"tideline/internal/core/wire"
)

// Exposure is what would have a connection's next trim refused as overtaken, if that were about a topic which it has lately changed.
type Exposure struct {
	origin wire.CallOrigin
	keys   []uint64
}

// mostExposed is enough for 15 topics. It bounds the look-ups that each precedent causes.
const mostExposed = 32

// Add takes in one of the connection's requests, and reports whether it came with an origin.
func (e *Exposure) Add(r *wire.TopicRequest) bool {
	if e.origin = originOf(r); e.origin.Connection == 0 {
		return false
	}
	for _, key := range topicRivals(&wire.TopicRequest{Action: wire.TrimTopic, ToEnd: true, Name: r.Name, Partition: r.Partition}).grave {
		e.keys = append(slices.DeleteFunc(e.keys, func(old uint64) bool { return old == key }), key)
	}
	e.keys = slices.Delete(e.keys, 0, max(0, len(e.keys)-mostExposed))
	return true
}

// IsOvertakenIn reports whether another connection has made such a call since this one began.
func (e *Exposure) IsOvertakenIn(log *Precedents) bool {
	return log.hasAnySince(e.keys, e.origin.Connection, e.origin.Proven)
}
