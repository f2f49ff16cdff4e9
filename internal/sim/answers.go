package sim

import (
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// answerWithin is how long a node that does not lead may hold a write. A leader can hold one for as long as its disks
// take, so it is judged only at the end, once all is healed.
const answerWithin = 5 * time.Second

// answers checks that one run of a node answers each write exactly once, and in bounded time.
type answers struct {
	answered map[request]bool // Has an entry for each write in taken.
	taken    []takenWrite     // Oldest first.

	gaps map[replica.Connection]gap // The latest of each connection.

	// proxyTime counts the time in which the node was running and not leading, by its own clock.
	proxyTime time.Duration
	flushedAt time.Duration
}

// gap is a refusal of an append because its client had reached only this number.
type gap struct {
	id      wire.RequestID
	client  string
	reached wire.Sequence
}

type takenWrite struct {
	request
	proxyTime time.Duration
	at        time.Duration // In true time.
	ownTime   time.Duration // By the node's own clock.
}

func (a *answers) take(write request, now, ownTime time.Duration) {
	if a.answered == nil {
		a.answered = map[request]bool{}
		a.gaps = map[replica.Connection]gap{}
	}
	a.answered[write] = false
	a.taken = append(a.taken, takenWrite{write, a.proxyTime, now, ownTime})
}

func (w *world) checkAnswers(n *node, effects *replica.Effects) {
	const longestStep = 100 * time.Millisecond // A longer gap between flushes is a freeze or a leap of the clock.
	a := &n.answers
	if n.Status.Role != wire.Leader {
		a.proxyTime += min(n.Clock.Steady()-a.flushedAt, longestStep)
	}
	a.flushedAt = n.Clock.Steady()

	for _, out := range effects.ToClients {
		result, isResult := out.Message.(*wire.Result)
		if !isResult {
			continue
		}
		write := request{out.Connection, result.ID}
		answered, isWrite := a.answered[write]
		if answered {
			failure.Raise(failure.Answered, "node %v answered write %d twice, the second time %v", n.Place, result.ID, result.Code)
		}
		if isWrite {
			a.answered[write] = true
			n.checkOrder(write, result)
		}
	}

	// An answered write is remembered for a while, in case a second answer follows.
	for len(a.taken) > 0 && a.answered[a.taken[0].request] && w.now()-a.taken[0].at > answerWithin/2 {
		delete(a.answered, a.taken[0].request)
		a.taken = a.taken[1:]
	}
	if len(a.taken) > 0 {
		oldest := a.taken[0]
		if !a.answered[oldest.request] && a.proxyTime-oldest.proxyTime > answerWithin {
			a.fail(n.Place, oldest)
		}
	}
}

// checkOrder sees that the appends of one connection are decided in the order that they were sent. Appends without numbers
// rely on that. Those with numbers show a breach: one is refused for a gap, which an earlier one then fills.
func (n *node) checkOrder(write request, result *wire.Result) {
	q := n.asked[write]
	if !q.appends || q.client == "" {
		return
	}
	if result.Code == wire.SequenceGap {
		n.answers.gaps[write.connection] = gap{write.id, q.client, result.Sequence}
		return
	}
	later := n.answers.gaps[write.connection]
	savedNow := result.Code == wire.OK && !result.Repeat
	if savedNow && later.id > write.id && later.client == q.client && later.reached < q.sequence {
		failure.Raise(failure.InOrder, "node %v had request %d of %q decided before request %d", n.Place, later.id, q.client, write.id)
	}
}

// checkAllAnswered is for when the cluster has converged. A node whose clock ran slow cannot know that a write is
// overdue, so the run goes on until its own clock says so too.
func (w *world) checkAllAnswered(n *node) {
	for _, write := range slices.Clone(n.answers.taken) {
		isSettled := func() bool {
			answered, isRemembered := n.answers.answered[write.request]
			return n.Status == nil || answered || !isRemembered
		}
		if w.now()-write.at <= answerWithin || isSettled() {
			continue
		}
		timeLeft := answerWithin - (n.Clock.Steady() - write.ownTime)
		if timeLeft <= 0 || !w.runUntil(w.now()+timeLeft, isSettled) {
			n.answers.fail(n.Place, write)
		}
	}
}

func (a *answers) fail(where place.Place, write takenWrite) {
	failure.Raise(failure.Answered, "node %v took write %d of connection %d at %v, and has not answered it",
		where, write.id, write.connection, write.at)
}
