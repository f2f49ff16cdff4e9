package traffic

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/place"
)

// reader makes reads of every kind, a few at a time.
type reader struct {
	*client
	open int
}

func (t *Traffic) newReader(c *client) *reader {
	r := &reader{client: c}
	r.crash()
	return r
}

func (r *reader) crash() {
	r.open = 0
	r.restart("")
}

func (r *reader) rest() { r.Timeline.After(r.random.Latency(4*r.mix.Pause), r.begin) }

func (r *reader) begin() {
	const mostOpen = 3
	defer r.rest()
	if r.paused || r.open >= mostOpen {
		return
	}
	call := &caller.Call{Timeout: r.timeout()}
	if r.random.OneIn(3) {
		for machine := range r.Servers().Nth(r.random.Below(r.Servers().Count())).All() {
			call.Node = machine.Node()
		}
	}
	if r.Gateways.Has(place.Edge) && r.random.OneIn(2) {
		call.Node = wire.FirstEdge
	}
	r.open++
	if r.random.OneIn(2) {
		r.askEnd(call, func() { r.open-- })
		return
	}
	request := r.drawRead()
	call.Request = request
	begun := r.read(call, chance.Pick(r.random, 0, 0, 0, 50*time.Millisecond), func(*caller.Outcome) { r.open-- })
	begun.allowance = cmp.Or(r.mix.LongestReadBytes, begun.allowance)
	if running := r.caller; request.Until != 0 || r.random.OneIn(2) {
		r.Timeline.After(chance.Scale(r.random, 10*time.Millisecond, 3*time.Second), func() {
			if r.caller == running {
				r.caller.Cancel(r.now(), call)
				r.flushSoon()
			}
		})
	}
}

func (r *reader) drawStreams(count int) (streams []string) {
	for range count {
		if stream := chance.Pick(r.random, r.streams...); !slices.Contains(streams, stream) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// recent is mostly a little before the end, now and then far before it, and rarely past it.
func (r *reader) recent(end uint64) uint64 {
	if r.random.OneIn(20) {
		return end + uint64(r.random.Below(50))
	}
	reach := chance.Pick(r.random, 300, 300, 300, int(end)+2)
	return end + 1 - min(uint64(chance.Scale(r.random, 1, reach)), end+1)
}

func (r *reader) drawRead() *wire.ReadRequest {
	request := &wire.ReadRequest{
		Streams:      r.drawStreams(chance.Pick(r.random, 0, 1, 1, 3)),
		Origin:       chance.Pick(r.random, wire.FromIndex, wire.FromIndex, wire.FromEnd, wire.FromOffset, wire.FromTime),
		Until:        chance.Pick(r.random, 0, 0, wire.Forever),
		Linearizable: r.random.OneIn(2),
	}
	if r.random.OneIn(60) {
		request.Origin = wire.FromOldest
	}
	switch request.Origin {
	case wire.FromIndex:
		if request.From = r.recent(uint64(r.end)); r.random.OneIn(4) {
			request.Until = wire.Index(request.From) + wire.Index(chance.Scale(r.random, 1, 200))
		}
	case wire.FromOffset:
		request.Streams = r.drawStreams(1)
		request.From = r.recent(uint64(r.offsets[request.Streams[0]]))
	case wire.FromTime:
		request.Streams = r.drawStreams(r.random.Below(2))
		request.From = machine.Epoch + r.recent(uint64(r.now().Milliseconds()))
	}
	return request
}

func (r *reader) askEnd(call *caller.Call, then func()) {
	request, began := &wire.EndRequest{Streams: r.drawStreams(r.random.Below(3)), Linearizable: !r.random.OneIn(4)}, r.now()
	call.Request = request
	r.submit(call, handlers{done: func(outcome *caller.Outcome) {
		if end, answered := outcome.Reply.(*wire.End); answered && !r.stopped {
			r.History.Saw(audit.Sighting{
				Client: r.name, Span: audit.Span{From: began, Until: r.now()}, Linearizable: request.Linearizable,
				End: end.Index, Streams: request.Streams, Offsets: end.Offsets,
			})
		}
		then()
	}})
}
