package replica

import (
	"slices"
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// A Kafka producer, an HTTP client and a proxy each give a try up after a fixed time. The retry would wait behind every write that has
// come since, and be given up in its turn. While that takes too long, the client would never hear that anything was saved.
//
// So any node answers a retry from its state, past the queue and the disks. Where an old state could give a wrong answer, it first
// waits for a linearizable read. A Kafka retry whose original is still in flight is answered once that commits, ahead of its own round.

// retries is those that wait for a read, or for their originals.
type retries struct {
	waiting []retry // The oldest first.
	bytes   int     // Of those that are in no round,
	inRound int     // and how many the others are.

	// They are looked up again when either of these has moved, or one is overdue.
	commit    wire.Position
	read      raft.ReadTicket
	overdueAt time.Duration
}

type retry struct {
	stretch
	read   raft.ReadTicket // 0 if it needs none.
	lateID string          // For a request to open an ID. See proxy.TakeLateID.
	// round is nil unless the retry has been decided too, and has this place there. Whichever is first answers it.
	round *round
	at    int
}

const (
	slowWrite = 125 * time.Millisecond
	// youngConnection is how long a connection may be that of a client which has just hung up on another.
	youngConnection = time.Second
	// mostRetriesInRounds bounds the look-ups for each commit.
	mostRetriesInRounds = 1024
)

// writesAreSlow reports whether any append may be worth a look-up.
func (r *router) writesAreSlow() bool {
	return r.node.WriteTime() >= slowWrite || r.proxying.CommitsOutlastIt()
}

// takeRetry reports whether a write that has just arrived needs no place in the queue. Only those that may be impatient pay for a look-up.
func (r *router) takeRetry(w stretch, isYoung bool) bool {
	whole := w.whole(0)
	if change, isTopic := whole.(*wire.TopicRequest); isTopic && !change.Ticket.InDoubt || whole == nil && !r.writesAreSlow() {
		return false
	}
	list, arrived := &r.writes.retries, retry{stretch: w}
	mayWait := func() bool { return r.mayAwaitRead() && list.bytes < r.config.Limits.QueueBytes/4 }
	isImpatient := func() bool { return isYoung && r.node.WriteTime() >= slowWrite || r.proxying.CommitsOutlastIt() }
	isKnown := false
	switch request := w.request().(type) {
	case *wire.AppendRequest:
		if request.ToTopic {
			mayAnswer := isYoung && w.whole(0) != nil && r.node.Standing() == wire.Proven && !isLoneOpening(request)
			return mayAnswer && r.answerFromState(&arrived)
		}
		if isImpatient() && mayWait() {
			_, isKnown = r.savedResult(&arrived)
		}
	case *wire.ClientRequest:
		if request.Action == wire.OpenID && mayWait() {
			arrived.lateID, isKnown = r.proxying.TakeLateID(r.now, request.Owner)
		} else if r.proxying.CommitsOutlastIt() && mayWait() {
			_, isKnown = r.savedResult(&arrived)
		}
	default:
		if isImpatient() && mayWait() {
			_, isKnown = r.savedResult(&arrived)
		}
	}
	if isKnown {
		arrived.read = r.node.BeginRead()
		list.add(arrived)
	}
	return isKnown
}

// noteRetry looks at the write that has just joined a round.
func (r *router) noteRetry(open *round) {
	list, at := &r.writes.retries, len(open.decided)-1
	if d := &open.decided[at]; d.rare.Result.Code == wire.Duplicate && list.inRound < mostRetriesInRounds {
		if request, isAppend := d.request().(*wire.AppendRequest); isAppend && request.ToTopic {
			waiting := retry{stretch: d.stretch, round: open, at: at}
			if isLoneOpening(request) {
				waiting.read = r.node.BeginRead()
			}
			list.add(waiting)
			list.commit = 0 // Its original may have committed already.
		}
	}
}

// isLoneOpening reports whether a batch is a number 0 that would be no retry if a later batch were saved. Only a current state shows that none is.
func isLoneOpening(request *wire.AppendRequest) bool {
	mark, _ := request.Batches[0].Batch.Producer()
	return mark.Sequence == 0 && request.RetryHints.OpensAlone
}

func (l *retries) add(waiting retry) {
	l.waiting = append(l.waiting, waiting)
	l.count(&waiting, 1)
}

func (l *retries) count(waiting *retry, times int) {
	if waiting.round != nil {
		l.inRound += times
	} else {
		l.bytes += times * waiting.size
	}
}

func (l *retries) remove(isDone func(*retry) bool) {
	kept := 0
	for i := range l.waiting {
		if waiting := &l.waiting[i]; isDone(waiting) {
			l.count(waiting, -1)
		} else {
			l.waiting[kept] = *waiting
			kept++
		}
	}
	l.waiting = slices.Delete(l.waiting, kept, len(l.waiting))
}

// leaveTo is for a round that is about to answer its own writes.
func (l *retries) leaveTo(ending *round) {
	if l.inRound > 0 {
		l.remove(func(waiting *retry) bool { return waiting.round == ending })
	}
}

func (r *router) mayAwaitRead() bool {
	return r.node.Standing() == wire.Proven && r.node.Leader() != 0 && r.leaving == nil
}

// answerRetries sends a write the usual way if it has no answer when its read is overdue. It may then have been overtaken,
// which does no harm: a retry of a saved append adds nothing, and nothing follows a request about an ID until that is answered.
func (r *router) answerRetries() {
	list, commit, read := &r.writes.retries, r.node.Log().Commit().End, r.writes.readsSeen
	isLeftWaiting := list.bytes > 0 && (r.now >= list.overdueAt || !r.mayAwaitRead())
	if len(list.waiting) == 0 || list.commit == commit && list.read == read && !isLeftWaiting {
		return
	}
	if r.owner.catchUp(); !r.lags() {
		list.commit, list.read = commit, read
	}
	patience := r.config.Timing.ProxyTimeout
	list.overdueAt = r.now + patience
	list.remove(func(waiting *retry) bool {
		isAnswered := waiting.read <= read && !r.lags() && r.answerFromState(waiting)
		switch {
		case waiting.round != nil:
			waiting.round.decided[waiting.at].answered = isAnswered
		case isAnswered:
		case r.mayAwaitRead() && r.now < waiting.arrivedAt+patience:
			list.overdueAt = min(list.overdueAt, waiting.arrivedAt+patience)
		default:
			r.writes.queue.push(waiting.stretch)
			return true
		}
		return isAnswered
	})
}

func (r *router) answerFromState(waiting *retry) (isAnswered bool) {
	result, isKnown := r.savedResult(waiting)
	if isKnown {
		result.LeaderTime, result.UseProxy = r.now-waiting.arrivedAt, r.wantsProxies()
		r.sendResults(waiting.stretch, result, nil) // Not by deliver, since it does not show that writes are being saved.
	}
	return isKnown
}

func (r *router) savedResult(waiting *retry) (result wire.Result, isKnown bool) {
	r.owner.reclaim()
	switch request := waiting.request().(type) {
	case *wire.AppendRequest:
		if request.ToTopic {
			return r.state.Producers.Holds(request)
		}
		return r.state.Clients.HoldsRetry(&request.Append)
	case *wire.ClientRequest:
		if waiting.lateID != "" {
			return wire.Result{Client: waiting.lateID}, r.state.Clients.IsUnused(waiting.lateID)
		}
		if request.Action == wire.LastSequence {
			result.Sequence, isKnown = r.state.LastSequence(request.Client)
			return result, isKnown
		}
	}
	return state.HoldsErrand(r.state, waiting.request())
}
