package relay

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// This file is a source's side: it answers visits, and feeds the relays that have a place.

const (
	// maxVisitors bounds the relays that a node keeps track of. A further one is answered and referred all the same.
	maxVisitors = 256
	maxQueries  = 64
	// DistantWindows is how many of the usual windows a distant relay gets. Four carry 600 MB/s over a round trip of 80 ms.
	DistantWindows = 4
)

// visitor is the latest known run of a relay.
type visitor struct {
	wire.Visit  // Its latest, but with the Below of the latest that had one.
	incarnation wire.Incarnation
	heardAt     time.Duration
	startedAt   time.Duration // When it first asked for frames in this attempt.
	movedAt     time.Duration // When Taken last changed.
	next        wire.LogID    // Frames up to here have been sent.
	probeOwed   bool
	strand      uint8
	queries     []query
	told        toldDisks

	showedFalseProof bool // In its latest visit.

	// Its latest request for a snapshot to read.
	newsAfter   wire.Position
	newsAskedAt time.Duration

	placement
	membership
	grudges []grudge
}

// query waits for a linearizable read of this node's own, which began after the query arrived.
type query struct{ number, ticket uint64 }

func (t *Tree) visitor(id wire.NodeID) *visitor {
	for _, v := range t.visitors {
		if v.Self.ID == id {
			return v
		}
	}
	return nil
}

// IsVisitedBy reports whether a relay has lately visited.
func (t *Tree) IsVisitedBy(id wire.NodeID) bool { return t.visitor(id) != nil }

func isPlausible(node wire.Member) bool {
	return node.ID.IsRelay() && len(node.Addr)+len(node.Peer)+len(node.Kafka)+len(node.HTTP) <= 4*wire.MaxNameBytes
}

// ReceiveVisit answers a relay's visit.
func (t *Tree) ReceiveVisit(envelope *wire.Envelope, visit *wire.Visit) {
	isFalse := t.host.HearProof(visit.Proof) // A relay with a lost history is told so below.
	if visit.Self.ID != envelope.From || !isPlausible(visit.Self) || len(visit.Zone) > wire.MaxZoneBytes {
		return
	}
	v := t.visitor(envelope.From)
	if v == nil {
		v = t.enrol(visit)
	}
	t.remember(rememberedRelay{id: visit.Self.ID, peer: visit.Self.Peer, seenAt: t.now, standby: t.isStandby(visit)})
	t.update(v, envelope.FromIncarnation, *visit)
	// What has committed in a later term than the relay's last frame extends all that the relay rightly has. Without a
	// later term, this node may itself be the one from a lost history, so it speaks only if the relay chose it as source.
	if t.host.Supersedes(visit.Taken.LogID) || visit.Source == t.id() && t.host.Contradicts(visit.Taken) {
		t.host.SendTo(envelope.From, envelope.FromIncarnation, &wire.Expel{})
		return
	}
	v.showedFalseProof = isFalse
	t.place(v)
	if t.subscribed(v) {
		t.team.settle(v)
	}
	beacon := t.beaconFor(v)
	if visit.Curious {
		beacon.Census = t.censusUnless(visit.KnownCensus)
	}
	if visit.Curious && v.Self.ID.IsGateway() {
		beacon.Members = t.host.Members()
	}
	t.host.SendTo(v.Self.ID, v.incarnation, beacon)
}

// enrol makes a visitor. When there are too many, as when thousands start at once, it is kept only if it belongs at this
// node, and then at the cost of one that is passing through.
func (t *Tree) enrol(visit *wire.Visit) *visitor {
	v := new(visitor)
	belongs := func(visit *wire.Visit) bool { return visit.Source == t.id() || isTop(visit) }
	if len(t.visitors) < maxVisitors {
		t.visitors = append(t.visitors, v)
	} else if at := slices.IndexFunc(t.visitors, func(old *visitor) bool { return !belongs(&old.Visit) }); at >= 0 && belongs(visit) {
		t.visitors[at] = v
	} else {
		v.untracked = true
	}
	return v
}

func isTop(visit *wire.Visit) bool { return visit.Source != 0 && !visit.Source.IsRelay() }

func (t *Tree) update(v *visitor, incarnation wire.Incarnation, visit wire.Visit) {
	if visit.Lists {
		visit.Below = vetted(visit.Below, wire.LowerTier)
	} else {
		visit.Below = v.Below
	}
	if moved := v.Self != visit.Self; !v.untracked {
		t.contactsChanged = t.contactsChanged || moved
		t.stale = t.stale || moved || v.Source != visit.Source || v.Zone != visit.Zone || visit.Lists && !sameCensus(v.Below, visit.Below)
	}
	if v.Taken != visit.Taken {
		v.movedAt = t.now
	}
	if v.incarnation != incarnation || visit.Attempt > v.Attempt {
		*v = visitor{Visit: visit, incarnation: incarnation, next: visit.Taken.LogID, placement: v.placement, heardAt: v.heardAt, grudges: v.grudges}
		v.startedAt = t.now
	} else if visit.Attempt == v.Attempt && visit.Taken.End >= v.Taken.End {
		v.Visit, v.probeOwed = visit, visit.Taken == v.Taken
	}
	t.hearDisks(v)
	v.seated = t.isChild(v) // A silence has given its place away.
	if v.heardAt = t.now; v.Taken.End > v.next.End {
		v.next = v.Taken.LogID
	}
}

