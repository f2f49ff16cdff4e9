package raft

import (
	"math/rand/v2"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/raft/health"
	"tideline/internal/core/relay"
	"tideline/internal/core/wire"
)

// Config is fixed for one run of a replica.
type Config struct {
	Cluster        wire.ClusterID
	ID             wire.NodeID
	Incarnation    wire.Incarnation
	Disk           wire.DiskID
	Release        wire.Release
	Seeds          []wire.NodeID
	StrictRecovery bool
	Tree           relay.Config
	LeaderZones    []string // See zones.go.

	SegmentBytes int
	// FileBytes is the room that a disk reserves for a segment.
	FileBytes   int
	WindowBytes int
	// AwaitedWindowBytes is for a follower whose catching up commits are waiting for. It has the memory for that.
	AwaitedWindowBytes int
	MessageBytes       int
	// JoinedAt is where the latest snapshot that replaced the log ends, or 0. It comes from the disk.
	JoinedAt wire.Position
	// Anchored is the last frame that an earlier run is known to have acknowledged. It does not come from the data disk.
	Anchored wire.LogID
	// AnchorIsArchived says that the archive has a copy of that. See recovery_recall.go.
	AnchorIsArchived bool
	// Legacy comes from the memory mark. See recovery_heir.go.
	Legacy Legacy
	// MayBeOld says that the disk could not have noticed a backup being copied over it, or damage to its last write.
	MayBeOld bool
	// AcknowledgedUnsealed says that an earlier run had strict recovery, so the disk could have lost its last frames unnoticed.
	AcknowledgedUnsealed bool
	// WasLoaded says that the machine has been loaded from a snapshot of its memory, which may have been an old one.
	WasLoaded bool
	// ProofKeys and Proof come from the disk too. FreshProofKey is random and secret. See recovery_witness.go.
	ProofKeys     wire.ProofKeys
	Proof         wire.CommitProof
	FreshProofKey wire.ProofKey
	KeyGeneration uint32
	// FoundingLeap is how many terms a cluster's first election skips. It is random, and below MaxFoundingLeap. See recovery_founding.go.
	FoundingLeap wire.Term
	// Sponsor, if not 0, must vote for any leader until the cluster has committed a frame. See recovery_founding.go.
	Sponsor wire.NodeID

	LoadBytes int // See health.NewMonitor.

	// Timers gives the timers for the round trip that the node has measured.
	Timers func(roundTrip time.Duration) timing.Timers
}

// Conditions are what the rest of the replica knows and the protocol must respect.
type Conditions struct {
	Drafting  bool  // A frame is about to be proposed.
	Wall      int64 // Dates frames.
	DiskFull  bool
	Room      wire.Room
	FreeFiles int64 // How many more files the disk would hold beyond Room, up to wire.ManyFiles.
	// UnclaimedFiles is as in wire.PeerStatus.
	UnclaimedFiles int64
	SyncTime       time.Duration // How long the disk is taking to write and sync.
	DiskHung       bool
	// DiskBacksUp says that frames which are not yet synced have nearly filled their memory.
	DiskBacksUp bool
	NoReserve   bool // The next segment's file is not allocated yet, so a leader seals no writes.
	Rationed    bool // The disk takes frames only for allocated files, and is not known to be full. See early.go.
	HasGap      bool // Some older log is missing or not yet verified.
	// LacksUnarchived says that the archive has no sound copy of some of that gap.
	LacksUnarchived bool
	Leaving         bool          // The replica is shutting down, so it should not lead.
	StateBytes      uint64        // The size of the latest checkpoint.
	Backlog         time.Duration // How long this node's writes are queueing.
	Readers         int           // Connections that have a read open.
	// SlowDiskBytes is the least window of a follower while a majority's syncs are slow, and otherwise 0.
	SlowDiskBytes int
}

