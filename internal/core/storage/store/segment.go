package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// ErrDamaged reports that stored bytes are absent, or are not what the log says they should be.
var ErrDamaged = errors.New("damaged or missing data")

const segmentSuffix = ".segment"

// SegmentName is the name of a segment's file.
func SegmentName(segment wire.Segment) string {
	const digits = 10
	name := []byte("0000000000" + segmentSuffix) // Every read and write needs one, and fmt takes ten times as long.
	for at := digits - 1; segment > 0; at, segment = at-1, segment/10 {
		name[at] += byte(segment % 10)
	}
	return string(name)
}

// ParseSegmentName undoes SegmentName.
func ParseSegmentName(name string) (segment wire.Segment, valid bool) {
	digits, found := strings.CutSuffix(name, segmentSuffix)
	if !found {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	return wire.Segment(number), err == nil
}

// ListSegments lists the segments that have a file, in order.
func ListSegments(disk Disk) ([]wire.Segment, error) {
	names, err := disk.List()
	return segmentsAmong(names), err
}

func segmentsAmong(names []string) (segments []wire.Segment) {
	for _, name := range names {
		if segment, valid := ParseSegmentName(name); valid {
			segments = append(segments, segment)
		}
	}
	return segments
}

// stamp is what a replica writes before each frame of the live log. It only matters beyond the manifest's floor, where
// it tells a torn tail from damage: a slot that fails its checks was never synced, unless a later stamp says it was.
// A frame that is filled in has only the seal, and one that is archived has a stamp of zeros.
//
//	0            8         16    20     24
//	+------------+---------+-----+------+
//	| generation | durable | CRC | seal |     The CRC also covers the manifest's salt and the slot's position.
//	+------------+---------+-----+------+
type stamp struct {
	generation uint64        // Of the manifest when the slot was written.
	durable    wire.Position // How far the log was synced at that time.
}

func (s stamp) digest(salt uint64, at wire.Position) uint32 {
	var covered [32]byte
	for i, value := range [...]uint64{salt, uint64(at), s.generation, uint64(s.durable)} {
		binary.LittleEndian.PutUint64(covered[8*i:], value)
	}
	return wire.Checksum(covered[:])
}

func (s stamp) put(slot []byte, salt uint64, at wire.Position) {
	binary.LittleEndian.PutUint64(slot, s.generation)
	binary.LittleEndian.PutUint64(slot[8:], uint64(s.durable))
	binary.LittleEndian.PutUint32(slot[16:], s.digest(salt, at))
}

func parseStamp(slot []byte, salt uint64, at wire.Position) (s stamp, valid bool) {
	if len(slot) < wire.StampBytes {
		return s, false
	}
	s = stamp{binary.LittleEndian.Uint64(slot), wire.Position(binary.LittleEndian.Uint64(slot[8:]))}
	return s, s.generation != 0 && binary.LittleEndian.Uint32(slot[16:]) == s.digest(salt, at)
}

// zeros pads every slot. It is never written to.
var zeros [wire.BlockBytes]byte

// slotParts lays out consecutive frames of one segment for a single write. It calls sign to fill in each stamp.
func slotParts(frames []wire.Frame, sign func(slot []byte, frame wire.Frame)) [][]byte {
	parts := make([][]byte, 0, 3*len(frames))
	stamps := make([]byte, wire.StampBytes*len(frames))
	for i, frame := range frames {
		slot := stamps[wire.StampBytes*i:][:wire.StampBytes]
		sign(slot, frame)
		parts = append(parts, slot, frame, zeros[:frame.SlotBytes()-wire.StampBytes-len(frame)])
	}
	return parts
}

func unsigned([]byte, wire.Frame) {}

// Medium reads bytes of the log from a disk or an archive. It is short at the end of the segment, and with an
// error it may still return what came before the trouble.
type Medium func(at wire.Position, length int) ([]byte, error)

// OnDisk is the medium of a replica's own segments.
func OnDisk(disk Disk) Medium {
	return func(at wire.Position, length int) ([]byte, error) {
		return orEmpty(readUpToFault(disk, SegmentName(at.Segment()), at.Within(), length))
	}
}

// orEmpty treats a file that is absent like one that is too short.
func orEmpty(data []byte, err error) ([]byte, error) {
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return data, err
}

// Scan passes consecutive frames of one segment to accept, starting at a frame boundary, until it has read about
// maxBytes or reached the end of the range. It returns where it stopped, with ErrDamaged if that was because no
// acceptable frame lay there.
func (read Medium) Scan(within Range, maxBytes int, accept func(frame wire.Frame, slot []byte) bool) (wire.Position, error) {
	at, length := within.From, wire.WholeBlocks(maxBytes)
	if within.To.Segment() == at.Segment() {
		length = min(length, int(within.To-at))
	}
	data, trouble := read(at, length)
	if claimed := slotBytes(data); trouble == nil && claimed > length && len(data) == length {
		length = claimed
		data, trouble = read(at, length)
	}
	if trouble != nil && !errors.Is(trouble, ErrUnreadable) {
		return at, trouble
	}
	for complete := len(data) < length; at < within.To && at.Segment() == within.From.Segment(); {
		size := slotBytes(data)
		if at > within.From && !complete && (len(data) == 0 || size > len(data)) {
			break // The rest of this frame is for the next call.
		}
		frame, err := wire.ParseFrame(data[min(len(data), wire.StampBytes):])
		if err != nil || frame.Start() != at || !accept(frame, data) {
			return at, cmp.Or(trouble, fmt.Errorf("%w at %v", ErrDamaged, at))
		}
		at, data = frame.End(), data[min(len(data), size):]
	}
	return at, nil
}

func slotBytes(slot []byte) int {
	return wire.WholeBlocks(wire.StampBytes + wire.FrameLength(slot[min(len(slot), wire.StampBytes):]))
}

// Frames reads about maxBytes of committed frames from the start of a range, all from one segment. With an error it
// still returns those that came before the trouble.
func (read Medium) Frames(history wire.History, within Range, maxBytes int) ([]wire.Frame, error) {
	return read.collect(within, maxBytes, func(frame wire.Frame, _ []byte) bool { return history.Holds(frame) })
}

func (read Medium) collect(within Range, maxBytes int, accept func(wire.Frame, []byte) bool) (frames []wire.Frame, err error) {
	_, err = read.Scan(within, maxBytes, func(frame wire.Frame, slot []byte) bool {
		if !accept(frame, slot) {
			return false
		}
		frames = append(frames, frame)
		return true
	})
	return frames, err
}
