package relay

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// newcomersPatience is how long a relay that has no readers yet follows referrals, before it asks for an extra place.
const newcomersPatience = 2 * time.Second

// choice is what a relay's choice of source depends on, besides what its prospects say.
type choice struct {
	// lead is the node that it has been referred to, or nil. It is given up at leadUntil.
	lead      *prospect
	leadUntil time.Duration
	arrears   wire.Position // The source's commit position when it was chosen.
	heard     bool          // A beacon has come since the last choice.
	rethinkAt time.Duration // When next to choose, even if none has.
	// When an edge last compared its relay with another, and next will.
	comparedAt, compareAt time.Duration

	warnAt      time.Duration
	contentAt   time.Duration // When it last had a fit source.
	recheckedAt time.Duration // When it then asked the others how they are.
	sparedAt    time.Duration // When it last had a node other than the leader in view.

	// When the source last gave frames, and an answer for readers, or else owed none.
	suppliedAt, confirmedAt time.Duration

	// When the source was chosen, when any of the log last came from it, and when others may next be called on for its silence.
	followedAt, arrivedAt, bypassAt time.Duration
	bypassUntil                     time.Duration // When that search ends, or did.

	partArrivedAt time.Duration // When more of a long message last came from the source.
	// slowSources counts the sources that were left in the middle of a message. It is forgotten after slowUntil.
	slowSources int
	slowUntil   time.Duration
}

// grade is how good a fit node is as a source. The lower, the better.
type grade uint8

const (
	pinned       grade = iota
	referred           // The tree wants this relay there.
	nearFollower       // In the relay's zone, as are the next two.
	nearRelay
	nearVoter // A leader, or any voter to an edge. It is burdened so that the log need not enter the zone again.
	farFollower
	farRelay
	leading
)

func (u *Uplink) family() family { return familyOf(u.tree.id(), u.tree.config.Zone) }

func (u *Uplink) isHome(p *prospect) bool { return u.family().isHome(p.ID, p.zone) }

func (u *Uplink) fit(p *prospect) bool {
	return u.inTouch(p) && p.leader != 0 && !p.below && u.tree.now >= p.shunnedUntil
}

// open reports whether a node is fit, and would feed this relay.
func (u *Uplink) open(p *prospect) bool {
	return u.fit(p) && !p.full && !p.bypassed && (p.rooted || p == u.source)
}

func (u *Uplink) grade(p *prospect) grade {
	switch home := u.isHome(p); {
	case p.ID == u.tree.config.Follow && !p.leads():
		return pinned
	case p == u.lead:
		return referred
	case p.leads() && home && u.tree.spansZones && !u.isGateway():
		return nearVoter
	case p.leads():
		return leading
	case p.behind && u.family().edges: // It has probably just skipped what the edge needs next.
		return farRelay
	case home && p.ID.IsRelay():
		return nearRelay
	case home:
		return nearFollower
	case p.ID.IsRelay():
		return farRelay
	case u.family().edges && p.zone == u.tree.config.Zone:
		return nearVoter
	}
	return farFollower
}

// first is the best prospect that passes a test, or nil. Relays take the replicas in different turns, so that they spread out.
func (u *Uplink) first(test func(*prospect) bool) *prospect {
	var passed []*prospect
	for _, p := range u.prospects {
		if test(p) {
			passed = append(passed, p)
		}
	}
	if len(passed) == 0 {
		return nil
	}
	merit := func(a, b *prospect) int {
		unsteady := func(p *prospect) int { return max(0, cmp.Compare(p.steadyAt, u.tree.now)) }
		return cmp.Or(cmp.Compare(u.grade(a), u.grade(b)), cmp.Compare(a.depth, b.depth), cmp.Compare(unsteady(a), unsteady(b)))
	}
	best := slices.MinFunc(passed, merit)
	passed = slices.DeleteFunc(passed, func(p *prospect) bool { return merit(p, best) > 0 })
	slices.SortFunc(passed, func(a, b *prospect) int { return cmp.Compare(a.ID, b.ID) })
	return passed[u.turn()%len(passed)]
}

// turn is this relay's rank among its like at the top of the tree, or failing that any number of its own.
func (u *Uplink) turn() int {
	for _, cohort := range u.tree.census {
		if at := slices.IndexFunc(cohort.Sample, func(m wire.Member) bool { return m.ID == u.tree.id() }); at >= 0 && cohort.Tier != wire.LowerTier {
			return at
		}
	}
	return int(u.tree.id() - 1)
}

