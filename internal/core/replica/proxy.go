package replica

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// proxying is this node's part in getting writes to the leader when it does not lead. See package proxy.
type proxying struct {
	*proxy.Proxy[stretch]
	hasUpstream bool
	wakeAt      time.Duration

	// A relay whose upstream is failing tries the next. It goes back to the first when the leader changes, or after a while.
	attempt   int
	attemptAt time.Duration
	leader    wire.NodeID
	chosen    wire.NodeID // In this attempt.
}

// detourLife is how long a relay goes through a follower before it tries the leader again.
const detourLife = 30 * time.Second

// advanceProxy forwards the waiting writes, if another node leads.
func (r *router) advanceProxy() {
	p := &r.proxying
	p.wakeAt = never
	if uplink := r.node.Tree().Uplink(); uplink != nil && !r.writes.idle() {
		uplink.HasWrites()
	}
	upstream := r.chooseUpstream()
	p.SetPathTime(r.node.WriteTime())
	p.SetSyncTime(r.node.Baseline().Sync)
	p.SetCommitsWaiting(r.now, r.node.CommitsWaitForSlowLinks())
	p.Expire(r.now)
	p.hasUpstream = upstream.Node != 0
	r.refuseLeftovers(upstream.Node)
	if p.hasUpstream {
		ready := p.Redirect(r.now, upstream, r.node.Roster.Reaches(p.Upstream().Node))
		if ready && upstream.Node != r.config.Node && r.leaving == nil {
			r.sendBundles()
		}
	}
	p.wakeAt = min(p.wakeAt, r.copies.sendToRelays(r.now))
}

func (r *router) chooseUpstream() proxy.Run {
	p := &r.proxying
	leader := r.node.KnownLeader()
	changed := leader != p.leader && leader != 0
	if changed {
		p.LeaderChanged()
	}
	switch {
	case changed, r.now-p.attemptAt > detourLife:
		p.attempt = 0
		p.attemptAt = r.now
		p.leader = leader
	case p.attempt == 0 && p.Upstream().Node == leader && leader != 0 && !r.node.Roster.Reaches(leader):
		// The link may come and go, and each move would lose the writes in flight. So it stays with a follower for a while.
		p.attempt++
		p.attemptAt = r.now
	case p.Failing(r.now) && r.now-p.attemptAt > r.config.Timing.ProxyTimeout:
		p.attempt++
		p.attemptAt = r.now
	}
	if p.attemptAt == r.now {
		p.chosen = 0
	}
	node, incarnation := r.node.Upstream(p.attempt, p.chosen)
	p.chosen = node
	return proxy.Run{Node: node, Incarnation: incarnation}
}

func (r *router) sendBundles() {
	p, waiting := &r.proxying, &r.writes.queue
	for waiting.next(p) != nil {
		sendAt := p.SendAt(waiting.bytesAdmittedBy(p))
		if r.now < sendAt {
			p.wakeAt = sendAt
			return
		}
		filled := false
		for {
			served := waiting.next(p)
			if served == nil || !p.Fits(served.first().firstSize()) {
				break
			}
			w := waiting.pop(served, 1)
			if w.via == p.Upstream() {
				// Sent back to the node that it came from, it would queue behind its client's later writes.
				r.answer(w, wire.Result{Code: wire.NotLeader})
				continue
			}
			if r.waitedTooLongAsLeader(w) {
				r.answer(w, wire.Result{Code: wire.NotLeader})
				continue
			}
			filled = true
			w.waited = r.now - w.arrivedAt
			p.NoteQueued(r.now, w.waited)
			p.Add(r.now, w, w.bundle, w.from)
		}
		if filled {
			r.sendBundle(p.Seal(r.now))
		}
	}
}

// waitedTooLongAsLeader reports whether a write is left from this node's time as leader, and is older than a proxy's queue
// allows. A leader's queue has no such limit, and refuseStuckWrites may not have looked since. To forward the write would add
// the proxy's whole timeout to its wait, and the two together must stay within five seconds.
func (r *router) waitedTooLongAsLeader(w stretch) bool {
	return w.arrivedAt < r.writes.ledUntil && r.now-w.arrivedAt > r.overloadWait()
}

