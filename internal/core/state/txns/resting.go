package txns

import (
	"tideline/internal/core/state/groups"
	"tideline/internal/core/wire"
)

// restingStreams is a producer's next sequence number in each partition that is in no open transaction. Only its user's quota bounds
// them, so they are kept as a group's offsets are, where a change copies little. It is never changed in place.
type restingStreams struct {
	numbers groups.OffsetSet // Each has a stream for its topic, and its stagedIn and next for an offset.
	bytes   int64            // Their charge.
}

func (r restingStreams) stream(name string) txnStream {
	number, _ := r.numbers.Find(wire.CommittedOffset{Topic: name})
	return txnStream{Name: name, next: uint32(number.Offset), stagedIn: uint32(number.Offset >> 32)}
}

// with takes streams that it lacks, in order.
func (r restingStreams) with(streams []*txnStream) restingStreams {
	changes := make([]wire.CommittedOffset, len(streams))
	for i, stream := range streams {
		changes[i] = wire.CommittedOffset{Topic: stream.Name, Offset: int64(stream.stagedIn)<<32 | int64(stream.next)}
		r.bytes += txnStreamBytes + int64(len(stream.Name))
	}
	return restingStreams{r.numbers.With(changes), r.bytes}
}

// without takes names in order.
func (r restingStreams) without(streams []string) restingStreams {
	var removals []wire.CommittedOffset
	for _, stream := range streams {
		removal := wire.CommittedOffset{Topic: stream, Offset: wire.NoOffset}
		if _, found := r.numbers.Find(removal); found {
			removals = append(removals, removal)
			r.bytes -= txnStreamBytes + int64(len(stream))
		}
	}
	if removals == nil {
		return r
	}
	return restingStreams{r.numbers.With(removals), r.bytes}
}

func (r restingStreams) all() (streams []*txnStream) {
	for _, number := range r.numbers.All() {
		streams = append(streams, &txnStream{Name: number.Topic, next: uint32(number.Offset)})
	}
	return streams
}