func (t *Tree) beaconFor(v *visitor) *wire.Beacon {
	beacon := t.host.Beacon()
	beacon.FalseProof, beacon.Echo = v.showedFalseProof, v.SentAt
	beacon.Zone, beacon.Path = t.config.Zone, t.path()
	beacon.Full, beacon.Referral, beacon.Lightest, beacon.Crowding = v.full, v.referral, v.lightest, v.crowding
	beacon.LightestBranch, beacon.Team = v.lightestBranch, t.team.keyFor(v)
	if v.seated && !v.Self.ID.IsGateway() {
		beacon.Proof, beacon.Share = t.host.CommitProof(), t.shareIn(v.Zone)
	}
	return beacon
}

// announce tells the relays of a change at once. Their writers wait for a leader, and a stale path could let a loop form.
func (t *Tree) announce() {
	if t.announcedLeader == t.host.Leader() && slices.Equal(t.announcedPath, t.path()) {
		return
	}
	t.announcedLeader, t.announcedPath = t.host.Leader(), t.path()
	for _, v := range t.visitors {
		if t.now-v.heardAt < 2*t.tourPause() {
			t.host.SendTo(v.Self.ID, v.incarnation, t.beaconFor(v))
		}
	}
}

// ReceiveQuery treats a relay's linearizable read as one of this node's own.
func (t *Tree) ReceiveQuery(envelope *wire.Envelope, number uint64) {
	if v := t.visitor(envelope.From); v != nil && v.incarnation == envelope.FromIncarnation {
		// An answer covers every earlier query, so when there are too many the latest takes the last place.
		v.queries = append(v.queries[:min(len(v.queries), maxQueries)], query{number, t.host.BeginQuery()})
	}
}

func (t *Tree) answerQueries(v *visitor) {
	var number uint64
	for ; len(v.queries) > 0 && v.queries[0].ticket <= t.host.QueriesReady(); v.queries = v.queries[1:] {
		number = max(number, v.queries[0].number)
	}
	if number != 0 {
		t.host.SendTo(v.Self.ID, v.incarnation, &wire.ReadIndexResponse{Number: number, Commit: t.host.Commit()})
	}
}

// isChild reports whether a visitor has a place here, and is using it.
func (t *Tree) isChild(v *visitor) bool {
	return v.seated && v.Source == t.id() && t.now-v.heardAt < t.timers.ElectionTimeout
}

// subscribed reports whether a visitor is waiting for frames.
func (t *Tree) subscribed(v *visitor) bool { return t.isChild(v) && !v.Self.ID.IsGateway() }

// sendCommitted sends what the window allows of the frames that are not dealt out. If the relay has stood still since its last visit, an empty message
// follows, by which it can tell that some were lost.
func (t *Tree) sendCommitted(v *visitor) {
	if !t.subscribed(v) || t.host.Contradicts(v.Taken) {
		return
	}
	window := t.config.WindowBytes
	if v.Distant {
		window *= DistantWindows
	}
	isDealtTo := t.team.hasGivenKeyTo(v)
	for !isDealtTo && v.Taken.End >= t.host.CacheStart() && t.host.BytesBetween(v.Taken.End, v.next.End) < window {
		frames := t.host.FramesAfter(v.next, wire.MaxMessageBytes)
		if len(frames) == 0 {
			break
		}
		t.team.sendFrames(v, v.next, frames, nil)
		v.next = frames[len(frames)-1].LogID()
	}
	if v.probeOwed && v.sentItself().End > v.Taken.End {
		t.host.SendTo(v.Self.ID, v.incarnation, &wire.Replicate{Attempt: v.Attempt, After: v.sentItself()})
	}
	v.probeOwed = false
}

// Needed lowers a position to the start of the oldest frame that a child has yet to be sent from the cache, or may have to be sent again.
func (t *Tree) Needed(needed wire.Position) wire.Position {
	for _, v := range t.visitors {
		if sent := v.sentItself().End; t.subscribed(v) && sent >= t.host.CacheStart() {
			needed = min(needed, sent)
		}
	}
	return needed
}

// AskedForNews notes that a visitor with no room wants a snapshot, only to read in it what it may drop.
func (t *Tree) AskedForNews(id wire.NodeID, after wire.Position) {
	if v := t.visitor(id); v != nil {
		v.newsAfter, v.newsAskedAt = after, t.now
	}
}

// SnapshotsWanted yields the children that have fallen out of the cache and the visitors that ask for news, each with
// how far its snapshot must reach.
func (t *Tree) SnapshotsWanted(yield func(wire.NodeID, wire.Position) bool) {
	cacheStart := t.host.CacheStart()
	for _, v := range t.visitors {
		switch {
		case t.subscribed(v) && v.next.End < cacheStart:
			if !yield(v.Self.ID, cacheStart) {
				return
			}
		case v.newsAfter != 0 && t.now-v.newsAskedAt < 5*t.tourPause()/2:
			// A snapshot is kept while anyone can use it. One from before the cache would keep out those who need a newer one.
			if !yield(v.Self.ID, max(v.newsAfter, cacheStart)) {
				return
			}
		}
	}
}

// PeerGone takes the hint that a node's process has died.
func (t *Tree) PeerGone(id wire.NodeID) {
	if v := t.visitor(id); v != nil {
		v.seated = false
	}
	if t.uplink == nil {
		return
	}
	if p := t.uplink.find(id); p != nil {
		p.touchUntil = 0
	}
}
