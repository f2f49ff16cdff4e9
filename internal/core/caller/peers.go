package caller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const longAgo = -Never / 2

// peer is an address at which a replica may be found, and the connection to it if there is one.
type peer struct {
	addr  string
	node  wire.NodeID // Zero until somebody says.
	far   bool        // It is known to be in another zone than the client.
	lower bool        // See wire.Layout.

	link        Link
	welcome     *wire.Welcome // The latest on this link.
	view        *wire.Pong    // Nil until the replica has answered on this link. Nothing but a ping is sent before then.
	asking      bool          // A ping is unanswered.
	askedAt     time.Duration // When it was last pinged.
	watched     bool          // It has been asked for news of the leader.
	heardAt     time.Duration
	usedAt      time.Duration
	dialledAt   time.Duration
	putOffUntil time.Duration // See visitAtLeisure.

	trickleUntil time.Duration // A message is taken to be crossing the link slowly, in either direction: see trickle.go.

	failure      string // Why the last link broke, until another one works.
	failedAt     time.Duration
	redialAfter  time.Duration // Zero while it works.
	rejection    *wire.Result  // Set if that was because of its cluster or version, or the client's credentials.
	demotedUntil time.Duration

	viewAt         time.Duration
	roundTrip      time.Duration // Of the latest ping.
	leastRoundTrip time.Duration // Of any ping, or 0.
	// These judge the node as a source for reads: see lag.go.
	lag, lagAt time.Duration
	slowUntil  time.Duration
	lateUntil  time.Duration // It has held up a striped read: see striping.go.
	lateFor    time.Duration // How long it was last left out for that, at least.
	// When it last sent entries, and the mean time between those messages.
	entriesAt, entriesGap time.Duration
	// These order the nodes for writes: see steer.go.
	writeRank          uint64
	avoidUntil, leftAt time.Duration
	avoidLeaderFor     time.Duration
}

func (p *peer) leads() bool { return p.view != nil && p.view.Leader == p.node }

func (p *peer) silentSince() time.Duration { return max(p.askedAt, p.heardAt) }

// responsive reports whether the replica has answered, and has not ignored a ping since.
func (c *Caller) responsive(p *peer) bool {
	return p != nil && p.view != nil && (!p.asking || !c.due(p.silentSince()+suspectAfter) || !c.due(c.excusedUntil(p)))
}

func (c *Caller) peerOn(link Link) *peer {
	for _, p := range c.peers {
		if p.link == link {
			return p
		}
	}
	return nil
}

// reach returns a connected peer that is this replica. Failing that, it calls on each address that might be.
func (c *Caller) reach(node wire.NodeID) *peer {
	if p := c.connectedTo(node); p != nil {
		return p
	}
	if addr := c.introduced[node]; addr != "" {
		c.learn(node, addr)
	}
	for _, p := range c.peers {
		if p.node == node {
			c.visit(p)
		}
	}
	return nil
}

func (c *Caller) connectedTo(node wire.NodeID) *peer {
	for _, p := range c.peers {
		if p.node == node && p.view != nil {
			return p
		}
	}
	return nil
}

// learn notes a replica's address. A new one takes a random place in the order, which is what spreads readers.
func (c *Caller) learn(node wire.NodeID, addr string) {
	if at := slices.IndexFunc(c.peers, func(p *peer) bool { return p.addr == addr }); at >= 0 && c.peers[at].link == 0 {
		c.identify(c.peers[at], node)
	}
	known := c.config.OnlySeed && len(c.peers) > 0
	for _, p := range c.peers {
		known = known || p.addr == addr || (p.link != 0 && p.node == node)
	}
	if !known && addr != "" {
		fresh := &peer{addr: addr, askedAt: longAgo, demotedUntil: longAgo, avoidUntil: longAgo, writeRank: c.writeRank(addr)}
		fresh.lagAt, fresh.slowUntil, fresh.lateUntil = longAgo, longAgo, longAgo
		fresh.trickleUntil, fresh.putOffUntil, fresh.entriesAt = longAgo, longAgo, longAgo
		c.peers = slices.Insert(c.peers, c.random.IntN(len(c.peers)+1), fresh)
		c.identify(fresh, node)
	}
}