// Node is one replica's part in the protocol. Call SetTime and Receive for what has happened, then Advance, then
// Propose if it leads, and last Emit.
//
// It holds the state of the Raft paper. Each other concern is a part with state of its own, and a pointer back to the node.
type Node struct {
	Conditions Conditions
	// EventsOfChange, while it is set, gives what must be in the frame of a change of members, or nil.
	EventsOfChange func(next *wire.Membership) *wire.Append

	config  Config
	storage Storage
	board   *notice.Board
	random  *rand.Rand
	timers  timing.Timers

	now      time.Duration
	hard     HardState
	log      *Log
	role     role
	joinedAt wire.Position // Where the latest snapshot that replaced the log ends, or 0.

	Roster    Roster
	Snapshots Snapshots
	Space     Space
	elector   elector
	reads     reads
	tree      *relay.Tree

	// These choose among the replicas that could safely lead.
	judge  judge
	turns  turns
	homing homing

	defences

	quorateSince time.Duration // When this replica last lacked a majority to elect a leader.
	stalledSince time.Duration // The same, or if that is later, when a leader last served.
	waiting      waiting

	outbox   []*wire.Envelope
	held     []*wire.Envelope // Waiting for the hard state to be durable.
	expelled *wire.Expel
	parting  *wire.Expel // See stopAsLost.
}

// role is the part of a node's state that exists only while it follows, stands or leads.
type role interface {
	// receive handles a body sent in the current term.
	receive(from *peer, envelope *wire.Envelope)
	// advance acts on the time and on what the disk has finished.
	advance()
	// emit sends what is best sent once for many events.
	emit()
}

// New makes a follower from what the disk holds. Its clock starts at zero.
func New(config Config, hard HardState, sightings []wire.Sighting, log *Log, storage Storage,
	board *notice.Board, random *rand.Rand,
) *Node {
	assert.That(hard.Standing != wire.Proven, "a replica is never Proven when it starts")
	assert.That(hard.Term >= log.Last().Term, "the term is at least that of the last frame")
	n := &Node{config: config, storage: storage, board: board, random: random, hard: hard, log: log}
	n.joinedAt, n.timers = config.JoinedAt, config.Timers(0)
	n.Roster.Node, n.Snapshots.Node, n.Space.Node, n.elector.Node, n.turns.Node = n, n, n, n, n
	n.judge = judge{Node: n, monitor: health.NewMonitor(config.LoadBytes)}
	n.defences = newDefences(n, sightings)
	config.Tree.Self.ID, config.Tree.Seeds, config.Tree.WindowBytes = config.ID, config.Seeds, config.WindowBytes
	config.Tree.Newest = config.Release.Newest
	n.tree = relay.New(config.Tree, treeHost{n}, &n.timers, board, random)
	config.Legacy.passTo(n)
	if n.becomeFollower(); config.ID.IsRelay() {
		n.role = newCopier(n)
	}
	return n
}

// SetTime tells the node how long it has been running.
func (n *Node) SetTime(now time.Duration) {
	assert.That(now >= n.now, "the steady clock does not go back")
	n.judge.noteStep(now)
	n.now = now
	n.tree.SetTime(now)
}

// Receive takes in an envelope. It reports whether the envelope was meant for this run of this replica, in which
// case the caller may act on the bodies that are not Raft's.
func (n *Node) Receive(envelope *wire.Envelope) bool {
	if envelope.To != n.config.ID || envelope.From == n.config.ID || envelope.FromIncarnation == 0 {
		return false
	}
	if n.parting != nil {
		n.memory.checkWhileParting(envelope)
		return false
	}
	if n.founding.isOther(envelope) {
		return false
	}
	if envelope.From.IsRelay() || envelope.To.IsRelay() {
		return treeHost{n}.receive(envelope)
	}
	from := n.Roster.meet(envelope)
	if from == nil || !n.screen(from, envelope) {
		return false
	}
	// Any envelope tells of its sender's standing. If a later leader made it Proven, then what it acknowledged in this
	// term while it was not would begin to count, so no leader outlasts news of a later term, however it comes.
	if _, leads := n.role.(*leader); leads && envelope.Term > n.hard.Term {
		n.enterTerm(envelope.Term, 0)
		n.becomeFollower()
	}
	if peerStatus, ok := envelope.Body.(*wire.PeerStatus); ok {
		if !peerStatus.Leads && envelope.Term > n.hard.Term {
			n.awaitSuccessor(from.id)
		}
		if !peerStatus.Leads && envelope.Term >= n.hard.Term {
			n.leaderGone(from.id)
		}
		n.memory.noteSilenceToldOf(from, envelope, peerStatus)
		n.Roster.receiveStatus(from, peerStatus, envelope.ToIncarnation == n.config.Incarnation)
		if n.Roster.inTouch(from) { // As soon as it is back, so that no later election waits.
			n.Recall.startFor(from)
		}
		return false
	}
	if envelope.ToIncarnation != n.config.Incarnation {
		return false
	}
	return !n.Recall.holds(from, envelope) && n.dispatch(from, envelope)
}

