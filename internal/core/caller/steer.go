package caller

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"tideline/internal/core/wire"
)

// This file chooses the node that a client sends its writes to. Any node takes them, and forwards them to the leader.
//
// Each client ranks the nodes in a random order of its own, which spreads clients evenly, and uses the first that works.
// It stays there when the leader changes. It leaves when its own writes are slow and another node is much faster, and
// then avoids the slow node for a while. A cluster that is slow everywhere makes nobody move.
//
// The leader has a place of its own in that order. It comes first, since that saves a round trip, unless it has asked its
// clients to use proxies (see proxy.Offload). Then it comes last, because whatever slows the leader slows everyone.

// steer keeps the route on a good node, and reports whether tries may be sent on it.
func (c *Caller) steer() bool {
	r := &c.route
	condition := c.routeCondition()
	if r.next == nil {
		r.next = c.betterNode(condition)
		r.leavingAt = c.now
	}
	if r.next != nil {
		c.moveWhenDrained()
	}
	if r.peer == nil || condition == stalled {
		c.searchRelays()
	}
	switch {
	case r.peer == nil:
		c.search(c.stepSince(r.progressAt))
	case condition == stalled || r.full != nil:
		c.watch(r.peer)
		c.search(slowStep)
	case !c.takesWrites(r.peer):
		c.visit(r.peer) // It will say when it finds a leader, but that may have crossed with its refusal.
	case condition == queued:
		c.revisitFailed()
	}
	return r.next == nil && c.takesWrites(r.peer)
}

// revisitFailed looks for nodes that have come back. A node whose connection failed is left out of comparisons for seconds.
// Just after an outage that may be every sound one, while those that are left only claim to be saving writes.
func (c *Caller) revisitFailed() {
	for _, p := range c.peers {
		if p.failure != "" && !c.aside(p) && c.due(p.askedAt+rethinkEvery) && c.mayDial() {
			c.visit(p)
		}
	}
}

// condition is how well the writes on a route are going.
type condition uint8

const (
	healthy condition = iota
	slow              // They are saved, but spend long on the way to the leader.
	queued            // They have made no progress for a while, but the node is saving others.
	stalled           // They have made no progress, and nothing shows that the node works.
)

// routeCondition tells overload from failure. A client that searched and moved in an overload would add to it.
func (c *Caller) routeCondition() condition {
	r := &c.route
	sending := time.Duration(r.largest) * timePerByte
	since := r.progressAt
	if c.takesWrites(r.peer) {
		since = max(since, r.takenAt) // A node that was only just chosen gets time to answer, unless it has lost the leader.
	}
	since = max(since, c.routeExcusedUntil())
	overdue := c.due(since + r.stallAfter() + sending)
	if overdue && r.peer != nil && !c.hasFreshView(r.peer) {
		c.visit(r.peer)
	}
	switch {
	case overdue && c.responsive(r.peer) && r.mayBeQueued() && c.takesWrites(r.peer):
		c.due(r.peer.viewAt + viewLife)
		return queued
	case overdue:
		return stalled
	case r.full != nil && !c.takesWrites(r.peer):
		return stalled // A full disk is no reason to move, unless it was a deposed leader that said so.
	case r.peer != nil && r.latency.suspicious(r.peer.leastRoundTrip):
		return slow
	}
	return healthy
}

// betterNode returns the node to move to, or nil.
func (c *Caller) betterNode(condition condition) *peer {
	r := &c.route
	switch leader := c.patientLeader(); {
	case leader != nil && leader == r.peer:
		return nil
	case leader != nil:
		c.avoid(r.peer) // Its tries are not worth waiting for.
		return leader
	case r.peer == nil:
		c.probe(1, c.worthProbing)
		return c.firstNode(c.takesWrites)
	case r.peer.leads() && condition == slow && r.latency.overhead > slowLeaderLink:
		return c.fasterNode(condition) // The delay is on this client's own way to the leader, which a proxy may avoid.
	case r.peer.leads() && condition != stalled:
		// A proxy's writes go through the leader too, so none is faster. The leader says when clients should leave it.
		return c.preferredNode()
	case condition == queued && !c.due(r.compareAt):
		return nil
	case condition != healthy:
		return c.fasterNode(condition)
	}
	return c.preferredNode()
}

