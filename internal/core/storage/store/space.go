package store

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// spareSegments are allocated ahead of the one being written. They keep file creation off the path of an append. They
// are also the reserve: a disk is full when the next cannot be allocated, which leaves room to hold elections and to
// record that old segments may go.
const spareSegments = wire.SpareSegments

const measureEvery = time.Second

// space is the store's care of the files ahead of the log.
type space struct {
	prepared  segments
	preparing bool
	prepareAt time.Duration
	full      bool
	lacksRoom bool // See LacksRoom.
	rationed  bool
	// wanted is how far one segment's file should reach, beyond the usual size, and widened how far one is known to.
	wanted, widened wire.Position
	// outgrown is how far a file must reach before more frames are taken, and regrown how far one was made to. See HasRoomFor.
	outgrown, regrown wire.Position
	// leadersFileBytes is how large the leader's files are, and grownTo how large the prepared ones are, if that is beyond the usual size.
	leadersFileBytes, grownTo int
	// extraBytes is how much to allocate beyond the spare segments, and extraAt when to try that again.
	extraBytes int64
	extraAt    time.Duration

	// free is what the disk had left beyond the prepared files, when it was last asked.
	free       int64
	isMeasured bool
	measureAt  time.Duration
}

// segments is a run of segments.
type segments struct{ from, before wire.Segment }

func (s segments) holds(segment wire.Segment) bool { return s.from <= segment && segment < s.before }

// Full reports whether the disk has only its reserve left.
func (s *Store) Full() bool { return s.full }

// LacksRoom says whether another file cannot have the room that it needs. The disk is full meanwhile.
func (s *Store) LacksRoom(lacks bool) { s.lacksRoom = lacks }

// Ration says whether to take on frames only for segments that are allocated, even while the disk is not known to be full.
func (s *Store) Ration(rationed bool) { s.rationed = rationed }

// Rationed reports whether a frame may be refused only because its file has yet to be allocated.
func (s *Store) Rationed() bool { return s.rationed && !s.full }

// takesOnlyAllocated is false until the verdict, since nothing is allocated before that.
func (s *Store) takesOnlyAllocated() bool { return s.full || s.rationed && !s.Provisional() }

// HasRoomFor is HasRoom for a frame that was sealed without regard to this disk. If the frame would overrun its file,
// there is no room until that has grown. Queued on a full disk, the frame would hold up the checkpoint that frees room.
func (s *Store) HasRoomFor(frame wire.Frame) bool {
	if !s.HasRoom(frame.Start()) {
		return false
	}
	end := frame.Start() + wire.Position(frame.SlotBytes())
	if !s.takesOnlyAllocated() || end.Within() <= int64(s.fileBytes()) || s.reaches(end) || isWithin(end, s.regrown) {
		return true
	}
	s.outgrown = end
	return false
}

// reaches reports whether a file has been widened up to a position, or need not be any more.
func (s *Store) reaches(to wire.Position) bool {
	return to <= s.end.mark.End || isWithin(to, s.widened)
}

func isWithin(at, fileEnd wire.Position) bool {
	return at.Segment() == fileEnd.Segment() && at <= fileEnd
}

// DropsCouldClearQueue reports whether the segments before the saved checkpoint would make room for the longest queue of frames.
// filesIn is how many whole files some segments amount to, since those that were sealed early have been shrunk.
func (s *Store) DropsCouldClearQueue(filesIn func(from, to wire.Segment) int64) bool {
	first, before := s.saved.First, s.saved.Checkpoint.LogID.End.Segment()
	held := filesIn(first, max(first, before))
	for _, gap := range s.manifest.Missing {
		if from, to := max(gap.From.Segment(), first), min(gap.To.Segment()+1, before); from < to {
			held -= filesIn(from, to)
		}
	}
	// A segment may end when half of its file is used. The spare segments and a checkpoint take some of the room too.
	needed := 2*int64(s.limits.UnsyncedBytes/s.fileBytes()+1) + spareSegments + 1
	return held >= needed
}

