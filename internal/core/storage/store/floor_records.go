package store

import (
	"encoding/binary"
	"errors"

	"tideline/internal/core/wire"
)

// A floor record raises the manifest's floor with one small write, and several may be in flight. They lie in the manifest's file,
// behind its own blocks, one to a block:
//
//	0            8      16    24    28
//	+------------+------+-----+-----+-------
//	| generation | term | end | CRC | zeros      The CRC also covers the manifest's salt.
//	+------------+------+-----+-----+-------
//
// As a stamp does, a record counts only if no cut has followed the manifest that was on disk when it was written.
type floorRecord struct {
	generation uint64
	floor      wire.LogID
}

const (
	// floorBlocks has one for each write in flight, and one for the latest that has landed.
	floorBlocks      = AnchorWritesInFlight + 1
	floorRecordBytes = 24
)

// allocateFloorRecords must be followed by a sync of the manifest.
func allocateFloorRecords(disk Disk) error {
	return disk.Allocate(manifestName, floorOffset(floorBlocks))
}

func floorOffset(block int) int64 { return int64(manifestBlocks+block) * wire.BlockBytes }

func floorChecksum(data []byte, salt uint64) uint32 {
	var covered [floorRecordBytes + 8]byte
	binary.LittleEndian.PutUint64(covered[copy(covered[:], data[:floorRecordBytes]):], salt)
	return wire.Checksum(covered[:])
}

func (r floorRecord) write(disk Disk, block int, salt uint64) error {
	data := make([]byte, floorRecordBytes+4)
	binary.LittleEndian.PutUint64(data, r.generation)
	binary.LittleEndian.PutUint64(data[8:], uint64(r.floor.Term))
	binary.LittleEndian.PutUint64(data[16:], uint64(r.floor.End))
	binary.LittleEndian.PutUint32(data[floorRecordBytes:], floorChecksum(data, salt))
	return disk.WriteSynced(manifestName, floorOffset(block), data, zeros[len(data):])
}

// raiseFloor takes in the floor records. One that is torn or cannot be read is passed over, since the anchor says as much.
func (m *Manifest) raiseFloor(disk Disk) error {
	for block := range floorBlocks {
		data, err := disk.Read(manifestName, floorOffset(block), floorRecordBytes+4)
		switch {
		case errors.Is(err, ErrUnreadable):
			continue
		case err != nil || len(data) < floorRecordBytes+4:
			return err
		case binary.LittleEndian.Uint32(data[floorRecordBytes:]) != floorChecksum(data, m.Salt):
			continue
		}
		generation := binary.LittleEndian.Uint64(data)
		floor := wire.LogID{Term: wire.Term(binary.LittleEndian.Uint64(data[8:])), End: wire.Position(binary.LittleEndian.Uint64(data[16:]))}
		if m.Cut <= generation && generation <= m.Generation && floor.End > m.Floor.End {
			m.Floor = floor
		}
	}
	return nil
}