// fasterNode compares this client's own latency with what other nodes report.
func (c *Caller) fasterNode(condition condition) *peer {
	r := &c.route
	isCandidate := c.worthProbing
	if condition == slow || condition == queued {
		isCandidate = c.worthComparing
	}
	answered := c.probe(c.candidateCount(condition), isCandidate)
	own, overhead := r.latency.total, r.latency.overhead
	if condition != slow {
		waited := c.now - max(r.progressAt, r.takenAt)
		own, overhead = max(own, waited), max(overhead, waited)
	}
	best := own
	allJudged := answered
	faster := c.firstNode(func(p *peer) bool {
		if !c.takesWrites(p) || !c.hasFreshView(p) {
			return false
		}
		if c.keepsOffLeader(p) {
			return false
		}
		if condition == slow && c.justLeft(p) || c.justDeposed(p) {
			allJudged = false
			return false
		}
		if r.losesWrites() && p.view.Saving && !p.view.Lossy {
			return true // However slow it is. What the present node takes is only its timeout.
		}
		best = min(best, p.expectedLatency())
		// The time at the leader cannot be gained, though it may have fallen since this client measured it.
		gain := min(own-p.expectedLatency(), overhead-p.roundTrip)
		needed := overhead / 2
		if condition == queued || condition == slow && c.spared(p) && !c.spared(r.peer) {
			needed = overhead * 3 / 4 // Waits in a queue vary widely, and a follower's load delays every commit.
		}
		return !c.takesWrites(r.peer) || gain > max(needed, leastGain)
	})
	switch {
	case faster != nil:
		c.avoid(r.peer)
	case allJudged && condition == slow:
		r.latency.tolerate(c.now, best)
	case answered && condition == queued:
		r.compareAt = c.now + rethinkEvery
	}
	return faster
}

// candidateCount is how many other nodes are asked before the client concludes that none is faster. It is two, since two
// nodes may be slow at once. But a slow node also slows the relays that it feeds, and their reports outlast the fault. So
// a node that is far slower than this route says nothing of the rest, and another is asked in its place.
func (c *Caller) candidateCount(condition condition) int {
	const usual, most = 2, 4
	if condition != slow {
		return usual
	}
	count := usual
	for _, p := range c.peers {
		if p != c.route.peer && c.hasFreshView(p) && p.expectedLatency() > 2*c.route.latency.total {
			count++
		}
	}
	return min(count, most)
}

// keepsOffLeader reports whether a node leads, and is no way out of a slow route. Under load the leader always looks faster
// than a proxy, until all the clients that thought so have filled its link. But it may be the only other node that
// the client can use.
func (c *Caller) keepsOffLeader(p *peer) bool {
	r := &c.route
	stuckAtRelay := c.stuck() && r.peer.node.IsRelay()
	if !p.leads() || !c.route.useProxy || stuckAtRelay || c.outOfProxies() {
		return false
	}
	otherProxy := c.firstNode(func(other *peer) bool { return other != p && (c.takesWrites(other) || c.worthProbing(other)) })
	return otherProxy != nil && c.takesWrites(r.peer)
}

// outOfProxies reports whether a stuck client has left every other follower, and has now had a write lost by this one. The leader
// may be losing what is forwarded to it, and still save what it is sent directly.
func (c *Caller) outOfProxies() bool {
	isUntried := func(p *peer) bool { return !p.node.IsRelay() && !c.saidToLead(p) && c.worthProbing(p) }
	return c.stuck() && c.route.lostWrite && c.firstNode(isUntried) == nil
}

// preferredNode returns a node that comes before the present one in this client's order, and is about as fast. That is
// how a client leaves the address that it was given, and how it comes back to a node that has recovered.
func (c *Caller) preferredNode() *peer {
	r := &c.route
	if c.now < r.rethinkAt {
		return nil
	}
	if c.now >= r.peer.askedAt+learnEvery {
		c.visit(r.peer) // A node tells of new relays when it is pinged.
	}
	first := c.firstNode(func(p *peer) bool { return c.worthProbing(p) && !(r.useProxy && c.saidToLead(p)) })
	if first == nil || c.compareNodes(first, r.peer) > 0 {
		r.rethinkAt = c.now + rethinkEvery
		return nil
	}
	// A move holds new writes back until those in flight are answered. An even spread is not worth a long pause.
	onlyForSpread := c.tier(first) == c.tier(r.peer) && !c.avoids(r.peer)
	if onlyForSpread && r.tries.len() > 0 && r.latency.total > drainFor {
		return nil
	}
	if !c.hasFreshView(first) {
		c.visit(first)
		return nil
	}
	// The present node's writes go through the leader too, so a slow report from there is only one bad sample.
	isNearLeader := first.leads() && first.roundTrip <= slowLeaderLink
	muchSlower := !isNearLeader && r.latency.total != 0 && first.expectedLatency() > 2*r.latency.total+leastGain
	if c.takesWrites(first) && !muchSlower {
		return first
	}
	first.avoidUntil = c.now + avoidUnreadyFor
	return nil
}

