// Package upkeep is the background work that keeps a replica's copy of the log whole and of bounded size.
//
//   - checkpoint.go saves the state now and then, so that a restart replays little, and lets old segments go.
//   - snapshot.go sends the state to a node that is far behind, and install.go puts it in place there. The follower
//     then acknowledges the live tail at once, with a gap behind it. news.go reads a snapshot only to learn what a full disk may drop.
//   - fill.go fills in whatever is missing, from the replica's own disk, its peers or the archive. A gap, a damaged
//     frame and a copied directory are all just missing ranges. hiring.go decides their order and pace.
//   - loss.go tells the operator what no source has, and stops waiting for what the operator gives up.
//   - scrub.go reads the disk to find damage before a reader does, and disk_check.go before and after a replica is removed.
//   - archive.go copies sealed segments to the archive, and has the log record that they are there. orders.go shares that out.
//     identity.go has the log say which archive that is, and drop.go checks a segment there before a disk gives it up.
//     users_note.go puts each change of users there at once.
//     sealing.go ends a quiet log's segments by age, and reach.go says how far a restore would get. Package scrub reads the archive back from then on.
//   - deletion.go gives up old segments that have no archive, as far as every voter's settings allow.
//     measure.go finds out for it the sizes that an earlier release did not record. expiry.go does the like for the archive.
//     erasure.go sees that erased bytes have left every disk and the archive, after a collection. blanking.go, blanking_leader.go
//     and blanking_search.go destroy them where they lie instead.
//
// None of it decides what is committed. It moves only committed frames, each checked against the log's history, so
// any of it can be interrupted or repeated at any point.
package upkeep

import (
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/storage/scrub"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
)

// Config is upkeep's sizes, times and policy.
type Config struct {
	Cluster     wire.ClusterID
	Node        wire.NodeID
	HasArchive  bool
	RetainBytes int64
	DeleteOld   bool
	// ArchiveBytes and ArchiveAge are what the archive keeps, or both 0 for everything. See expiry.go.
	ArchiveBytes int64
	ArchiveAge   time.Duration
	FillRate     int64 // Bytes a second, or 0 to follow the load. See hiring.go.
	// StrictRecovery waits for every voter's word on a frame that is in doubt. See doubt.go.
	StrictRecovery bool

	SegmentBytes    int
	FileBytes       int // What a segment's file is allocated at.
	CacheBytes      int
	StateQuota      int // The size that the state of all users may reach, or 0 for any.
	CheckpointBytes int
	ChunkBytes      int
	ServedFetches   int
	UploadBytes     int

	Retry      time.Duration // How long to wait for a peer before asking again.
	Checkpoint time.Duration
	ScrubPause time.Duration
	SealAfter  time.Duration
	PurgeWait  time.Duration

	ForebearWait time.Duration // See sparedBefore.
	LateUpload   time.Duration
}

// dropsSegments reports whether a full disk could free itself. A gateway has no log to drop.
func (c *Config) dropsSegments() bool { return c.RetainBytes != 0 && !c.Node.IsGateway() }

// Parts are the other parts of the replica.
type Parts struct {
	Node   *raft.Node
	Store  *store.Store
	State  *state.State
	Jobs   *store.Jobs
	Board  *notice.Board
	Random *rand.Rand
	Ages   Ages
	Rows   *coldrows.Keeper
	Gauge  *strain.Gauge
	// Leapt is called when a snapshot has replaced the content of State.
	Leapt func()
}

// Upkeep is one replica's background work.
type Upkeep struct {
	shared
	// UnsentBytes is the size of the frames that have left the cache, and that links to slow peers still hold.
	UnsentBytes int

	checkpoints checkpoints
	sender      snapshotSender
	receiving   *receiving
	news        news
	repairer    repairer
	scrubbing   sweep
	checking    diskCheck
	scrubber    *scrub.Scrubber
	archiving   archiving
	changes     changes
	hastes      [3]haste
	noting      noting
	shrinker    shrinker
	rehashing   rehashing
	adopting    adopting
	adoption    adoption
	consenting  consenting
	deletion    deletion
	measuring   measuring
	expiry      expiry
	erasing     erasing
	enrolment   enrolment
	dropper     dropper
	aging       aging
	toldInTerm  wire.Term // Of adoption and deletion.

	blanking       blanking
	blankingLeader blankingLeader
}

