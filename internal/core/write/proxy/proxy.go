package proxy

import (
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/flow"
)

// Config is fixed for one run of a node.
type Config struct {
	BundleBytes int // The largest bundle, unless it has only one write.
	// See flow.NewWindow.
	UsualWindowBytes, MaxWindowBytes int
	// Timeout is the least that a write waits for the leader's result.
	Timeout time.Duration
	// HandoverGrace is how long a former leader that is still alive has to answer the writes that it was sent.
	HandoverGrace time.Duration
}

// nonceBits of the clock end each write's ID. A machine that is reverted with its memory gives the same numbers to other writes,
// and must not take the results of those that it has forgotten for theirs.
const nonceBits = 24

func (c Config) newWindow() flow.Window { return flow.NewWindow(c.UsualWindowBytes, c.MaxWindowBytes) }

// Run is one run of a node, from its start to its end. The zero value is nobody.
type Run struct {
	Node        wire.NodeID
	Incarnation wire.Incarnation
}

// Proxy tracks the writes that a node has forwarded. A Ticket is whatever the node needs to deliver a result.
type Proxy[Ticket any] struct {
	config Config
	answer func(Ticket, wire.Result)

	upstream   Run
	replacedAt time.Duration // When another node took the upstream's place, while it still owes results. Otherwise 0.
	failingAt  time.Duration // Since when writes have been sent and none has been decided. Otherwise 0.
	lostAt     time.Duration // When a write that went to this upstream last ended as unknown. Otherwise 0.

	// Writes are numbered consecutively. The first of inFlight is unanswered, and has the number firstID.
	inFlight []forwarded[Ticket]
	firstID  wire.RequestID
	// overdue is how many at the start of inFlight are past their timeout. Those that are unanswered wait for a slow commit: see Expire.
	overdue int
	// timedOut is a write that was lately given up. If its result comes after all, the timeout was too short.
	timedOut struct {
		id     wire.RequestID
		sentAt time.Duration
	}
	// leaderTime is how long the latest decided write spent at the leader. Unlike the latency it is the same by any route,
	// so it outlasts a change of upstream.
	leaderTime, leaderTimeAt time.Duration
	// queued is the longest that a write has waited to be forwarded, in this period and the one before. None in flight is older.
	queued      [2]time.Duration
	queuedSince time.Duration
	syncTime    time.Duration
	// correctedAt is when time that the clock had missed was last counted. See countMissedTime.
	correctedAt time.Duration

	late lateIDs

	commitsWaiting   bool
	commitsWaitUntil time.Duration

	open      []part        // The bundle that is being filled.
	senders   []wire.Sender // Of its writes.
	openBytes int
	bundles   uint64

	window flow.Window
}

// part is some writes that lie together in a user's bundle.
type part struct {
	writes   *wire.UserBundle
	from, to int
}

type forwarded[Ticket any] struct {
	id         wire.RequestID
	ticket     Ticket
	flight     flow.Flight
	missed     time.Duration // How much longer it has been in flight than this node's clock shows.
	answered   bool
	opensID    bool
	unnumbered bool
}

// New makes a proxy that calls answer once for each write.
func New[Ticket any](config Config, answer func(Ticket, wire.Result)) *Proxy[Ticket] {
	return &Proxy[Ticket]{config: config, answer: answer, firstID: 1, window: config.newWindow()}
}

// Upstream is where bundles go now.
func (p *Proxy[Ticket]) Upstream() Run { return p.upstream }

// Idle reports whether every write has been answered.
func (p *Proxy[Ticket]) Idle() bool { return len(p.inFlight) == 0 }

// Redirect moves to another upstream, and reports whether it has. It first waits a moment for the old one's results, if
// that is alive. In a handover those are on their way, and to call them unknown would be needless.
func (p *Proxy[Ticket]) Redirect(now time.Duration, to Run, oldIsAlive bool) bool {
	if to == p.upstream {
		p.replacedAt = 0
		return true
	}
	if p.replacedAt == 0 {
		p.replacedAt = now
	}
	if !p.Idle() && oldIsAlive && now-p.replacedAt < p.config.HandoverGrace {
		return false
	}
	for !p.Idle() {
		p.finish(&p.inFlight[0], wire.Result{Code: wire.Unknown, Detail: "the leader changed while the write was in flight"})
		p.dropAnswered()
	}
	p.upstream = to
	p.replacedAt = 0
	p.failingAt = 0
	p.lostAt = 0
	p.timedOut.id = 0
	p.late = lateIDs{}
	p.window = p.config.newWindow()
	return true
}

