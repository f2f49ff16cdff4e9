package traffic

import (
	"tideline/internal/caller"
	"tideline/internal/wire"
)

// follower reads some streams for as long as the run lasts. A read that falls silent breaks no rule of order, so only
// a reader that is held to reaching the end can show one.
type follower struct {
	*client
	current *read
}

func (f *follower) begin() {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Until: wire.Forever}
	for range f.random.Below(3) {
		request.Streams = append(request.Streams, f.stream(f.random))
	}
	f.current = f.read(&caller.Call{Request: request}, 0, func(*caller.Outcome) { f.begin() })
}

// Behind names a follower that has not been given all of the committed log, if there is one, and how far it has come.
func (t *Traffic) Behind() (name string, reached wire.Index) {
	for _, f := range t.followers {
		if r := f.current; r.record == nil {
			return f.name, 0
		} else if r.firstBatch(max(r.record.Next, t.Ledger.Oldest()), 0) != wire.Forever {
			return f.name, r.record.Next
		}
	}
	return "", 0
}
