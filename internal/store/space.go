package store

import (
	"time"

	"tideline/internal/assert"
	"tideline/internal/notice"
	"tideline/internal/wire"
)

// spareSegments are allocated ahead of the one being written. They keep file creation off the path of an append. They
// are also the reserve: a disk is full when the next cannot be allocated, which leaves room to hold elections and to
// record that old segments may go.
const spareSegments = 2

// space is the store's care of the files ahead of the log.
type space struct {
	prepared  segments
	preparing bool
	prepareAt time.Duration
	full      bool
}

// segments is a run of segments.
type segments struct{ from, before wire.Segment }

func (s segments) holds(segment wire.Segment) bool { return s.from <= segment && segment < s.before }

// Full reports whether the disk has only its reserve left.
func (s *Store) Full() bool { return s.full }

// sparesReady reports whether the segment being written and the spare ones are all known to be allocated.
func (s *Store) sparesReady() bool {
	current := s.end.End.Segment()
	return s.prepared.holds(current) && s.prepared.holds(current+spareSegments)
}

// HasReserve reports whether a whole segment is allocated beyond the one being written. Until the store has tried, it
// cannot know whether the disk is full.
func (s *Store) HasReserve() bool { return s.prepared.holds(s.end.End.Segment() + 1) }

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
	current, run := s.end.End.Segment(), s.prepared
	if current < run.from || current > run.before {
		run = segments{current, current}
	}
	if run.before > current+spareSegments {
		s.setFull(s.full && s.retryAt != 0)
		return
	}
	if s.preparing || now < s.prepareAt {
		return
	}
	s.preparing = true
	size := s.limits.SegmentBytes
	Start(s.jobs, JobPrepare, func(devices Devices) (segments, error) {
		return segments{run.from, run.before + 1}, prepare(devices.Disk, run.before, size)
	}, func(longer segments, err error) {
		if s.preparing = false; s.Check(err) {
			s.prepared = longer
		} else {
			s.prepareAt = now + retryPause
			s.setFull(true)
		}
	})
}

// Drop queues giving up the segments before one. Their files go only once the manifest says so.
func (s *Store) Drop(before wire.Segment) {
	assert.That(before <= s.manifest.Checkpoint.Mark.End.Segment(), "recovery needs every frame after the checkpoint")
	s.board.Trace(notice.SegmentsDropped)
	s.manifest.First = before
	s.SetMissing(s.manifest.Missing)
	s.queueManifest(false)
}