// sendBundle copies a large bundle to the other replicas and the top relays. For a small one the extra packets would cost more than they save.
func (r *router) sendBundle(forward *wire.Forward) {
	p := &r.proxying
	upstream := p.Upstream()
	leastCopied := r.config.Limits.CopiedBundleBytes
	if r.node.Tree().SpansZones() {
		leastCopied /= 8 // A copy enters each zone once, and the leader's frames once for each follower.
	} else if r.writes.offload.BackedUp() {
		leastCopied /= 4 // The leader's link is then worth more than the packets.
	}
	forward.Copied = len(forward.Bundle) >= leastCopied && upstream.Node == r.node.KnownLeader()
	r.board.Trace(notice.WriteForwarded)
	r.node.SendTo(upstream.Node, upstream.Incarnation, forward)
	if !forward.Copied {
		return
	}
	r.copies.send(r.now, forward.Bundle)
	if !r.config.Node.IsGateway() {
		r.expander.Store(forward.Bundle.ID(), forward.Bundle)
	}
}

// receiveForward queues another node's writes as it would a client's. So a node that does not lead forwards
// them in its turn: a follower for a relay, or a former leader during a handover. They cannot go round in a circle, because
// each further replica that they reach has led in a later term.
func (r *router) receiveForward(envelope *wire.Envelope, forward *wire.Forward) {
	from := proxy.Run{Node: envelope.From, Incarnation: envelope.FromIncarnation}
	if !r.writes.bundles.Admit(from, forward.Number) {
		return
	}
	opened := forward.Open(envelope.From)
	if len(opened.Parts) == 0 {
		r.node.WritesUnreadable(envelope.From)
	}
	wasteful := envelope.From.IsRelay() && isMostlyWaste(forward.Bundle, opened.Parts)
	for _, part := range opened.Parts {
		isUsual := part.Refusals == nil && !wasteful && r.admitsUnseen()
		for w := range r.take(part, from, isUsual) {
			switch {
			case part.Refusals != nil && part.Refusals[w.from] != nil:
				r.answer(w, *part.Refusals[w.from])
			case wasteful:
				r.answer(w, wire.Result{Code: wire.Busy, Detail: "the write was bundled with others that were refused"})
			default:
				r.admit(w, false)
			}
		}
	}
}

// isMostlyWaste reports whether a bundle's acceptable writes would count for less than half of it in the queue. Any one of
// them keeps the whole bundle in memory, so a relay could otherwise pin megabytes with each tiny write.
func isMostlyWaste(bundle wire.Bundle, parts []*wire.UserBundle) bool {
	counted := 0
	for _, part := range parts {
		for i, sender := range part.Senders {
			if part.Refusals == nil || part.Refusals[i] == nil {
				counted += sender.Weight
			}
		}
	}
	return counted < len(bundle)/2
}

// results gathers what this Flush has for each proxy, so that it goes in one message.
type results struct {
	byProxy map[proxy.Run]*wire.Forwarded
	usual   int // How many the latest message has.
}

// newResultsVia adds results for the caller to fill in.
func (r *router) newResultsVia(to proxy.Run, count int) []wire.Result {
	message := r.results.byProxy[to]
	if message == nil || len(message.Results)+count > wire.MaxBundledWrites {
		message = &wire.Forwarded{Results: make([]wire.Result, 0, max(count, r.results.usual))}
		r.results.byProxy[to] = message
		r.node.SendTo(to.Node, to.Incarnation, message) // It stays in Raft's outbox until the end of this Flush.
	}
	message.Results = append(message.Results, make([]wire.Result, count)...)
	r.results.usual = len(message.Results)
	message.Proof = r.node.Proofs.Latest()
	return message.Results[len(message.Results)-count:]
}
