package session

import (
	"slices"
	"sync"
	"sync/atomic"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
)

// Appends reach the replica in bundles. A poller makes one for each user in each round, from all of its connections, and any other
// door one for each Submit. The replica answers a stretch of a bundle at a time, and whoever made the bundle makes the replies.

// A bundle is handed over early once it has this many appends, or bytes. A long round then does not hold its first append up.
const fullBundleAppends, fullBundleBytes = 256, 96 << 10

// bundle is a wire.UserBundle with what the door keeps beside it.
type bundle struct {
	wire.UserBundle
	sessions []*Session // One for each append.
	account  *account
	round    *poll.Round // Nil if no poller made it.
	lookup   *lookup     // Nil unless it must wait for rows, or behind a bundle that does.

	cost, work int
	// holds counts the appends that have no reply yet, and the replica. The last to let go recycles the bundle.
	holds atomic.Int64
}

var spareBundles = sync.Pool{New: func() any { return new(bundle) }}

// gatherer has the open bundles of one poller, or of one session. A poller's needs no lock, since only its thread uses it.
type gatherer struct {
	round  *poll.Round
	open   []*bundle // For each account and admission, at most one with a lookup and one without.
	unseen []string
}

func (g *gatherer) find(a *account, admission wire.Admission, hasLookup bool) int {
	return slices.IndexFunc(g.open, func(b *bundle) bool {
		return b.account == a && b.Admission == admission && (b.lookup != nil) == hasLookup
	})
}

// isBundled reports whether a message is a valid append, or is for one of the many topics of a request.
func isBundled(message wire.Message) bool {
	switch request := message.(type) {
	case *wire.AppendRequest:
		return request.Check() == nil
	case *wire.TopicRequest:
		return request.Ticket.Shared
	}
	return false
}

// add takes over a write that isBundled, and charges it to the session. The account is charged when the bundle is handed over.
func (g *gatherer) add(s *Session, write wire.Write, cost int) {
	request, isAppend := write.(*wire.AppendRequest)
	if g.unseen = g.unseen[:0]; g.round != nil && isAppend {
		g.unseen = s.hub.Lookups.appendUnseen(g.unseen, request)
	}
	if !s.lookup.isPending() {
		s.lookup = nil
	}
	mustWait := len(g.unseen) > 0 || s.lookup != nil
	at := g.find(s.account, s.user.Admission, mustWait)
	if at < 0 {
		fresh := spareBundles.Get().(*bundle)
		fresh.Reset(wire.UserOf(write))
		fresh.Admission, fresh.Door, fresh.account, fresh.round = s.user.Admission, fresh, s.account, g.round
		if fresh.lookup = nil; mustWait {
			fresh.lookup = newLookup()
		}
		at, g.open = len(g.open), append(g.open, fresh)
	}
	b := g.open[at]
	b.sessions = append(b.sessions, s)
	b.cost += cost
	s.unanswered += cost
	if s.gathered = b; mustWait {
		b.lookup.add(b.Len(), g.unseen, s.lookup)
		s.lookup = b.lookup
	}
	if kept := b.Add(uint64(s.connection), write); kept {
		b.work += workOf(write)
	} else {
		socket.Recycle(request)
	}
	if b.Len() == fullBundleAppends || b.cost >= fullBundleBytes || mustWait && len(b.lookup.wanted) >= lookupNames {
		g.handOver(at)
	}
}

// handOverFor is for a session whose next event must not overtake its appends.
func (g *gatherer) handOverFor(s *Session) {
	if at := slices.Index(g.open, s.gathered); at >= 0 {
		g.handOver(at)
		s.gathered = nil
	}
	if s.lookup != nil {
		s.lookup.hurry()
	}
}

// HandOver gives every open bundle to the replica.
func (g *gatherer) HandOver() {
	for len(g.open) > 0 {
		g.handOver(len(g.open) - 1)
	}
}

func (g *gatherer) handOver(at int) {
	b := g.open[at]
	g.open = slices.Delete(g.open, at, at+1)
	if earlier := g.find(b.account, b.Admission, false); earlier >= 0 {
		g.handOver(earlier) // It may have appends that these sessions sent first.
	}
	if g.round != nil {
		g.round.Hurry()
	}
	b.holds.Store(int64(b.Len()) + 1)
	b.account.addUnanswered(b.cost)
	if b.lookup != nil {
		b.account.hub.Lookups.begin(b.lookup, b)
	} else {
		b.enterInbox()
	}
}

func (b *bundle) enterInbox() {
	// Plain appends cost next to nothing to queue. So a backlog of them waits in the replica's queue, where connections take turns.
	const plainAppendsPerWork = 16
	work := 1 + b.work + b.Len()/plainAppendsPerWork
	b.account.lane.Put(queue.Weighed[replica.Event]{Item: replica.FromDoor{Bundle: &b.UserBundle}, Work: work})
}

// Gather is Submit on a poller's thread. The appends join those of its other connections, and go at the end of the round. Before
// any other thread may submit an append, the poller's must call StopGathering.
func (s *Session) Gather(round *poll.Round, messages ...wire.Message) bool {
	if round.Gatherer == nil {
		round.Gatherer = &gatherer{round: round}
	}
	return s.submit(round.Gatherer.(*gatherer), messages)
}

// StopGathering hands the session's appends over at once.
func (s *Session) StopGathering(round *poll.Round) {
	if s.gathered != nil {
		round.Gatherer.(*gatherer).handOverFor(s)
	}
}

// passOn has an answer made into replies by whoever made its bundle.
func passOn(answer *replica.Answer) {
	if b := answer.Bundle.Door.(*bundle); b.round != nil {
		b.round.Post(func() { b.reply(answer) })
	} else {
		b.reply(answer)
	}
}

func (b *bundle) reply(answer *replica.Answer) {
	results, now := make([]wire.Result, answer.To-answer.From), clock()
	var tally Tally
	freed := 0
	for at := answer.From; at < answer.To; {
		s := b.sessions[at]
		s.mutex.Lock()
		s.noteArrival(now)
		for ; at < answer.To && b.sessions[at] == s; at++ {
			if result := &results[at-answer.From]; !s.ended {
				answer.Reply(at, result)
				request := s.pending.settle(result.ID)
				if answer.AtLeader && request.since != 0 {
					atDoor := max(now-request.since-result.LeaderTime, 0)
					result.LeaderTime += atDoor
					result.QueueTime += atDoor
					result.Held = s.wasHeld(now)
				}
				s.unanswered -= request.size
				freed += request.size
				tally.count(request, result, now)
				s.enqueue(result)
			}
		}
		s.evictIfOverdrawn()
		s.endIfParted()
		s.mutex.Unlock()
		s.eased.Ring()
	}
	b.account.addUnanswered(-freed)
	if tally != (Tally{}) {
		b.account.hub.addToTally(&tally)
	}
	b.account.hub.wakeWaiting()
	b.release(len(results))
}

// Recycle takes back the bundles that the replica has done with.
func Recycle(spent []*wire.UserBundle) {
	for _, done := range spent {
		done.Door.(*bundle).release(1)
	}
}

func (b *bundle) release(holds int) {
	if b.holds.Add(-int64(holds)) > 0 {
		return
	}
	for _, write := range b.Whole() {
		if request, isAppend := write.(*wire.AppendRequest); isAppend {
			socket.Recycle(request)
		}
	}
	clear(b.Whole())
	clear(b.sessions)
	b.sessions, b.account, b.cost, b.work = b.sessions[:0], nil, 0, 0
	spareBundles.Put(b)
}
