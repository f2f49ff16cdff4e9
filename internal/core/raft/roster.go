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
	peers     []*peer
	sightings []wire.Sighting
	pulseAt   time.Duration
	// pulsedLast is where the log ended at the last two pulses, the older first.
	pulsedLast [2]wire.Mark
	toldWhole  wire.Position
	toldRoom   wire.Room
}

// peer describes the latest known run of another replica.
type peer struct {
	id       wire.NodeID
	boot     wire.Boot // 0 until it is first heard.
	standing wire.Standing
	heirOf   wire.Boot   // See heir.go.
	disk     wire.DiskID // 0 if it was Proven when it was first heard.
	// replacedBoot is another run, which is known to have been replaced.
	replacedBoot wire.Boot
	heardAt      time.Duration
	// namedWhenHeard is the run that this log named for it at that time.
	namedWhenHeard wire.Boot
	// provenBoot is the last run of this replica that was heard to be Proven, and provenAt when that was first heard.
	provenBoot wire.Boot
	provenAt   time.Duration
	// touchUntil is how long it may be assumed that messages pass both ways.
	touchUntil time.Duration
	// countsUntil is the same for any of its runs that was not Lost.
	countsUntil time.Duration
	pulse       wire.Pulse // Its latest.
	pulsed      bool
	knewThisRun bool // Some pulse of its has been addressed to this run.
	pulsedAt    time.Duration
	link        health.Link
	owedPulse   bool
	pulsesSent  uint64
	// pulseSentAfter is a time, by this run's clock, that is known to come before its latest pulse was sent.
	pulseSentAfter time.Duration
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
	reign                                 // See turns.go.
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
			n.SendTo(envelope.From, envelope.FromBoot, &wire.Expel{Removed: true})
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
	if p.boot != envelope.FromBoot {
		// Boot numbers have no order, so a late envelope can bring back an ended run. That costs only a moment, so long as
		// the replica goes on counting toward a majority in touch: a break in that would begin the grace period again.
		*p = peer{
			id: p.id, boot: envelope.FromBoot, standing: envelope.Standing, heirOf: envelope.HeirOf, disk: envelope.Disk, owedPulse: true,
			awaitedAt: p.awaitedAt, countsUntil: p.countsUntil, replacedBoot: p.replacedBoot, acquaintances: p.acquaintances,
			provenAt: p.provenAt, provenBoot: p.provenBoot,
		}
	}
	// Within a run Unproven is never regained and Proven is never lost, whatever order envelopes arrive in.
	if p.standing != wire.Proven && envelope.Standing != wire.Unproven {
		p.standing = envelope.Standing
	}
	n.keepStamp(p, envelope)
	if p.standing == wire.Proven && p.provenBoot != p.boot {
		p.provenBoot, p.provenAt = p.boot, n.now
	}
	n.noteSilence(p)
	p.heardAt, p.namedWhenHeard = n.now, n.namedRun(p.id)
	return p
}

func (n *Node) receivePulse(from *peer, pulse *wire.Pulse, knowsThisRun bool) {
	for _, sighting := range pulse.Sightings {
		n.recordSighting(sighting)
	}
	n.tree.HearReplica(from.id, pulse.Zone, pulse.Relays)
	n.RecordEvidence(&pulse.Outline)
	if pulse.KeyGeneration == n.config.KeyGeneration {
		n.RecordEvidence(&pulse.Evidence)
		n.learnProofKey(pulse.ProofKey)
	} else {
		n.reportOtherGeneration(from.id, pulse.KeyGeneration)
	}
	if pulse.SentAt < from.pulse.SentAt {
		return // It was overtaken, and its news is old.
	}
	if knowsThisRun {
		from.link.CountPulse(pulse.Number, health.Packets{Total: pulse.Packets, Lost: pulse.Lost})
	}
	if knowsThisRun && pulse.Echo != 0 {
		from.pulseSentAfter = time.Duration(pulse.Echo)
		from.link.Pulse(n.now, &n.timers, time.Duration(pulse.Echo), time.Duration(pulse.EchoHeld))
	}
	if from.knewThisRun {
		n.noteLapse(from, pulse, knowsThisRun)
	}
	from.knewThisRun = from.knewThisRun || knowsThisRun
	from.pulse, from.pulsed, from.pulsedAt = *pulse, true, n.now
	if knowsThisRun || !from.knewThisRun || from.silentSince == 0 { // Otherwise it echoes the clock of an earlier run.
		from.advanceEcho(pulse)
	}
	if pulse.Leads {
		n.noteLeading(from, &pulse.Outline)
	}
	if knowsThisRun && pulse.HearsYou {
		from.owedPulse = from.owedPulse || !n.inTouch(from)
		if from.touchUntil = n.now + n.timers.ElectionTimeout; from.standing != wire.Lost {
			from.countsUntil = from.touchUntil
		}
	}
}

