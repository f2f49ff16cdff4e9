package relay

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Uplink is a relay's side of the tree: whom it visits, which of those it follows, and whether it keeps up.
//
// A gateway is a relay that its source sends no frames. All that it takes from there is who leads and who the members are.
type Uplink struct {
	tree       *Tree
	conditions Conditions

	prospects []*prospect
	source    *prospect      // Nil if there is none.
	beacon    wire.Beacon    // The source's latest.
	path      []wire.Contact // Never changed in place.
	members   []wire.Member  // What a gateway has been told.
	removed   []wire.NodeID

	attempt      uint64
	told         wire.Position // What the source last heard that this relay has taken.
	visitAt      time.Duration // Of the source.
	tourAt       time.Duration // When next to visit everyone.
	censusAt     time.Duration // When next to ask for another sample of a large cluster.
	belowChanged bool

	// It keeps up if it reaches, in good time, what its source says is committed.
	chased       chased
	currentUntil time.Duration
	levelAt      time.Duration // It has all that the cluster had committed by then.

	choice
	search
	passing
}

// Conditions are what the rest of a relay knows and its choice of source must respect.
type Conditions struct {
	NoRoom  bool // Its disk takes no frames.
	HasGap  bool
	Waiting bool // A linearizable read has not been answered.
	Readers int
	Beyond  wire.Position // The end of the furthest frame that waits for an earlier one, or 0.
}

// chased is a commit position of the source's, when it was heard, and until when it covers the cluster's commits.
type chased struct {
	end              wire.Position
	heardAt, levelAt time.Duration
}

// prospect is a node that the relay visits, and what that last said.
type prospect struct {
	wire.Contact
	incarnation wire.Incarnation // 0 until it is first heard.
	wantedUntil time.Duration
	heardAt     time.Duration
	metAt       time.Duration // When it last came into touch.
	touchUntil  time.Duration // How long it may be assumed that messages pass both ways.
	visitOwed   bool
	bypassed    bool          // It was left for its silence, and has not been heard since.
	listAt      time.Duration // When next to tell it who is below this relay.
	roundTrip   time.Duration // The least so far.

	zone     string
	leader   wire.NodeID // 0 if it has nothing to offer.
	commit   wire.Position
	depth    int
	rooted   bool // Its path reaches a replica.
	below    bool // Its path has this relay on it.
	behind   bool // It lags, or has a gap.
	full     bool
	vacant   bool
	crowding uint32
	referral wire.Contact

	// steadyAt is when it will have been in touch and level for a while. Until then it is only a last resort.
	steadyAt     time.Duration
	shunnedUntil time.Duration
}

func (p *prospect) leads() bool { return p.leader == p.ID }

func (u *Uplink) find(id wire.NodeID) *prospect {
	for _, p := range u.prospects {
		if p.ID == id {
			return p
		}
	}
	return nil
}

func (u *Uplink) inTouch(p *prospect) bool { return p != nil && u.tree.now < p.touchUntil }

func (u *Uplink) isGateway() bool { return u.tree.id().IsGateway() }

// Visits reports whether the relay is visiting a node. It heeds no other.
func (u *Uplink) Visits(id wire.NodeID) bool { return u.find(id) != nil }

// Source is the node that the relay follows, or 0.
func (u *Uplink) Source() wire.NodeID {
	if u.source == nil {
		return 0
	}
	return u.source.ID
}

// SourceHas reports whether the source last said that its committed log reaches a position.
func (u *Uplink) SourceHas(position wire.Position) bool {
	return u.source != nil && u.source.commit >= position
}

// SourceIsFit reports whether the source answers readers, and follows a leader.
func (u *Uplink) SourceIsFit() bool { return u.fit(u.source) }

// Leader is 0 while the relay is not keeping up, which sends its readers and its own children elsewhere.
func (u *Uplink) Leader() wire.NodeID {
	if u.tree.now >= u.currentUntil {
		return 0
	}
	return u.beacon.Leader
}

