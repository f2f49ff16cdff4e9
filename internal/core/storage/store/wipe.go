package store

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// MostReused is how far beyond the log's end a file may lie that was an earlier segment's.
const MostReused = maxReused

// ErrSetAside says that a directory has frames which only the operator may delete.
var ErrSetAside = errors.New("files that were set aside may hold erased entries, so save what you need of them and delete them")

// Taint keeps the files of the segments before one from being used again, since they may hold erased bytes.
func (s *Store) Taint(before wire.Segment) { s.reuse.tainted = max(s.reuse.tainted, before) }

// Wipe rids a directory, durably, of what is left of the dropped segments before one. The states that the checkpoints' files once had
// go too, since a state holds the batches of open transactions. The checkpoint must be whole, and nothing else may write to those files meanwhile.
func Wipe(disk Disk, before wire.Segment, current Checkpoint) error {
	present, err := ListSegments(disk)
	for i := 0; err == nil && i < len(present) && present[i] < before; i++ {
		err = disk.Remove(SegmentName(present[i]))
	}
	if err == nil {
		err = disk.Remove(rewrittenName)
	}
	if err == nil {
		err = blank(disk, current.name(), int64(wire.WholeBlocks(int(current.Length))))
	}
	if err == nil {
		err = blank(disk, current.spare().name(), 0)
	}
	if err == nil {
		err = disk.SyncDirectory()
	}
	if err != nil {
		return err
	}
	aside, err := ListSetAside(disk)
	if len(aside) > 0 {
		return fmt.Errorf("%w: %v", ErrSetAside, aside)
	}
	return err
}

// blank writes zeros over the rest of a file, which keeps its room.
func blank(disk Disk, name string, at int64) error {
	for {
		old, err := orEmpty(disk.Read(name, at, formatBytes))
		isUnreadable := errors.Is(err, ErrUnreadable)
		if isUnreadable {
			old, err = zeros[:], nil
		}
		if err != nil {
			return err
		}
		if len(old) == 0 {
			return SyncIfPresent(disk, name)
		}
		size := wire.WholeBlocks(len(old))
		if isUnreadable || slices.Max(old) > 0 {
			if err := disk.Write(name, at, make([]byte, size)); err != nil {
				return err
			}
		}
		at += int64(size)
	}
}