// dispatch acts on an envelope that is meant for this run. Its result is Receive's.
func (n *Node) dispatch(from *peer, envelope *wire.Envelope) bool {
	switch body := envelope.Body.(type) {
	case *wire.Expel:
		n.receiveExpel(from, envelope.Term, body)
	case *wire.VoteRequest:
		n.elector.receiveRequest(from, body)
	case *wire.Borrow:
		n.loans.lend(from, body.After)
	case *wire.Loan:
		n.loans.take(from, body)
	case *wire.Heartbeat, *wire.Replicate:
		if envelope.Term < n.hard.Term {
			n.send(from, &wire.HeartbeatReply{}) // Its term tells a deposed leader the news.
		}
		n.receiveInTerm(from, envelope)
	case *wire.VoteResponse, *wire.Ack, *wire.Reject, *wire.HeartbeatReply, *wire.TimeoutNow, *wire.ReadIndexRequest, *wire.ReadIndexResponse:
		n.receiveInTerm(from, envelope)
	case *wire.Ballast:
		n.send(from, &wire.BallastAck{SentAt: body.SentAt})
	case *wire.BallastAck:
		n.role.receive(from, envelope) // Its sender's term does not matter.
	case *wire.Forward:
		if body.Probe != 0 {
			n.receiveInTerm(from, envelope)
			return false
		}
	case *wire.Forwarded:
		if body.Probe != 0 {
			n.receiveInTerm(from, envelope)
			return false
		}
		if from.id == n.Leader() {
			n.judge.monitor.Replied(n.now)
		}
	}
	return true
}

func (n *Node) receiveInTerm(from *peer, envelope *wire.Envelope) {
	if voteResponse, ok := envelope.Body.(*wire.VoteResponse); ok && voteResponse.Trial {
		if n.elector.trial != nil {
			n.elector.trial.count(envelope, voteResponse)
		}
		if voteResponse.Granted {
			return // A replica that would vote for us has no leader, whatever its term, and a trial changes nobody's term.
		}
	}
	if n.founding.isNew() {
		return // Its first term comes from a first election, or it could not tell that it was founded too late.
	}
	if envelope.Term > n.hard.Term {
		n.enterTerm(envelope.Term, 0)
		n.becomeFollowerKeepingDeadline()
	}
	if envelope.Term == n.hard.Term {
		n.role.receive(from, envelope)
	}
}

// Advance acts on the time and on what the disk has finished.
func (n *Node) Advance() {
	if !n.advanceDefences() {
		return
	}
	n.role.advance()
	n.tree.Advance()
	n.elector.advanceTrial()
	n.Snapshots.advance()
	if !n.Roster.MajorityInTouch() {
		n.quorateSince, n.stalledSince = n.now, n.now
	}
}

// Emit returns the envelopes to send. The slice is valid until the next call to the node.
func (n *Node) Emit() []*wire.Envelope {
	if n.parting != nil {
		return nil
	}
	n.askForReads()
	n.role.emit()
	n.tree.Emit()
	if !n.config.ID.IsRelay() {
		n.Roster.sendStatuses()
	}
	if n.storage.StateSaved() {
		assert.That(len(n.held) == 0 || n.held[0].Term == n.hard.Term, "no vote is sent once its term is over")
		n.outbox = append(n.outbox, n.held...)
		n.held = nil
	}
	if l, leads := n.role.(*leader); leads {
		l.letResultsOvertake()
	}
	out := n.outbox
	n.outbox = n.outbox[:0]
	return out
}