// Beacon is the latest from a source. The caller must not change it.
func (u *Uplink) Beacon() *wire.Beacon { return &u.beacon }

// Membership is what a gateway has been told.
func (u *Uplink) Membership() wire.Membership {
	return wire.Membership{Members: u.members, Removed: u.removed}
}

// Lag is how long ago the cluster had committed no more than the relay now has, as far as the relay can tell. It compares
// no clocks, and it goes on growing while the relay is cut off. Until the relay first catches up, it is the age of this run.
func (u *Uplink) Lag() time.Duration { return u.tree.now - u.levelAt }

// KnowsLag reports whether the relay has caught up in this run. Until then it may lack entries of any age.
func (u *Uplink) KnowsLag() bool { return u.levelAt > 0 }

// IsStrained reports whether frames come well after the news of their commit, which has a connection of its own.
func (u *Uplink) IsStrained() bool {
	return u.chased.end > u.tree.host.Commit().End && u.tree.now-u.chased.heardAt > u.tree.timers.Heartbeat+u.RoundTrip()
}

// Depth counts the hops from a replica to this relay.
func (u *Uplink) Depth() int { return len(u.path) }

// ReceiveBeacon takes in a beacon from a node that the relay Visits.
func (u *Uplink) ReceiveBeacon(envelope *wire.Envelope, beacon *wire.Beacon) {
	t, from := u.tree, u.find(envelope.From)
	u.noteProspect(from, envelope, beacon)
	if census := vetted(beacon.Census, wire.ReplicaTier); len(census) > 0 && (u.source == nil || from == u.source) {
		t.setCensus(census)
		u.censusAt = t.now + toursPerDraw*t.tourPause()
	}
	if from != u.source || from.full || from.below {
		return
	}
	if u.beacon = *beacon; beacon.Team != 0 && beacon.Team != u.key {
		u.key, u.visitAt = beacon.Team, t.now
	}
	if len(u.path) == 0 {
		u.reportSource()
	}
	if len(u.path) == 0 || !slices.Equal(u.path[1:], beacon.Path) {
		u.path = append([]wire.Contact{from.Contact}, beacon.Path...)
	}
	if from.rooted {
		u.ancestors = u.path[1:]
	}
	if u.isGateway() {
		u.currentUntil, u.levelAt = t.now+t.timers.ElectionTimeout, t.now
		if len(beacon.Members) > 0 && u.fit(from) {
			u.members, u.removed = beacon.Members, beacon.Removed
		}
	} else if u.noteProgress() {
		u.chased = chased{end: beacon.Commit.End, heardAt: t.now, levelAt: min(beacon.Echo, t.now) - max(beacon.Lag, 0)}
		if beacon.Leader == 0 { // The source may itself have just started.
			u.chased.levelAt = 0
		}
	}
}

func (u *Uplink) reportSource() {
	if u.isGateway() {
		u.tree.board.Info(notice.SourceFound, "taking news of the cluster from node %d", u.source.ID)
	} else {
		u.tree.board.Info(notice.SourceFound, "copying the log from node %d", u.source.ID)
	}
}