// probe asks the first few other nodes how fast they are, and reports whether they have all said.
func (c *Caller) probe(count int, isCandidate func(*peer) bool) (answered bool) {
	answered = true
	var previous *peer
	for range count {
		p := c.firstNode(func(p *peer) bool {
			return isCandidate(p) && (previous == nil || c.compareNodes(previous, p) < 0)
		})
		if p == nil {
			break
		}
		if !c.hasFreshView(p) {
			c.visit(p)
			answered = false
		}
		previous = p
	}
	return answered
}

func (c *Caller) worthProbing(p *peer) bool { return c.mayAnswer(p) && !c.avoids(p) }

// worthComparing includes the nodes that this client avoids, which come last in its order. During an outage it leaves every
// node in turn. If it then asked none of them, it would have no way off a node that became slow.
func (c *Caller) worthComparing(p *peer) bool { return c.mayAnswer(p) && !c.keepsOffLeader(p) }

func (c *Caller) mayAnswer(p *peer) bool {
	failedLately := p.failure != "" && c.now < p.askedAt+avoidUnreadyFor
	silent := p.asking && c.due(p.silentSince()+suspectAfter)
	return !failedLately && !silent
}

// justLeft keeps a client from going to and fro between nodes that look fast and are not.
func (c *Caller) justLeft(p *peer) bool { return c.avoids(p) && !c.due(p.leftAt+rethinkEvery) }

// firstNode is the first node in this client's order that passes a test, apart from the one in use.
func (c *Caller) firstNode(test func(*peer) bool) (first *peer) {
	for _, p := range c.peers {
		if p != c.route.peer && (first == nil || c.compareNodes(p, first) < 0) && test(p) {
			first = p
		}
	}
	return first
}

// compareNodes is this client's order. Nodes that it avoids come last, and among them the one that it left longest ago
// comes first, so a client that is stalled tries every node in turn.
func (c *Caller) compareNodes(a, b *peer) int {
	if c.avoids(a) && c.avoids(b) {
		return cmp.Or(cmp.Compare(a.leftAt, b.leftAt), cmp.Compare(a.writeRank, b.writeRank))
	}
	operating := c.operating()
	return cmp.Or(
		compareFlags(operating && a.node.IsRelay(), operating && b.node.IsRelay()),
		compareFlags(c.avoids(a), c.avoids(b)),
		cmp.Compare(c.tier(a), c.tier(b)),
		cmp.Compare(a.writeRank, b.writeRank),
	)
}

// stuck reports whether writes have made no progress for a long while, and are not merely queued.
func (c *Caller) stuck() bool {
	r := &c.route
	return r.busy && !r.mayBeQueued() && c.now-r.progressAt >= quickFor
}

// mayBeQueued reports whether a queue could explain a lack of progress. A node that saves other writes may still lose this
// client's, and once one has been lost there is no point in waiting for it.
func (r *route) mayBeQueued() bool {
	return r.peer != nil && r.peer.view.Saving && !r.lostWrite
}

// losesWrites reports whether the node has lost one of this client's writes, saves nobody's, and blames its own link.
func (r *route) losesWrites() bool {
	return r.lostWrite && r.peer.view.Lossy && !r.peer.view.Saving
}

// tier groups the nodes by their roles. Enough relays take the followers' place. But a client that is stuck puts
// relays last, since promise 5 vouches only for a majority of the replicas.
func (c *Caller) tier(p *peer) int {
	leads := c.saidToLead(p)
	switch {
	case leads && !c.route.useProxy:
		return 0
	case c.stuck() && p.node.IsRelay():
		return 7
	case leads:
		return 6
	case p.lower:
		return 5
	case p.far && c.spared(p):
		return 4
	case p.far:
		return 3
	case c.spared(p):
		return 2
	}
	return 1
}

// setUseProxy has the client think again at once, if the leader has changed its mind.
func (c *Caller) setUseProxy(use bool) {
	if use != c.route.useProxy {
		c.route.useProxy = use
		c.route.rethinkAt = c.now
	}
}

// compareFlags puts false first.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// writeRank gives an address its place in this client's order. It is a hash, so that learning of another node changes
// the order of none (rendezvous hashing).
func (c *Caller) writeRank(addr string) uint64 {
	hash := fnv.New64a()
	hash.Write(binary.LittleEndian.AppendUint64([]byte(addr), c.salt))
	return rand.NewPCG(c.salt, hash.Sum64()).Uint64()
}

