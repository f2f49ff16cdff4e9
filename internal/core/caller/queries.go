package caller

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// queryState is the progress of a read, or of an end or status request. These change nothing, so they are moved from
// replica to replica freely.
type queryState struct {
	wholeUntil time.Duration // It is not striped before then.

	peer     *peer // Nil while it is not with any replica.
	id       wire.RequestID
	sentAt   time.Duration
	soughtAt time.Duration // Of the last wire.Seeking.
	patience time.Duration
	pause    time.Duration
	resumeAt time.Duration
	earlier  []earlierTry // Of an EndRequest.

	// The rest is for reads.
	open     bool // The present replica has sent its first Entries.
	advanced bool // It has also moved the read forward.
	begun    bool // Some replica has, so next, until and since are set.
	since    wire.Position
	next     wire.Index
	until    wire.Index
	credit   int // What the replica may still send.
	held     int // Delivered, and not yet consumed.
	window   int // The most that those two may come to.
	meter    meter
	// starvedSince is when it last got something or had reason to hope: see expireStarvedRead.
	starvedSince time.Duration

	edge     edgeChoice
	striping *striping // Set while the read is striped. It is then with no replica itself.
	stripe   *stripe   // Set if this is one stripe of another read.
}

// earlierTry was sent after its call began, so its answer is as good as the latest try's. See journal/bugs/reads/K65-a-crowd-asks-for-the-end.md.
type earlierTry struct {
	link Link
	id   wire.RequestID
}

const mostEarlierTries = 8

func (c *Caller) expireQueries() {
	for _, call := range c.queries {
		switch {
		case call.ended():
		case call.query.open:
			c.expireStarvedRead(call)
		default:
			c.expireQuery(call)
		}
	}
	c.queries = slices.DeleteFunc(c.queries, (*Call).ended)
}

func (c *Caller) flushQueries() {
	if slices.ContainsFunc(c.queries, usesSource) {
		c.reading.reviseSource()
		c.reading.advanceStriping()
	} else {
		c.reading.source.seeking = false
	}
	for _, call := range c.queries {
		q, target := call.query, c.targetOf(call)
		if target != nil && target != q.peer && !c.awaitsTrickle(q) && c.due(q.resumeAt) {
			c.withdraw(call)
			c.ask(call, target)
		}
		if q.peer != nil {
			c.watch(q.peer)
			c.responsive(q.edge.edge) // For the alarm, as below.
			c.grantCredit(call)
		}
		if !q.open && q.peer != nil {
			c.due(c.overdueAt(q))
		}
	}
	if len(c.queries) > 0 {
		c.responsive(c.reading.source.peer) // For the alarm: a ping may just have been sent.
	}
}

// awaitsTrickle keeps a query with its replica until it has got something there. On a link that is too slow for any replica
// to look good, it would otherwise move again and again in the middle of its first message.
func (c *Caller) awaitsTrickle(q *queryState) bool {
	return !q.advanced && !c.due(c.excusedUntil(q.peer))
}

// overdueAt is when to give up on a replica's first reply, which may be the message that is trickling in, or be behind it.
func (c *Caller) overdueAt(q *queryState) time.Duration {
	return max(q.sentAt+q.patience, q.soughtAt+q.patience, c.excusedUntil(q.peer))
}

// expireStarvedRead ends a read whose replica lacks the rest of it, and has no leader to get that from. That is as good as
// having no replica. A read without an end waits for entries in any case.
func (c *Caller) expireStarvedRead(call *Call) {
	q := call.query
	if call.Timeout == 0 || q.until == wire.Forever || q.peer == nil || q.stripe != nil {
		return
	}
	if q.peer.view.Leader != 0 || q.credit <= 0 || c.now < q.peer.trickleUntil {
		q.starvedSince = c.now
	} else if c.due(q.starvedSince + min(call.Timeout, Never-c.now)) {
		detail := fmt.Sprintf("replica %d has no leader, and has sent nothing from index %d on", q.peer.node, q.next)
		c.abort(call, TimedOut, &wire.Result{Code: wire.Unavailable, Detail: detail})
	}
}

func (c *Caller) expireQuery(call *Call) {
	switch q := call.query; {
	case c.due(call.deadline):
		c.abort(call, TimedOut, nil)
	case q.peer != nil && c.now >= c.overdueAt(q):
		q.patience = min(2*q.patience, longestReplyWithin)
		c.reading.demote(q.peer)
		c.withdraw(call)
	}
}

