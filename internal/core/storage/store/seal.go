package store

import (
	"encoding/binary"

	"tideline/internal/core/wire"
)

// Key is a directory's secret. It seals each slot that the replica writes, so that what lies in a gap can be told from
// a forgery: a block there may be the middle of some older frame, and so hold whatever a client chose to append.
type Key uint64

const sealAt = 20

func (k Key) sealOf(frame wire.Frame) uint32 {
	var covered [12]byte
	binary.LittleEndian.PutUint64(covered[:], uint64(k))
	binary.LittleEndian.PutUint32(covered[8:], frame.Checksum())
	return wire.Checksum(covered[:])
}

func (k Key) seal(slot []byte, frame wire.Frame) {
	binary.LittleEndian.PutUint32(slot[sealAt:], k.sealOf(frame))
}

func (k Key) sealed(slot []byte, frame wire.Frame) bool {
	return binary.LittleEndian.Uint32(slot[sealAt:]) == k.sealOf(frame)
}

// Holdings is what a job must know to read frames from the disk where some may be missing.
type Holdings struct {
	History wire.History
	Key     Key
	Missing Ranges
	Doubted Ranges // See Manifest.Doubted.
}

// Frames is Medium.Frames for the disk. In a range that is listed as missing, a frame must also bear the seal. It stops
// at a frame that is in doubt as it does at damage, and says which that is.
func (h Holdings) Frames(disk Disk, within Range, maxBytes int) (frames []wire.Frame, doubted wire.Tip, err error) {
	frames, err = OnDisk(disk).collect(within, maxBytes, func(frame wire.Frame, slot []byte) bool {
		place := Range{frame.Start(), frame.End()}
		switch {
		case !h.History.Holds(frame):
			return false
		case !h.Missing.Overlaps(place):
			return true
		case !h.Key.sealed(slot, frame):
			return false
		case h.Doubted.Overlaps(place) && !wasFilledIn(slot):
			doubted = frame.Tip()
			return false
		}
		return true
	})
	return frames, doubted, err
}

// wasFilledIn reports whether a slot has no stamp. Only committed frames are written so.
func wasFilledIn(slot []byte) bool { return binary.LittleEndian.Uint64(slot) == 0 }
