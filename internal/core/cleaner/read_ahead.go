package cleaner

import (
	"maps"
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A distant archive gives one request far less than a log can grow by. So a collection reads several segments at once, in jobs of their
// own, and each in archiveLanes requests. See journal/decisions/removal/the-cleaner-is-a-pipeline.md.
const archiveLanes, leastSegmentsAhead, mostSegmentsAhead = 20, 4, 16

// readAhead is the archived segments that a collection is about to need. It is only a hint: a step that lacks one meets the error for itself.
type readAhead struct {
	segments []*aheadSegment // Consecutive.
}

type aheadSegment struct {
	number wire.Segment
	isRead bool
	memo
}

// reach moves on to a segment, and begins the reads that follow it, up to another. It reports whether the first has ended, and then gives
// the memo all that is at hand. Each read also walks a tree over its frames, unless that is empty.
func (a *readAhead) reach(c *Cleaner, from, last wire.Segment, tree index.Tree, into *memo) bool {
	if len(a.segments) > 0 && from < a.segments[0].number {
		a.segments = nil
	}
	a.segments = slices.DeleteFunc(a.segments, func(s *aheadSegment) bool { return s.number < from })
	until := min(last+1, c.Disk.NewReader().First, c.State.Archived)
	wanted := min(max(leastSegmentsAhead*archiveLanes*c.config.stepBytes()/c.config.SegmentBytes, leastSegmentsAhead), mostSegmentsAhead)
	for next := from + wire.Segment(len(a.segments)); next < until && len(a.segments) < wanted; next++ {
		a.begin(c, &aheadSegment{number: next, memo: memo{blocks: maps.Clone(into.blocks)}}, tree)
	}
	into.held = nil
	for _, s := range a.segments {
		if !s.isRead {
			break
		}
		into.held = append(into.held, s.held...)
		into.learn(&s.memo)
	}
	return len(a.segments) == 0 || a.segments[0].isRead
}

func (a *readAhead) begin(c *Cleaner, s *aheadSegment, tree index.Tree) {
	a.segments = append(a.segments, s)
	stepBytes, moved := c.config.stepBytes(), c.State.Deleted.Start()
	c.read(func(reader *store.Reader) error {
		frames, _ := readFrames(reader, reader.GivenUp.Skip(s.number.Start()), stepBytes)
		if len(frames) == 0 || frames[0].Start().Segment() != s.number {
			return nil
		}
		s.Reader, s.held = reader, [][]wire.Frame{frames}
		first, end := frames[0].FirstIndex(), frames[len(frames)-1].EndIndex()
		_ = tree.Walk(index.Walk{
			Source: &s.memo, Floor: moved, Gone: func() error { return nil },
			Wanted: func(place index.Place) bool { return place.Index > first },
			Visit:  func(frame index.Pointer) bool { return frame.End.Index < end },
		})
		return nil
	}, func(error) { s.isRead = true })
}

// readFrames reads about so many bytes of one segment from a position on, or from the archive, that much in each lane. It stops at
// what was given up.
func readFrames(reader *store.Reader, from wire.Position, bytes int) ([]wire.Frame, error) {
	if devices := reader.Devices; from.Segment() < reader.First && devices.Archive != nil && devices.Together != nil {
		reader.Devices.Archive, bytes = laned{devices.Archive, devices.Together, bytes}, archiveLanes*bytes
		defer func() { reader.Devices = devices }()
	}
	frames, err := store.Scanner{Reader: reader, ChunkBytes: bytes}.Frames(from)
	if leftover := slices.IndexFunc(frames, func(f wire.Frame) bool { return isGivenUp(reader, f.Start()) }); leftover > 0 {
		frames = frames[:leftover]
	}
	return frames, err
}

// laned is an archive whose long reads are made in parts.
type laned struct {
	store.Archive
	together  func(count int, task func(int))
	laneBytes int
}

func (a laned) Get(name string, offset int64, length int) ([]byte, error) {
	lanes := (length-1)/a.laneBytes + 1
	if lanes <= 1 || lanes > 2*archiveLanes { // A longer one stands for the whole object, whatever its size.
		return a.Archive.Get(name, offset, length)
	}
	parts, errs := make([][]byte, lanes), make([]error, lanes)
	a.together(lanes, func(i int) {
		parts[i], errs[i] = a.Archive.Get(name, offset+int64(i*a.laneBytes), min(a.laneBytes, length-i*a.laneBytes))
	})
	for i, part := range parts {
		if errs[i] != nil || len(part) < a.laneBytes {
			return slices.Concat(parts[:i+1]...), errs[i]
		}
	}
	return slices.Concat(parts...), nil
}