func (u *Uplink) chooseSource() {
	t := u.tree
	if u.conditions.NoRoom {
		u.follow(nil)
		return
	}
	u.judgeSource()
	if u.source != nil && (!u.inTouch(u.source) || u.source.full || u.source.below) {
		u.follow(nil)
	}
	if u.sourceIsSilent() {
		u.bypassSource()
	}
	content := u.fit(u.source)
	if content && len(u.path) > 0 {
		u.contentAt = t.now
	}
	if !u.heard && t.now < u.rethinkAt && content {
		return
	}
	u.heard, u.rethinkAt = false, t.now+t.tourPause()
	if u.lead != nil && (t.now >= u.leadUntil || u.lead.below) {
		u.lead = nil
	}
	if slices.ContainsFunc(u.prospects, func(p *prospect) bool { return u.fit(p) && u.grade(p) < leading }) {
		u.sparedAt = t.now
	}
	if u.inTouch(u.lead) && u.lead.full {
		u.pursue(u.lead)
	}
	if !content {
		u.findSource()
	} else if u.Leader() != 0 && (u.isGateway() || t.host.Commit().End >= u.arrears) {
		// One that is catching up does not move for the sake of the tree, since it would be sent the same again.
		u.improveSource()
	}
}

// findSource takes the best place on offer, unless a better one may be a referral or two away.
func (u *Uplink) findSource() {
	t := u.tree
	if u.recheckedAt < u.contentAt {
		u.recheckedAt = t.now
		u.visitAll()
	}
	// What took the source may have taken others, and the last word of a dead node is that all is well.
	isStale := func(p *prospect) bool { return p.heardAt < u.contentAt }
	offer := u.first(func(p *prospect) bool {
		return u.open(p) && (!isStale(p) || t.now < u.recheckedAt+t.timers.Heartbeat/2+p.roundTrip)
	})
	if referrer := u.first(func(p *prospect) bool { return u.fit(p) && p.full && p.referral.ID != 0 }); referrer != nil && u.lead == nil {
		if offer == nil || u.grade(offer) > max(u.grade(referrer), nearRelay) {
			u.pursue(referrer)
		}
	}
	if offer == nil {
		u.warnIfAllAreFull()
		return
	}
	// Those who are near answer first, but only by a little.
	waited, patience := t.now-u.contentAt, 2*t.timers.Heartbeat
	if u.lead != nil {
		patience = t.tourPause()
	}
	switch grade := u.grade(offer); {
	case grade == leading && t.now-u.sparedAt <= t.timers.ElectionTimeout+t.tourPause():
	case grade == leading && t.now-offer.metAt < t.tourPause()/2: // When followers are busy with relays, the leader answers first.
	case grade > nearRelay && waited < patience, isStale(offer):
	default:
		u.follow(offer)
	}
}

func (u *Uplink) warnIfAllAreFull() {
	t := u.tree
	if t.now-u.contentAt > 5*newcomersPatience && t.now >= u.warnAt && slices.ContainsFunc(u.prospects, func(p *prospect) bool { return u.fit(p) && p.full }) {
		u.warnAt = t.now + time.Minute
		t.board.Warn(notice.NoPlace, "every node that this one has asked to feed it is full. A relay feeds up to %d edges: add a relay",
			edgesPerPlace*t.config.Fanout)
	}
}

// improveSource moves a relay that is being fed. It goes to another relay only if it is sent there, or two might choose each other.
// An edge has no children, so it may.
func (u *Uplink) improveSource() {
	if u.lead == nil {
		u.pursue(u.source)
	}
	mustLeave := u.lead != nil
	isChoice := func(p *prospect) bool {
		return u.open(p) && (u.grade(p) <= referred || p.ID.IsRelay() && u.family().edges || !p.ID.IsRelay() && u.tree.now >= p.steadyAt)
	}
	isVacancy := func(p *prospect) bool { return isChoice(p) && !p.ID.IsRelay() && p.vacant && p != u.source }
	best, vacancy := u.first(isChoice), u.first(isVacancy)
	switch own := u.grade(u.source); {
	case u.family().edges && own == nearRelay && (best == nil || u.grade(best) == own):
		u.balanceEdges()
	case mustLeave && vacancy != nil && u.grade(vacancy) == nearFollower && own != pinned:
		u.follow(vacancy)
	case best == nil:
	case u.grade(best) < own && (u.grade(best) <= referred || own > nearRelay):
		u.follow(best)
	case u.grade(best) == nearFollower && own >= nearFollower && best.vacant:
		u.follow(best)
	}
}

