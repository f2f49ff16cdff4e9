package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// retryPause is how long to wait before trying a full disk again.
const retryPause = 100 * time.Millisecond

// Limits are the store's sizes.
type Limits struct {
	SegmentBytes  int // What a segment's file is allocated at.
	UnsyncedBytes int
	MissingRanges int // From 1 to MaxRanges.
	KeptSegments  int // The segments before this are formatted, since no dropped file will be there for them.
	// FlushSpacing is the least time between flushes, unless much is queued. It is for a disk that nobody waits for.
	FlushSpacing time.Duration
	// NeverAcknowledges spares each flush its second sync. It is for a relay, on whose copy no commit rests.
	NeverAcknowledges bool
}

// Store is the ordered queue in front of a replica's disk. It implements raft.Storage.
type Store struct {
	limits Limits
	jobs   *Jobs
	board  *notice.Board

	manifest Manifest  // As it will be once the queue has drained.
	saved    Manifest  // As it is on disk.
	latest   *Manifest // The last that was queued.
	// awaited is the generation that the latest hard state, truncation or snapshot is in.
	awaited uint64
	// newAnchorID is not 0 while the anchor that the manifest names is missing.
	newAnchorID uint64

	end      wire.Mark
	durable  wire.Position
	queue    []operation
	unsynced int

	flushing      bool
	flushingSince time.Duration
	// lastFlush is how long the latest finished flush took, and busyAt when a flush was last seen in flight.
	lastFlush, busyAt time.Duration
	timing            bool // A flush has been started, and its time not yet taken.
	// ceiling is how far the flush in flight can make the log durable. A truncation lowers it, since the frames beyond
	// are then no longer the log's, even if others take their positions.
	ceiling     wire.Position
	retryAt     time.Duration
	nextFlushAt time.Duration
	failure     error

	space
	provisional
	reuse reuse
	named naming
}

// operation is a frame to append, a manifest to write, or frames to set aside or to erase.
type operation struct {
	frame    wire.Frame
	manifest *Manifest
	aside    []wire.Frame
	erased   []wire.Frame
}

// New makes the queue for a recovered directory.
func New(recovered *Recovered, limits Limits, jobs *Jobs, board *notice.Board) *Store {
	m := recovered.Manifest
	s := &Store{limits: limits, jobs: jobs, board: board, manifest: m, saved: m, latest: &m, end: m.Floor, durable: m.Floor.End}
	s.newAnchorID = recovered.newAnchorID
	s.named = recovered.named
	if s.doubt = recovered.Unreadable; s.Provisional() {
		s.saved.Generation, s.saved.Checkpoint, s.queue = m.Generation-1, recovered.Former, []operation{{manifest: &m}}
	}
	return s
}

// SaveState queues the hard state.
func (s *Store) SaveState(hard raft.HardState) {
	s.AcceptVerdict()
	if s.newAnchorID != 0 {
		hard.Standing = s.saveWithoutAnchor(hard.Standing)
	}
	s.manifest.Hard = hard
	s.manifest.MayBeOld = s.manifest.MayBeOld && hard.Standing != wire.Proven
	s.awaited = s.queueManifest(false)
}

// Append queues a frame.
func (s *Store) Append(frame wire.Frame) {
	assert.That(frame.After() == s.end, "the store's log has no holes")
	s.end = frame.Mark()
	s.unsynced += frame.SlotBytes()
	s.queue = append(s.queue, operation{frame: frame})
}

// Truncate queues a cut. It is made durable before any later frame is written, so that no mixture of old and new
// frames can ever be recovered.
func (s *Store) Truncate(to wire.Mark) {
	assert.That(to.End >= s.manifest.Commit && to.End >= s.manifest.Checkpoint.Mark.End, "nothing committed is truncated")
	if s.flushing && s.ceiling > to.End {
		s.board.Trace(notice.TruncatedWhileWriting)
	}
	s.restartAt(to, to.End)
}

// Erase queues the destruction of frames that are about to be truncated. A cut alone leaves them on the disk, where the filling of
// a gap would take them for the log's if it had their terms there.
func (s *Store) Erase(frames []wire.Frame) {
	s.queue = append(s.queue, operation{erased: frames})
}