// identify notes which node is at an address. One that turns out to be a relay draws its place in the order again, with the
// lesser weight of a relay: it goes before each peer with a chance of its own weight in that of all who remain.
func (c *Caller) identify(p *peer, node wire.NodeID) {
	newRelay := node.IsRelay() && !p.node.IsRelay()
	p.node = node
	if !newRelay {
		return
	}
	remaining := 0
	for _, other := range c.peers {
		remaining += c.weight(other)
	}
	c.peers = slices.DeleteFunc(c.peers, func(other *peer) bool { return other == p })
	at := 0
	for ; at < len(c.peers) && c.random.IntN(remaining) >= c.weight(p); at++ {
		remaining -= c.weight(c.peers[at])
	}
	c.peers = slices.Insert(c.peers, at, p)
}

// weight is the same for all once gateways take the writes, since a relay's link is then as free as a follower's.
func (c *Caller) weight(p *peer) int {
	if p.node.IsRelay() || c.reading.source.onlyGateways {
		return 1
	}
	return wire.FollowerWeight
}

// passOver moves a peer to the end of the order.
func (c *Caller) passOver(p *peer) {
	at := slices.Index(c.peers, p)
	c.peers = append(slices.Delete(c.peers, at, at+1), p)
}

// visit asks for a fresh view, dialling if need be, unless it has only just done so.
func (c *Caller) visit(p *peer) {
	p.usedAt = c.now
	if p.asking || !c.due(p.restsUntil()) {
		return
	}
	if p.link == 0 {
		if !slices.Contains(c.peers, p) {
			return // The node has left the cluster since it was chosen. Nothing would close a connection to it.
		}
		if !c.handshakeWait.isOver(c) {
			return
		}
		c.lastLink++
		p.link, p.dialledAt = c.lastLink, c.now
		c.effects.Dials = append(c.effects.Dials, Dial{p.link, p.addr})
		c.send(p, &wire.Hello{Version: wire.ProtocolVersion, Cluster: c.insistsOn()})
	}
	c.ping(p)
}

// visitAtLeisure is visit for a client that can wait, as one that only compares nodes can. When the cluster or the clients' own machine
// is late, all of them do that at once, and their handshakes would make it later still. See journal/measurements/headroom.md.
func (c *Caller) visitAtLeisure(p *peer) {
	if p.link == 0 && c.now >= p.putOffUntil && c.config.OthersDial != nil && c.config.OthersDial(p.addr) {
		p.putOffUntil = c.now + c.jittered(quickStep)
	}
	if p.link != 0 || c.due(p.putOffUntil) {
		c.visit(p)
	}
}

func (c *Caller) ping(p *peer) {
	p.asking, p.askedAt, p.watched = true, c.now, c.writer
	c.send(p, &wire.Ping{ID: c.newRequestID(), Watch: c.writer, Witness: c.config.Witness, Proof: c.proof})
}

func (p *peer) restsUntil() time.Duration { return p.askedAt + max(quickStep, p.redialAfter) }

// longestQuiet is shorter for a node that has been sending entries many times in that span, so that its readers soon notice a freeze.
func (p *peer) longestQuiet() time.Duration {
	const gapsMissed = 8
	if p.entriesAt != p.heardAt {
		return pingWhenQuiet
	}
	return min(max(gapsMissed*p.entriesGap, pingWhenStopped), pingWhenQuiet)
}

func (p *peer) noteEntries(now time.Duration) {
	p.entriesGap += (min(now-p.entriesAt, pingWhenQuiet) - p.entriesGap) / 8
	p.entriesAt = now
}

// watch keeps an eye on a connected replica from which something is awaited.
func (c *Caller) watch(p *peer) {
	p.usedAt = c.now
	quiet := p.longestQuiet()
	if p.node.IsEdge() && c.reading.inCrowd() && p != c.route.peer {
		quiet = 2 * pingWhenQuiet // Most of a crowd's streams are quiet, so pings would be most of its packets.
	}
	if !p.asking && c.due(min(p.heardAt+quiet, p.askedAt+pingWhenStale)) {
		c.visit(p)
	}
}

