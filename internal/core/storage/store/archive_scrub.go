package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// FindDamage reads all of a segment's frames that were not given up, and returns the first bad stretch that it meets, or zero.
// It begins at a given frame and wraps around, so that damage which is still there costs little to find again.
// A stretch of one byte says that the object needs mending, and that no frame is lost.
func (r *ArchiveReader) FindDamage(archive Archive, from wire.Position, givenUp wire.Spans, chunkBytes int) (wire.Span, error) {
	whole := WholeSegment(from.Segment())
	if givenUp.Skip(whole.From) >= whole.To {
		return wire.Span{}, nil
	}
	search, lost, err := r.ForSearch(archive, from.Segment())
	if err != nil {
		return wire.Span{}, err
	}
	for _, part := range []Range{{from, whole.To}, {whole.From, from}} {
		for at := givenUp.Skip(part.From); at < part.To; at = givenUp.Skip(at) {
			frames, err := search.Medium(archive).Frames(r.History, Range{at, part.To}, chunkBytes)
			switch {
			case len(frames) > 0:
				at = frames[len(frames)-1].End()
			case errors.Is(err, ErrDamaged):
				next, err := search.NextFrame(archive, Range{at, whole.To})
				return wire.Span{From: at, To: next}, err
			default:
				return wire.Span{}, err
			}
		}
	}
	err = archive.Sync(ArchiveName(r.History, from.Segment()))
	if lost != nil || errors.Is(err, ErrDamaged) { // It reads well, but cannot be checked, or only another upload can make it durable.
		return wire.Span{From: whole.From, To: whole.From + 1}, nil
	}
	return wire.Span{}, err
}

// CheckState returns ErrDamaged, and what the archive has under the state's name, unless that and any second copy match the hash.
func CheckState(archive Archive, name string, hash wire.Hash) (found []byte, err error) {
	found, err = readObject(archive, name, 0, math.MaxInt)
	if err != nil {
		return nil, err
	}
	if wire.HashOf(found) != hash {
		return found, fmt.Errorf("%w: %s does not match the hash in the log", ErrDamaged, name)
	}
	second, err := readObject(archive, StateCopyName(name, hash), 0, math.MaxInt)
	if err == nil && len(second) > 0 && wire.HashOf(second) != hash {
		err = fmt.Errorf("%w: the second copy of %s does not match its hash", ErrDamaged, name)
	}
	return nil, err
}

// PutState uploads the state alone, and returns what the log should record.
func (u Upload) PutState(devices Devices) (wire.ArchivedState, error) {
	record := wire.ArchivedState{End: u.StateEnd, Hash: wire.HashOf(u.State)}
	stages, err := u.stateStages(devices, record.Hash)
	if err != nil {
		return record, err
	}
	return record, putAll(devices.fenced(u.History), u.ChunkBytes, stages...)
}

// ErrNoCopy reports a frame that is whole neither on a disk nor in the archive.
var ErrNoCopy = errors.New("neither this disk nor the archive has a good copy")

// MendFrom replaces an object from a stopped replica's disk, if it is damaged and has not been purged. One that has no hash counts as
// damaged if any byte differs from the disk's: the cluster may have a hash, which covers more than the frames' CRCs do.
func (r *ArchiveReader) MendFrom(devices Devices, holdings Holdings, segment wire.Segment, givenUp wire.Spans, chunkBytes int) (wasDamaged bool, err error) {
	if err := CheckNotPurged(devices.Archive, r.History, segment); errors.Is(err, ErrPurged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	amended, _ := r.Hashes.AmendmentOf(segment)
	if allowed, err := readBlankedFence(devices.Archive, ArchiveName(r.History, segment)); err != nil || !allowed.IsZero() && allowed != amended.Actual {
		return false, err // This disk has records that were erased since.
	}
	damage, err := r.FindDamage(devices.Archive, segment.Start(), givenUp, chunkBytes)
	isGivenUp := givenUp.Overlaps(segment.Start(), (segment + 1).Start()) // The object may then have more than the disk.
	if wasDamaged = damage != (wire.Span{}); err != nil || !wasDamaged && (r.Hashes.Covers(segment) || isGivenUp) {
		return false, err
	}
	content, err := r.pieceTogether(devices, holdings, segment, givenUp, chunkBytes)
	if err != nil {
		return wasDamaged, err
	}
	if !wasDamaged {
		if err := (object{ArchiveName(r.History, segment), content}).compare(devices, chunkBytes); !errors.Is(err, ErrDamaged) {
			return false, err
		}
	}
	return true, r.replace(devices, segment, content, chunkBytes)
}

// pieceTogether makes a segment's object from a disk's frames, and what is left of it in the archive.
func (r *ArchiveReader) pieceTogether(devices Devices, holdings Holdings, segment wire.Segment, givenUp wire.Spans, chunkBytes int) (Parts, error) {
	var frames []wire.Frame
	rest := WholeSegment(segment)
	for rest.From = givenUp.Skip(rest.From); rest.From < rest.To; rest.From = givenUp.Skip(rest.From) {
		more, _, err := holdings.Frames(devices.Disk, rest, chunkBytes)
		if len(more) == 0 {
			more, err = UnverifiedArchive(devices.Archive, r.History).Frames(r.History, rest, chunkBytes)
		}
		if len(more) == 0 && errors.Is(err, ErrDamaged) {
			return nil, fmt.Errorf("%w of the frame at %v", ErrNoCopy, rest.From)
		} else if len(more) == 0 {
			return nil, err
		}
		for ; len(more) > 0 && givenUp.Skip(rest.From) == rest.From; more = more[1:] {
			frames, rest.From = append(frames, more[0]), more[0].End()
		}
	}
	return objectOf(frames), nil
}

// replace writes only what matches the log's hash, if there is one.
func (r *ArchiveReader) replace(devices Devices, segment wire.Segment, content Parts, chunkBytes int) error {
	objects := []object{{ArchiveName(r.History, segment), content}}
	if r.Hashes.Covers(segment) {
		list := blockListOf(content)
		if hash, err := r.SegmentHash(devices.Archive, segment); err != nil {
			return err
		} else if hash != wire.HashOf(list) {
			return fmt.Errorf("%w: what they have does not match the hash in the log", ErrNoCopy)
		}
		objects = append(objects, object{listName(r.History, &r.Hashes, hashtree.Above(segment, 0), wire.HashOf(list)), Parts{list}})
	}
	return cmp.Or(putAll(devices.fenced(r.History), chunkBytes, objects), retractIfPurged(devices.Archive, r.History, segment, objects))
}