// LeaderChanged forgets what is known of the leader's queue.
func (p *Proxy[Ticket]) LeaderChanged() { p.leaderTime = 0 }

// SetPathTime is flow.Window's.
func (p *Proxy[Ticket]) SetPathTime(pathTime time.Duration) {
	p.window.SetPathTime(pathTime, p.syncTime)
}

// SetSyncTime says how long a write and its sync are taking on a majority's disks.
func (p *Proxy[Ticket]) SetSyncTime(syncTime time.Duration) { p.syncTime = syncTime }

// SetCommitsWaiting says whether the leader's commits are all held up by one transfer over slow links. That counts for one more
// timeout after it has ended, since the results come only then.
func (p *Proxy[Ticket]) SetCommitsWaiting(now time.Duration, waiting bool) {
	if waiting {
		p.commitsWaitUntil = now + p.config.Timeout
	}
	p.commitsWaiting = now < p.commitsWaitUntil
}

// Admits reports whether the window has room for a write of this size.
func (p *Proxy[Ticket]) Admits(bytes int) bool { return p.window.Admits(bytes) }

// SendAt is when the next bundle should be sent, given the bytes that could go in it.
func (p *Proxy[Ticket]) SendAt(waitingBytes int) time.Duration {
	return p.window.SendAt(waitingBytes >= p.config.BundleBytes)
}

// Fits reports whether the open bundle can take a write of this size.
func (p *Proxy[Ticket]) Fits(bytes int) bool {
	return len(p.open) == 0 || p.openBytes+bytes <= p.config.BundleBytes && len(p.senders) < wire.MaxBundledWrites
}

// Add puts one of a user's writes in the open bundle.
func (p *Proxy[Ticket]) Add(now time.Duration, ticket Ticket, writes *wire.UserBundle, at int) {
	sender := writes.Senders[at]
	sender.ID = p.nextID(now)
	flight := p.window.Begin(now)
	p.window.Add(&flight, sender.Weight)
	opensID := false
	if writes.WholeAt(at) != nil {
		client, isAboutID := writes.Write(at).(*wire.ClientRequest)
		opensID = isAboutID && client.Action == wire.OpenID
	}
	p.inFlight = append(p.inFlight, forwarded[Ticket]{id: sender.ID, ticket: ticket, flight: flight, opensID: opensID, unnumbered: writes.IsUnnumbered(at)})
	if last := len(p.open) - 1; last >= 0 && p.open[last].writes == writes && p.open[last].to == at {
		p.open[last].to++
	} else {
		p.open = append(p.open, part{writes, at, at + 1})
	}
	p.senders = append(p.senders, sender)
	p.openBytes += sender.Weight
}

// nextID is the next write's number, and then its nonce. That is odd, so that no ID is 0 when the number wraps round.
func (p *Proxy[Ticket]) nextID(now time.Duration) wire.RequestID {
	number := p.firstID + wire.RequestID(len(p.inFlight))
	nonce := wire.RequestID(now<<1|1) & (1<<nonceBits - 1)
	return number<<nonceBits | nonce
}

// find returns the write in flight that has this ID, or nil.
func (p *Proxy[Ticket]) find(id wire.RequestID) *forwarded[Ticket] {
	at := (id - p.firstID<<nonceBits) >> nonceBits
	if at >= wire.RequestID(len(p.inFlight)) || p.inFlight[at].id != id {
		return nil
	}
	return &p.inFlight[at]
}

// Seal encodes the open bundle. The proxy keeps nothing of the requests afterwards.
func (p *Proxy[Ticket]) Seal(now time.Duration) *wire.Forward {
	assert.That(len(p.open) > 0 && p.upstream.Node != 0, "a bundle has a write, and somewhere to go")
	const perSender = 16
	size := perSender * len(p.senders)
	for _, part := range p.open {
		size += part.writes.BytesBetween(part.from, part.to)
	}
	bundle, senders := make(wire.Bundle, 0, size), p.senders
	for _, part := range p.open {
		count := part.to - part.from
		bundle, senders = bundle.Add(part.writes, part.from, senders[:count]), senders[count:]
	}
	clear(p.open)
	p.open, p.senders = p.open[:0], p.senders[:0]
	p.openBytes = 0
	p.bundles++
	if p.failingAt == 0 {
		p.failingAt = now
	}
	return &wire.Forward{Number: p.bundles, Bundle: bundle}
}