func (n *Node) enterTerm(term wire.Term, vote wire.NodeID) {
	assert.That(term > n.hard.Term, "terms only rise")
	n.hard.Term, n.hard.Vote = term, vote
	n.held, n.elector.trial = nil, nil // They speak of a term that is over.
	n.storage.SaveState(n.hard)
	for _, p := range n.Roster.peers {
		p.preVotedAt, p.preVoteGrantedAt = 0, 0 // Or the next trial would wait for rivals that can no longer win.
	}
}

// SendTo sends a body to one run of a replica.
func (n *Node) SendTo(id wire.NodeID, incarnation wire.Incarnation, body wire.Body) {
	n.outbox = append(n.outbox, n.envelope(id, incarnation, body))
}

// Send sends a body to a replica's latest known run, if any is known.
func (n *Node) Send(id wire.NodeID, body wire.Body) {
	if to := n.Roster.find(id); to != nil {
		n.send(to, body)
	} else if incarnation := n.tree.Incarnation(id); incarnation != 0 {
		n.SendTo(id, incarnation, body)
	}
}

func (n *Node) send(to *peer, body wire.Body) {
	if to.incarnation != 0 {
		n.SendTo(to.id, to.incarnation, body)
	}
}

// sendOnceSaved holds a body back until the term and vote that it rests on are durable.
func (n *Node) sendOnceSaved(to *peer, body wire.Body) {
	if to.incarnation != 0 && len(n.held) < 4*maxPeers {
		n.held = append(n.held, n.envelope(to.id, to.incarnation, body))
	}
}

func (n *Node) envelope(to wire.NodeID, incarnation wire.Incarnation, body wire.Body) *wire.Envelope {
	standing := n.hard.Standing
	if n.disk.stillLost {
		standing = wire.Lost
	}
	envelope := &wire.Envelope{
		From: n.config.ID, FromIncarnation: n.config.Incarnation, To: to, ToIncarnation: incarnation,
		Term: n.hard.Term, Standing: standing, HeirOf: n.heirOf, Founding: n.Founding(), Body: body,
	}
	if standing != wire.Proven {
		envelope.Disk = n.config.Disk
	}
	if p := n.Roster.find(to); p != nil {
		if p.incarnation == incarnation {
			envelope.Echo = p.echo
		}
		n.memory.remind(p, envelope)
	}
	return envelope
}

// after draws a moment that lies within a range from now.
func (n *Node) after(delay timing.Range) time.Duration {
	return n.now + delay.Min + time.Duration(n.random.Int64N(int64(delay.Max-delay.Min)+1))
}

// Log is the node's log. Only the node may extend it.
func (n *Node) Log() *Log { return n.log }

// Term is the current term.
func (n *Node) Term() wire.Term { return n.hard.Term }

// Standing is how far this replica's disk is trusted.
func (n *Node) Standing() wire.Standing { return n.hard.Standing }

// Expelled is not nil once the replica must stop.
func (n *Node) Expelled() *wire.Expel { return n.expelled }

// Reverted reports whether the replica must stop because its machine was reverted together with its memory.
func (n *Node) Reverted() bool { return n.memory.isReverted }

// Role is what the node is doing.
func (n *Node) Role() wire.Role {
	switch n.role.(type) {
	case *leader:
		return wire.Leader
	case *candidate:
		return wire.Candidate
	case *copier:
		return wire.Relay
	}
	if n.elector.trial != nil && n.Leader() == 0 {
		return wire.Candidate
	}
	if !n.log.Membership().IsVoter(n.config.ID) {
		return wire.Learner
	}
	return wire.Follower
}

// Leader is the replica that leads, if this one has heard from it lately, or 0.
func (n *Node) Leader() wire.NodeID {
	switch role := n.role.(type) {
	case *leader:
		return n.config.ID
	case *copier:
		return role.uplink.Leader()
	case *follower:
		if !role.gone && n.now-role.heardAt < n.timers.ElectionTimeout {
			return role.leader
		}
	}
	return 0
}

func majority(voters int) int { return voters/2 + 1 }
