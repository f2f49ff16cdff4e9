package store

import (
	"errors"
	"fmt"

	"tideline/internal/core/wire"
)

// Checkpoint describes a file that holds the encoded state, followed by padding and leftovers. The zero Checkpoint is
// the empty log, and has no file.
type Checkpoint struct {
	LogID  wire.LogID
	File   uint8 // 0 or 1.
	Length uint64
	Digest uint32
	list   extent // Of the state's extents, unless it is whole. See checkpoint_changes.go.
}

// Fields lists for a codec the fields that every version of the manifest has.
func (k *Checkpoint) Fields(c *wire.Codec) {
	k.LogID.Fields(c)
	wire.Uint(c, &k.File)
	wire.Uint(c, &k.Length)
	wire.Uint(c, &k.Digest)
}

func (k Checkpoint) name() string { return fmt.Sprintf("checkpoint-%d", k.File) }

// spare stands for the file that this checkpoint does not use.
func (k Checkpoint) spare() Checkpoint { return Checkpoint{File: 1 - k.File} }

// WriteNext saves the state as of a mark in the file that this checkpoint does not use.
func (k Checkpoint) WriteNext(disk Disk, mark wire.LogID, data []byte) (Checkpoint, error) {
	next := Checkpoint{LogID: mark, File: k.spare().File, Length: uint64(len(data)), Digest: wire.Checksum(data)}
	size := wire.WholeBlocks(len(data))
	if err := disk.Allocate(next.name(), int64(size)); err != nil {
		return next, err
	}
	if err := disk.Write(next.name(), 0, data, make([]byte, size-len(data))); err != nil {
		return next, err
	}
	if err := disk.Sync(next.name()); err != nil {
		return next, err
	}
	return next, disk.SyncDirectory()
}

// ReserveFiles allocates both files, and first the one that this checkpoint does not use.
func (k Checkpoint) ReserveFiles(disk Disk, size int) error {
	for _, file := range []Checkpoint{k.spare(), k} {
		if err := disk.Allocate(file.name(), int64(wire.WholeBlocks(size))); err != nil {
			return err
		}
	}
	return disk.SyncDirectory()
}

// ShrinkFiles frees what lies beyond a size in both files, apart from what this checkpoint needs. No manifest may name another.
func (k Checkpoint) ShrinkFiles(disk Disk, size int) error {
	for _, file := range []Checkpoint{k, k.spare()} {
		err := disk.Shrink(file.name(), int64(wire.WholeBlocks(max(size, file.usedBytes()))))
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// CheckpointReserveBytes is the room that is reserved for the state to grow, so that it can still be saved on a full disk.
const CheckpointReserveBytes = 1 << 20

// ReserveCheckpoint allocates the files for the next checkpoints of a directory that was just founded. Nothing can be dropped
// until one is written, and the disk may be full by then. If it is full already, the directory does without.
func ReserveCheckpoint(disk Disk) error {
	m, err := readManifest(disk)
	if m == nil {
		return err
	}
	err = m.Checkpoint.ReserveFiles(disk, int(m.Checkpoint.Length)+CheckpointReserveBytes)
	if errors.Is(err, ErrNoSpace) {
		return nil
	}
	return err
}

// Read returns the encoded state, or ErrDamaged.
func (k Checkpoint) Read(disk Disk) ([]byte, error) {
	if k.Length == 0 {
		return nil, nil
	}
	data, err := readUpToFault(disk, k.name(), 0, k.usedBytes())
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	if data = k.assemble(data); uint64(len(data)) != k.Length || wire.Checksum(data) != k.Digest {
		return nil, fmt.Errorf("%w: %s", ErrDamaged, k.name())
	}
	return data, nil
}
