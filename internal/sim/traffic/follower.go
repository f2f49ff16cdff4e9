package traffic

import (
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/place"
)

// longReadWindowBytes is the least credit of those that read the whole log. It lets a follower keep up with the
// writers, so that it is usually waiting at the tail. The other readers try tiny credits.
const longReadWindowBytes = 32 << 10

// follower reads some streams for as long as the run lasts. A read that falls silent breaks no rule of order, so only
// a reader that is held to reaching the end can show one.
type follower struct {
	*client
	replica place.Set // The one that it keeps to, if any.
	// stepwise has it read to one index after another, instead of for ever.
	stepwise bool
	// leastStreams is 0 if it may read the whole log.
	leastStreams int
	current      *read
}

// Follow adds a follower that keeps to one node and names its streams, so that an edge can serve it from the shelf.
func (t *Traffic) Follow(at place.Set) {
	f := &follower{client: t.newClient("follower", len(t.followers)), replica: at, leastStreams: 1}
	t.followers, f.window = append(t.followers, f), max(f.window, longReadWindowBytes)
	f.restart("")
	f.begin()
}

func (f *follower) begin() {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Until: wire.Forever, SkipRemoved: true}
	if f.stepwise { // Its end is mostly yet to be written, and may be reached by other streams' entries.
		request.Until = f.end + wire.Index(chance.Scale(f.random, 1, 100))
		if last := f.current; last != nil && last.record != nil && last.record.Next == last.until {
			request.Origin, request.From = wire.FromIndex, uint64(last.until)
			request.Until = max(request.Until, last.until+1)
		}
	}
	for range max(f.random.Below(3), f.leastStreams) {
		request.Streams = append(request.Streams, f.stream(f.random))
	}
	call := &caller.Call{Request: request}
	for only := range f.replica.All() {
		call.Node = only.Node()
	}
	f.current = f.read(call, 0, func(*caller.Outcome) { f.begin() })
}

// Behind names a follower that has not been given all of the committed log, if there is one, and how far it has come.
func (t *Traffic) Behind() (name string, reached wire.Index) {
	for _, f := range t.followers {
		if r := f.current; f.replica&^t.Ledger.Voters()&^t.Relays&^t.Gateways != 0 {
			continue
		} else if r.record == nil {
			return f.name, 0
		} else if r.until <= t.Ledger.Count() || r.firstBatch(max(r.record.Next, t.Ledger.Oldest()), 0) != wire.Forever {
			return f.name, r.record.Next
		}
	}
	return "", 0
}
