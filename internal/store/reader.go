package store

import (
	"cmp"
	"fmt"

	"tideline/internal/index"
	"tideline/internal/wire"
)

// Pointers that lie closer than spanGapBytes are read together, up to spanBytes at a time.
const spanGapBytes, spanBytes = 32 << 10, 2 << 20

// Reader is an index.Source for one job. It tries the replica's own disk and then the archive, and notes any damage
// that it meets.
type Reader struct {
	Devices  Devices
	History  wire.History
	First    wire.Segment // The disk has dropped the segments before this.
	Archived wire.Segment
	Missing  Ranges
	// Unsynced is the committed frames that the disk may not have yet.
	Unsynced []wire.Frame

	Damaged        []wire.Segment // On the disk.
	ArchiveDamaged []wire.Segment
	UsedArchive    bool
}

// Fetch reads and verifies what the pointers lead to.
func (r *Reader) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	pieces := make([][]byte, 0, len(pointers))
	for len(pointers) > 0 {
		if piece := r.fromMemory(pointers[0]); piece != nil {
			pieces, pointers = append(pieces, piece), pointers[1:]
			continue
		}
		span := pointers[:r.spanLength(pointers)]
		found, err := r.fetchSpan(span, check)
		if err != nil {
			return nil, err
		}
		pieces, pointers = append(pieces, found...), pointers[len(span):]
	}
	return pieces, nil
}

func (r *Reader) inMemory(p index.Pointer) bool {
	return len(r.Unsynced) > 0 && p.At >= r.Unsynced[0].Start()
}

func (r *Reader) fromMemory(p index.Pointer) []byte {
	for i := 0; r.inMemory(p) && i < len(r.Unsynced); i++ {
		if p.At < r.Unsynced[i].End() {
			return p.In(r.Unsynced[i])
		}
	}
	return nil
}

func (r *Reader) spanLength(pointers []index.Pointer) int {
	for i := 1; i < len(pointers); i++ {
		previous, next := pointers[i-1], pointers[i]
		if next.At-previous.At > wire.Position(previous.Length)+spanGapBytes || next.At-pointers[0].At > spanBytes || r.inMemory(next) {
			return i
		}
	}
	return len(pointers)
}

func (r *Reader) fetchSpan(span []index.Pointer, check index.Check) (pieces [][]byte, err error) {
	segment := span[0].At.Segment()
	if segment >= r.First {
		if pieces, err = readSpan(OnDisk(r.Devices.Disk), span, check); pieces != nil {
			return pieces, nil
		}
		r.Damaged = append(r.Damaged, segment)
	}
	// What the disk had when the job began, it may since have archived and dropped.
	archived := segment < r.Archived
	if r.Devices.Archive == nil || !archived && r.Missing.Overlaps(WholeSegment(segment)) {
		return nil, fmt.Errorf("segment %d on this replica: %w", segment, cmp.Or(err, ErrDamaged))
	}
	r.UsedArchive = true
	if pieces, err = readSpan(InArchive(r.Devices.Archive, r.History), span, check); pieces != nil {
		return pieces, nil
	} else if !archived && err == nil {
		return nil, fmt.Errorf("segment %d on this replica: %w", segment, ErrDamaged)
	} else if err == nil {
		r.ArchiveDamaged = append(r.ArchiveDamaged, segment)
	}
	return nil, fmt.Errorf("segment %d in the archive: %w", segment, cmp.Or(err, ErrDamaged))
}

// readSpan returns nil and no error if the medium answered with wrong bytes.
func readSpan(read Medium, span []index.Pointer, check index.Check) ([][]byte, error) {
	start, last := span[0].At, span[len(span)-1]
	length := int(last.At-start) + int(last.Length)
	data, err := read(start, length)
	if err != nil || len(data) != length {
		return nil, err
	}
	pieces := make([][]byte, len(span))
	for i, p := range span {
		if pieces[i] = data[p.At-start:][:p.Length]; !check(p, pieces[i]) {
			return nil, nil
		}
	}
	return pieces, nil
}
