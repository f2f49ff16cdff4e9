package lookback

import (
	"errors"
	"strings"

	"tideline/internal/core/wire"
)

// ErrRemoved ends an Offsets that had to read entries which are no longer there.
var ErrRemoved = errors.New("entries of the append have been removed, so their offsets are not known")

// Run is some neighbouring entries of an append, which have one address.
type Run struct {
	wire.Address
	Count int
}

// Offsets finds the next offset that a saved append left in each of its streams.
//
// A Result has only the first entry's place, which is all that the log remembers for a repeat. That and the conditions settle most
// appends with no read at all. The rest are read back.
type Offsets struct {
	Of map[string]wire.Offset // By stream.

	request *wire.ReadRequest
	err     error
}

// NewOffsets takes the parts of an append, and its result.
func NewOffsets(runs []Run, conditions []wire.Condition, result *wire.Result) *Offsets {
	starts := map[string]wire.Offset{}
	for _, condition := range conditions {
		// A repeat's conditions may not be those that held. And a stream that ended below a rescue's floor has leapt.
		if !result.Repeat && uint64(condition.NextOffset) >= uint64(result.Index/wire.LeapUnit*wire.LeapUnit) {
			starts[condition.Stream] = condition.NextOffset
		}
	}
	o, isSettled := &Offsets{Of: map[string]wire.Offset{}}, true
	request, included := skipping(&wire.ReadRequest{Linearizable: true}), map[wire.Address]bool{}
	request.Origin, request.From, request.Until = wire.FromIndex, uint64(result.Index), result.Index
	for i, run := range runs {
		if run.Addressing != wire.AsTopic || i == 0 && result.Stream != "" {
			if run.Addressing == wire.AsTopic {
				run.Name = result.Stream
			}
			run.Addressing = wire.AsStream // A bare name would be refused if it has partitions.
		}
		if i == 0 {
			starts[run.Name] = result.Offset
		}
		start, isKnown := starts[run.Name]
		starts[run.Name], isSettled = start+wire.Offset(run.Count), isSettled && isKnown && run.Addressing == wire.AsStream
		if o.Of[run.Name], request.Until = starts[run.Name], request.Until+wire.Index(run.Count); !included[run.Address] {
			included[run.Address] = true
			request.Include(run.Address)
		}
	}
	if isSettled {
		return o
	}
	if len(request.Streams) > wire.MaxStreamsPerRead {
		request.Streams, request.Addressing = nil, nil
	}
	return &Offsets{Of: map[string]wire.Offset{}, request: &request}
}

// Next implements Search.
func (o *Offsets) Next() *wire.ReadRequest { return o.request }

// Take implements Search.
func (o *Offsets) Take(message *wire.Entries) bool {
	if len(message.Removed) > 0 {
		o.err = ErrRemoved
		return false
	}
	o.err = message.Deliveries(func(batch wire.Delivery) {
		o.Of[strings.Clone(batch.Stream)] = batch.Batch.Offset() + wire.Offset(batch.Batch.Count())
	})
	return o.err == nil
}

// End implements Search.
func (o *Offsets) End(isGone bool) bool {
	o.request = nil
	return !isGone
}

// Err implements Search.
func (o *Offsets) Err() error { return o.err }
