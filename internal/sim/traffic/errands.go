package traffic

import (
	"slices"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
)

// Probe appends, and goes on with fresh appends until one is saved or wanted returns false. Its client lives as long
// as the run, so it starts with whatever connections and beliefs the faults have left it.
func (t *Traffic) Probe(wanted func() bool, saved func()) {
	const pauseAfterRefusal = 20 * time.Millisecond
	t.probe.send(t.probe.compose(), 0, func(succeeded bool) {
		if succeeded {
			saved()
			return
		}
		t.Timeline.After(pauseAfterRefusal, func() {
			if wanted() {
				t.Probe(wanted, saved)
			}
		})
	})
}

// Operate sends an operator's request, and reports how it ended.
func (t *Traffic) Operate(request wire.Write, then func(caller.Verdict)) {
	const patience = 3 * time.Second
	t.operator.submit(&caller.Call{Request: request, Timeout: patience}, handlers{
		done: func(outcome *caller.Outcome) { then(outcome.Verdict) },
	})
}

// ReadCopy reads all that a replica should serve, as of now, and reports whether it got to the end.
func (t *Traffic) ReadCopy(replica place.Place, then func(whole bool)) {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Linearizable: true}
	t.operator.read(&caller.Call{Request: request, Node: replica.Node()}, 0, func(outcome *caller.Outcome) {
		then(outcome.Verdict == caller.Succeeded)
	})
}

// Replay reads the oldest of a replica's copy, of the whole log or of its busiest stream.
func (t *Traffic) Replay(replica place.Place) {
	const allowanceBytes = 256 << 10
	request := &wire.ReadRequest{Origin: wire.FromOldest, Streams: t.streams[:t.operator.random.Below(2)]}
	if !t.paused {
		call := &caller.Call{Request: request, Node: replica.Node(), Timeout: time.Second}
		t.operator.read(call, 0, func(*caller.Outcome) {}).allowance = allowanceBytes
	}
}

// inquire asks about a client ID from any time in the run. Writers alone would never try one that is long retired.
func (c *client) inquire() {
	const pausesBetween = 8
	c.Timeline.After(c.random.Latency(pausesBetween*c.mix.Pause), c.inquire)
	if c.paused || len(c.ids) == 0 {
		return
	}
	id := c.ids[c.random.Below(len(c.ids))]
	least, _ := c.Ledger.Clients.ByID(id)
	request := &wire.ClientRequest{Action: wire.LastSequence, Client: id}
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		most, retired := c.Ledger.Clients.ByID(id)
		if result := outcome.Result; result.Code == wire.ClientRetired && !retired ||
			outcome.Verdict == caller.Succeeded && (result.Sequence < least || result.Sequence > most) {
			c.wrong("was told of client %q: %v, %d. The log had it at %d, and now at %d",
				id, result.Code, result.Sequence, least, most)
		}
	}})
}

func (t *Traffic) noteID(id string) {
	if !slices.Contains(t.ids, id) {
		t.ids = append(t.ids, id)
	}
}
