package store

import (
	"errors"

	"tideline/internal/wire"
)

// CutShort reports whether the disk may hold synced frames beyond Last. A replica that has started since it was damaged
// has ended its log at the damage, and only its standing still tells of that.
func (s *Survey) CutShort() bool { return s.Damage != nil || s.Manifest.Hard.Standing == wire.Lost }

// Scan is Medium.Scan over the frames that bear the directory's seal. Unless the log is cut short it stops at Last,
// since what lies beyond was never synced or has been overruled. To stop at damage is no error.
func (s *Survey) Scan(disk Disk, within Range, maxBytes int, accept func(wire.Frame) bool) (wire.Position, error) {
	if !s.CutShort() {
		within.To = min(within.To, s.Last.End)
	}
	if within.From >= within.To {
		return within.From, nil
	}
	reached, err := OnDisk(disk).Scan(within, maxBytes, func(frame wire.Frame, slot []byte) bool {
		return s.Manifest.Key.sealed(slot, frame) && accept(frame)
	})
	if errors.Is(err, ErrDamaged) {
		err = nil
	}
	return reached, err
}

// Remains visits the whole frames that lie beyond both Last and a position, whatever damage lies between them.
func (s *Survey) Remains(disk Disk, from wire.Position, visit func(wire.Frame)) error {
	if !s.CutShort() {
		return nil
	}
	present, err := ListSegments(disk)
	accept := func(frame wire.Frame) bool {
		if frame.Cluster() == s.Manifest.Cluster {
			visit(frame)
		}
		return true
	}
	for _, segment := range present {
		rest := WholeSegment(segment)
		for rest.From = max(rest.From, from, s.Last.End); rest.From < rest.To && err == nil; {
			before := rest.From
			if rest.From, err = s.Scan(disk, rest, surveyBytes, accept); err == nil && rest.From == before {
				rest.From, err = OnDisk(disk).NextSlot(rest)
			}
		}
	}
	return err
}

// NextSlot finds where a segment may go on after the first block of a range: at the next block that claims to start a
// frame of that very position. It is the range's end if there is none.
func (read Medium) NextSlot(within Range) (wire.Position, error) {
	for at := within.From + wire.BlockBytes; at < within.To; {
		data, err := read(at, surveyBytes)
		if err != nil && !errors.Is(err, ErrUnreadable) {
			return within.To, err
		}
		short := len(data) < surveyBytes
		for ; len(data) >= wire.BlockBytes && at < within.To; at, data = at+wire.BlockBytes, data[wire.BlockBytes:] {
			if header := data[wire.StampBytes:]; wire.FrameLength(header) > 0 && wire.Frame(header).Start() == at {
				return at, nil
			}
		}
		if err != nil {
			at += wire.BlockBytes
		} else if short {
			break
		}
	}
	return within.To, nil
}