func (c *Caller) avoids(p *peer) bool { return c.now < p.avoidUntil }

// avoid has jitter, so that the clients which left a node together do not come back together.
//
// A leader is at first avoided only briefly. If it were really slow it would be replaced, so it is more likely that the whole
// cluster paused, or this client did. The time grows if the client keeps having to leave it.
func (c *Caller) avoid(p *peer) {
	span := avoidSlowFor
	if p.leads() {
		if c.now-p.avoidUntil > avoidSlowFor {
			p.avoidLeaderFor = 0
		}
		p.avoidLeaderFor = min(max(4*p.avoidLeaderFor, rethinkEvery/2), avoidSlowFor)
		span = p.avoidLeaderFor
	}
	if c.now < p.trickleUntil {
		span = max(span, 2*patientFor) // Its tries are yet to be given up, and the patience counts from then.
	}
	p.leftAt = c.now
	p.avoidUntil = c.now + span + time.Duration(c.random.Int64N(int64(span)))
}

// takesWrites reports whether a node is in touch with the latest leader that this client has heard of.
func (c *Caller) takesWrites(p *peer) bool {
	if p == nil || !p.namesLeaderOf(c.latestTerm()) {
		return false
	}
	// A ping on the route may be waiting behind a large append.
	return p == c.route.peer || c.responsive(p)
}

func (c *Caller) hasFreshView(p *peer) bool { return p.view != nil && c.now-p.viewAt < viewLife }

// expectedLatency is how long a write through this node should take.
func (p *peer) expectedLatency() time.Duration { return p.roundTrip + p.view.WriteLatency }

// moveWhenDrained changes the route once the tries on the old one are answered, or have had a fair time to be. Tries
// that went by different routes could overtake each other.
func (c *Caller) moveWhenDrained() {
	r := &c.route
	if !c.takesWrites(r.next) {
		r.next = nil
		return
	}
	r.next.usedAt = c.now
	if r.tries.len() > 0 {
		c.limitDraining()
	}
	if r.tries.len() > 0 {
		return
	}
	r.rethinkAt = c.now
	if r.peer != nil && c.avoids(r.peer) {
		r.rethinkAt += rethinkEvery // The new node was chosen for its speed, and must be timed before it is compared.
	}
	// After an outage every client sends its backlog at once, so each starts with a small window. Otherwise a heavy writer
	// keeps its own, or it would fall behind with every move.
	if !c.flowing() && !r.window.waitsForCommits {
		r.window.earned = 0
	}
	r.window = window{earned: r.window.earned, quickest: r.window.quickest, lately: r.window.lately}
	r.peer, r.next = r.next, nil
	r.takenAt = c.now
	r.latency = latency{}
	r.pause, r.resumeAt = 0, 0
}

// flowing reports whether the present node is getting this client's writes saved, however slowly.
func (c *Caller) flowing() bool {
	r := &c.route
	return r.peer != nil && !r.lostWrite && c.now-r.progressAt < shortestStall
}

// limitDraining gives up the tries that hold up a move, or else the move, once they have had their time.
func (c *Caller) limitDraining() {
	r := &c.route
	if c.config.Unnumbered {
		return // Such an append cannot be sent again, so nothing is gained by giving it up.
	}
	unwanted := c.avoids(r.peer) || r.peer.leads() && r.useProxy
	if !unwanted {
		// There is no hurry to leave a node that is working well. If the tries take long, the move is called off.
		if c.due(r.leavingAt + r.stallAfter()) {
			r.next = nil
			r.rethinkAt = c.now + rethinkEvery
		}
		return
	}
	drainTime := drainFor
	if !c.flowing() && r.peer.leads() && !c.takesWrites(r.peer) {
		drainTime = 0 // It has been replaced, and has not even said so.
	} else if c.flowing() {
		// To send them again gains little if the next node is slow too, and adds to the overload that makes it so.
		drainTime = max(drainFor, min(2*r.next.expectedLatency(), longestStall))
	}
	if c.due(r.leavingAt + drainTime) {
		c.giveUpTries()
	}
}

// latestTerm is the highest term for which some connected node names a leader. It is not remembered beyond the
// links that vouch for it, so that no single answer can mislead a client for long.
func (c *Caller) latestTerm() (term wire.Term) {
	for _, p := range c.peers {
		if p.reachesLeader() {
			term = max(term, p.view.Term)
		}
	}
	return term
}

func (p *peer) namesLeaderOf(term wire.Term) bool {
	return p.reachesLeader() && p.view.Term == term
}

func (p *peer) reachesLeader() bool { return p.view != nil && (p.view.Leader != 0 || p.view.Forwards) }