// pursue takes up a node's referral, if it has given one.
func (u *Uplink) pursue(referrer *prospect) {
	t, to := u.tree, referrer.referral
	if referrer.referral = (wire.Contact{}); to.ID == 0 || to.ID == t.id() {
		return
	}
	u.lead, u.leadUntil = u.want(to, 2*t.tourPause()), t.now+2*t.tourPause()
	if u.lead != nil {
		u.lead.visitOwed = true
	}
}

// sourceWouldKeep reports whether a child of this relay would get one of the usual places at its source.
func (u *Uplink) sourceWouldKeep(child *visitor) bool {
	settled := u.fit(u.source) && u.lead == nil && u.source.ID != u.tree.config.Follow
	return settled && child.family() == u.family() && u.isHome(u.source) && wouldKeep(&u.beacon, child.weight())
}

// wouldKeep reports whether a beacon's sender has a place for a subtree. That must outweigh the holder twice, so that the two do not
// change places again.
func wouldKeep(beacon *wire.Beacon, weight uint32) bool {
	if weight == 1 {
		return beacon.Lightest == 0
	}
	return weight > 2*max(beacon.Lightest, beacon.LightestBranch)
}

// Supplied notes that the source has delivered frames, or part of a snapshot.
func (u *Uplink) Supplied() { u.suppliedAt, u.arrivedAt, u.tookAt = u.tree.now, u.tree.now, u.tree.now }

// Confirmed notes that a linearizable read has been answered.
func (u *Uplink) Confirmed() { u.confirmedAt = u.tree.now }

// PartArrived notes that more of a long message, or of an edge's tunnel, has come from a node.
func (u *Uplink) PartArrived(from wire.NodeID) {
	if from == u.Source() {
		u.partArrivedAt, u.arrivedAt = u.tree.now, u.tree.now
	} else if u.IsInTeam() && from.IsRelay() && !u.Visits(from) {
		u.partArrivedAt = u.tree.now
	}
}

// judgeSource shuns for a while a source that says all is well, and yet sends no frames or no answers.
func (u *Uplink) judgeSource() {
	t := u.tree
	excused := !u.fit(u.source) || u.isGateway()
	if excused || u.beacon.Commit.End <= t.host.Commit().End {
		u.suppliedAt = t.now
	}
	if excused || !u.conditions.Waiting {
		u.confirmedAt = t.now
	}
	waited, patience := t.now-min(u.suppliedAt, u.confirmedAt), 2*t.timers.Patience
	if waited <= patience {
		return
	}
	if t.now-u.partArrivedAt < t.timers.Patience && u.waitsForSlowSource(waited, patience) {
		return
	}
	u.source.leader, u.source.shunnedUntil = 0, t.now+3*t.timers.Patience
}

// waitsForSlowSource decides about a source whose message is late, but still arriving. The first is left at once, since
// the slow link may be its own. If the next is slow too, the link is probably this relay's, and each move would only
// start the same transfer again beside the abandoned one. So each further source gets many times as long.
func (u *Uplink) waitsForSlowSource(waited, patience time.Duration) bool {
	const growth, mostSlowSources, memory = 16, 2, time.Minute
	if u.tree.now > u.slowUntil {
		u.slowSources = 0
	}
	u.slowUntil = u.tree.now + memory
	for range u.slowSources {
		patience *= growth
	}
	if waited <= patience {
		return true
	}
	u.slowSources = min(u.slowSources+1, mostSlowSources)
	return false
}

func (u *Uplink) follow(source *prospect) {
	t := u.tree
	if source == u.source {
		return
	}
	if u.source != nil {
		u.source.visitOwed = true
	}
	if u.IsInTeam() {
		u.formerSource, u.formerKey = u.Source(), u.key
	}
	u.chased, u.path, u.beacon.Commit, u.key = chased{}, nil, wire.Tip{}, 0
	if source != nil {
		source.touchUntil = min(source.touchUntil, t.now+2*t.timers.ElectionTimeout)
		source.referral, u.lead, u.arrears = wire.Contact{}, nil, source.commit
	}
	u.source, u.attempt, u.visitAt = source, u.attempt+1, t.now
	u.suppliedAt, u.confirmedAt, u.partArrivedAt = t.now, t.now, 0
	u.followedAt, u.belowChanged = t.now, true
}
