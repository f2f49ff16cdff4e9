package raft

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// supply is any node's side of relaying. None of it is saved or agreed on: a relay is known for as long as it visits.
type supply struct {
	visitors []*visitor
	// relays is in order of ID, and is never changed in place. A replica lists its visitors, and a relay what it is told.
	relays          []wire.Member
	relaysDigest    uint64
	announcedLeader wire.NodeID
	fullWarnAt      time.Duration // When next to say that there are too many relays.
}

// visitor is the latest known run of a relay.
type visitor struct {
	wire.Visit // Its latest.
	boot       wire.Boot
	heardAt    time.Duration
	next       wire.Mark // Frames up to here have been sent.
	probeOwed  bool
	queries    []relayQuery

	showedFalseProof bool // In its latest visit.

	// Its latest request for a snapshot to read. See news.go.
	newsAfter   wire.Position
	newsAskedAt time.Duration
}

// relayQuery waits for a linearizable read of this node's own, which began after the query arrived.
type relayQuery struct {
	number uint64
	ticket ReadTicket
}

func findMember(members []wire.Member, id wire.NodeID) (at int, found bool) {
	return slices.BinarySearchFunc(members, id, func(m wire.Member, id wire.NodeID) int { return cmp.Compare(m.ID, id) })
}

// Relays lists the relays that have lately been heard of. The caller must not change it.
func (n *Node) Relays() []wire.Member { return n.relays }

func (n *Node) visitor(id wire.NodeID) *visitor {
	for _, v := range n.visitors {
		if v.Self.ID == id {
			return v
		}
	}
	return nil
}

func (n *Node) receiveVisit(envelope *wire.Envelope, visit *wire.Visit) {
	testimony := n.HearWitness(visit.Proof) // A relay with a lost history is told so below.
	v, self := n.visitor(envelope.From), visit.Self
	if self.ID != envelope.From || len(self.Addr)+len(self.Peer)+len(self.Kafka)+len(self.HTTP) > 4*wire.MaxNameBytes {
		return
	}
	if v == nil && len(n.visitors) >= wire.MaxRelays {
		warnOfTooManyRelays(n, envelope.From, n.config.ID)
		n.SendTo(envelope.From, envelope.FromBoot, &wire.Beacon{Full: true})
		return
	}
	if v == nil {
		v = new(visitor)
		n.visitors = append(n.visitors, v)
	}
	n.rememberRelay(rememberedRelay{id: self.ID, peer: self.Peer, seenAt: n.now})
	moved := v.Self != self
	if v.boot != envelope.FromBoot || visit.Attempt > v.Attempt {
		*v = visitor{Visit: *visit, boot: envelope.FromBoot, next: visit.Taken.Mark}
	} else if visit.Attempt == v.Attempt && visit.Taken.End >= v.Taken.End {
		v.Visit, v.probeOwed = *visit, visit.Taken == v.Taken
	}
	if v.heardAt = n.now; v.Taken.End > v.next.End {
		v.next = v.Taken.Mark
	}
	if moved {
		n.listVisitors()
	}
	// What has committed in a later term than the relay's last frame extends all that the relay rightly has. Without a
	// later term, this node may itself be the one from a lost history, so it speaks only if the relay chose it as source.
	commit := n.log.Commit()
	superseded := commit.Term > visit.Taken.Term && !n.log.history.Passes(visit.Taken.Mark, commit.End)
	if superseded || visit.Follows && n.log.contradicts(visit.Taken) {
		n.SendTo(envelope.From, envelope.FromBoot, &wire.Expel{})
		return
	}
	v.showedFalseProof = testimony == False
	n.sendBeacon(v, visit)
}

// warnOfTooManyRelays is for both ends. The relay goes on asking, and gets the first place that falls free.
func warnOfTooManyRelays(n *Node, refused, by wire.NodeID) {
	if n.now >= n.fullWarnAt {
		n.fullWarnAt = n.now + time.Minute
		n.board.Warn(notice.TooManyRelays, "node %d turns node %d away, because a cluster serves at most %d relays and gateways: "+
			"stop it, or stop another and it will join", by, refused, wire.MaxRelays)
	}
}

// sendBeacon answers a visit, or else is given an empty one.
func (n *Node) sendBeacon(v *visitor, visit *wire.Visit) {
	beacon := &wire.Beacon{Commit: n.log.commitTip(), Leader: n.Leader(), LeaderBoot: n.leaderBoot(), Share: n.Share()}
	if n.Stalled() {
		beacon.Leader, beacon.LeaderBoot = 0, 0 // Or a relay that is level with this log would take itself to be current.
	}
	beacon.WriteTime = n.WriteTime()
	beacon.FalseProof = v.showedFalseProof
	if v.Follows {
		beacon.Proof = n.CommitProof()
	}
	beacon.Behind = n.Behind() || n.Conditions.HasGap
	if visit.Curious && visit.KnownRelays != n.relaysDigest {
		beacon.Relays = n.relays
	}
	if visit.Curious && v.Self.ID.IsGateway() {
		beacon.Members = n.Members()
	}
	beacon.Removed = n.Removed()
	n.SendTo(v.Self.ID, v.boot, beacon)
}