// New makes the upkeep of a replica, which has found files for these segments.
func New(config Config, parts Parts, found []wire.Segment) *Upkeep {
	u := assemble(config, parts)
	u.dropper.unexamined, u.blanking.hadGap = found, u.HasGap()
	u.checkpoints.removals = len(parts.State.Membership.Removed) // The state is still the checkpoint's.
	u.dropper.checkedFrom = parts.Store.Manifest().First
	if config.HasArchive {
		u.changes.noteUnseen(parts.State.LogID.End, 0)
	}
	u.scrubber = scrub.New(scrub.Config{
		Self: config.Node, HasArchive: config.HasArchive, SegmentBytes: config.SegmentBytes, ChunkBytes: config.ChunkBytes,
		Retry: config.Retry, Pause: config.ScrubPause,
	}, scrub.Parts{
		Node: parts.Node, State: parts.State, Jobs: parts.Jobs, Board: parts.Board, Random: parts.Random,
		UploadRows: func() func(store.Devices) error { return parts.Rows.UploadBefore(parts.State.Archived, true) },
		Tell:       u.tell, NewReader: u.archiveReader, Fetched: u.keepHashObjects,
	})
	return u
}

func assemble(config Config, parts Parts) *Upkeep {
	u := &Upkeep{shared: shared{config: config, Parts: parts}}
	u.sender = snapshotSender{shared: &u.shared}
	u.repairer = repairer{shared: &u.shared, owner: u}
	u.dropper = dropper{shared: &u.shared, owner: u}
	return u
}

// SetTime tells upkeep the time.
func (u *Upkeep) SetTime(now time.Duration) {
	u.now = now
	u.scrubber.SetTime(now)
}

// Applied notes that the state has applied a frame.
func (u *Upkeep) Applied(frame wire.Frame) {
	if u.config.HasArchive {
		u.changes.note(frame, u.now, u.Node.Conditions.Wall)
		u.changes.forget(u.nextToArchive())
		u.noteRemovals()
	}
}

// Receive handles the bodies that are upkeep's, and ignores others.
func (u *Upkeep) Receive(envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.SnapshotChunk:
		u.receiveChunk(envelope, body)
	case *wire.SnapshotAck:
		u.sender.receiveChunkAck(envelope.From, body)
	case *wire.Fetch:
		u.repairer.receiveFetch(envelope.From, body)
	case *wire.Fetched:
		u.repairer.receiveFetched(envelope.From, body)
	case *wire.ArchiveOrder:
		u.blankingLeader.mend(u, body.Segment)
		u.receiveOrder(envelope.From, body.Segment)
	case *wire.ArchiveReport:
		u.receiveReport(envelope.From, body)
		u.rehashing.receiveReport(envelope.From, body)
	case *wire.Rehash:
		u.receiveRehash(envelope.From, body)
	case *wire.Kept, *wire.ScrubOrder, *wire.ScrubReport:
		u.scrubber.Receive(envelope.From, body)
	case *wire.RelaysSeen:
		u.enrolment.receive(envelope.From, body.Relays)
	case *wire.Wiped:
		u.erasing.receive(u, envelope.From, body.Count)
	case *wire.Blanked:
		u.blankingLeader.receive(u, envelope.From, body.Count)
	case *wire.ArchiveSeen:
		u.receiveSeen(envelope.From, body.ID)
	case *wire.ArchiveChecked:
		u.dropper.receiveChecked(envelope.From, body.Segment)
	case *wire.ArchiveTerms:
		u.receiveTerms(envelope.From, *body)
	case *wire.Consent:
		u.receiveConsent(envelope.From, *body)
	}
}

// tell sends a body to a replica, which may be this one.
func (u *Upkeep) tell(to wire.NodeID, body wire.Body) {
	if to == u.config.Node {
		u.Receive(&wire.Envelope{From: to, Body: body})
	} else {
		u.Node.Send(to, body)
	}
}