// triedAt is when the last attempt to reach it began, or if that failed, when it ended. So an address that refused at once
// gets its next turn before those that were silent for seconds.
func (p *peer) triedAt() time.Duration {
	if p.failure == "" {
		return p.askedAt
	}
	return p.failedAt
}

// search visits the replica that was tried longest ago, at most once a step.
func (c *Caller) search(step time.Duration) {
	if !c.due(c.searchedAt + step) {
		return
	}
	c.searchedAt = c.now
	c.due(c.now + step)
	var oldest *peer
	mayDial := c.mayDial()
	for _, p := range c.peers {
		available := !p.asking && !c.aside(p) && (p.link != 0 || mayDial) && c.now >= p.restsUntil()
		if available && (oldest == nil || p.triedAt() < oldest.triedAt()) {
			oldest = p
		}
	}
	switch {
	case oldest == nil:
	case c.awaitsFirstDial():
		c.visitAtLeisure(oldest)
	default:
		c.visit(oldest)
	}
}

// awaitsFirstDial reports whether this new client may only be one of a crowd that connects at once.
func (c *Caller) awaitsFirstDial() bool {
	first := c.peerOn(1)
	return c.lastLink == 1 && first != nil && first.view == nil && c.now < first.dialledAt+longestStall
}

// mayDial lets the search widen slowly, since one replica that answers is nearly always enough. With more addresses than
// usual it slows down less, so as to reach them all in about the same time. Most may be of machines that are long gone, and
// no replica can be trusted to say which, since its list of members may be stale.
func (c *Caller) mayDial() bool {
	const usual = 5
	var open, addresses time.Duration
	newest := longAgo
	for _, p := range c.peers {
		if p.link != 0 {
			open, newest = open+1, max(newest, p.dialledAt)
		}
		if !c.aside(p) {
			addresses++
		}
	}
	gap := open * dialGap
	if addresses > usual {
		gap = max(dialGap, gap*usual*(usual-1)/(addresses*(addresses-1)))
	}
	return c.now >= newest+gap
}

// stepSince is the search's step for something that has had no replica to use since then.
func (c *Caller) stepSince(since time.Duration) time.Duration {
	if c.now-since < quickFor {
		return quickStep
	}
	return slowStep
}

func (c *Caller) welcomed(p *peer, welcome *wire.Welcome) {
	if !c.accepts(p, welcome) {
		return
	}
	c.identify(p, welcome.Node)
	p.welcome = welcome
	c.binding.noteRemovals(p)
	for _, member := range welcome.Members {
		c.learn(member.ID, member.Addr)
	}
	if c.reading.source.peer == nil {
		c.reading.learnRelays(welcome)
	} else {
		c.reading.addRelays(welcome)
	}
	if welcome.Leader == welcome.Node {
		c.peers = slices.DeleteFunc(c.peers, func(old *peer) bool {
			return old.link == 0 && !c.isSeed(old) && !old.node.IsRelay() &&
				!slices.ContainsFunc(welcome.Members, func(member wire.Member) bool { return member.Addr == old.addr })
		})
	}
}

func (c *Caller) ponged(p *peer, pong *wire.Pong) {
	if !c.acceptsFounding(p, pong) {
		return
	}
	c.dropFalseProof(p, pong)
	c.reading.leaveIfCrowded(p, pong)
	if pong.Lossy && !c.route.avoids(p) {
		c.route.avoid(p)
		c.route.rethinkAt = c.now
	}
	if p.asking && pong.ID != 0 {
		p.roundTrip = c.now - p.askedAt
		p.leastRoundTrip = min(p.roundTrip, cmp.Or(p.leastRoundTrip, Never))
	}
	p.view, p.asking = pong, false
	p.viewAt = c.now
	c.binding.noteRemovals(p)
	if pong.UseProxy { // Only a result clears it, since an idle node may be out of date.
		c.route.setUseProxy(true)
	}
	c.reading.noteClock(p, pong.Clock)
	p.failure, p.rejection, p.redialAfter = "", nil, 0
	if pong.Leader != 0 {
		c.learn(pong.Leader, pong.LeaderAddr)
		c.route.noteLeader(pong)
	}
}

