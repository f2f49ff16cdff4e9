package raft

import (
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

// maxPeers bounds the roster, which also holds replicas that this one does not yet, or no longer, know as members.
const maxPeers = 4 * wire.MaxMembers

// roster is what a replica knows of the others, whoever leads.
type roster struct {
	peers        []*peer
	sightings    []wire.Sighting
	peerStatusAt time.Duration
	// reportedLast is where the log ended at the last two peer statuses, the older first.
	reportedLast [2]wire.LogID
	toldWhole    wire.Position
	toldRoom     wire.Room
}

// peer describes the latest known run of another replica.
type peer struct {
	id          wire.NodeID
	incarnation wire.Incarnation // 0 until it is first heard.
	standing    wire.Standing
	heirOf      wire.Incarnation // See heir.go.
	disk        wire.DiskID      // 0 if it was Proven when it was first heard.
	// replacedBoot is another run, which is known to have been replaced.
	replacedBoot wire.Incarnation
	heardAt      time.Duration
	// namedWhenHeard is the run that this log named for it at that time.
	namedWhenHeard wire.Incarnation
	// provenBoot is the last run of this replica that was heard to be Proven, and provenAt when that was first heard.
	provenBoot wire.Incarnation
	provenAt   time.Duration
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
	preVotedAt     time.Duration
	preVoteAskedAt time.Duration // When it last asked for one.
	borrowAt       time.Duration // When it may next be asked for a loan. See borrow.go.
	// outdated says that this run has committed another history, under voters that have since changed. See outdated.go.
	outdated bool
	// lostTerm is the latest in which it is known to have stood in vain.
	lostTerm wire.Term
	// awaitedAt is when its log was first compared with a candidate's, or it first led, in any run.
	awaitedAt time.Duration
	// deliveredAt is when this replica last took frames or part of a snapshot from it. neededAt is when it was last
	// the only holder of committed frames that this replica wants.
	deliveredAt, neededAt time.Duration
	compared              comparison      // See rival.go.
	acquaintances         []*acquaintance // Its runs, the last heard first. See reminder.go.
	recollection                          // See reverted.go.
	termStart                             // See turns.go.
}

func (n *Node) find(id wire.NodeID) *peer {
	for _, p := range n.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (n *Node) enrol(id wire.NodeID) *peer {
	p := n.find(id)
	if p == nil {
		p = &peer{id: id}
		n.peers = append(n.peers, p)
	}
	return p
}

// meet notes who sent an envelope. It returns nil for a sender that must be ignored.
func (n *Node) meet(envelope *wire.Envelope) *peer {
	if slices.Contains(n.log.committedMembership.Removed, envelope.From) {
		if _, isExpel := envelope.Body.(*wire.Expel); !isExpel {
			n.SendTo(envelope.From, envelope.FromIncarnation, &wire.Expel{Removed: true})
		}
		return nil
	}
	if len(n.peers) >= maxPeers && n.find(envelope.From) == nil {
		return nil
	}
	p := n.enrol(envelope.From)
	if n.turnsAwayReplaced(p, envelope) {
		return nil
	}
	if p.incarnation != envelope.FromIncarnation {
		// Incarnation numbers have no order, so a late envelope can bring back an ended run. That costs only a moment, so long as
		// the replica goes on counting toward a majority in touch: a break in that would begin the grace period again.
		*p = peer{
			id: p.id, incarnation: envelope.FromIncarnation, standing: envelope.Standing, heirOf: envelope.HeirOf, disk: envelope.Disk, owedPeerStatus: true,
			awaitedAt: p.awaitedAt, countsUntil: p.countsUntil, replacedBoot: p.replacedBoot, acquaintances: p.acquaintances,
			provenAt: p.provenAt, provenBoot: p.provenBoot,
		}
	}
	// Within a run Unproven is never regained and Proven is never lost, whatever order envelopes arrive in.
	if p.standing != wire.Proven && envelope.Standing != wire.Unproven {
		p.standing = envelope.Standing
	}
	n.keepStamp(p, envelope)
	if p.standing == wire.Proven && p.provenBoot != p.incarnation {
		p.provenBoot, p.provenAt = p.incarnation, n.now
	}
	n.noteSilence(p)
	p.heardAt, p.namedWhenHeard = n.now, n.namedRun(p.id)
	return p
}

func (n *Node) receivePeerStatus(from *peer, peerStatus *wire.PeerStatus, knowsThisRun bool) {
	for _, sighting := range peerStatus.Sightings {
		n.recordSighting(sighting)
	}
	n.tree.HearReplica(from.id, peerStatus.Zone, peerStatus.Relays)
	n.RecordEvidence(&peerStatus.LogSummary)
	if peerStatus.KeyGeneration == n.config.KeyGeneration {
		n.RecordEvidence(&peerStatus.Evidence)
		n.learnProofKey(peerStatus.ProofKey)
	} else {
		n.reportOtherGeneration(from.id, peerStatus.KeyGeneration)
	}
	if peerStatus.SentAt < from.peerStatus.SentAt {
		return // It was overtaken, and its news is old.
	}
	if knowsThisRun {
		from.link.CountPeerStatus(peerStatus.Number, health.Packets{Total: peerStatus.Packets, Lost: peerStatus.Lost})
	}
	if knowsThisRun && peerStatus.Echo != 0 {
		from.peerStatusSentAfter = time.Duration(peerStatus.Echo)
		from.link.PeerStatus(n.now, &n.timers, time.Duration(peerStatus.Echo), time.Duration(peerStatus.EchoHeld))
	}
	if from.knewThisRun {
		n.noteLapse(from, peerStatus, knowsThisRun)
	}
	from.knewThisRun = from.knewThisRun || knowsThisRun
	from.peerStatus, from.hasStatus, from.statusAt = *peerStatus, true, n.now
	if knowsThisRun || !from.knewThisRun || from.silentSince == 0 { // Otherwise it echoes the clock of an earlier run.
		from.advanceEcho(peerStatus)
	}
	if peerStatus.Leads {
		n.noteLeading(from, &peerStatus.LogSummary)
	}
	if knowsThisRun && peerStatus.HearsYou {
		from.owedPeerStatus = from.owedPeerStatus || !n.inTouch(from)
		if from.touchUntil = n.now + n.timers.ElectionTimeout; from.standing != wire.Lost {
			from.countsUntil = from.touchUntil
		}
	}
}

func (n *Node) peerStatus() {
	// The next change of voters may be waiting to hear that this replica holds the last.
	due := n.now >= n.peerStatusAt || n.toldWhole < n.log.membershipEnd && n.whole() >= n.log.membershipEnd
	if due {
		n.peerStatusAt = n.now + n.timers.PeerStatus
		n.toldWhole = n.whole()
		n.reportedLast = [2]wire.LogID{n.reportedLast[1], n.log.Last()}
		n.reviseRoster()
		n.survey()
		n.noteSoleHolder()
		diagnosis{n}.revise()
	}
	n.reportRoom()
	for _, p := range n.peers {
		if due || p.owedPeerStatus {
			p.owedPeerStatus = false
			p.peerStatusesSent++
			n.notePeerStatusSent()
			n.SendTo(p.id, p.incarnation, n.peerStatusFor(p))
		}
	}
}

func (n *Node) peerStatusFor(p *peer) *wire.PeerStatus {
	peerStatus := &wire.PeerStatus{
		LogSummary: n.log.logSummary(), Whole: n.whole(), Seats: uint64(len(n.log.seats)),
		MembershipAge: n.log.committedMembership.Age(),
		Number:        p.peerStatusesSent, Packets: p.link.Own().Total, Lost: p.link.Own().Lost,
		RoundTrip: uint64(n.baseline.RoundTrip), QuorumSync: uint64(n.baseline.Sync), LossRate: uint64(n.lossRate),
		SentAt: uint64(n.now), Echo: p.peerStatus.SentAt, EchoHeld: uint64(n.now - p.statusAt),
		HearsYou: n.heardWithin(p, n.timers.ElectionTimeout), Leads: n.Role() == wire.Leader,
		SyncTime: uint64(n.Conditions.SyncTime), DiskFull: n.Conditions.DiskFull, SeesRoom: n.seesRoom(),
		CacheStart: n.log.CacheStart(), StateBytes: n.Conditions.StateBytes,
		AtSnapshot: n.endsAtSnapshot(),
		Sightings:  n.Sightings(), Evidence: n.evidence, ProofKey: n.proofs.key, KeyGeneration: n.config.KeyGeneration,
	}
	peerStatus.SnapshotFrom, peerStatus.SnapshotAfter = n.snapshotAsked()
	peerStatus.AdmittedAt = n.admittedAt
	peerStatus.Room, peerStatus.FreeFiles = n.Conditions.Room, uint16(n.Conditions.FreeFiles)
	if peerStatus.Leads {
		peerStatus.WantedRoom = n.WantedRoom()
	}
	if n.hard.Standing == wire.Lost {
		peerStatus.OnceHeld = n.furthestHeld()
	}
	peerStatus.Served = diagnosis{n}.isServed()
	peerStatus.Removed = n.Removed()
	peerStatus.Zone, peerStatus.Relays = n.tree.Zone(), n.tree.ToTell(p.peerStatusesSent, p.standing != wire.Proven)
	if n.distrustsLeader() {
		peerStatus.Distrusts = n.hard.Term
	}
	return peerStatus
}

// reviseRoster lists every member, and forgets others once they fall silent.
func (n *Node) reviseRoster() {
	wanted := slices.Clone(n.config.Seeds)
	if members := n.log.Membership().Members; len(members) > 0 {
		wanted = wanted[:0]
		for _, member := range members {
			wanted = append(wanted, member.ID)
		}
	}
	if n.restartedAlone() {
		wanted = append(wanted, n.listedMembers()...)
	}
	n.peers = slices.DeleteFunc(n.peers, func(p *peer) bool {
		return !slices.Contains(wanted, p.id) && !n.heardWithin(p, 2*n.timers.Grace)
	})
	for _, id := range wanted {
		if id != n.config.ID {
			n.enrol(id)
		}
	}
}

// PeerGone takes the hint that a replica's process has died.
func (n *Node) PeerGone(id wire.NodeID) {
	if p := n.find(id); p != nil {
		p.touchUntil, p.countsUntil = 0, 0
	}
	n.tree.PeerGone(id)
	n.leaderGone(id)
}

// CountSegments takes note of TCP segments that were sent to a peer, and of how many of them had to be sent again.
func (n *Node) CountSegments(to wire.NodeID, sent health.Packets) {
	if p := n.find(to); p != nil {
		p.link.CountSegments(sent)
	}
}

// InTouch lists the replicas with which messages have lately passed both ways.
func (n *Node) InTouch() []wire.NodeID {
	if uplink := n.tree.Uplink(); uplink != nil {
		return uplink.InTouch()
	}
	var ids []wire.NodeID
	for _, p := range n.peers {
		if n.inTouch(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// LapsedWithin lists the replicas that are not in touch, but were heard within a period.
func (n *Node) LapsedWithin(period time.Duration) []wire.NodeID {
	if uplink := n.tree.Uplink(); uplink != nil {
		return uplink.LapsedWithin(period)
	}
	var ids []wire.NodeID
	for _, p := range n.peers {
		if !n.inTouch(p) && n.heardWithin(p, period) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (n *Node) inTouch(p *peer) bool { return n.now < p.touchUntil }

func (n *Node) heardWithin(p *peer, period time.Duration) bool {
	return p.incarnation != 0 && n.now-p.heardAt < period
}

// majorityAmong reports whether this replica and the peers in touch that pass the test are as many as a majority.
// This replica's idea of the voters may be out of date, so it ignores who they are, and lets a better log lower the count.
func (n *Node) majorityAmong(test func(*peer) bool) bool {
	count, seats := 1, len(n.log.seats)
	for _, p := range n.peers {
		if n.now < p.countsUntil && test(p) {
			if count++; p.peerStatus.Last.Compare(n.log.Last()) > 0 {
				seats = min(seats, int(p.peerStatus.Seats))
			}
		}
	}
	return count >= majority(seats)
}

// MajorityInTouch reports whether messages have lately passed both ways between this replica and a majority.
func (n *Node) MajorityInTouch() bool { return n.majorityAmong(func(*peer) bool { return true }) }

func (n *Node) seesRoom() bool {
	return !n.Conditions.DiskFull && n.majorityAmong(func(p *peer) bool {
		return !p.peerStatus.DiskFull && n.log.Membership().IsVoter(p.id)
	})
}

// OutOfRoom reports whether full disks stand between this replica and a majority.
func (n *Node) OutOfRoom() bool {
	someFull := n.Conditions.DiskFull ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return n.inTouch(p) && p.peerStatus.DiskFull })
	return someFull && !n.seesRoom()
}
