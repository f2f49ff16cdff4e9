package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tideline/internal/core/feed"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// ErrShutDown is the Halt of a replica that was asked to stop.
var ErrShutDown = errors.New("shut down")

// ErrRemoved is the Halt of a replica that is no longer a member.
var ErrRemoved = errors.New("this replica was removed from the cluster")

// ErrReplaced is the Halt of a run whose place has been taken by another process with the same ID.
var ErrReplaced = errors.New("another process has been admitted as this replica")

// ErrReverted is the Halt of a run whose machine was reverted together with its memory. The next run is rebuilt.
// A run that has been replaced can get the same evidence, so the advice covers both.
var ErrReverted = errors.New("this machine was reverted to a snapshot of its memory, or another process has been admitted as " +
	"this replica. If another machine runs as this replica, leave this one stopped. Otherwise start it again, and the others rebuild it")

// ErrLoaded is the Halt of a run whose hypervisor has loaded it from a snapshot of memory. The next run starts as after a reboot.
var ErrLoaded = errors.New("this machine was loaded from a snapshot of its memory, which counts as a reboot. Start this node again")

// ErrForked is the Halt of a replica that holds committed entries which the cluster lost in an unconfirmed resume.
var ErrForked = errors.New("this replica holds committed entries that the cluster has lost")

// ErrRivalFrames is the Halt of a replica that has other frames than the cluster under one mark, and does not know them to be committed.
var ErrRivalFrames = errors.New("this replica has other frames than the cluster in one term, and does not know that they were ever committed")

// ErrSuperseded is the Halt of a replica that has outlived its cluster, and whose entries may not be the new one's.
var ErrSuperseded = errors.New("this replica's cluster was given up for dead")

// never is a time that does not come.
const never = time.Duration(math.MaxInt64)

// Replica is one member of the cluster, or a relay. Only one thread may call it.
type Replica struct {
	parts
	run uint32 // See wire.Status.

	router    router
	feed      *feed.Feed
	ownFanout ownFanout
	edges     edges
	lender    lender
	anchor    store.Anchor

	// The parts count time from the replica's first call, which came at origin on the driver's clock.
	origin  time.Duration
	started bool

	sessions         map[Connection]*session
	rejectedSessions int
	excuses          excuses

	announced     news
	lagAnnounceAt time.Duration
	behindUntil   time.Duration
	applying      applying
	lending       lending
	succession    succession
	vetting       vetting

	effects Effects
	halt    error

	isReverted bool // By its hypervisor's word.
}

// Step takes in one event. A driver should step all the events it has at hand, and then call Flush.
func (r *Replica) Step(now Now, event Event) {
	if r.halt != nil {
		return
	}
	r.setTime(now)
	if fromPeer, isEnvelope := event.(FromPeer); !isEnvelope || r.formats.understands(fromPeer.Envelope) && r.vet(fromPeer.Envelope) {
		r.handle(event)
	}
}

func (r *Replica) handle(event Event) {
	if r.halt != nil {
		return
	}
	if onWritePath(event) {
		r.applying.pressed = true
	} else if !r.state.IsLent() || !leavesStateAlone(event) {
		r.applying.houseAt = 0
		r.catchUp()
		if r.halt != nil {
			return
		}
	}
	if r.mustDefer(event) {
		recallBefore(r, event)
		r.applying.deferred.add(event)
		return
	}
	r.edges.note(event)
	switch event := event.(type) {
	case FromPeer:
		r.fromPeer(event.Envelope)
	case FromClient:
		r.fromClient(event.Connection, event.Message)
	case FromDoor:
		r.fromDoor(event.Bundle)
	case ClientGone:
		r.endSession(event.Connection)
	case ClientClogged:
		if s := r.sessions[event.Connection]; s != nil {
			r.feed.SetClogged(s.reader, event.Clogged)
		}
	case FromFanout:
		r.lender.Reported(event.Report)
	case SegmentsSent:
		r.node.Roster.CountSegments(event.To, event.Packets)
	case PartArrived:
		r.node.PartArrived(event.From, event.Arrival)
	case PeerGone:
		r.node.PeerGone(event.Node)
	case Superseded:
		r.hearOfSuccessor(event)
	case JobDone:
		if event.Job.Kind == store.JobFind {
			r.reclaim()
		}
		event.Job.Finish()
	case Shutdown:
		if r.leaving == nil {
			r.leaving = &leaving{deadline: r.now + 4*r.config.Timing.ElectionTimeout}
		}
	}
	r.checkHalt()
}