func (n *Node) pulse() {
	// The next change of voters may be waiting to hear that this replica holds the last.
	due := n.now >= n.pulseAt || n.toldWhole < n.log.membershipEnd && n.whole() >= n.log.membershipEnd
	if due {
		n.pulseAt = n.now + n.timers.Pulse
		n.toldWhole = n.whole()
		n.pulsedLast = [2]wire.Mark{n.pulsedLast[1], n.log.Last()}
		n.reviseRoster()
		n.survey()
		n.noteSoleHolder()
		diagnosis{n}.revise()
	}
	n.reportRoom()
	for _, p := range n.peers {
		if due || p.owedPulse {
			p.owedPulse = false
			p.pulsesSent++
			n.notePulseSent()
			n.SendTo(p.id, p.boot, n.pulseFor(p))
		}
	}
}

func (n *Node) pulseFor(p *peer) *wire.Pulse {
	pulse := &wire.Pulse{
		Outline: n.log.outline(), Whole: n.whole(), Seats: uint64(len(n.log.seats)),
		MembershipAge: n.log.committedMembership.Age(),
		Number:        p.pulsesSent, Packets: p.link.Own().Total, Lost: p.link.Own().Lost,
		RoundTrip: uint64(n.baseline.RoundTrip), QuorumSync: uint64(n.baseline.Sync), LossRate: uint64(n.lossRate),
		SentAt: uint64(n.now), Echo: p.pulse.SentAt, EchoHeld: uint64(n.now - p.pulsedAt),
		HearsYou: n.heardWithin(p, n.timers.ElectionTimeout), Leads: n.Role() == wire.Leader,
		SyncTime: uint64(n.Conditions.SyncTime), DiskFull: n.Conditions.DiskFull, SeesRoom: n.seesRoom(),
		CacheStart: n.log.CacheStart(), StateBytes: n.Conditions.StateBytes,
		AtSnapshot: n.endsAtSnapshot(),
		Sightings:  n.Sightings(), Evidence: n.evidence, ProofKey: n.proofs.key, KeyGeneration: n.config.KeyGeneration,
	}
	pulse.SnapshotFrom, pulse.SnapshotAfter = n.snapshotAsked()
	pulse.AdmittedAt = n.admittedAt
	pulse.Room, pulse.FreeFiles = n.Conditions.Room, uint16(n.Conditions.FreeFiles)
	if pulse.Leads {
		pulse.WantedRoom = n.WantedRoom()
	}
	if n.hard.Standing == wire.Lost {
		pulse.OnceHeld = n.furthestHeld()
	}
	pulse.Served = diagnosis{n}.isServed()
	pulse.Removed = n.Removed()
	pulse.Zone, pulse.Relays = n.tree.Zone(), n.tree.ToTell(p.pulsesSent, p.standing != wire.Proven)
	if n.distrustsLeader() {
		pulse.Distrusts = n.hard.Term
	}
	return pulse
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
	return p.boot != 0 && n.now-p.heardAt < period
}

// majorityAmong reports whether this replica and the peers in touch that pass the test are as many as a majority.
// This replica's idea of the voters may be out of date, so it ignores who they are, and lets a better log lower the count.
func (n *Node) majorityAmong(test func(*peer) bool) bool {
	count, seats := 1, len(n.log.seats)
	for _, p := range n.peers {
		if n.now < p.countsUntil && test(p) {
			if count++; p.pulse.Last.Compare(n.log.Last()) > 0 {
				seats = min(seats, int(p.pulse.Seats))
			}
		}
	}
	return count >= majority(seats)
}

// MajorityInTouch reports whether messages have lately passed both ways between this replica and a majority.
func (n *Node) MajorityInTouch() bool { return n.majorityAmong(func(*peer) bool { return true }) }

func (n *Node) seesRoom() bool {
	return !n.Conditions.DiskFull && n.majorityAmong(func(p *peer) bool {
		return !p.pulse.DiskFull && n.log.Membership().IsVoter(p.id)
	})
}

// OutOfRoom reports whether full disks stand between this replica and a majority.
func (n *Node) OutOfRoom() bool {
	someFull := n.Conditions.DiskFull ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return n.inTouch(p) && p.pulse.DiskFull })
	return someFull && !n.seesRoom()
}
