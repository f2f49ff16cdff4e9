package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// To a replica that has not heard of an erasure, a blanked object looks damaged, and it has a copy to mend that with. So each such object
// has a fence of its own, which names the only bytes that may be stored there. It is heeded as the purge's is: see archive_fence.go.

// ErrBlanked refuses to put back a segment as it was before an erasure.
var ErrBlanked = errors.New("records have been erased from that segment since this replica last heard")

func blankedFenceName(segmentName string) string {
	return strings.TrimSuffix(segmentName, segmentSuffix) + ".blanked"
}

// readBlankedFence is zero if there is none. Rot must not stop all mending, so a damaged one is none too.
func readBlankedFence(archive Archive, segmentName string) (hash wire.Hash, err error) {
	for range archiveTries {
		data, err := archive.Get(blankedFenceName(segmentName), 0, 2*len(hash))
		switch {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrUnreadable):
			return hash, nil
		case err != nil:
			return hash, err
		case HasChecksum(data) && len(data) == ChecksumBytes+len(hash):
			return wire.Hash(data[ChecksumBytes:]), nil
		}
	}
	return hash, nil
}

// checkNotBlanked returns ErrBlanked unless an object may be stored.
func (d Devices) checkNotBlanked(o object) error {
	if !strings.HasSuffix(o.name, segmentSuffix) {
		return nil
	}
	allowed, err := readBlankedFence(d.Archive, o.name)
	if allowed.IsZero() || allowed == d.blankedAs || allowed == wire.HashOf(blockListOf(o.content)) {
		return err
	}
	return fmt.Errorf("%w, as %s shows", ErrBlanked, blankedFenceName(o.name))
}

// listName is that of a block list or a page with this hash. The lists of a blanked segment lie beside its first, which the tree needs.
func listName(history wire.History, hashes *hashtree.Forest, node hashtree.Node, hash wire.Hash) string {
	if amended, found := hashes.AmendmentOf(node.LastSegment()); node.Level == 0 && found && hash != amended.InTree {
		return amendedListName(history, node.LastSegment(), hash)
	}
	return HashesName(history, node)
}

func amendedListName(history wire.History, segment wire.Segment, hash wire.Hash) string {
	return fmt.Sprintf("%s.%x.0%s", strings.TrimSuffix(ArchiveName(history, segment), segmentSuffix), hash[:8], HashesSuffix)
}

// Amend stores the block list that a segment will have with these frames, and returns what the log should record. That is zero if
// the object has them already.
func (u Upload) Amend(devices Devices, reader *ArchiveReader, blanked []wire.Frame) (amended wire.Amendment, err error) {
	list := blockListOf(objectOf(blanked))
	amended.Segment, amended.Actual = u.Segment, wire.HashOf(list)
	if amended.InTree, err = reader.HashInTree(devices.Archive, u.Segment); err == nil {
		amended.Former, err = reader.SegmentHash(devices.Archive, u.Segment)
	}
	if err != nil || amended.Former == amended.Actual {
		return wire.Amendment{}, err
	}
	return amended, u.inOwnArchive(devices, func() error {
		return PutVerified(devices.Archive, amendedListName(u.History, u.Segment, amended.Actual), u.ChunkBytes, list)
	})
}

// inOwnArchive looks again afterwards, since the archive may have been unmounted meanwhile.
func (u Upload) inOwnArchive(devices Devices, act func() error) error {
	err := CheckIdentity(devices.Archive, u.ID)
	if err == nil {
		err = act()
	}
	if err == nil {
		err = CheckIdentity(devices.Archive, u.ID)
	}
	return err
}

// RaiseBlankedFence lets nothing be stored for the segment but its amended object.
func (u Upload) RaiseBlankedFence(devices Devices) error {
	amended, _ := u.Hashes.AmendmentOf(u.Segment)
	return u.inOwnArchive(devices, func() error {
		if err := CheckNotSucceeded(devices.Archive, latestCluster(u.History)); err != nil {
			return err
		}
		return PutVerified(devices.Archive, blankedFenceName(ArchiveName(u.History, u.Segment)), u.ChunkBytes, WithChecksum(&amended.Actual))
	})
}

// PutBlanked raises a segment's fence, and replaces its object.
func (u Upload) PutBlanked(devices Devices, blanked []wire.Frame) error {
	if err := u.RaiseBlankedFence(devices); err != nil {
		return err
	}
	return u.replaceObject(devices, blanked)
}

// BlankAgain mends an object that is whole but from before an erasure, as a backup's is. It leaves the fence alone, which may be newer.
func (u Upload) BlankAgain(devices Devices) error {
	var frames []wire.Frame
	for rest := WholeSegment(u.Segment); rest.From < rest.To; rest.From = frames[len(frames)-1].End() {
		more, err := UnverifiedArchive(devices.Archive, u.History).Frames(u.History, rest, u.ChunkBytes)
		if len(more) == 0 {
			return cmp.Or(err, ErrDamaged)
		}
		frames = append(frames, more...)
	}
	blanked, err := u.Blanks.ApplyAll(frames)
	if err != nil {
		return err
	}
	return u.replaceObject(devices, blanked)
}

// replaceObject also destroys all else that the store has under the name. An upload that passed before the fence
// was raised can land until then, so the object is read back once more.
func (u Upload) replaceObject(devices Devices, blanked []wire.Frame) error {
	segment := object{ArchiveName(u.History, u.Segment), objectOf(blanked)}
	if amended, _ := u.Hashes.AmendmentOf(u.Segment); amended.Actual != wire.HashOf(blockListOf(segment.content)) {
		return fmt.Errorf("%s, once blanked, does not match the hash in the log", segment.name)
	}
	return u.inOwnArchive(devices, func() error {
		if err := segment.put(devices.fenced(u.History), u.ChunkBytes); err != nil {
			return err
		}
		folder, file, _ := strings.Cut(segment.name, "/")
		leftovers, err := devices.Archive.List(folder + "/" + PartialPrefix + file)
		leftovers = slices.DeleteFunc(leftovers, func(name string) bool { return strings.HasSuffix(name, ".unsynced") })
		if err = errors.Join(err, inLanes(devices, leftovers, devices.Archive.Remove)); err != nil {
			return err
		}
		if err := devices.Archive.ShredOlder(segment.name); err != nil {
			return err
		}
		if err := segment.compare(devices, u.ChunkBytes); err != nil {
			return err
		}
		return retractIfPurged(devices.Archive, u.History, u.Segment, []object{segment})
	})
}

// amendedMedium reads a segment whose object may or may not have been replaced yet.
func amendedMedium(byHash func(wire.Hash) ([]byte, error), amended wire.Amendment, length int) ([]byte, error) {
	data, err := byHash(amended.Former)
	if len(data) == length || err != nil && !errors.Is(err, ErrDamaged) {
		return data, err
	}
	if other, trouble := byHash(amended.Actual); len(other) >= len(data) && (err != nil || !errors.Is(trouble, ErrDamaged)) {
		return other, trouble
	}
	return data, err
}
