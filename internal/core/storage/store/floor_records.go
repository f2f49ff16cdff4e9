package store

import (
	"encoding/binary"
	"errors"

	"tideline/internal/core/wire"
)

// A floor record raises the manifest's floor with one small write, and several may be in flight. They lie in the manifest's file,
// behind its own blocks. A slot has two blocks, each with the same record, so that one damaged block leaves it whole:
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
	// floorSlots has one for each write in flight, and one for the latest that has landed.
	floorSlots       = AnchorWritesInFlight + 1
	floorSlotBytes   = 2 * wire.BlockBytes
	floorRecordBytes = 24
)

// allocateFloorRecords must be followed by a sync of the manifest.
func allocateFloorRecords(disk Disk) error {
	return disk.Allocate(manifestName, floorOffset(floorSlots))
}

func floorOffset(slot int) int64 { return int64(manifestBlocks*wire.BlockBytes + slot*floorSlotBytes) }

func floorChecksum(data []byte, salt uint64) uint32 {
	var covered [floorRecordBytes + 8]byte
	binary.LittleEndian.PutUint64(covered[copy(covered[:], data[:floorRecordBytes]):], salt)
	return wire.Checksum(covered[:])
}

func (r floorRecord) write(disk Disk, slot int, salt uint64) error {
	data := make([]byte, floorRecordBytes+4)
	binary.LittleEndian.PutUint64(data, r.generation)
	binary.LittleEndian.PutUint64(data[8:], uint64(r.floor.Term))
	binary.LittleEndian.PutUint64(data[16:], uint64(r.floor.End))
	binary.LittleEndian.PutUint32(data[floorRecordBytes:], floorChecksum(data, salt))
	return disk.WriteSynced(manifestName, floorOffset(slot), data, zeros[len(data):], data, zeros[len(data):])
}

// raiseFloor takes in the floor records. A block that is torn or cannot be read is passed over.
func (m *Manifest) raiseFloor(disk Disk) error {
	for offset := floorOffset(0); offset < floorOffset(floorSlots); offset += wire.BlockBytes {
		data, err := disk.Read(manifestName, offset, floorRecordBytes+4)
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