func (u *Uplink) noteProspect(p *prospect, envelope *wire.Envelope, beacon *wire.Beacon) {
	t := u.tree
	if beacon.Behind || !u.inTouch(p) {
		p.steadyAt = t.now + 3*t.tourPause()/2
	}
	if !u.inTouch(p) {
		p.metAt = t.now
	}
	if p.incarnation != envelope.FromIncarnation {
		p.listAt = 0
	}
	if p.incarnation, p.touchUntil = envelope.FromIncarnation, t.now+5*t.tourPause()/2; p == u.source {
		p.touchUntil = t.now + t.timers.ElectionTimeout
	}
	if took := t.now - beacon.Echo; took > 0 && (p.roundTrip == 0 || took < p.roundTrip) {
		p.roundTrip = took
	}
	if p.leader = 0; envelope.Standing == wire.Proven || p.ID.IsGateway() && u.isGateway() {
		p.leader = beacon.Leader
	}
	p.zone, p.commit, p.depth, p.behind = beacon.Zone, beacon.Commit.End, len(beacon.Path), beacon.Behind
	p.rooted = !p.ID.IsRelay() || p.depth > 0 && !beacon.Path[p.depth-1].ID.IsRelay()
	p.below = p.depth > maxDepth || slices.ContainsFunc(beacon.Path, func(above wire.Contact) bool { return above.ID == t.id() })
	p.full, p.vacant, p.referral, p.crowding = beacon.Full, beacon.Lightest == 0 && wouldKeep(beacon, t.subtree(wire.Subtree{Nodes: 1}).Nodes), beacon.Referral, min(beacon.Crowding, maxCount)
	u.heard, p.heardAt, p.bypassed = true, t.now, false
}

// noteProgress reports whether the relay has reached what it was chasing.
func (u *Uplink) noteProgress() bool {
	reached := u.chased.end <= u.tree.host.Commit().End
	if reached && u.chased.heardAt != 0 {
		u.currentUntil, u.levelAt = u.chased.heardAt+u.tree.timers.Patience, max(u.levelAt, u.chased.levelAt)
	}
	return reached
}

// FramesLost has the source send again from the end of the relay's log. Later messages of the same attempt say nothing new.
func (u *Uplink) FramesLost(attempt uint64) {
	if attempt == u.attempt {
		u.attempt, u.visitAt = u.attempt+1, u.tree.now
	}
}

// Admitted tells everyone at once that the relay now answers readers.
func (u *Uplink) Admitted() { u.tourAt, u.tree.announcedLeader = u.tree.now, 0 }

// Advance acts on the time and on the beacons that have come. It may change the source.
func (u *Uplink) Advance(conditions Conditions) {
	u.conditions = conditions
	u.noteProgress()
	u.chooseSource()
	u.reviseProspects()
}

// Emit sends the visits that are due, and reports whether it was time to visit everyone.
func (u *Uplink) Emit() (touring bool) {
	t := u.tree
	if touring = t.now >= u.tourAt; touring {
		u.tourAt = t.now + t.tourPause()
	}
	// The source's window reopens with each visit.
	taken := t.host.Commit()
	hungry := u.told < t.host.CacheStart() || t.host.BytesBetween(u.told, taken.End) >= t.config.WindowBytes/4 || u.wantsMore() || u.hasNewsOfALateFrame()
	for _, p := range u.prospects {
		if u.belowChanged {
			p.listAt = 0
		}
		follows := p == u.source
		if !touring && !p.visitOwed && !(follows && (hungry || t.now >= u.visitAt)) {
			continue
		}
		if p.visitOwed = false; follows {
			u.told, u.visitAt = taken.End, t.now+t.visitPause()
		}
		t.host.SendTo(p.ID, p.incarnation, u.visitTo(p, taken, touring))
	}
	u.belowChanged = false
	return touring
}

func (u *Uplink) visitTo(p *prospect, taken wire.Tip, touring bool) *wire.Visit {
	t := u.tree
	admitted := t.host.Standing() == wire.Proven
	visit := &wire.Visit{
		Self: t.config.Self, Zone: t.config.Zone, SentAt: t.now, Taken: taken, Proof: t.host.CommitProof(),
		Source: u.Source(), Attempt: u.attempt, Pinned: p.ID == t.config.Follow, Distant: u.isDistant(p),
		Seeking: p == u.lead || p == u.source || !u.fit(u.source), Urgent: admitted || t.now-u.contentAt > newcomersPatience,
		Reading: admitted && u.Leader() != 0, Subtree: wire.Subtree{Nodes: 1}, Disks: t.Disks(), Laggard: t.Laggard(),
	}
	if p == u.source {
		visit.Team, visit.Beyond = u.key, u.conditions.Beyond
	}
	if visit.Reading {
		visit.Subtree.Reading, visit.Subtree.Readers = 1, uint32(u.conditions.Readers)
	}
	visit.Subtree = t.subtree(visit.Subtree)
	if counted := p == u.source || !p.ID.IsRelay() && !visit.Source.IsRelay(); counted && t.now >= p.listAt {
		visit.Lists, visit.Below, p.listAt = true, t.below, t.now+toursPerDraw*t.tourPause()
	}
	if touring && (p == u.source || u.source == nil) {
		visit.Curious, visit.KnownCensus = !t.census.IsPartial() || t.now >= u.censusAt, t.digest
	}
	return visit
}

