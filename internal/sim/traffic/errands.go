package traffic

import (
	"time"

	"tideline/internal/caller"
	"tideline/internal/sim/place"
	"tideline/internal/wire"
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