func (r *Replica) fromPeer(envelope *wire.Envelope) {
	if slices.Contains(r.node.Removed(), envelope.From) {
		r.node.Receive(envelope) // Which only tells it to stop.
		return
	}
	if envelope.Format > r.formats.current {
		r.formats.hear(envelope)
	}
	taken := r.intercept(envelope)
	if !taken {
		r.toRaft(envelope)
	}
}

// toRaft lets Raft see every envelope first, since it knows which are meant for this run.
func (r *Replica) toRaft(envelope *wire.Envelope) {
	r.node.Conditions.HasGap, r.node.Conditions.LacksUnarchived = r.upkeep.HasGap(), r.upkeep.LacksUnarchived()
	if ack, isAck := envelope.Body.(*wire.Ack); isAck {
		r.router.writes.arrived = max(r.router.writes.arrived, ack.Arrived)
	}
	if vote, isVote := envelope.Body.(*wire.VoteResponse); isVote { // Raft may hold it back, and count it later.
		r.keeper.HearVote(envelope.From, vote)
	}
	if !r.node.Receive(envelope) {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.Forward:
		r.router.receiveForward(envelope, body)
	case *wire.Forwarded:
		r.router.proxying.Receive(r.now, proxy.Run{Node: envelope.From, Incarnation: envelope.FromIncarnation}, body.Results)
	case *wire.UsersQuery, *wire.UsersReport:
		r.users.receive(envelope)
	case *wire.Tunnel:
		r.edges.receive(r.now, envelope, body)
	default:
		r.upkeep.Receive(envelope)
		r.rows.Receive(envelope)
		r.keeper.Receive(envelope)
		r.cleaner.Receive(envelope.From, body)
	}
}

// Flush does the work that is best done once for many events, and returns all effects since the last Flush.
func (r *Replica) Flush(now Now) *Effects {
	if r.halt == nil {
		r.setTime(now)
		r.releaseHeld()
		r.resumeApplying()
	}
	if r.halt == nil {
		r.reportConditions(r.keeper.Date())
		if r.node.Source() != 0 {
			r.store.AcceptVerdict()
		}
		r.node.Tree().SetFormat(r.formats.current)
		r.expandFrames()
		r.advanceRecall()
		r.node.Advance()
		observeStrain(r)
		r.succession.hadLeader = r.succession.hadLeader || r.node.Leader() != 0
		current := applyAndDecide(r)
		r.router.advanceHandovers()
		r.announceLeader()
		r.announceRivals()
		if r.announceLag(); current {
			r.feed.Advance()
			r.edges.advance(&r.parts)
			r.keepHouse()
		}
		r.applying.pressed = false
		r.rows.Finder.Advance()
		r.users.advance()
		r.advanceLeaving()
		r.store.Widen(r.node.Space.Wanted())
		r.store.MatchFiles(r.node.Space.LeadersFileBytes())
		allocateForPieces(&r.parts)
		r.store.Taint(r.state.Cleaning.Erasures.Cut)
		r.store.Advance(r.now)
		r.diskShare.watch()
		r.checkHalt()
	}
	var toFanout *fanout.Orders
	if r.halt == nil {
		toFanout = advanceFanout(r)
	}
	changed := r.reviseDirectory()
	r.effects = Effects{ToClients: r.replies, ToFanout: toFanout, Members: changed, Spent: r.router.writes.spent, Halt: r.halt}
	r.replies, r.router.writes.spent = r.replies[:0], r.router.writes.spent[:0]
	if r.halt == nil {
		r.effects.ToPeers, r.effects.Jobs = r.emit(), r.jobs.Take()
		r.keeper.Stamp(r.effects.ToPeers)
		r.effects.ArchiveIsLate = r.upkeep.ArchiveIsLate()
		r.effects.WakeAt = r.origin + r.wakeAt()
	}
	if r.isReverted {
		r.effects.ToPeers, r.effects.ToClients, r.effects.ToFanout = nil, nil, nil
	}
	r.effects.Users, r.effects.Removals = r.users.news(), r.state.Cleaning.Stamp()
	r.effects.LatestFrame = r.node.LatestFrame()
	r.effects.Relays = r.node.Tree().ToSave()
	r.effects.Withheld, r.effects.Released = r.vetting.withheld, r.vetting.released
	r.vetting.withheld, r.vetting.released = nil, nil
	r.advanceAnchor()
	r.effects.Anchor = r.anchor
	r.effects.MemoryMark = memoryMarkOf(r)
	r.effects.Notices = r.board.Take()
	return &r.effects
}

