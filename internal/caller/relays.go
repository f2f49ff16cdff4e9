package caller

import (
	"slices"

	"tideline/internal/wire"
)

// learnRelays takes a Welcome's word for which relays there are. Each takes a random place in the order, so that when
// one is added, its share of the readers find it before their present source.
func (c *Caller) learnRelays(welcome *wire.Welcome) {
	if c.source.heeded = welcome; len(welcome.Members) == 0 {
		return // An empty directory knows of nobody.
	}
	c.peers = slices.DeleteFunc(c.peers, func(old *peer) bool {
		return old.node.IsRelay() && old.link == 0 && !c.isSeed(old) &&
			!slices.ContainsFunc(welcome.Relays, func(relay wire.Member) bool { return relay.Addr == old.addr })
	})
	c.addRelays(welcome)
	c.source.sparing = wire.SparesReplicas(len(welcome.Members), len(welcome.Relays))
}

func (c *Caller) addRelays(welcome *wire.Welcome) {
	for _, relay := range welcome.Relays {
		c.learn(relay.ID, relay.Addr)
	}
}

func (c *Caller) isSeed(p *peer) bool { return slices.Contains(c.config.Seeds, p.addr) }

// aside reports whether a peer is only for reading from. A search that called on dozens of those would be slow.
func (c *Caller) aside(p *peer) bool { return p.node.IsRelay() && p.link == 0 && !c.isSeed(p) }

// spared reports whether a peer is a replica, and there are relays enough.
func (c *Caller) spared(p *peer) bool { return c.source.sparing && !p.node.IsRelay() }

// preferRelay moves to the first fit relay in this client's order, unless its source comes before that and is as good.
// It calls on one relay at a time, and reading goes on meanwhile.
func (c *Caller) preferRelay() {
	// Of all the lists of relays, only the source's is kept up to date, since only the source is pinged.
	if s := &c.source; s.peer != nil && s.peer.welcome != nil && s.peer.welcome != s.heeded {
		c.learnRelays(s.peer.welcome)
	}
	for _, p := range c.peers {
		switch {
		case p == c.source.peer && c.rank(p) == following && !c.spared(p):
			return
		case !p.node.IsRelay():
		case c.rank(p) == following:
			c.source.peer = p
			return
		case p.view != nil && !c.due(p.askedAt+pingWhenStale), !c.due(p.demotedUntil):
		case p.failure != "" && !c.due(p.askedAt+demoteFor):
		default:
			if c.visit(p); p.view == nil && !c.due(p.askedAt+suspectAfter) {
				return
			}
		}
	}
}

// hopesForRelay keeps a reader off the replicas for a moment. Otherwise a relay's hiccup would send them its whole load.
func (c *Caller) hopesForRelay() bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.node.IsRelay() && p.failure == "" }) &&
		!c.due(c.source.since+quickFor)
}

// leaveIfBusy passes over a relay that asks for it, or that is too weak for its share: a Pong waits behind the entries,
// so a late one shows a queue. Only some readers leave for that, since the rest may then be served in time, and since
// moving wastes what was on its way.
func (c *Caller) leaveIfBusy(p *peer, pong *wire.Pong) {
	if p != c.source.peer || !p.node.IsRelay() {
		return
	}
	if pong.Crowded || p.asking && c.now-p.askedAt > queuedAfter && c.random.IntN(4) == 0 {
		c.passOver(p)
	}
}