// Join queues the switch to a checkpoint that lies beyond the log. What follows the log's committed part is then missing,
// though up to shared it seems to be on the disk.
func (s *Store) Join(checkpoint Checkpoint, committed, shared wire.Position) {
	m := &s.manifest
	if !s.limits.NeverAcknowledges { // A relay is sent only committed frames.
		m.Doubted = m.Doubted.With(Range{max(committed, m.SureTo), checkpoint.Mark.End}).bounded(MaxDoubted)
	}
	m.Skipped = m.Skipped.With(Range{min(shared, s.durable), checkpoint.Mark.End})
	m.Skipped = m.Skipped[max(0, len(m.Skipped)-MaxSkipped):]
	m.Checkpoint, m.Commit = checkpoint, checkpoint.Mark.End
	m.JoinedAt = checkpoint.Mark.End
	m.Missing = m.Missing.With(Range{max(committed, m.First.Start()), checkpoint.Mark.End})
	s.restartAt(checkpoint.Mark, committed)
}

func (s *Store) restartAt(end wire.Mark, kept wire.Position) {
	if s.end.Compare(end) > 0 && s.end.Compare(s.manifest.CutFrom) > 0 {
		s.manifest.CutFrom = s.end
	}
	s.end, s.durable, s.ceiling = end, min(s.durable, kept), min(s.ceiling, kept)
	s.awaited = s.queueManifest(true)
}

// SetCheckpoint queues the switch to a newer checkpoint within the log.
func (s *Store) SetCheckpoint(checkpoint Checkpoint) {
	assert.That(checkpoint.Mark.End <= s.end.End, "a checkpoint lies within the log")
	s.manifest.Checkpoint = checkpoint
	s.queueManifest(false)
}

// SetMissing changes what is missing. The change is saved with the next manifest.
func (s *Store) SetMissing(missing Ranges) {
	s.manifest.Missing = missing.Without(Range{To: s.manifest.First.Start()}).bounded(s.limits.MissingRanges)
	isFilled := func(skipped Range) bool { return !s.manifest.Missing.Overlaps(skipped) }
	s.manifest.Skipped = slices.DeleteFunc(slices.Clone(s.manifest.Skipped), isFilled)
	s.manifest.Doubted = slices.DeleteFunc(slices.Clone(s.manifest.Doubted), isFilled)
}

// NoteFilled takes a range that now holds the committed frames off those that are missing or in doubt.
func (s *Store) NoteFilled(filled Range) {
	s.manifest.Doubted = s.manifest.Doubted.Without(filled).bounded(MaxDoubted)
	s.SetMissing(s.manifest.Missing.Without(filled))
}

// SaveProof queues a relay's proof, ahead of any later frame. It uses a manifest that is waiting already if there is one,
// so that a flush has only one however many proofs have come.
func (s *Store) SaveProof(proof wire.CommitProof) {
	s.manifest.Proof = proof
	isQueued := false
	for _, waiting := range s.queue {
		if waiting.manifest != nil {
			waiting.manifest.Proof = proof
			isQueued = true
		}
	}
	if !isQueued {
		s.queueManifest(false)
	}
}

// SaveHints queues a manifest with facts that no reply waits for. Like any manifest, it also raises the floor.
func (s *Store) SaveHints(commit wire.Position, sightings []wire.Sighting, evidence wire.Outline) {
	s.manifest.Commit = commit
	s.manifest.Sightings = sightings
	s.manifest.Evidence = evidence
	s.queueManifest(false)
}

// queueManifest returns the generation that will hold the manifest as it now stands.
func (s *Store) queueManifest(cuts bool) uint64 {
	if last := len(s.queue) - 1; last >= 0 && s.queue[last].manifest != nil && s.retryAt == 0 {
		s.queue = s.queue[:last] // Not yet begun, so this one can take its place.
	} else {
		s.manifest.Generation++
	}
	if s.manifest.Floor = s.end; cuts {
		s.manifest.Cut = s.manifest.Generation
	}
	queued := s.manifest
	s.latest = &queued
	s.queue = append(s.queue, operation{manifest: &queued})
	return queued.Generation
}

// StateSaved reports whether the latest hard state, truncation and snapshot are durable.
func (s *Store) StateSaved() bool { return s.saved.Generation >= s.awaited }

// Durable is how much of the log is durable.
func (s *Store) Durable() wire.Position { return s.durable }

// Skipped lists the parts of the log that snapshots have skipped, and that are still missing.
func (s *Store) Skipped() (spans []wire.Span) {
	for _, skipped := range s.manifest.Skipped {
		for _, missing := range s.manifest.Missing {
			if both := (wire.Span{From: max(skipped.From, missing.From), To: min(skipped.To, missing.To)}); both.From < both.To {
				spans = append(spans, both)
			}
		}
	}
	return spans
}

// HasRoom reports whether a frame that starts at the position should be taken on.
func (s *Store) HasRoom(at wire.Position) bool {
	// A frame before the prepared segments replaces one of the log's, whose file is there.
	hasFile := at.Segment() < s.prepared.before && s.reaches(s.outgrown)
	return s.unsynced < s.limits.UnsyncedBytes && (!s.takesOnlyAllocated() || hasFile)
}