func usesSource(call *Call) bool {
	_, isStatus := call.Request.(*wire.StatusRequest)
	return call.Node == 0 && !isStatus
}

// targetOf is the replica that should have the query, or nil while one is being looked for.
func (c *Caller) targetOf(call *Call) *peer {
	switch {
	case call.query.striping != nil:
		return nil
	case call.query.stripe != nil:
		return c.reading.stripeTarget(call.query.stripe)
	case usesSource(call):
		return call.query.edge.target(c, call)
	case call.query.peer != nil:
		return call.query.peer
	case call.Node != 0:
		if p := c.reach(call.Node); p != nil {
			return p
		}
	default:
		if at := slices.IndexFunc(c.peers, c.responsive); at >= 0 {
			if call.obstacle != nil {
				c.search(slowStep) // This may be the replica that was of no help.
			}
			return c.peers[at]
		}
	}
	c.search(slowStep)
	return nil
}

func (c *Caller) ask(call *Call, p *peer) {
	q := call.query
	q.peer, q.id, q.sentAt = p, c.newRequestID(), c.now
	switch request := call.Request.(type) {
	case *wire.ReadRequest:
		c.send(p, c.nextRead(q, *request))
	case *wire.EndRequest:
		c.send(p, &wire.EndRequest{ID: q.id, Streams: request.Streams, Linearizable: request.Linearizable})
	case *wire.CatalogRequest:
		try := *request
		try.ID = q.id
		c.send(p, &try)
	case *wire.IntroduceRequest:
		c.send(p, &wire.IntroduceRequest{ID: q.id, Member: request.Member})
	case *wire.ResumeRequest:
		c.send(p, &wire.ResumeRequest{ID: q.id, Runs: request.Runs, CoversDevices: request.CoversDevices})
	case *wire.StatusRequest:
		c.send(p, &wire.StatusRequest{ID: q.id, CheckDisk: request.CheckDisk})
	default:
		panic(assert.Failure("a call's request is one that clients send"))
	}
}

// withdraw takes a query back from its replica, if it has one.
func (c *Caller) withdraw(call *Call) {
	q := call.query
	if q.peer == nil {
		return
	}
	switch call.Request.(type) {
	case *wire.ReadRequest:
		c.send(q.peer, &wire.Cancel{ID: q.id})
		c.noteWaste(q.peer)
	case *wire.EndRequest:
		q.earlier = append(q.earlier[max(0, len(q.earlier)+1-mostEarlierTries):], earlierTry{q.peer.link, q.id})
	}
	c.detach(call)
}

// detach notes that a query's replica has no more to say. A read that was being served gets its full timeout again.
// One that was opened only to be refused does not, or it would go round the replicas for ever.
func (c *Caller) detach(call *Call) {
	q := call.query
	if q.advanced || (q.open && c.now-q.sentAt > replyWithin/2) {
		c.restartClock(call)
		q.pause, call.obstacle = 0, nil
	}
	q.peer, q.open, q.advanced = nil, false, false
}

func (q *queryState) isAt(p *peer, id wire.RequestID) bool { return q.id == id && q.peer == p }

func (c *Caller) queryOn(p *peer, id wire.RequestID) *Call {
	for _, call := range c.queries {
		if call.query.isAt(p, id) {
			return call
		}
	}
	return nil
}

func (c *Caller) queryAnswered(p *peer, id wire.RequestID, reply wire.Message) {
	at := slices.IndexFunc(c.queries, func(call *Call) bool {
		return call.query.isAt(p, id) || slices.Contains(call.query.earlier, earlierTry{p.link, id})
	})
	if at < 0 {
		return
	}
	call := c.queries[at]
	// Whoever asks any replica wants to hear about the cluster.
	if status, ok := reply.(*wire.Status); ok && call.Node == 0 && len(status.Members) == 0 {
		detail := fmt.Sprintf("replica %d has an empty directory and knows no members yet", status.Node)
		c.queryRefused(p, &wire.Result{ID: id, Code: wire.Unavailable, Detail: detail})
		return
	}
	c.detach(call)
	c.end(call, Outcome{Verdict: Succeeded, Reply: reply})
}

func (c *Caller) queryRefused(p *peer, result *wire.Result) {
	call := c.queryOn(p, result.ID)
	if call == nil {
		return
	}
	c.detach(call)
	if !result.Code.Retriable() {
		c.fail(call, Answered, result)
		return
	}
	c.reading.demote(p)
	q := call.query
	q.pause = c.longerPause(q.pause)
	q.resumeAt, call.obstacle = c.now+q.pause, result
}
