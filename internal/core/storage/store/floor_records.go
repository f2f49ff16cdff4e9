package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"tideline/internal/core/wire"
)

// A floor record raises the manifest's floor with one small write, and several may be in flight. They lie in the manifest's file,
// behind its own blocks. A slot has two blocks, and each of their sectors has the same record:
//
//	0            8      16    24    28
//	+------------+------+-----+-----+-------
//	| generation | term | end | CRC | zeros      The CRC also covers the manifest's salt.
//	+------------+------+-----+-----+-------
//
// A write that a power cut tears leaves some sector whole, with the old record or the new. So a slot with no whole copy was damaged,
// and may have held the furthest record. See journal/bugs/recovery/N70-a-floor-record-that-is-gone.md.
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
	sectorBytes      = 512
)

// clearFloorSlots gives every slot a record that says nothing. It comes before a run's first seal, so from then on none is blank.
// A disk that cannot allocate them goes on by seals alone. Once they exist the seal must wait for room, or they would pass for destroyed.
func clearFloorSlots(disk Disk, salt uint64) (hasSlots bool, _ error) {
	if err := disk.Allocate(manifestName, floorOffset(floorSlots)); errors.Is(err, ErrNoSpace) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err := disk.WriteSynced(manifestName, floorOffset(0), floorRecord{}.copies(floorSlots, salt))
	return err == nil, err
}

// usesFloorSlots is false of the manifest that a run starts with, since a power cut may tear the clearing.
func (m *Manifest) usesFloorSlots() bool { return m.Generation > m.Cut }

func floorOffset(slot int) int64 { return int64(manifestBlocks*wire.BlockBytes + slot*floorSlotBytes) }

func floorChecksum(data []byte, salt uint64) uint32 {
	var covered [floorRecordBytes + 8]byte
	binary.LittleEndian.PutUint64(covered[copy(covered[:], data[:floorRecordBytes]):], salt)
	return wire.Checksum(covered[:])
}

// copies is the content of so many slots.
func (r floorRecord) copies(slots int, salt uint64) []byte {
	var sector [sectorBytes]byte
	binary.LittleEndian.PutUint64(sector[:], r.generation)
	binary.LittleEndian.PutUint64(sector[8:], uint64(r.floor.Term))
	binary.LittleEndian.PutUint64(sector[16:], uint64(r.floor.End))
	binary.LittleEndian.PutUint32(sector[floorRecordBytes:], floorChecksum(sector[:], salt))
	return bytes.Repeat(sector[:], slots*floorSlotBytes/sectorBytes)
}

func (r floorRecord) write(disk Disk, slot int, salt uint64) error {
	return disk.WriteSynced(manifestName, floorOffset(slot), r.copies(1, salt))
}

// raiseFloor takes in the floor records, and reports whether one is gone.
func (m *Manifest) raiseFloor(disk Disk) (isGone bool, _ error) {
	for slot := range floorSlots {
		isWhole := false
		for offset := floorOffset(slot); offset < floorOffset(slot+1); offset += wire.BlockBytes {
			block, err := disk.Read(manifestName, offset, wire.BlockBytes)
			switch {
			case errors.Is(err, ErrUnreadable):
			case err != nil:
				return false, err
			case len(block) == 0 && offset == floorOffset(0): // It has never had slots.
				return false, nil
			default:
				isWhole = m.takeFloorRecords(block) || isWhole
			}
		}
		isGone = isGone || !isWhole
	}
	return isGone && m.usesFloorSlots(), nil
}

func (m *Manifest) takeFloorRecords(block []byte) (anyIsWhole bool) {
	for data := range slices.Chunk(block, sectorBytes) {
		if len(data) < sectorBytes || binary.LittleEndian.Uint32(data[floorRecordBytes:]) != floorChecksum(data, m.Salt) {
			continue
		}
		anyIsWhole = true
		generation := binary.LittleEndian.Uint64(data)
		floor := wire.LogID{Term: wire.Term(binary.LittleEndian.Uint64(data[8:])), End: wire.Position(binary.LittleEndian.Uint64(data[16:]))}
		if m.Cut <= generation && generation <= m.Generation && floor.End > m.Floor.End {
			m.Floor = floor
		}
	}
	return anyIsWhole
}