// WaitsForRoom reports whether the queue stands still behind a write that found no room.
func (s *Store) WaitsForRoom() bool { return s.retryAt != 0 }

// SparesAreReady reports whether the segment being written and the spare ones are all known to be allocated.
func (s *Store) SparesAreReady() bool {
	current := s.end.mark.End.Segment()
	return s.prepared.holds(current) && s.prepared.holds(current+spareSegments)
}

// HasSpareRoom reports whether the log has all the room that it needs, so that any more may go to other files.
func (s *Store) HasSpareRoom() bool { return !s.full && s.SparesAreReady() }

// HasReserve reports whether a whole segment is allocated beyond the one being written. Until the store has tried, it
// cannot know whether the disk is full.
func (s *Store) HasReserve() bool { return s.prepared.holds(s.end.mark.End.Segment() + 1) }

// Room is what the disk is known to have reserved.
func (s *Store) Room() wire.Room {
	return wire.Room{Before: s.prepared.before, Widened: s.widened, FileBytes: uint32(s.fileBytes())}
}

// Free is what the disk had left beyond Room, if it has been asked yet.
func (s *Store) Free() (bytes int64, isMeasured bool) { return s.free, s.isMeasured }

// FreeFiles is how many more segments the disk would hold beyond Room.
func (s *Store) FreeFiles() int64 { return s.free / int64(s.fileBytes()) }

// FreeFilesAfter is FreeFiles once other files have taken so many bytes. It is negative if they would not fit,
// and wire.Unmeasured just after a start.
func (s *Store) FreeFilesAfter(bytes int64) int64 {
	if !s.isMeasured {
		return wire.Unmeasured
	}
	return (s.free - bytes) / int64(s.fileBytes())
}

// MeasureAgain refreshes FreeFiles, which otherwise changes only as the log grows. It takes turns with allocations, or a file
// could be counted both as free and as reserved, or as neither.
func (s *Store) MeasureAgain(now time.Duration) {
	if s.preparing || now < s.measureAt {
		return
	}
	s.preparing, s.measureAt = true, now+measureEvery
	Start(s.jobs, JobPrepare, func(devices Devices) (int64, error) {
		return devices.Disk.Free(), nil
	}, func(free int64, _ error) {
		s.free, s.isMeasured, s.preparing = free, true, false
	})
}

// fileBytes is the size at which segments are allocated.
func (s *Store) fileBytes() int { return max(s.limits.SegmentBytes, s.grownTo) }

// MatchFiles asks for files at least as large as the leader's, or of the usual size if that is 0. The leader decides where
// segments end, so smaller files would not hold them. The disk is full for as long as it cannot.
func (s *Store) MatchFiles(leadersBytes int) {
	s.leadersFileBytes = leadersBytes
	s.grownTo = min(s.grownTo, leadersBytes)
}

// Widen asks for the file of a segment to reach a position, or for nothing if that is 0. The disk is full for as long as it cannot.
func (s *Store) Widen(to wire.Position) { s.wanted = to }

func (s *Store) setFull(full bool) {
	if full && !s.full {
		s.board.Warn(notice.DiskFilled, "the disk is full; appends are refused unless a majority has room")
	} else if s.full && !full {
		s.board.Info(notice.DiskFreed, "the disk has room again")
	}
	s.full = full
}

func prepare(disk Disk, segment wire.Segment, size int) error {
	if err := disk.Allocate(SegmentName(segment), int64(wire.WholeBlocks(size))); err != nil {
		return err
	}
	return disk.SyncDirectory()
}

