package store

import (
	"errors"

	"tideline/internal/core/wire"
)

// CutShort reports whether the disk may hold synced frames beyond Last. A replica that has started since it was damaged
// has ended its log at the damage, and only its standing still tells of that.
func (s *Survey) CutShort() bool { return s.Damage != nil || s.Manifest.Hard.Standing == wire.Lost }

// mayGoOn reports whether committed frames may lie beyond Last. Other replicas can commit a frame that this one has yet to seal.
// Damage to it passes for a tear, and after a restart nothing is left to tell even of that.
func (s *Survey) mayGoOn() bool { return s.CutShort() || !s.Manifest.Node.IsRelay() }

// TakeUnstamped extends the log, whose last frame has this digest, over whole frames whose stamps are damaged. Recovery takes such a
// frame for a torn write, and a peer has it if it was acknowledged. A rescue may have no other copy. The link shows that it is no leftover.
func (s *Survey) TakeUnstamped(disk Disk, digest wire.Digest128) error {
	m := &s.Manifest
	if m.Node.IsRelay() || s.CutShort() || !digest.IsLinked() {
		return nil
	}
	accept := func(frame wire.Frame, slot []byte) bool {
		found, valid := parseStamp(slot, m.Salt, frame.Start())
		wasCut := valid && (found.generation < m.Cut || found.generation > m.Generation)
		if wasCut || frame.Cluster() != m.Cluster || frame.Previous() != (wire.Tip{LogID: s.Last, Digest: digest}) {
			return false
		}
		s.Frames, s.Last, s.Commit, digest = append(s.Frames, frame), frame.LogID(), max(s.Commit, frame.Commit()), frame.Digest()
		return true
	}
	for {
		_, err := OnDisk(disk).Scan(Range{s.Last.End, ^wire.Position(0)}, surveyBytes, accept)
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnreadable) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// CheckpointMark is where the manifest's checkpoint ends, even if that cannot be read.
func (s *Survey) CheckpointMark() wire.LogID { return s.checkpoint.LogID }

// Doubted is where the disk's frames are not known to be committed, so that another disk may have others under their marks.
func (s *Survey) Doubted() Ranges {
	m := s.Manifest
	if s.Damage != nil {
		m.noteDamage()
	}
	return m.Doubted.With(Range{max(s.Commit, m.SureTo), ^wire.Position(0)})
}

// Scan is Medium.Scan over the frames that bear the directory's seal, or that the replica itself would believe without it.
// Unless the log may go on it stops at Last, since what lies beyond was never synced or has been overruled. To stop at
// damage is no error.
func (s *Survey) Scan(disk Disk, within Range, maxBytes int, accept func(frame wire.Frame, sealed bool) bool) (wire.Position, error) {
	if !s.mayGoOn() {
		within.To = min(within.To, s.Last.End)
	}
	if within.From >= within.To {
		return within.From, nil
	}
	reached, err := OnDisk(disk).Scan(within, maxBytes, func(frame wire.Frame, slot []byte) bool {
		sealed := s.Manifest.Key.sealed(slot, frame)
		return (sealed || s.needsNoSeal(frame)) && accept(frame, sealed)
	})
	if errors.Is(err, ErrDamaged) {
		err = nil
	}
	return reached, err
}

// needsNoSeal reports whether the frame lies where the disk is known to hold the log, and so cannot be a leftover.
func (s *Survey) needsNoSeal(frame wire.Frame) bool {
	m := &s.Manifest
	if frame.End() > s.Last.End || frame.Start().Segment() < m.First {
		return false
	}
	return frame.Start() >= m.Checkpoint.LogID.End || !m.Missing.Overlaps(Range{frame.Start(), frame.End()})
}

// NextFrame is Holdings.NextFrame over what Scan may reach.
func (s *Survey) NextFrame(disk Disk, history wire.History, within Range) (wire.Position, error) {
	at, err := Holdings{History: history, Key: s.Manifest.Key}.NextFrame(disk, within)
	if at >= s.Last.End && !s.mayGoOn() {
		at = within.To
	}
	return at, err
}

// NextFrame finds the first whole frame after the start of a range of one segment, or else the range's end. The frame must
// bear the seal, since any block but a frame's first holds what a client chose.
func (h Holdings) NextFrame(disk Disk, within Range) (wire.Position, error) {
	read := OnDisk(disk)
	return read.nextFrame(read, within, func(frame wire.Frame, slot []byte) bool {
		return h.History.Holds(frame) && h.Key.sealed(slot, frame)
	})
}

// NextFrame is Holdings.NextFrame for the archive.
func (r *ArchiveReader) NextFrame(archive Archive, within Range) (wire.Position, error) {
	// A verified read ends at the first bad block, so it cannot do the search.
	return UnverifiedArchive(archive, r.History).nextFrame(r.Medium(archive), within, func(frame wire.Frame, _ []byte) bool {
		return r.History.Holds(frame)
	})
}

// nextFrame tries each place that NextSlot finds, by reading it from the verified medium.
func (read Medium) nextFrame(verified Medium, rest Range, accept func(wire.Frame, []byte) bool) (_ wire.Position, err error) {
	for {
		rest.From, err = read.NextSlot(rest)
		if err == nil && rest.From < rest.To {
			var frames []wire.Frame
			if frames, err = verified.collect(rest, 1, accept); len(frames) > 0 {
				return rest.From, nil
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrUnreadable) {
			return rest.To, err
		}
		if rest.From == rest.To {
			return rest.To, nil
		}
	}
}

// MayBeItsLogs is false for what an earlier cluster has left on the disk beyond the seed. That cluster's frames can be the log's
// only where the disk holds what is committed, or where a seed or a snapshot has put them in doubt.
func (s *Survey) MayBeItsLogs(frame wire.Frame) bool {
	place := Range{frame.Start(), frame.End()}
	return frame.Cluster() == s.Manifest.Cluster || s.Manifest.Doubted.Overlaps(place) || !s.Doubted().Overlaps(place)
}

// Remains visits the whole frames that lie beyond both Last and a position, whatever damage lies between them.
func (s *Survey) Remains(disk Disk, from wire.Position, visit func(wire.Frame)) error {
	if !s.mayGoOn() {
		return nil
	}
	present, err := ListSegments(disk)
	accept := func(frame wire.Frame, _ bool) bool {
		if s.MayBeItsLogs(frame) {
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

// FormerCheckpoints gives both files if the checkpoint is damaged. Each may begin with an earlier state, whose length nothing records.
func (s *Survey) FormerCheckpoints(disk Disk) (files [][]byte, _ error) {
	if s.State != nil || s.checkpoint.Length == 0 {
		return nil, nil
	}
	for _, k := range []Checkpoint{s.checkpoint, s.checkpoint.spare()} {
		var file []byte
		for isAll := false; !isAll; {
			data, err := readUpToFault(disk, k.name(), int64(len(file)), surveyBytes)
			if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
			file, isAll = append(file, data...), len(data) < surveyBytes
		}
		files = append(files, file)
	}
	return files, nil
}

// TakeCheckpoint surveys the disk again, as if its damaged checkpoint held this state.
func (s *Survey) TakeCheckpoint(disk Disk, state []byte) error {
	mended, err := takeSurvey(disk, func(Checkpoint, Disk) ([]byte, error) { return state, nil }, unknownDigest)
	if mended != nil {
		*s = *mended
	}
	return err
}