// Advance does what is due. The state must have applied everything that is committed.
func (u *Upkeep) Advance() {
	u.askForNews()
	u.install()
	u.checkpoint()
	u.reserveCheckpoint()
	u.checkpoints.shrink(u)
	u.dropper.dropOld()
	u.saveHints()
	u.sender.sendSnapshots()
	u.repairer.fill()
	u.scrub()
	u.checking.advance(u)
	u.scrubber.Advance(wire.Kept{Oldest: u.Store.Manifest().First, CheckedFrom: u.dropper.checkedFrom}, u.checking.passed)
	if u.config.SealAfter > 0 || u.State.Cleaning.Erasures.Cut > 0 { // The cleaner seals short segments too.
		u.shrinker.advance(&u.Parts, u.fillable().Segment(), u.config.SegmentBytes, u.now)
	}
	u.noting.advance(u)
	u.orderUploads()
	u.hashEarlier()
	u.lookForMarker()
	u.offerConsent()
	u.offerTerms()
	u.purgeArchive()
	u.erasing.advance(u)
	u.blanking.advance(u)
	u.blankingLeader.advance(u)
	u.reportRelayDisk()
	u.enrolment.advance(u)
	u.measure()
	u.evict()
}

// IsFilling reports whether there is a gap, and no part of it has been looked for in vain.
func (u *Upkeep) IsFilling() bool {
	return u.HasGap() && !slices.ContainsFunc(u.repairer.fillers, func(w *filler) bool { return w.stuck })
}

// CacheStretch is how many times its usual size the cache may have, while its frames are young or a node needs them.
const CacheStretch = 3

// aging tells young frames from old. Those before old have been settled for between one and two periods.
type aging struct {
	old, young   wire.Position
	periodEndsAt time.Duration
}

// evict trims the cache. Frames are kept longer for a follower that is still working through them, or whose snapshot is
// on its way. Otherwise one that has just joined would find itself behind again, and need another. Young frames are kept
// too, for the readers and relays that come here when their own node fails.
func (u *Upkeep) evict() {
	const period = time.Second
	if u.now >= u.aging.periodEndsAt {
		u.aging = aging{old: u.aging.young, young: u.settled(), periodEndsAt: u.now + period}
	}
	needed := min(u.Node.Needed(), u.settled())
	for oldest := range u.sender.kept {
		needed = min(needed, oldest.mark.End)
	}
	log, stateBytes := u.Node.Log(), int(u.Store.Manifest().Checkpoint.Length)
	log.Evict(min(needed, u.aging.old), u.config.CacheBytes)
	// What the links hold takes the place of the stretch, but never of the usual cache, which healthy followers depend on.
	stretched := max(CacheStretch*u.config.CacheBytes-u.UnsentBytes, u.config.CacheBytes)
	log.Evict(needed, stretched)
	// A large state is slow to send, so only a node that needs them keeps more.
	log.Evict(u.settled(), stretched+u.keptForSnapshot(stateBytes))
}

// keptForSnapshot is how far the log may grow while a state of this size is sent, without leaving its receiver behind again.
// Near its quota the state itself takes much of the memory, so the frames get less. That costs promise 5 nothing: while a
// majority waits for the receiver, no frame is committed.
func (u *Upkeep) keptForSnapshot(stateBytes int) int {
	if u.config.StateQuota == 0 {
		return 4 * stateBytes
	}
	return min(4*stateBytes, 2*max(stateBytes, u.config.StateQuota))
}

// NewReader makes a reader of the committed log as it now stands, for one job.
func (u *Upkeep) NewReader() *store.Reader {
	reader := &store.Reader{
		Archive: u.archiveReader(), First: u.Store.Manifest().First, Archived: u.State.Archived, Missing: u.lacking(),
		GivenUp:   u.State.GivenUp,
		ArchiveID: u.State.ArchiveID,
	}
	for at := max(u.Store.Durable(), u.Node.Log().CacheStart()); at < u.State.LogID.End; {
		frame := u.Node.Log().FrameAt(at)
		reader.Unsynced, at = append(reader.Unsynced, frame), frame.End()
	}
	return reader
}

// Review acts on what a reader met.
func (u *Upkeep) Review(reader *store.Reader) {
	if reader.UsedArchive {
		u.Board.Trace(notice.ReadFromArchive)
	}
	u.keepHashObjects(reader.Archive.Fetched)
	for _, segment := range reader.Damaged {
		// A read of a gap fails just as a read of damage does, and the gap may have been filled while the job ran.
		whole := store.WholeSegment(segment)
		if !reader.Missing.Overlaps(whole) && !u.missing().Overlaps(whole) {
			u.reportDamage(segment.Start())
		} else {
			u.repairer.noteRefusal(segment)
		}
	}
	for _, segment := range reader.ArchiveDamaged {
		u.reportArchiveDamage(segment)
	}
}