// announceLeader tells the relays of a change at once. Their writers are waiting for it, and they choose their sources by it.
func (n *Node) announceLeader() {
	if n.announcedLeader == n.Leader() {
		return
	}
	n.announcedLeader = n.Leader()
	for _, v := range n.visitors {
		if n.now-v.heardAt < 2*n.tourPause() {
			n.sendBeacon(v, new(wire.Visit))
		}
	}
}

func (n *Node) listVisitors() {
	if n.config.ID.IsRelay() {
		return
	}
	relays := make([]wire.Member, len(n.visitors))
	for i, v := range n.visitors {
		relays[i] = v.Self
	}
	slices.SortFunc(relays, func(a, b wire.Member) int { return cmp.Compare(a.ID, b.ID) })
	n.setRelays(relays)
}

func (s *supply) setRelays(relays []wire.Member) {
	s.relays, s.relaysDigest = relays, wire.RelaysDigest(relays)
}

func (n *Node) receiveRelayQuery(envelope *wire.Envelope, number uint64) {
	if v := n.visitor(envelope.From); v != nil && v.boot == envelope.FromBoot {
		// An answer covers every earlier query, so when there are too many the latest takes the last place.
		v.queries = append(v.queries[:min(len(v.queries), maxAnswers)], relayQuery{number, n.BeginRead()})
	}
}

// subscribed reports whether a visitor is waiting for frames.
func (n *Node) subscribed(v *visitor) bool {
	return v.Follows && n.now-v.heardAt < n.timers.ElectionTimeout
}

func (n *Node) supplyRelays() {
	departed := func(v *visitor) bool { return n.now-v.heardAt > 8*n.tourPause() }
	if slices.ContainsFunc(n.visitors, departed) {
		n.visitors = slices.DeleteFunc(n.visitors, departed)
		n.listVisitors()
	}
	n.announceLeader()
	for _, v := range n.visitors {
		if n.subscribed(v) && !n.log.contradicts(v.Taken) {
			n.sendCommitted(v)
		}
		var number uint64
		for ; len(v.queries) > 0 && v.queries[0].ticket <= n.ReadsReady(); v.queries = v.queries[1:] {
			number = max(number, v.queries[0].number)
		}
		if number != 0 {
			n.SendTo(v.Self.ID, v.boot, &wire.ReadAnswer{Number: number, Commit: n.log.commitTip()})
		}
	}
}

// sendCommitted sends what the window allows. If the relay has stood still since its last visit, an empty message
// follows, by which it can tell that some were lost.
func (n *Node) sendCommitted(v *visitor) {
	log, commit := n.log, n.log.Commit().End
	for v.next.End < commit && v.Taken.End >= log.base.End && log.Passes(v.next) &&
		log.bytesFrom(v.Taken.End)-log.bytesFrom(v.next.End) < n.config.WindowBytes {
		message := &wire.Replicate{Attempt: v.Attempt, After: v.next, Proof: n.CommitProof()}
		message.Frames = log.batch(v.next.End, commit, n.config.MessageBytes)
		v.next = message.Frames[len(message.Frames)-1].Mark()
		n.SendTo(v.Self.ID, v.boot, message)
	}
	if v.probeOwed && v.next != v.Taken.Mark {
		n.SendTo(v.Self.ID, v.boot, &wire.Replicate{Attempt: v.Attempt, After: v.next})
	}
	v.probeOwed = false
}

// relaysBehind lists the relays that wait for frames which have left the cache, and says where the others have come to.
func (n *Node) relaysBehind() (stragglers []wire.NodeID, needed wire.Position) {
	needed = n.log.Last().End
	for _, v := range n.visitors {
		switch {
		case !n.subscribed(v):
		case v.next.End < n.log.base.End:
			stragglers = append(stragglers, v.Self.ID)
		default:
			needed = min(needed, v.next.End)
		}
	}
	return stragglers, needed
}

// withRelays adds to some followers the relays that are fit to take readers. Enough of them take the followers' place.
func (n *Node) withRelays(followers []wire.NodeID) []wire.NodeID {
	var ids []wire.NodeID
	for _, v := range n.visitors {
		if n.takesReaders(v) {
			ids = append(ids, v.Self.ID)
		}
	}
	if wire.RelaysTakeAllReaders(len(n.log.seats), len(ids)) {
		return ids
	}
	return append(slices.Repeat(followers, wire.FollowerWeight), ids...)
}

func (n *Node) takesReaders(v *visitor) bool { return v.Reading && n.now-v.heardAt < 5*n.tourPause()/2 }

// Share is how many readers a fit relay has on average. One that has next to none is left out: readers leave a slow relay,
// and the others must not all count as crowded for that.
func (n *Node) Share() uint64 {
	if r, isRelay := n.role.(*relay); isRelay {
		return r.beacon.Share
	}
	mean := n.meanReaders(0)
	return n.meanReaders(mean / 4)
}

// meanReaders is over the fit relays that have at least so many.
func (n *Node) meanReaders(least uint64) uint64 {
	var readers, relays uint64
	for _, v := range n.visitors {
		if n.takesReaders(v) && v.Readers >= least {
			readers += v.Readers
			relays++
		}
	}
	return readers / max(relays, 1)
}
