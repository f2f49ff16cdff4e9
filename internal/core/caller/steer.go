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
func (r *route) steer() bool {
	condition := r.condition()
	if r.next == nil {
		r.next = r.betterNode(condition)
		r.leavingAt = r.now
	}
	if r.next != nil {
		r.moveWhenDrained()
	}
	if r.peer == nil || condition == stalled {
		r.caller.searchRelays()
	}
	switch {
	case r.peer == nil:
		r.caller.search(r.caller.stepSince(r.progressAt))
	case condition == stalled || r.full != nil:
		r.caller.watch(r.peer)
		r.caller.search(slowStep)
	case !r.takesWrites(r.peer):
		r.caller.visit(r.peer) // It will say when it finds a leader, but that may have crossed with its refusal.
	case condition == queued:
		r.revisitFailed()
	}
	return r.next == nil && r.takesWrites(r.peer)
}

// revisitFailed looks for nodes that have come back. A node whose connection failed is left out of comparisons for seconds.
// Just after an outage that may be every sound one, while those that are left only claim to be saving writes.
func (r *route) revisitFailed() {
	for _, p := range r.caller.peers {
		if p.failure != "" && !r.caller.aside(p) && r.due(p.askedAt+rethinkEvery) && r.caller.mayDial() {
			r.caller.visit(p)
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

// condition tells overload from failure. A client that searched and moved in an overload would add to it.
func (r *route) condition() condition {
	sending := time.Duration(r.largest) * timePerByte
	since := r.progressAt
	if r.takesWrites(r.peer) {
		since = max(since, r.takenAt) // A node that was only just chosen gets time to answer, unless it has lost the leader.
	}
	since = max(since, r.excusedUntil())
	overdue := r.due(since + r.stallAfter() + sending)
	if overdue && r.peer != nil && !r.hasFreshView(r.peer) {
		r.caller.visit(r.peer)
	}
	// An overloaded leader is slow to answer that ping. If it has failed instead, the standby will soon say so.
	overdue = overdue && (!r.hasStandby() || r.due(since+r.stallAfter()+sending+electionAllowance))
	switch {
	case overdue && r.caller.responsive(r.peer) && r.mayBeQueued() && r.takesWrites(r.peer):
		r.due(r.peer.viewAt + viewLife)
		return queued
	case overdue:
		return stalled
	case r.full != nil && !r.takesWrites(r.peer):
		return stalled // A full disk is no reason to move, unless it was a deposed leader that said so.
	case r.peer != nil && r.latency.suspicious(r.peer.leastRoundTrip):
		return slow
	}
	return healthy
}

// betterNode returns the node to move to, or nil.
func (r *route) betterNode(condition condition) *peer {
	if leader := r.newLeader(); leader != nil {
		return leader
	}
	switch leader := r.patientLeader(); {
	case leader != nil && leader == r.peer:
		return nil
	case leader != nil:
		r.avoid(r.peer) // Its tries are not worth waiting for.
		return leader
	case r.peer == nil && r.hasStandby():
		return r.standby.peer
	case r.peer == nil:
		r.probe(1, r.worthProbing, r.caller.visit)
		return r.firstNode(r.takesWrites)
	case r.peer.leads() && condition == slow && r.latency.overhead > slowLeaderLink && !r.window.crowded:
		// The delay is on this client's own way to the leader, which a proxy may avoid. In an overload to ask would only add to it.
		return r.fasterNode(condition)
	case r.peer.leads() && condition != stalled:
		// A proxy's writes go through the leader too, so none is faster. The leader says when clients should leave it.
		return r.preferredNode()
	case condition == queued && !r.due(r.compareAt):
		return nil
	case condition != healthy:
		return r.fasterNode(condition)
	}
	return r.preferredNode()
}

// fasterNode compares this client's own latency with what other nodes report.
func (r *route) fasterNode(condition condition) *peer {
	isCandidate, visit := r.worthProbing, r.caller.visit
	if condition == slow || condition == queued {
		isCandidate, visit = r.worthComparing, r.caller.visitAtLeisure
	}
	answered := r.probe(r.candidateCount(condition), isCandidate, visit)
	own, overhead := r.latency.total, r.latency.overhead
	if condition != slow {
		waited := r.now - max(r.progressAt, r.takenAt)
		own, overhead = max(own, waited), max(overhead, waited)
	}
	best := own
	allJudged := answered
	faster := r.firstNode(func(p *peer) bool {
		if !r.takesWrites(p) || !r.hasFreshView(p) {
			return false
		}
		if r.keepsOffLeader(p) {
			return false
		}
		if condition == slow && r.justLeft(p) || r.justDeposed(p) {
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
		if condition == queued || condition == slow && r.caller.reading.spared(p) && !r.caller.reading.spared(r.peer) {
			needed = overhead * 3 / 4 // Waits in a queue vary widely, and a follower's load delays every commit.
		}
		return !r.takesWrites(r.peer) || gain > max(needed, leastGain)
	})
	switch {
	case faster != nil:
		r.avoid(r.peer)
	case allJudged && condition == slow:
		r.latency.tolerate(r.now, best)
	case answered && condition == queued:
		r.compareAt = r.now + rethinkEvery
	}
	return faster
}

// candidateCount is how many other nodes are asked before the client concludes that none is faster. It is two, since two
// nodes may be slow at once. But a slow node also slows the relays that it feeds, and their reports outlast the fault. So
// a node that is far slower than this route says nothing of the rest, and another is asked in its place.
func (r *route) candidateCount(condition condition) int {
	const usual, most = 2, 4
	if condition != slow {
		return usual
	}
	count := usual
	for _, p := range r.caller.peers {
		if p != r.peer && r.hasFreshView(p) && p.expectedLatency() > 2*r.latency.total {
			count++
		}
	}
	return min(count, most)
}

// keepsOffLeader reports whether a node leads, and is no way out of a slow route. Under load the leader always looks faster
// than a proxy, until all the clients that thought so have filled its link. But it may be the only other node that
// the client can use.
func (r *route) keepsOffLeader(p *peer) bool {
	stuckAtRelay := r.stuck() && r.peer.node.IsRelay()
	if !p.leads() || !r.useProxy || stuckAtRelay || r.outOfProxies() {
		return false
	}
	otherProxy := r.firstNode(func(other *peer) bool { return other != p && (r.takesWrites(other) || r.worthProbing(other)) })
	return otherProxy != nil && r.takesWrites(r.peer)
}

// outOfProxies reports whether a stuck client has left every other follower, and has now had a write lost by this one. The leader
// may be losing what is forwarded to it, and still save what it is sent directly.
func (r *route) outOfProxies() bool {
	isUntried := func(p *peer) bool { return !p.node.IsRelay() && !r.caller.saidToLead(p) && r.worthProbing(p) }
	return r.stuck() && r.lostWrite && r.firstNode(isUntried) == nil
}

// preferredNode returns a node that comes before the present one in this client's order, and is about as fast. That is
// how a client leaves the address that it was given, and how it comes back to a node that has recovered.
func (r *route) preferredNode() *peer {
	if r.now < r.rethinkAt {
		return nil
	}
	if r.now >= r.peer.askedAt+learnEvery {
		r.caller.visit(r.peer) // A node tells of new relays when it is pinged.
	}
	first := r.firstNode(func(p *peer) bool { return r.worthProbing(p) && !(r.useProxy && r.caller.saidToLead(p)) })
	if first == nil || r.compareNodes(first, r.peer) > 0 {
		r.rethinkAt = r.now + rethinkEvery
		return nil
	}
	// A move holds new writes back until those in flight are answered. An even spread is not worth a long pause.
	onlyForSpread := r.tier(first) == r.tier(r.peer) && !r.avoids(r.peer)
	if onlyForSpread && r.tries.len() > 0 && r.latency.total > drainFor {
		return nil
	}
	if !r.hasFreshView(first) {
		r.caller.visit(first)
		return nil
	}
	// The present node's writes go through the leader too, so a slow report from there is only one bad sample.
	isNearLeader := first.leads() && first.roundTrip <= slowLeaderLink
	muchSlower := !isNearLeader && r.latency.total != 0 && first.expectedLatency() > 2*r.latency.total+leastGain
	if r.takesWrites(first) && !muchSlower {
		// The pause lasts until the next node has answered too.
		if onlyForSpread && r.tries.len() > 0 && r.latency.total+first.expectedLatency() > 2*drainFor {
			r.rethinkAt = r.now + rethinkEvery
			return nil
		}
		return first
	}
	if first.leads() {
		r.avoid(first) // It may only have been slow to answer because every client was calling.
	} else {
		first.avoidUntil = r.now + avoidUnreadyFor
	}
	return nil
}

// probe asks the first few other nodes how fast they are, and reports whether they have all said.
func (r *route) probe(count int, isCandidate func(*peer) bool, visit func(*peer)) (answered bool) {
	answered = true
	var previous *peer
	for range count {
		p := r.firstNode(func(p *peer) bool {
			return isCandidate(p) && (previous == nil || r.compareNodes(previous, p) < 0)
		})
		if p == nil {
			break
		}
		if !r.hasFreshView(p) {
			visit(p)
			answered = false
		}
		previous = p
	}
	return answered
}

func (r *route) worthProbing(p *peer) bool { return r.mayAnswer(p) && !r.avoids(p) }

// worthComparing includes the nodes that this client avoids, which come last in its order. During an outage it leaves every
// node in turn. If it then asked none of them, it would have no way off a node that became slow.
func (r *route) worthComparing(p *peer) bool { return r.mayAnswer(p) && !r.keepsOffLeader(p) }

func (r *route) mayAnswer(p *peer) bool {
	failedLately := p.failure != "" && r.now < p.askedAt+avoidUnreadyFor
	silent := p.asking && r.due(p.silentSince()+suspectAfter)
	return !failedLately && !silent
}

// justLeft keeps a client from going to and fro between nodes that look fast and are not.
func (r *route) justLeft(p *peer) bool { return r.avoids(p) && !r.due(p.leftAt+rethinkEvery) }

// firstNode is the first node in this client's order that passes a test, apart from the one in use.
func (r *route) firstNode(test func(*peer) bool) (first *peer) {
	for _, p := range r.caller.peers {
		if p != r.peer && (first == nil || r.compareNodes(p, first) < 0) && test(p) {
			first = p
		}
	}
	return first
}

// compareNodes is this client's order. Nodes that it avoids come last, and among them the one that it left longest ago
// comes first, so a client that is stalled tries every node in turn.
func (r *route) compareNodes(a, b *peer) int {
	if r.avoids(a) && r.avoids(b) {
		return cmp.Or(cmp.Compare(a.leftAt, b.leftAt), cmp.Compare(a.writeRank, b.writeRank))
	}
	operating := r.caller.operating()
	return cmp.Or(
		compareFlags(operating && a.node.IsRelay(), operating && b.node.IsRelay()),
		compareFlags(r.avoids(a), r.avoids(b)),
		cmp.Compare(r.tier(a), r.tier(b)),
		cmp.Compare(a.writeRank, b.writeRank),
	)
}

// stuck reports whether writes have made no progress for a long while, and are not merely queued.
func (r *route) stuck() bool {
	return r.busy && !r.mayBeQueued() && r.now-r.progressAt >= quickFor
}

// mayBeQueued reports whether a queue could explain a lack of progress. A node that saves other writes may still lose this
// client's, and once one has been lost there is no point in waiting for it.
func (r *route) mayBeQueued() bool {
	if r.peer == nil || r.lostWrite {
		return false
	}
	// A proxy with a slow clock takes far too long to say that it has lost one.
	waited := r.now - max(r.progressAt, r.takenAt) - time.Duration(r.largest)*timePerByte
	isForgotten := !r.peer.leads() && waited > max(quickFor, 4*r.peer.view.WriteLatency)
	return (r.peer.view.Saving || r.peer.asking && r.window.crowded) && !isForgotten
}

// losesWrites reports whether the node has lost one of this client's writes, saves nobody's, and blames its own link.
func (r *route) losesWrites() bool {
	return r.lostWrite && r.peer.view.Lossy && !r.peer.view.Saving
}

// tier groups the nodes by their roles. Enough relays take the followers' place. But a client that is stuck puts
// relays last, since promise 5 vouches only for a majority of the replicas.
func (r *route) tier(p *peer) int {
	leads := r.caller.saidToLead(p)
	switch {
	case leads && !r.useProxy:
		return 0
	case r.stuck() && p.node.IsRelay():
		return 7
	case leads:
		return 6
	case p.lower:
		return 5
	case p.far && r.caller.reading.spared(p):
		return 4
	case p.far:
		return 3
	case r.caller.reading.spared(p):
		return 2
	}
	return 1
}

// setUseProxy has the client think again at once, if the leader has changed its mind.
func (r *route) setUseProxy(use bool) {
	if use != r.useProxy {
		r.useProxy = use
		r.rethinkAt = r.now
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

func (r *route) avoids(p *peer) bool { return r.now < p.avoidUntil }

// avoid has jitter, so that the clients which left a node together do not come back together.
//
// A leader is at first avoided only briefly. If it were really slow it would be replaced, so it is more likely that the whole
// cluster paused, or this client did. The time grows if the client keeps having to leave it.
func (r *route) avoid(p *peer) {
	span := avoidSlowFor
	if p.leads() {
		if r.now-p.avoidUntil > avoidSlowFor {
			p.avoidLeaderFor = 0
		}
		p.avoidLeaderFor = min(max(4*p.avoidLeaderFor, rethinkEvery/2), avoidSlowFor)
		span = p.avoidLeaderFor
	}
	if r.now < p.trickleUntil {
		span = max(span, 2*patientFor) // Its tries are yet to be given up, and the patience counts from then.
	}
	p.leftAt = r.now
	p.avoidUntil = r.now + span + time.Duration(r.caller.random.Int64N(int64(span)))
}

// takesWrites reports whether a node is in touch with the latest leader that this client has heard of.
func (r *route) takesWrites(p *peer) bool {
	if p == nil || !p.namesLeaderOf(r.caller.latestTerm()) {
		return false
	}
	// A ping on the route may be waiting behind a large append.
	return p == r.peer || r.caller.responsive(p)
}

func (r *route) hasFreshView(p *peer) bool { return p.view != nil && r.now-p.viewAt < viewLife }

// expectedLatency is how long a write through this node should take.
func (p *peer) expectedLatency() time.Duration { return p.roundTrip + p.view.WriteLatency }

// moveWhenDrained changes the route once the tries on the old one are answered, or have had a fair time to be. Tries
// that went by different routes could overtake each other.
func (r *route) moveWhenDrained() {
	if !r.takesWrites(r.next) {
		r.next = nil
		return
	}
	r.next.usedAt = r.now
	if r.tries.len() > 0 {
		r.limitDraining()
	}
	if r.tries.len() > 0 {
		return
	}
	r.rethinkAt = r.now
	if r.peer != nil && r.avoids(r.peer) {
		r.rethinkAt += rethinkEvery // The new node was chosen for its speed, and must be timed before it is compared.
	}
	// After an outage every client sends its backlog at once, so each starts with a small window. Otherwise a heavy writer
	// keeps its own, or it would fall behind with every move.
	if !r.flowing() {
		r.window.restart()
	}
	r.peer, r.next = r.next, nil
	r.takenAt = r.now
	r.latency = latency{}
	r.pause, r.resumeAt = 0, 0
	if r.peer == r.standby.peer && !r.peer.leads() {
		r.rethinkAt += rethinkEvery // It is likely to lead before then.
	}
	r.standby.peer = nil
}

// flowing reports whether the present node is getting this client's writes saved, however slowly.
func (r *route) flowing() bool {
	return r.peer != nil && !r.lostWrite && r.now-r.progressAt < max(shortestStall, 2*r.window.sluggishness())
}

// limitDraining gives up the tries that hold up a move, or else the move, once they have had their time.
func (r *route) limitDraining() {
	if r.config.Unnumbered {
		return // Such an append cannot be sent again, so nothing is gained by giving it up.
	}
	unwanted := r.avoids(r.peer) || r.peer.leads() && r.useProxy || r.leaderChange.unvisited
	if !unwanted {
		// There is no hurry to leave a node that is working well. If the tries take long, the move is called off.
		if r.due(r.leavingAt + r.stallAfter()) {
			r.next = nil
			r.rethinkAt = r.now + rethinkEvery
		}
		return
	}
	drainTime := drainFor
	if !r.flowing() && r.peer.leads() && !r.takesWrites(r.peer) {
		drainTime = 0 // It has been replaced, and has not even said so.
	} else if r.flowing() {
		// To send them again gains little if the next node is slow too, and adds to the overload that makes it so.
		drainTime = max(drainFor, min(2*r.next.expectedLatency(), longestStall))
	}
	if r.due(r.leavingAt + drainTime) {
		r.giveUpTries()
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
