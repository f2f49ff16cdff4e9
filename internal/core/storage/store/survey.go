package store

import (
	"errors"
	"fmt"

	"tideline/internal/core/wire"
)

// surveyBytes is how much is read at a time.
const surveyBytes = 4 << 20

// Survey is what a directory holds from its checkpoint on.
type Survey struct {
	Manifest Manifest
	State    []byte       // The checkpoint's content. Nil for the empty log.
	Frames   []wire.Frame // The whole frames after the checkpoint.
	Last     wire.LogID
	Commit   wire.Position
	// Torn says that unsynced bytes lie after the last frame.
	Torn bool
	// Damage says what was synced and can no longer be read. The other fields then describe what is left.
	Damage error
	// Copied says that the directory is a file-level copy, or that one was written over its files.
	Copied bool
	// FloorInDoubt says that a floor record is gone. So a write that passes for torn may have been acknowledged, and then damaged.
	FloorInDoubt bool

	segments        []wire.Segment // Those that have a file.
	generationFiles generationFiles
	checkpoint      Checkpoint     // The manifest's, even if it is damaged.
	baseDigest      wire.Digest128 // What the first frame must link to, or zero if that is not known.
	// formerEnd is where the log ended before damage below the floor, or zero if that cannot be told.
	formerEnd wire.LogID
	// endsInRemnant says that a part of some later write lies beyond the last whole frame: its stamp, or its header.
	endsInRemnant bool
}

// TakeSurvey reads a directory without changing it. It returns nil if there is no readable manifest.
func TakeSurvey(disk Disk) (*Survey, error) { return takeSurvey(disk, Checkpoint.Read, unknownDigest) }

// checkpointReader is Checkpoint.Read, or a rescue's stand-in for it.
type checkpointReader func(Checkpoint, Disk) ([]byte, error)

// DigestOf gives the digest of the last frame that a checkpoint's state has applied, or zero if it cannot tell.
type DigestOf func(state []byte) wire.Digest128

func unknownDigest([]byte) (unknown wire.Digest128) { return unknown }

func takeSurvey(disk Disk, read checkpointReader, digestOf DigestOf) (*Survey, error) {
	// An earlier process may have left writes in the cache alone. They must not be believed until they are durable.
	if err := errors.Join(disk.SyncDirectory(), SyncIfPresent(disk, manifestName)); err != nil {
		return nil, err
	}
	m, doubt := readManifest(disk)
	if m == nil {
		return nil, doubt
	}
	floorInDoubt, err := m.raiseFloor(disk)
	if err != nil {
		return nil, err
	}
	s, err := surveyFrom(m, disk, read, digestOf)
	if err != nil {
		return nil, err
	}
	s.FloorInDoubt = floorInDoubt
	if s.Damage != nil && s.Last.End < m.Floor.End {
		if err := s.findFormerEnd(disk); err != nil {
			return nil, err
		}
	}
	generation := m.Generation
	if doubt != nil {
		s.Damage = doubt
		generation++ // The blocks that could not be read may hold the next.
	}
	identity, err := disk.Identity(manifestName)
	if err != nil {
		return nil, err
	}
	names, err := disk.List()
	if err != nil {
		return nil, err
	}
	s.segments = segmentsAmong(names)
	s.generationFiles, err = generationFilesAmong(names, disk, m.GenerationFile)
	s.Copied = identity != m.Identity || s.generationFiles.showCopy(m, generation)
	return s, err
}

func surveyFrom(m *Manifest, disk Disk, read checkpointReader, digestOf DigestOf) (_ *Survey, err error) {
	s := &Survey{Manifest: *m, checkpoint: m.Checkpoint, Last: m.Checkpoint.LogID, Commit: m.Checkpoint.LogID.End}
	if s.State, err = read(m.Checkpoint, disk); errors.Is(err, ErrDamaged) {
		// Frames are no use without the state that they build on, though a rebuild can take them up again.
		s.Manifest.Checkpoint, s.Manifest.First = Checkpoint{}, 0
		s.Last, s.Commit, s.Damage = wire.LogID{}, 0, err
		return s, nil
	} else if err != nil {
		return nil, err
	}
	if s.State != nil {
		s.baseDigest = digestOf(s.State)
	}
	reachedFloor, err := s.readFrames(disk)
	switch {
	case err != nil:
	case reachedFloor:
		s.Commit = max(s.Commit, m.Commit)
		err = s.examineTail(disk)
	default:
		s.Damage = fmt.Errorf("%w at %v, though the log was synced to %v", ErrDamaged, s.Last.End, m.Floor.End)
	}
	// What cannot be read is never taken for a torn write, since it may be a synced one.
	if errors.Is(err, ErrUnreadable) {
		s.Damage, err = err, nil
	}
	return s, err
}

// findFormerEnd follows the frames that were written after the last seal. It finds nothing if those are damaged too.
func (s *Survey) findFormerEnd(disk Disk) error {
	tail := &Survey{Manifest: s.Manifest, Last: s.Manifest.Floor}
	_, err := tail.readFrames(disk)
	if err == nil {
		err = tail.examineTail(disk)
	}
	if tail.Damage != nil || errors.Is(err, ErrUnreadable) {
		return nil
	}
	s.formerEnd, s.endsInRemnant = tail.Last, tail.endsInRemnant
	return err
}