// Manifest is the manifest with every change that has been asked for. The caller must not change it.
func (s *Store) Manifest() *Manifest { return &s.manifest }

// Saved is the manifest that is on disk. The caller must not change it.
func (s *Store) Saved() *Manifest { return &s.saved }

// Latest is the last manifest that was queued, whether or not it is on disk yet. The caller must not change it.
func (s *Store) Latest() *Manifest { return s.latest }

// ManifestWaits reports whether a manifest is queued that the disk has not begun to write.
func (s *Store) ManifestWaits() bool {
	return slices.ContainsFunc(s.queue, func(waiting operation) bool { return waiting.manifest != nil })
}

// Idle reports whether everything asked for is durable.
func (s *Store) Idle() bool { return !s.flushing && len(s.queue) == 0 }

// Waited is how long the disk has been working on its current flush.
func (s *Store) Waited(now time.Duration) time.Duration {
	if s.Idle() {
		return 0
	}
	return now - s.flushingSince
}

// SyncTime is how long a write and its sync are taking. It is 0 once the disk has been idle for a while, since an old
// measurement says nothing about the next write.
func (s *Store) SyncTime(now time.Duration) time.Duration {
	const remembered = 500 * time.Millisecond
	if s.Idle() && now-s.busyAt > remembered {
		return 0
	}
	return max(s.lastFlush, s.Waited(now))
}

// timeFlush takes the time of a flush that has just finished.
func (s *Store) timeFlush(now time.Duration) {
	if !s.timing {
		return
	}
	s.busyAt = now
	if !s.flushing {
		s.lastFlush = now - s.flushingSince
		s.timing = false
	}
}

// Failure is the error after which nothing more can be trusted to this disk, or nil.
func (s *Store) Failure() error { return s.failure }

// Check takes the outcome of any job that wrote to the disk, and reports whether it succeeded. Lack of space can be
// waited out. Any other error is final: after a failed sync the kernel may call pages clean that it never wrote.
func (s *Store) Check(err error) bool {
	if errors.Is(err, ErrNoSpace) {
		s.reuse.starved = true
	}
	if err != nil && !errors.Is(err, ErrNoSpace) && !errors.Is(err, ErrNotFound) && s.failure == nil {
		s.failure = fmt.Errorf("the disk failed, so this replica can acknowledge nothing more: %w", err)
	}
	return err == nil
}

// Advance starts the jobs that are due.
func (s *Store) Advance(now time.Duration) {
	if s.failure != nil {
		return
	}
	if s.Provisional() {
		s.awaitVerdict(now)
		return
	}
	s.timeFlush(now)
	if s.Idle() {
		s.flushingSince = now
	}
	isDue := now >= s.nextFlushAt || s.unsynced >= s.limits.UnsyncedBytes/8
	if !s.flushing && len(s.queue) > 0 && now >= s.retryAt && isDue {
		s.startFlush(now)
	}
	s.prepareAhead(now)
	s.advanceReuse(now)
}

func (s *Store) startFlush(now time.Duration) {
	// No checksum can tell damage to the last write from a write that a power cut tore. So frames count as durable only
	// once a second sync has put them below the floor, and what recovery cuts off was never acknowledged.
	if s.manifest.Floor != s.end && !s.limits.NeverAcknowledges {
		s.queueManifest(false)
	}
	if s.retryAt != 0 {
		s.dropAhead()
	}
	f := &flush{
		operations: s.queue, salt: s.manifest.Salt, key: s.manifest.Key, generation: s.saved.Generation,
		prepared: s.prepared, segmentBytes: s.fileBytes(), named: s.named,
	}
	if s.retryAt == 0 {
		s.flushingSince = now
	}
	s.queue, s.flushing, s.ceiling, s.retryAt = nil, true, s.end.End, 0
	s.timing = true
	s.nextFlushAt = now + s.limits.FlushSpacing
	Start(s.jobs, JobFlush, f.run, func(done int, err error) {
		s.flushing, s.named = false, f.named
		for _, operation := range f.operations[:done] {
			if operation.manifest != nil {
				s.saved = *operation.manifest
			} else if operation.frame != nil {
				s.unsynced -= operation.frame.SlotBytes()
			}
		}
		switch {
		case err == nil:
			s.durable = s.ceiling
		case errors.Is(err, ErrNoSpace):
			s.queue, s.retryAt = append(f.operations[done:], s.queue...), now+retryPause
			s.setFull(true)
		default:
			s.failure = fmt.Errorf("the log could not be written, so this replica can acknowledge nothing more: %w", err)
		}
	})
}
