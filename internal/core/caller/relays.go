package caller

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// learnRelays takes a Welcome's word for which relays there are. Each takes a random place in the order, so that when
// one is added, its share of the readers find it before their present source.
func (r *readSide) learnRelays(welcome *wire.Welcome) {
	if r.source.heeded = welcome; len(welcome.Members) == 0 {
		return // An empty directory knows of nobody.
	}
	r.caller.peers = slices.DeleteFunc(r.caller.peers, func(old *peer) bool {
		return old.node.IsRelay() && old.link == 0 && !r.caller.isSeed(old) &&
			!slices.ContainsFunc(welcome.Relays, func(relay wire.Member) bool { return relay.Addr == old.addr })
	})
	replicas, gateways := len(welcome.Members), 0
	for _, relay := range welcome.Relays {
		if relay.ID.IsGateway() {
			gateways++
		}
	}
	r.source.sparing = wire.SparesReplicas(replicas, len(welcome.Relays))
	r.source.onlyGateways = wire.SparesReplicas(replicas, gateways)
	relays, edges := len(welcome.Relays)-gateways, int(min(welcome.Layout.AllEdges, wire.MaxMembers))
	r.source.sparingReads = relays > 0 && wire.RelaysTakeAllReaders(replicas, relays+edges*wire.FollowerWeight) // Edges do nothing else.
	r.source.sparingStripes = wire.RelaysTakeAllReaders(replicas, relays)
	r.addRelays(welcome)
	r.source.sampled, r.crowd.nodes = welcome.Layout.Partial, relays+int(min(welcome.Layout.AllEdges, 1<<16))
	isNear := func(p *peer) bool { return !p.far && p.node != 0 && !p.node.IsGateway() }
	if slices.ContainsFunc(r.caller.peers, isNear) && !slices.ContainsFunc(r.caller.peers, func(p *peer) bool { return isNear(p) && p.node.IsRelay() }) {
		r.source.sparingReads = false // The relays are all in other zones.
	}
	lower := 0
	for _, p := range r.caller.peers {
		if p.lower && !p.node.IsGateway() && p.far == r.caller.peers[0].far {
			lower++
		}
	}
	r.source.sparingTop = r.source.sampled && wire.RelaysTakeAllReaders(replicas, lower)
}

// addRelays puts those of a later sample last. Every node has another sample, so a reader would otherwise move for ever.
func (r *readSide) addRelays(welcome *wire.Welcome) {
	var known []*peer
	if r.source.sampled {
		known = slices.Clone(r.caller.peers)
	}
	for _, relay := range welcome.Relays {
		r.caller.learn(relay.ID, relay.Addr)
	}
	if known != nil {
		r.caller.peers = slices.Concat(known, slices.DeleteFunc(r.caller.peers, func(p *peer) bool { return slices.Contains(known, p) }))
	}
	r.noteLayout(&welcome.Layout, welcome.Relays)
}

// Knows reports whether the caller has an address for a node.
func (c *Caller) Knows(node wire.NodeID) bool {
	return c.introduced[node] != "" || c.connectedTo(node) != nil
}

// Introduce gives a relay's address, for calls that name it. In a large cluster the client is otherwise told of only a few.
func (c *Caller) Introduce(node wire.NodeID, addr string) {
	if c.introduced == nil {
		c.introduced = map[wire.NodeID]string{}
	}
	c.introduced[node] = addr
}

func (c *Caller) isSeed(p *peer) bool { return slices.Contains(c.config.Seeds, p.addr) }

// searchRelays dials the relay that was asked longest ago, once writes have been stuck for a while. A relay may be all that
// this client can reach. It has its own pace, so that many relays do not slow the search for a replica.
func (c *Caller) searchRelays() {
	if !c.due(c.route.progressAt + quickFor) {
		return
	}
	var oldest *peer
	var relays time.Duration
	for _, p := range c.peers {
		if !p.node.IsRelay() {
			continue
		}
		relays++
		if p.link == 0 && c.due(p.restsUntil()) && (oldest == nil || p.askedAt < oldest.askedAt) {
			oldest = p
		}
	}
	if oldest == nil {
		return
	}
	step := min(dialGap, hangUpAfter/relays)
	if c.due(c.relaysSearchedAt + step) {
		c.relaysSearchedAt = c.now
		c.visit(oldest)
		c.due(c.now + step)
	}
}

// aside reports whether a peer is left out of the search for a replica, which would be slow if it called on dozens of relays.
func (c *Caller) aside(p *peer) bool { return p.node.IsRelay() && p.link == 0 && !c.isSeed(p) }

// spared reports whether others are there to take the writes in a peer's place: enough gateways, or else enough relays.
func (r *readSide) spared(p *peer) bool {
	if r.source.onlyGateways {
		return !p.node.IsGateway()
	}
	return r.source.sparing && !p.node.IsRelay()
}

// sparedReads is the same for reads, which a gateway never takes. The top of a large tree is left to the writers.
func (r *readSide) sparedReads(p *peer) bool {
	return p.node.IsGateway() || r.source.sparingReads && (!p.node.IsRelay() || r.source.sparingTop && !p.lower)
}

func (r *readSide) sparedStripes(p *peer) bool {
	return r.sparedReads(p) && (p.node.IsRelay() || r.source.sparingStripes)
}

// heedSource keeps the list of relays up to date. Only the source's list is, since only the source is pinged.
//
// It waits until the source has spoken since the last list was taken. Two nodes may disagree, as when only one has heard of an edge,
// so that each one's list sends readers to the other. A reader would otherwise move back and forth at every Flush.
func (r *readSide) heedSource() {
	if s := &r.source; s.peer != nil && s.peer.welcome != nil && s.peer.welcome != s.heeded && s.peer.viewAt > s.heededAt {
		s.heededAt = r.now
		r.learnRelays(s.peer.welcome)
	}
}

// hopesForRelay keeps a reader off the replicas for a moment. Otherwise a relay's hiccup would send them its whole load.
func (r *readSide) hopesForRelay() bool {
	mayServe := func(p *peer) bool { return p.node.IsRelay() && !p.node.IsGateway() && p.failure == "" }
	return slices.ContainsFunc(r.caller.peers, mayServe) && !r.due(r.source.since+quickFor)
}

// leaveIfCrowded passes over a relay that has more than its share of readers, and asks this one to go.
func (r *readSide) leaveIfCrowded(p *peer, pong *wire.Pong) {
	if p == r.source.peer && p.node.IsRelay() && pong.Crowded {
		r.caller.passOver(p)
		putNearFirst(r.caller.peers)
	}
}
