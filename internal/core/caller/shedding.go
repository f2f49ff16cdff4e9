package caller

import (
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// shed refuses an append that has too little time left after its wait in the backlog, and reports whether it did. Otherwise, once
// a backlog was as long as its timeout, every append would leave just too late, and be saved but reported unknown.
func (a *appends) shed(call *Call) bool {
	if call.write.sequence != 0 || call.write.inDoubt || call.deadline-a.now >= a.timeNeededBy(call) {
		return false
	}
	a.caller.abort(call, TimedOut, &wire.Result{Code: wire.Busy, Detail: "it waited too long behind this client's other appends"})
	assert.That(call.write.settled, "an append that is shed leaves the pipeline") // Or it would be shed for ever.
	return true
}

// timeNeededBy is the least time that an append must have left when it is first sent.
//
// Under a standing backlog every append leaves with just that much. If it covered only one try, a single setback would make the
// whole window unknown. Those appends must still be saved before any other, and the next would leave just as late. So an append
// gives up its place unless it has time for a few tries, provided that a later one has. The end of a burst is worth one try.
func (a *appends) timeNeededBy(call *Call) time.Duration {
	const forOneTry, forSetbacks = 2, 8
	waiting := a.queue.items()
	newest := waiting[len(waiting)-1]
	if ample := min(forSetbacks*a.caller.route.slowest, call.Timeout/2); !newest.ended() && newest.deadline-a.now >= ample {
		return ample
	}
	return min(forOneTry*a.caller.route.slowest, call.Timeout/2)
}