// NoteUnsent says how many bytes of frames the driver still holds for slow peers, although they have left the log's cache.
func (r *Replica) NoteUnsent(bytes int) { r.upkeep.UnsentBytes = bytes }

// Log lets a driver see which frames the replica has committed, and which it has cached. The caller must not change it.
func (r *Replica) Log() *raft.Log { return r.node.Log() }

// State is what the replica has applied, for a checker. The caller must not change it.
func (r *Replica) State() *state.State { return r.state }

// Missing lets a driver see which older frames the disk has yet to be given. The caller must not change it.
func (r *Replica) Missing() store.Ranges { return r.store.Manifest().Missing }

// wakeAt polls every timer at half the heartbeat's interval. Only readers and the write path need finer timing.
func (r *Replica) wakeAt() time.Duration {
	hasWork := (r.lags() || r.router.writes.retryWaits) && !r.state.IsLent() || len(r.applying.deferred.events) > 0 || r.router.writes.sidings.hasReady
	if hasWork || r.node.ReadsReady() != r.router.writes.readsSeen { // A lone voter confirms reads as it emits.
		return r.now
	}
	at := min(r.node.WakeAt(r.now+r.config.Timing.Heartbeat/2), r.router.writes.sealAt, r.router.draftDueAt(),
		r.router.proxying.wakeAt, r.expander.WakeAt(), r.ownFanout.wakeAt, r.edges.wakeAt)
	if r.state.IsLent() {
		return min(at, r.lending.endsBy)
	}
	return r.cleaner.WakeAt(r.now, r.feed.WakeAt(at))
}

// TurnEnded takes the time from the first Step of a turn until the effects of its Flush were carried out. A driver whose
// turns take no time need not call it.
func (r *Replica) TurnEnded(took time.Duration) {
	r.node.TurnEnded(took)
	r.gauge.TurnEnded(took)
}

func (r *Replica) setTime(now Now) {
	if !r.started {
		r.started, r.origin = true, now.Steady
	}
	r.now = now.Steady - r.origin
	r.keeper.SetTime(r.now, now.Wall)
	r.node.SetTime(r.now)
	if r.feed.SetTime(r.now); r.edges.own != nil {
		r.edges.own.SetTime(r.now)
	}
	r.upkeep.SetTime(r.now)
	r.rows.SetTime(r.now)
	checkVMGeneration(r, now.VMGeneration)
}

func (r *Replica) reportConditions(wall int64) {
	r.router.writes.date = wall
	r.node.Conditions = raft.Conditions{
		Readers: r.feed.Readers(), Backlog: r.gauge.Backlog(),
		Wall: wall, DiskFull: r.store.Full(),
		SyncTime: r.store.SyncTime(r.now), DiskHung: r.store.Waited(r.now) > r.config.Timing.DiskTimeout,
		NoReserve: !r.store.HasReserve(), Room: r.store.Room(), FreeFiles: r.diskShare.freeFiles(), Rationed: r.store.Rationed(),
		UnclaimedFiles: min(r.store.FreeFilesAfter(r.upkeep.CheckpointGrowth()), wire.ManyFiles),
		HasGap:         r.upkeep.HasGap(), LacksUnarchived: r.upkeep.LacksUnarchived(),
		DiskBacksUp: r.store.BacksUp(), Drafting: r.router.drafter.round != nil, SlowDiskBytes: slowDiskBytes(&r.parts),
		Leaving: r.leaving != nil, StateBytes: r.store.Manifest().Checkpoint.Length,
	}
	r.store.SyncsAreSlow = r.node.Conditions.SlowDiskBytes > 0
}

func (r *Replica) checkHalt() {
	switch expelled := r.node.Expelled(); {
	case r.store.Failure() != nil:
		r.halt = r.store.Failure()
	case expelled != nil && r.node.Reverted():
		r.halt = ErrReverted
	case expelled != nil && r.isReverted && !expelled.Replaced:
		r.halt = ErrLoaded
	case expelled != nil && expelled.Removed:
		r.halt = ErrRemoved
	case expelled != nil && expelled.Replaced:
		r.halt = fmt.Errorf("%w: two machines have run as replica %d, and this one no longer counts. Keep one of them "+
			"stopped for good. To go on with this one, delete its anchor file first", ErrReplaced, r.config.Node)
	case expelled != nil && r.node.Rival() != nil:
		r.halt = explainRival(r.node.Rival(), r.node.Log().Commit())
	case expelled != nil:
		r.halt = fmt.Errorf("%w: its log is committed to %v, and the leader's differs. The others went on after a machine "+
			"among them had been rolled back or reverted. Save the entries that you need with `tideline inspect`, then empty this "+
			"directory to rejoin", ErrForked, r.node.Log().Commit())
	}
}

