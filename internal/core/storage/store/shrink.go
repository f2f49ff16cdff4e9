package store

import (
	"errors"

	"tideline/internal/core/wire"
)

// ShrinkSealed frees the room behind a sealed, committed segment's last frame. Every replica does so at about the same time,
// so the size is taken only from that frame itself. A file that cannot be read up to there is left as it is.
func ShrinkSealed(disk Disk, history wire.History, segment wire.Segment, expectedBytes int64) error {
	name, size := SegmentName(segment), int64(0)
	if beyond, err := disk.Read(name, expectedBytes, 1); len(beyond) == 0 && err == nil {
		return nil
	}
	for rest := WholeSegment(segment); rest.From < rest.To; {
		frames, _ := OnDisk(disk).Frames(history, rest, int(min(expectedBytes, surveyBytes)))
		if len(frames) == 0 {
			return nil
		}
		last := frames[len(frames)-1]
		rest.From, size = last.End(), last.Start().Within()+int64(last.SlotBytes())
	}
	return ShrinkTo(disk, segment, size)
}

// ShrinkTo is ShrinkSealed for a caller that has the segment's last frame in hand.
func ShrinkTo(disk Disk, segment wire.Segment, size int64) error {
	name := SegmentName(segment)
	if err := disk.Shrink(name, size); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}