func (s *Store) prepareAhead(now time.Duration) {
	current, run := s.end.mark.End.Segment(), s.prepared
	if current < run.from || current > run.before {
		run = segments{current, current}
	}
	wanted, larger := s.wanted, s.leadersFileBytes
	switch {
	case larger > s.fileBytes():
		// The spare files are then too small to count, and are allocated again.
		s.allocate(now, current, larger, func() { s.grownTo, s.prepared = larger, segments{current, current + 1} })
	case run.before <= current+spareSegments:
		s.allocate(now, run.before, s.fileBytes(), func() { s.prepared = segments{run.from, run.before + 1} })
	case !s.reaches(s.outgrown):
		to := s.outgrown
		if !s.full {
			to += wire.Position(s.fileBytes()) // So that the next frames need not wait, at a relay with smaller files than the leader's.
		}
		s.allocate(now, to.Segment(), int(to.Within()), func() { s.outgrown, s.regrown = 0, to })
	case !s.reaches(wanted):
		s.allocate(now, wanted.Segment(), int(wanted.Within()), func() { s.widened = wanted })
	default:
		if s.setFull(s.lacksRoom || s.full && s.retryAt != 0); !s.full {
			s.prepareExtra(now, run, run.before-current-spareSegments-1)
		}
	}
}

// AllocateAhead asks for room for so many bytes beyond the spare segments. A disk that cannot give it is not full for that.
func (s *Store) AllocateAhead(bytes int64) { s.extraBytes = bytes }

func (s *Store) prepareExtra(now time.Duration, run segments, extraFiles wire.Segment) {
	segmentBytes := cmp.Or(s.leadersFileBytes, s.limits.SegmentBytes)
	if int64(extraFiles)*int64(segmentBytes) < s.extraBytes && now >= s.extraAt {
		s.tryToAllocate(now, run.before, s.fileBytes(), func() { s.prepared = segments{run.from, run.before + 1} }, func() { s.extraAt = now + retryPause })
	}
}

func (s *Store) allocate(now time.Duration, segment wire.Segment, size int, done func()) {
	s.tryToAllocate(now, segment, size, done, func() {
		s.prepareAt = now + retryPause
		s.setFull(true)
	})
}

func (s *Store) tryToAllocate(now time.Duration, segment wire.Segment, size int, done, failed func()) {
	if s.preparing || now < s.prepareAt {
		return
	}
	s.preparing = true
	Start(s.jobs, JobPrepare, func(devices Devices) (int64, error) {
		err := prepare(devices.Disk, segment, size)
		return devices.Disk.Free(), err
	}, func(free int64, err error) {
		s.free, s.isMeasured = free, true
		if s.preparing = false; s.Check(err) {
			done()
		} else {
			failed()
		}
	})
}

// Drop queues giving up the segments before one. Their files go only once the manifest says so.
func (s *Store) Drop(before wire.Segment) {
	assert.That(before <= s.manifest.Checkpoint.LogID.End.Segment(), "recovery needs every frame after the checkpoint")
	s.board.Trace(notice.SegmentsDropped)
	s.manifest.First = before
	s.SetMissing(s.manifest.Missing)
	s.queueManifest(false)
}

// dropAhead lets a drop overtake frames that found no room, which would otherwise wait for ever for the room that it frees.
// A leader goes by a majority, so a follower whose disk fills first can be sent such frames before it knows that it is full.
//
// The drop goes in a copy of the manifest on disk, which promises nothing new. Those that are queued move up a generation.
func (s *Store) dropAhead() {
	first := min(s.manifest.First, s.saved.Checkpoint.LogID.End.Segment())
	manifestIsNext := len(s.changes) > 0 && s.changes[0].manifest != nil && s.changes[0].after <= s.written.bytes
	if first <= s.saved.First || manifestIsNext || s.sealing.running != nil {
		return
	}
	moveUp := func(generation *uint64) {
		if *generation > s.saved.Generation {
			*generation++
		}
	}
	drop := func(m *Manifest) {
		m.Generation++
		moveUp(&m.Cut)
		m.First = max(m.First, first)
		m.Missing = m.Missing.Without(Range{To: first.Start()})
	}
	for _, waiting := range s.changes {
		if waiting.manifest != nil {
			drop(waiting.manifest)
		}
	}
	drop(&s.manifest)
	moveUp(&s.awaited)
	ahead := s.saved
	drop(&ahead)
	s.changes = slices.Insert(s.changes, 0, change{manifest: &ahead, after: s.sealed.bytes})
}