func explainRival(rival *raft.Rival, commit wire.LogID) error {
	committed := "All that it knows to be committed is in the cluster's log"
	if !rival.CommitAgrees {
		committed = "What it knows to be committed could not be compared, and the cluster may have lost some of that"
	}
	return fmt.Errorf("%w: its log is committed to %v, and differs at %v, as when a leader was reverted with its memory. %s. "+
		"See 'A replica with other frames' in the runbook before you append anything again, or empty this directory",
		ErrRivalFrames, commit, rival.LogID, committed)
}

// leaving is the course of a shutdown.
type leaving struct {
	deadline     time.Duration
	lastManifest uint64 // The generation that it waits for, or 0 until that is queued.
}

// advanceLeaving waits for a successor and for the results of the writes in flight, and then for the disk.
func (r *Replica) advanceLeaving() {
	if r.leaving == nil {
		return
	}
	mayStop := len(r.node.Roster.InTouch()) == 0 || r.node.Role() != wire.Leader
	switch l := r.leaving; {
	case l.lastManifest != 0:
		if r.store.Saved().Generation >= l.lastManifest || r.store.Provisional() {
			r.halt = ErrShutDown
		}
	case r.now >= l.deadline || mayStop && r.router.writes.idle() && r.router.drafter.round == nil && r.router.proxying.Idle():
		r.upkeep.SaveHints()
		l.lastManifest = r.store.Manifest().Generation
	}
}

// Status describes the replica.
func (r *Replica) Status() *wire.Status {
	r.reclaim()
	status := new(wire.Status)
	r.Describe(status)
	return status
}

// Describe is Status, for a driver that asks after every Flush and has memory to put it in.
// While the state is lent it counts no streams or clients.
func (r *Replica) Describe(status *wire.Status) {
	streams, clients := r.state.Counts()
	*status = wire.Status{
		Cluster: r.config.Cluster, Founding: r.node.Founding(), Node: r.config.Node, Role: r.node.Role(), Standing: r.node.Standing(),
		Term: r.node.Term(), Leader: r.node.Leader(), Members: r.node.Members(),
		Relays: r.node.Tree().Neighbours(), Population: r.population, Zone: r.config.Zone, Run: r.run,
		Entries: r.state.Entries(), Commit: r.node.Log().Commit().End, Durable: r.store.Durable(), SavedCommit: r.store.Saved().Commit,
		Streams: uint64(streams), Clients: uint64(clients),
		MissingBytes: r.upkeep.MissingBytes(), FirstLocal: r.store.Manifest().First, Archived: r.state.Archived,
		Unfound: r.upkeep.Unfound(), Archive: r.upkeep.ArchiveStatus(), Erasures: upkeep.ErasureStatus(r.upkeep),
		ErasureNumbers: r.state.ErasureNumbers, RelayDisks: r.node.Tree().Disks(), DiskCheck: upkeep.DiskCheck(r.upkeep),
		RelayRoll: r.state.RelayRoll, Release: r.config.Release, Format: r.formats.current,
		DiskFull: r.store.Full(), DiskRationed: r.diskShare.isRationed(), Formatting: r.store.Formatting(), Unconfirmed: r.state.Unconfirmed,
		Room:               r.diskShare.outlook.Room(),
		AnchorSharesDevice: r.config.AnchorSharesDevice,
		NoMemoryMark:       r.config.MemoryMark == nil && !r.config.Node.IsRelay(),
	}
	status.Releases, status.Removal = r.state.Releases, removalStatus(&r.parts)
	status.Wait, status.Absent = r.node.Wait()
	status.Wait.OneDevice = r.config.OneDevice && status.Wait.Cause.Resumable()
	if uplink := r.node.Tree().Uplink(); uplink != nil {
		status.Source, status.Depth, status.Lag = uplink.Source(), uint64(uplink.Depth()), uplink.Lag()
		status.LagIsUnknown = !uplink.KnowsLag() || r.upkeep.LacksUnarchived()
		status.Held = r.node.Tree().OwnDisk().Held
	}
}