// distantRoundTrip is where one connection, with Linux's default buffers, begins to carry less than a busy log.
const distantRoundTrip = 10 * time.Millisecond

func (u *Uplink) isDistant(p *prospect) bool {
	return p != nil && p.roundTrip > distantRoundTrip && p.zone != u.tree.config.Zone
}

// IsDistant reports whether the source sends by several connections, so that its messages come out of order.
func (u *Uplink) IsDistant() bool { return u.isDistant(u.source) }

// RoundTrip is the least that the source has taken to answer, or 0.
func (u *Uplink) RoundTrip() time.Duration {
	if u.source == nil {
		return 0
	}
	return u.source.roundTrip
}

// InTouch lists the nodes with which messages have lately passed both ways.
func (u *Uplink) InTouch() (ids []wire.NodeID) {
	for _, p := range u.prospects {
		if u.inTouch(p) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// LapsedWithin lists those that are not in touch, but were heard within a period.
func (u *Uplink) LapsedWithin(period time.Duration) (ids []wire.NodeID) {
	for _, p := range u.prospects {
		if !u.inTouch(p) && p.incarnation != 0 && u.tree.now-p.heardAt < period {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Reaches reports whether a node is in touch.
func (u *Uplink) Reaches(id wire.NodeID) bool { return u.inTouch(u.find(id)) }

// SourceCommit is how far the source last said that the log is committed.
func (u *Uplink) SourceCommit() wire.LogID { return u.beacon.Commit.LogID }

// HeardCommit is the furthest that any node which would do as a source has committed.
func (u *Uplink) HeardCommit() (commit wire.Position) {
	for _, p := range u.prospects {
		if u.fit(p) {
			commit = max(commit, p.commit)
		}
	}
	return commit
}

// Informant is the node to ask for news while the relay has no room, and so no source. It stays with kept while that is fit.
func (u *Uplink) Informant(kept wire.NodeID) wire.NodeID {
	if u.fit(u.find(kept)) {
		return kept
	}
	if p := u.first(u.fit); p != nil {
		return p.ID
	}
	return 0
}

// Upstream is the replica that the relay should send its clients' writes to, or 0 if there is none. It may be unable to reach a
// leader that serves the majority well, so it has other choices: any follower will forward them. Each increase of attempt moves on to the next.
//
// Each move loses the writes in flight. So it stays with kept, the last choice of the same attempt, while that is fit. Otherwise a
// follower that came and went would shift the others' places each time.
func (u *Uplink) Upstream(leader wire.NodeID, attempt int, kept wire.NodeID) (wire.NodeID, wire.Incarnation) {
	reachesLeader := u.Reaches(leader)
	if reachesLeader && attempt == 0 {
		return leader, u.find(leader).incarnation
	}
	var choices []wire.NodeID
	for _, p := range u.prospects {
		if !p.ID.IsRelay() && u.fit(p) && !p.leads() && p.ID != leader {
			choices = append(choices, p.ID)
		}
	}
	slices.Sort(choices)
	if reachesLeader {
		choices = append(choices, leader) // Last, so that a link to it that comes and goes does not change the others' places.
	}
	if len(choices) == 0 {
		return 0, 0
	}
	if !slices.Contains(choices, kept) {
		kept = choices[max(attempt-1, 0)%len(choices)]
	}
	return kept, u.find(kept).incarnation
}