// takeWitness stands in for a floor record that did not land, or is gone. The anchor or the memory mark has a frame which the
// disk lacks. If the disk shows a trace of that write, it is damaged and not rolled back, and so knows how far its log went.
func (s *Survey) takeWitness(frame wire.LogID) {
	m, end := &s.Manifest, s.Last
	if s.Damage != nil {
		end = s.formerEnd
	}
	isLacked := frame.End > end.End && m.mayAnchor(frame) && frame.Compare(m.furthestHeld()) > 0
	if !isLacked || s.Damage != nil && end == (wire.LogID{}) || !s.endsInRemnant && !s.FloorInDoubt {
		return
	}
	s.formerEnd = frame
	if s.Damage == nil {
		s.Damage = fmt.Errorf("%w at %v, though the log was synced to %v", ErrDamaged, s.Last.End, frame.End)
	}
}

// SyncIfPresent syncs a file, unless it is missing.
func SyncIfPresent(disk Disk, name string) error {
	if err := disk.Sync(name); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

// readFrames follows the chain of frames from the checkpoint for as long as it holds.
func (s *Survey) readFrames(disk Disk) (reachedFloor bool, err error) {
	m := &s.Manifest
	reachedFloor = s.Last == m.Floor
	accept := func(frame wire.Frame, slot []byte) bool {
		if frame.After() != s.Last || frame.Cluster() != m.Cluster {
			return false
		}
		if len(s.Frames) == 0 && !frame.Follows(wire.Tip{LogID: s.Last, Digest: s.baseDigest}) {
			return false
		}
		if count := len(s.Frames); count > 0 && !frame.Follows(s.Frames[count-1].Tip()) {
			return false
		}
		if reachedFloor {
			if found, valid := parseStamp(slot, m.Salt, frame.Start()); !valid || found.generation < m.Cut || found.generation > m.Generation {
				return false
			}
		} else if frame.End() >= m.Floor.End && frame.LogID() != m.Floor {
			return false
		}
		s.Frames, s.Last, s.Commit = append(s.Frames, frame), frame.LogID(), max(s.Commit, frame.Commit())
		reachedFloor = reachedFloor || s.Last == m.Floor
		return true
	}
	for first := true; err == nil; first = false {
		if at := s.Last.End; first || at.Within() == 0 {
			if err := SyncIfPresent(disk, SegmentName(at.Segment())); err != nil {
				return false, err
			}
		}
		_, err = OnDisk(disk).Scan(Range{s.Last.End, ^wire.Position(0)}, surveyBytes, accept)
	}
	if errors.Is(err, ErrDamaged) && !errors.Is(err, ErrUnreadable) {
		err = nil
	}
	return reachedFloor, err
}

// examineTail looks at every block after the last frame for a stamp that proves more had been synced.
func (s *Survey) examineTail(disk Disk) error {
	m, read := &s.Manifest, OnDisk(disk)
	for at, stamped := s.Last.End, true; ; {
		data, err := read(at, surveyBytes)
		if err != nil {
			return err
		}
		for offset := 0; offset < len(data); offset += wire.BlockBytes {
			found, valid := parseStamp(data[offset:], m.Salt, at+wire.Position(offset))
			switch {
			case !valid:
				s.endsInRemnant = s.endsInRemnant || offset == 0 && beginsAfter(data, s.Last)
			case found.generation < m.Cut:
			case found.generation > m.Generation:
				s.Damage = fmt.Errorf("%w: the manifest is older than the log", ErrDamaged)
				return nil
			case found.durable > s.Last.End:
				s.Damage = fmt.Errorf("%w at %v, though the log was synced to %v", ErrDamaged, s.Last.End, found.durable)
				return nil
			default:
				s.Torn, s.endsInRemnant, stamped = true, true, true
			}
		}
		switch {
		case !stamped:
			// A segment that begins with no stamp was never reached, or its first write was lost, or it is a backup's.
			return s.examineLaterSegments(disk, at.Segment())
		case len(data) == surveyBytes:
			at += surveyBytes
		default:
			at, stamped = (at.Segment() + 1).Start(), false
		}
	}
}

// beginsAfter reports whether a block has the header of the frame that follows a mark.
func beginsAfter(block []byte, mark wire.LogID) bool {
	if len(block) < wire.BlockBytes {
		return false
	}
	header := block[wire.StampBytes:]
	return wire.FrameLength(header) > 0 && wire.Frame(header).After() == mark
}

// examineLaterSegments looks for segments that a backup lacked, and so left as they were when it was copied over the rest.
// It needs no generation file, which an older version's directory does not have.
func (s *Survey) examineLaterSegments(disk Disk, after wire.Segment) error {
	present, err := ListSegments(disk)
	if err != nil {
		return err
	}
	for _, segment := range present {
		if segment <= after {
			continue
		}
		slot, err := OnDisk(disk)(segment.Start(), wire.StampBytes)
		if err != nil && !errors.Is(err, ErrUnreadable) {
			return err
		}
		// A stamp alone shows nothing, since its write may have overtaken those before it.
		found, valid := parseStamp(slot, s.Manifest.Salt, segment.Start())
		if valid && found.generation >= s.Manifest.Cut && (found.durable > s.Last.End || found.generation > s.Manifest.Generation) {
			s.Damage = fmt.Errorf("%w at %v, though the log was synced to %v", ErrDamaged, s.Last.End, found.durable)
			return nil
		}
	}
	return nil
}
