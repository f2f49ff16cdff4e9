package store

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// The first write to a block costs far more than any later one, even if its room was reserved: the file system must
// record it, and a virtual disk must find space for it. So the log writes into used files where it can. The file of a
// dropped segment becomes one of the next, and until any is dropped, an idle replica writes zeros into those to come.
//
// Old bytes do no harm there, since frames and stamps both name their positions.
const (
	// maxReused is how many segments ahead of the log a dropped file may go. Several are often dropped at once.
	maxReused = 8
	// maxFormatted bounds the writing that a new replica does on speculation.
	maxFormatted = 64
	// formatPause is how long the log must have been still before a segment is formatted.
	formatPause = 100 * time.Millisecond
	formatBytes = 1 << 20 // One write.

	blankName = "blank"
)

// reuse is the store's care of files that are dropped or not needed yet. One job at a time does it.
type reuse struct {
	busy      bool
	removed   wire.Segment // The files before this are known to be gone.
	tainted   wire.Segment // See Taint.
	formatted wire.Segment // No segment before this is worth formatting.

	// starved says that some write has found no room since files were last removed.
	starved bool

	stillAt    wire.Position
	stillSince time.Duration
}

// Formatting reports whether the store will prepare more segments if the log stays idle.
func (s *Store) Formatting() bool { return s.nextToFormat() < wire.Segment(s.limits.KeptSegments) }

// FilesAhead is how many segments are allocated or formatted, from the one that is being written.
func (s *Store) FilesAhead() int64 {
	current := s.end.mark.End.Segment()
	formatted := min(s.reuse.formatted, wire.Segment(s.limits.KeptSegments), current+maxFormatted+1)
	return int64(max(formatted, s.prepared.before, current) - current)
}

// nextToFormat leaves out the segments that prepareAhead may be making, and those that dropped files will supply.
func (s *Store) nextToFormat() wire.Segment {
	current := s.end.mark.End.Segment()
	if next := max(s.reuse.formatted, current+spareSegments+1); next <= current+maxFormatted && !s.full {
		return next
	}
	return ^wire.Segment(0)
}

func (s *Store) advanceReuse(now time.Duration) {
	r := &s.reuse
	if r.stillAt != s.end.mark.End {
		r.stillAt, r.stillSince = s.end.mark.End, now
	}
	switch {
	case r.busy:
	case r.removed < s.saved.First:
		// Whether to recycle or delete depends on whether the spare segments fit, so wait until that is known.
		if s.SparesAreReady() || s.full {
			s.removeDropped()
		}
	case s.Formatting() && now-r.stillSince >= formatPause:
		s.formatNext()
	}
}

// removeDropped goes by the directory's listing, so it also clears what a crash or a late job left behind.
func (s *Store) removeDropped() {
	first, current, wanted := s.saved.First, s.end.mark.End.Segment(), wire.Segment(maxReused)
	if s.full || s.reuse.starved {
		wanted = 0 // A recycled file would keep the room that a spare segment or a checkpoint needs.
	}
	if s.reuse.removed < s.reuse.tainted {
		wanted = 0
	}
	s.reuse.starved = false
	s.reuse.busy = true
	fileBytes := s.fileBytes()
	Start(s.jobs, JobRemove, func(devices Devices) (wire.Segment, error) {
		return first, removeBefore(devices.Disk, first, segments{current + 1, current + 1 + wanted}, fileBytes)
	}, func(removed wire.Segment, err error) {
		if s.reuse.busy = false; s.Check(err) {
			s.reuse.removed = removed
		}
	})
}

func removeBefore(disk Disk, first wire.Segment, wanted segments, fileBytes int) error {
	present, err := ListSegments(disk)
	if err != nil {
		return err
	}
	// The files that a backlog added would otherwise go round for ever, and the log would keep writing over that many more
	// blocks. See journal/measurements/the-hosts-write-cache.md.
	dropped, _ := slices.BinarySearch(present, first)
	wanted.before = min(wanted.before, wanted.from+spareSegments+1+wire.Segment(dropped))
	// If a power loss undid a file's last change of name but not its next, two segments would share it.
	err = disk.SyncDirectory()
	for i := 0; err == nil && i < len(present) && present[i] < first; i++ {
		for ; wanted.from < wanted.before; wanted.from++ {
			if _, taken := slices.BinarySearch(present, wanted.from); !taken {
				break
			}
		}
		name := SegmentName(present[i])
		if wanted.from < wanted.before && !isOversized(disk, name, fileBytes) {
			err = reuseOrRemove(disk, name, wanted.from)
			wanted.from++
		} else {
			err = disk.Remove(name)
		}
	}
	if err != nil {
		return err
	}
	return disk.Remove(blankName)
}

// isOversized reports whether a file is left over from a much larger segment size. Recycling it would waste its room.
func isOversized(disk Disk, name string, fileBytes int) bool {
	const factor = 2
	beyond, _ := disk.Read(name, factor*int64(fileBytes), 1) // If it cannot be read, the next call will say why.
	return len(beyond) > 0
}

func reuseOrRemove(disk Disk, name string, as wire.Segment) error {
	if err := disk.Reuse(name, SegmentName(as)); err != nil {
		return err
	}
	return disk.Remove(name)
}

func (s *Store) formatNext() {
	segment, size := s.nextToFormat(), wire.WholeBlocks(s.limits.SegmentBytes)
	s.reuse.busy = true
	Start(s.jobs, JobFormat, func(devices Devices) (wire.Segment, error) {
		return segment + 1, format(devices.Disk, segment, size)
	}, func(formatted wire.Segment, err error) {
		if s.reuse.busy = false; !s.Check(err) {
			formatted = ^wire.Segment(0) // It is not worth the last of the room.
		}
		s.reuse.formatted = formatted
	})
}

// format works under another name, since the log may reach the segment meanwhile.
func format(disk Disk, segment wire.Segment, size int) error {
	if _, err := disk.Identity(SegmentName(segment)); !errors.Is(err, ErrNotFound) {
		return err
	}
	// A power loss must not bring this name back for a file that has since become a segment.
	if err := disk.SyncDirectory(); err != nil {
		return err
	}
	err := disk.Allocate(blankName, int64(size))
	blank := slices.Repeat([][]byte{zeros[:]}, formatBytes/wire.BlockBytes)
	for at := 0; at < size && err == nil; at += formatBytes {
		if err = disk.Write(blankName, int64(at), blank[:min(formatBytes, size-at)/wire.BlockBytes]...); err == nil {
			err = disk.Sync(blankName)
		}
	}
	if err != nil {
		if removing := disk.Remove(blankName); removing != nil {
			return removing
		}
		return err
	}
	return reuseOrRemove(disk, blankName, segment)
}
