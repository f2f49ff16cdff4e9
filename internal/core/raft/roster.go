package raft

import (
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

// maxPeers bounds the roster, which also holds replicas that this one does not yet, or no longer, know as members.
const maxPeers = 4 * wire.MaxMembers

// Roster is what a replica knows of the others, whoever leads. They keep it up to date by sending each other their status.
type Roster struct {
	*Node
	peers       []*peer
	statusDueAt time.Duration
	// reportedLast is where the log ended at the last two statuses, the older first.
	reportedLast [2]wire.LogID
	toldWhole    wire.Position
	departures   []departure // The latest.
}

// peer describes the latest known run of another replica.
type peer struct {
	id          wire.NodeID
	incarnation wire.Incarnation // 0 until it is first heard.
	standing    wire.Standing
	heirOf      wire.Incarnation // See recovery_heir.go.
	disk        wire.DiskID      // 0 if it was Proven when it was first heard.
	// replacedRun is another run, which is known to have been replaced.
	replacedRun wire.Incarnation
	heardAt     time.Duration
	// namedWhenHeard is the run that this log named for it at that time.
	namedWhenHeard wire.Incarnation
	// provenRun is the last run of this replica that was heard to be Proven, and provenAt when that was first heard.
	provenRun wire.Incarnation
	provenAt  time.Duration
	// touchUntil is how long it may be assumed that messages pass both ways.
	touchUntil time.Duration
	// countsUntil is the same for any of its runs that was not Lost.
	countsUntil      time.Duration
	peerStatus       wire.PeerStatus // Its latest.
	hasStatus        bool
	knewThisRun      bool // Some peer status of its has been addressed to this run.
	statusAt         time.Duration
	link             health.Link
	owedPeerStatus   bool
	peerStatusesSent uint64
	// peerStatusSentAfter is a time, by this run's clock, that is known to come before its latest peer status was sent.
	peerStatusSentAfter time.Duration
	// preVotedAt is when the latest pre-vote that this replica granted it begins to count, which may be a moment from now.
	preVotedAt       time.Duration
	preVoteAskedAt   time.Duration // When it last asked for one.
	preVoteGrantedAt time.Duration // When it was last granted one. In an election by all, that counts at once.
	borrowAt         time.Duration // When it may next be asked for a loan. See recovery_borrow.go.
	// outdated says that this run has committed another history, under voters that have since changed. See recovery_outdated.go.
	outdated bool
	// lostTerm is the latest in which it is known to have stood in vain.
	lostTerm wire.Term
	// awaitedAt is when its log was first compared with a candidate's, or it first led, in any run.
	awaitedAt time.Duration
	// deliveredAt is when this replica last took frames or part of a snapshot from it. neededAt is when it was last
	// the only holder of committed frames that this replica wants.
	deliveredAt, neededAt time.Duration
	isRecalled            bool            // See recovery_recall.go.
	compared              comparison      // See recovery_rival.go.
	acquaintances         []*acquaintance // Its runs, the last heard first. See recovery_reminder.go.
	recollection                          // See recovery_reverted.go.
	leadingRecord                         // See turns.go.
}

func (r *Roster) find(id wire.NodeID) *peer {
	for _, p := range r.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (r *Roster) enrol(id wire.NodeID) *peer {
	p := r.find(id)
	if p == nil {
		p = &peer{id: id}
		r.peers = append(r.peers, p)
	}
	return p
}

// meet notes who sent an envelope. It returns nil for a sender that must be ignored.
func (r *Roster) meet(envelope *wire.Envelope) *peer {
	if slices.Contains(r.log.committedMembership.Removed, envelope.From) {
		if _, isExpel := envelope.Body.(*wire.Expel); !isExpel {
			r.SendTo(envelope.From, envelope.FromIncarnation, &wire.Expel{Removed: true})
		}
		return nil
	}
	if len(r.peers) >= maxPeers && r.find(envelope.From) == nil {
		return nil
	}
	p := r.enrol(envelope.From)
	if r.runs.turnsAwayReplaced(p, envelope) {
		return nil
	}
	if p.incarnation != envelope.FromIncarnation {
		// Incarnation numbers have no order, so a late envelope can bring back an ended run. That costs only a moment, so long as
		// the replica goes on counting toward a majority in touch: a break in that would begin the grace period again.
		*p = peer{
			id: p.id, incarnation: envelope.FromIncarnation, standing: envelope.Standing, heirOf: envelope.HeirOf, disk: envelope.Disk, owedPeerStatus: true,
			awaitedAt: p.awaitedAt, countsUntil: p.countsUntil, replacedRun: p.replacedRun, acquaintances: p.acquaintances,
			provenAt: p.provenAt, provenRun: p.provenRun,
		}
	}
	// Within a run Unproven is never regained and Proven is never lost, whatever order envelopes arrive in.
	if p.standing != wire.Proven && envelope.Standing != wire.Unproven {
		p.standing = envelope.Standing
	}
	r.memory.keepStamp(p, envelope)
	if p.standing == wire.Proven && p.provenRun != p.incarnation {
		p.provenRun, p.provenAt = p.incarnation, r.now
	}
	r.memory.noteSilence(p)
	p.heardAt, p.namedWhenHeard = r.now, r.runs.named(p.id)
	return p
}

func (r *Roster) receiveStatus(from *peer, peerStatus *wire.PeerStatus, knowsThisRun bool) {
	for _, sighting := range peerStatus.Sightings {
		r.disk.recordSighting(sighting)
	}
	r.tree.HearReplica(from.id, peerStatus.Zone, peerStatus.Relays)
	if peerStatus.KeyGeneration == r.config.KeyGeneration {
		r.Proofs.learnKeys(peerStatus.ProofKeys)
		r.Evidence.Adopt(&peerStatus.Evidence, peerStatus.Testimony)
	} else {
		r.Proofs.reportOtherGeneration(from.id, peerStatus.KeyGeneration)
	}
	r.Evidence.Record(&peerStatus.LogSummary)
	if peerStatus.SentAt < from.peerStatus.SentAt {
		return // It was overtaken, and its news is old.
	}
	if knowsThisRun {
		from.link.CountPeerStatus(peerStatus.Number, health.Packets{Total: peerStatus.Packets, Lost: peerStatus.Lost})
	}
	if knowsThisRun && peerStatus.Echo != 0 {
		from.peerStatusSentAfter = time.Duration(peerStatus.Echo)
		from.link.PeerStatus(r.now, &r.timers, time.Duration(peerStatus.Echo), time.Duration(peerStatus.EchoHeld))
	}
	if from.knewThisRun {
		r.memory.noteLapse(from, peerStatus, knowsThisRun)
	}
	from.knewThisRun = from.knewThisRun || knowsThisRun
	from.peerStatus, from.hasStatus, from.statusAt = *peerStatus, true, r.now
	if knowsThisRun || !from.knewThisRun || from.silentSince == 0 { // Otherwise it echoes the clock of an earlier run.
		from.advanceEcho(peerStatus)
	}
	if peerStatus.Leads {
		r.turns.noteLeading(from, &peerStatus.LogSummary)
	}
	if knowsThisRun && peerStatus.HearsYou {
		from.owedPeerStatus = from.owedPeerStatus || !r.inTouch(from)
		if from.touchUntil = r.now + r.timers.ElectionTimeout; from.standing != wire.Lost {
			from.countsUntil = from.touchUntil
		}
	}
}

func (r *Roster) sendStatuses() {
	// The next change of voters may be waiting to hear that this replica holds the last.
	due := r.now >= r.statusDueAt || r.toldWhole < r.log.membershipEnd && r.whole() >= r.log.membershipEnd
	if due {
		r.statusDueAt = r.now + r.timers.PeerStatus
		r.toldWhole = r.whole()
		r.reportedLast = [2]wire.LogID{r.reportedLast[1], r.log.Last()}
		r.revise()
		r.judge.survey()
		r.Evidence.noteSoleHolder()
		diagnosis{r.Node}.revise()
	}
	r.Space.report()
	for _, p := range r.peers {
		if due || p.owedPeerStatus {
			p.owedPeerStatus = false
			p.peerStatusesSent++
			r.memory.noteStatusSent()
			r.SendTo(p.id, p.incarnation, r.statusFor(p))
		}
	}
}

func (r *Roster) statusFor(p *peer) *wire.PeerStatus {
	peerStatus := &wire.PeerStatus{
		LogSummary: r.log.logSummary(), Whole: r.whole(), Seats: uint64(len(r.log.seats)),
		MembershipAge: r.log.committedMembership.Age(),
		Number:        p.peerStatusesSent, Packets: p.link.Own().Total, Lost: p.link.Own().Lost,
		RoundTrip: uint64(r.judge.baseline.RoundTrip), QuorumSync: uint64(r.judge.baseline.Sync), LossRate: uint64(r.judge.lossRate),
		SentAt: uint64(r.now), Echo: p.peerStatus.SentAt, EchoHeld: uint64(r.now - p.statusAt),
		HearsYou: r.heardWithin(p, r.timers.ElectionTimeout), Leads: r.Role() == wire.Leader,
		SyncTime: uint64(r.Conditions.SyncTime), DiskFull: r.Conditions.DiskFull, SeesRoom: r.Space.seesRoom(),
		CacheStart: r.log.CacheStart(), StateBytes: r.Conditions.StateBytes,
		AtSnapshot: r.endsAtSnapshot(),
		Sightings:  r.Sightings(), Evidence: r.Evidence.furthest, Testimony: r.Evidence.testimony,
		ProofKeys: r.Proofs.keysFor(p.id), KeyGeneration: r.config.KeyGeneration,
		Committed: r.Evidence.FurthestTip(),
	}
	peerStatus.SnapshotFrom, peerStatus.SnapshotAfter = r.Snapshots.asked()
	peerStatus.Stalled, peerStatus.Hiccup = uint8(r.judge.stalls.Usual()), uint64(r.judge.stalls.Hiccup())
	peerStatus.Stall = uint64(r.judge.stalls.Length())
	peerStatus.Backlog = uint64(r.Conditions.Backlog)
	peerStatus.AdmittedAt = r.runs.admittedAt
	peerStatus.Room, peerStatus.FreeFiles = r.Conditions.Room, uint16(r.Conditions.FreeFiles)
	peerStatus.UnclaimedFiles = r.Conditions.UnclaimedFiles
	if l, leads := r.role.(*leader); leads {
		peerStatus.WantedRoom, peerStatus.TurnTime = r.Space.Wanted(), uint64(l.effort.usualTurn)
	}
	if r.hard.Standing == wire.Lost {
		peerStatus.OnceHeld = r.disk.furthestHeld()
	}
	peerStatus.Served = diagnosis{r.Node}.isServed()
	peerStatus.Removed = r.Removed()
	peerStatus.Moved, peerStatus.Release = r.moved(), r.config.Release
	peerStatus.Zone, peerStatus.Relays = r.tree.Zone(), r.tree.ToTell(p.peerStatusesSent, p.standing != wire.Proven)
	if r.judge.distrustsLeader() {
		peerStatus.Distrusts = r.hard.Term
	}
	return peerStatus
}

// revise lists every member, and forgets others once they fall silent.
func (r *Roster) revise() {
	wanted := slices.Clone(r.config.Seeds)
	if members := r.log.Membership().Members; len(members) > 0 {
		wanted = wanted[:0]
		for _, member := range members {
			wanted = append(wanted, member.ID)
		}
	}
	if r.disk.restartedAlone() {
		wanted = append(wanted, r.disk.listedMembers()...)
	}
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool {
		return !slices.Contains(wanted, p.id) && !r.heardWithin(p, 2*r.timers.Grace)
	})
	for _, id := range wanted {
		if id != r.config.ID {
			r.enrol(id)
		}
	}
}

// PeerGone takes the hint that a replica's process has died.
func (n *Node) PeerGone(id wire.NodeID) {
	if p := n.Roster.find(id); p != nil {
		p.touchUntil, p.countsUntil = 0, 0
	}
	n.tree.PeerGone(id)
	n.leaderGone(id)
}

// CountSegments takes note of TCP segments that were sent to a peer, and of how many of them had to be sent again.
func (r *Roster) CountSegments(to wire.NodeID, sent health.Packets) {
	if p := r.find(to); p != nil {
		p.link.CountSegments(sent)
	}
}

// InTouch lists the replicas with which messages have lately passed both ways.
func (r *Roster) InTouch() []wire.NodeID {
	if uplink := r.tree.Uplink(); uplink != nil {
		return uplink.InTouch()
	}
	var ids []wire.NodeID
	for _, p := range r.peers {
		if r.inTouch(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// ReleaseOf is what a replica runs, or zero if it is not in touch.
func (r *Roster) ReleaseOf(id wire.NodeID) wire.Release {
	if id == r.config.ID {
		return r.config.Release
	}
	if p := r.find(id); p != nil && r.inTouch(p) {
		return p.peerStatus.Release
	}
	return wire.Release{}
}

// LastReleaseOf is what a replica ran when it was last heard, if it has been.
func (r *Roster) LastReleaseOf(id wire.NodeID) (release wire.Release) {
	if p := r.find(id); p != nil {
		release = p.peerStatus.Release
	}
	return release
}

// LapsedWithin lists the replicas that are not in touch, but were heard within a period.
func (r *Roster) LapsedWithin(period time.Duration) []wire.NodeID {
	if uplink := r.tree.Uplink(); uplink != nil {
		return uplink.LapsedWithin(period)
	}
	var ids []wire.NodeID
	for _, p := range r.peers {
		if !r.inTouch(p) && r.heardWithin(p, period) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (r *Roster) inTouch(p *peer) bool { return r.now < p.touchUntil }

func (r *Roster) heardWithin(p *peer, period time.Duration) bool {
	return p.incarnation != 0 && r.now-p.heardAt < period
}

// majorityAmong reports whether this replica and the peers in touch that pass the test are as many as a majority.
// This replica's idea of the voters may be out of date, so it ignores who they are, and lets a better log lower the count.
func (r *Roster) majorityAmong(test func(*peer) bool) bool {
	count, seats := 1, len(r.log.seats)
	for _, p := range r.peers {
		if r.now < p.countsUntil && test(p) {
			if count++; p.peerStatus.Last.Compare(r.log.Last()) > 0 {
				seats = min(seats, int(p.peerStatus.Seats))
			}
		}
	}
	return count >= majority(seats)
}

// MajorityInTouch reports whether messages have lately passed both ways between this replica and a majority.
func (r *Roster) MajorityInTouch() bool { return r.majorityAmong(func(*peer) bool { return true }) }

// hasProvenMajority leaves out replicas that are slow or poorly connected. An election that needs one may well end unconfirmed without it.
func (r *Roster) hasProvenMajority() bool {
	count := 0
	if r.hard.Standing == wire.Proven || r.claim().isHeirIn(r.log) {
		count++
	}
	for _, p := range r.peers {
		if r.inTouch(p) && r.judge.sound(p) && (p.standing == wire.Proven || p.claim().isHeirIn(r.log)) && r.log.Membership().IsVoter(p.id) {
			count++
		}
	}
	return count >= majority(len(r.log.seats))
}

// Reaches reports whether messages have lately passed both ways between this node and another.
func (r *Roster) Reaches(id wire.NodeID) bool {
	if uplink := r.tree.Uplink(); uplink != nil {
		return uplink.Reaches(id)
	}
	p := r.find(id)
	return p != nil && r.inTouch(p)
}