// turnedAway handles a refusal of the connection itself. One stranger may be a stale address, but when most
// addresses are strangers, waiting will not help.
func (c *Caller) turnedAway(p *peer, result *wire.Result) {
	superseded := result.Code == wire.Superseded
	if superseded {
		result = &wire.Result{Code: wire.WrongCluster, Detail: result.Detail}
	}
	c.lose(p, fmt.Sprintf("%v: %s", result.Code, result.Detail))
	if result.Code != wire.WrongCluster && result.Code != wire.WrongVersion && result.Code != wire.Unauthenticated {
		return
	}
	p.rejection = result
	strangers, others := 0, 0
	for _, other := range c.peers {
		switch {
		case c.aside(other):
		case other.rejection != nil:
			strangers++
		default:
			others++
		}
	}
	if strangers > others || superseded && !p.node.IsRelay() && c.clusterSeemsDead() {
		c.abortAll(Answered, result)
	}
}

// clusterSeemsDead reports whether every replica has been tried, none has a leader, and too few answer to elect one. Only then
// is one believed that says that it carries on from this cluster, since it may be the rehearsal of a restore, on a machine
// that was once a member.
func (c *Caller) clusterSeemsDead() bool {
	answering, lost := 0, 0
	for _, p := range c.peers {
		switch {
		case !c.aside(p) && p.view == nil && p.failure == "":
			return false
		case p.node.IsRelay():
		case p.view != nil:
			answering++
		default:
			lost++
		}
	}
	return c.latestTerm() == 0 && answering < lost
}

// lose gives up a link that has failed.
func (c *Caller) lose(p *peer, reason string) {
	c.hangUp(p)
	p.failure, p.rejection = "no connection: "+reason, nil
	p.failedAt = c.now
	p.redialAfter = min(max(2*p.redialAfter, firstRedial), longestRedial)
}

// hangUp ends a link, and everything that was waiting on it.
func (c *Caller) hangUp(p *peer) {
	if p.link != 0 {
		c.effects.Closes = append(c.effects.Closes, p.link)
	}
	p.link, p.welcome, p.view, p.asking = 0, nil, nil, false
	c.noteWaste(p)
	if c.route.peer == p {
		c.route.lose()
	}
	p.trickleUntil = longAgo
	if c.reading.source.peer == p {
		c.reading.source.peer = nil
	}
	for _, call := range c.queries {
		if call.query.peer == p {
			c.detach(call)
		}
	}
}

func (c *Caller) hangUpAt(p *peer) time.Duration {
	if p == c.route.peer {
		return p.silentSince() + hangUpAfter + time.Duration(c.route.largest)*timePerByte
	}
	return p.silentSince() + hangUpAfter
}

// excuseSilence does not hold against a replica the time for which the client itself was not running, and adds some in
// which to read an answer that may be waiting. A starved machine that hangs up and dials again only starves further.
func (c *Caller) excuseSilence(span time.Duration) {
	for _, p := range c.peers {
		if p.asking {
			p.heardAt = min(p.silentSince()+span+span/2, c.now)
		}
	}
}

func (c *Caller) dropSilentLinks() {
	for _, p := range c.peers {
		if p.asking && c.now >= c.hangUpAt(p) {
			c.lose(p, "it does not answer")
		}
	}
}

// tendLinks closes the links that nothing has used lately, and sets the alarm for the silent ones.
func (c *Caller) tendLinks() {
	for _, p := range c.peers {
		if c.tricklesInVain(p) {
			c.hangUp(p)
		} else if p.asking {
			c.due(c.hangUpAt(p))
		} else if p.link != 0 && p != c.route.peer && p != c.reading.source.peer && c.due(p.usedAt+linger) {
			c.hangUp(p)
		}
	}
}
