package store

import (
	"cmp"
	"fmt"

	"tideline/internal/index"
	"tideline/internal/wire"
)

// Pointers that lie closer than spanGapBytes are read together, up to spanBytes at a time.
const spanGapBytes, spanBytes = 32 << 10, 2 << 20

// A request to the archive takes as long as a great many bytes, so wider gaps are bridged, and several go at once.
const archiveGapBytes, spansTogether = 128 << 10, 16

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
		spans := r.nextSpans(pointers)
		if len(spans) > 1 {
			r.Devices.Together(len(spans), func(i int) { spans[i].get(r.inArchive(), check) })
		}
		for i := range spans {
			if err := r.fetchSpan(&spans[i], check); err != nil {
				return nil, err
			}
			pieces, pointers = append(pieces, spans[i].pieces...), pointers[len(spans[i].pointers):]
		}
	}
	return pieces, nil
}

// span is the pointers of one read, and what came of it: no pieces and no error if the bytes were wrong.
type span struct {
	pointers []index.Pointer
	tried    bool
	pieces   [][]byte
	err      error
}

// nextSpans gives several only if the archive alone has them, and they can be asked for together.
func (r *Reader) nextSpans(pointers []index.Pointer) (spans []span) {
	for {
		count := r.spanLength(pointers)
		spans, pointers = append(spans, span{pointers: pointers[:count]}), pointers[count:]
		if len(pointers) == 0 || len(spans) == spansTogether || r.Devices.Together == nil || !r.onlyArchived(pointers[0]) {
			return spans
		}
	}
}

func (r *Reader) onlyArchived(p index.Pointer) bool {
	return p.At.Segment() < min(r.First, r.Archived) && r.Devices.Archive != nil && !r.inMemory(p)
}

func (r *Reader) inArchive() Medium { return InArchive(r.Devices.Archive, r.History) }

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
	gap := wire.Position(spanGapBytes)
	if r.onlyArchived(pointers[0]) {
		gap = archiveGapBytes
	}
	for i := 1; i < len(pointers); i++ {
		previous, next := pointers[i-1], pointers[i]
		if next.At-previous.At > wire.Position(previous.Length)+gap || next.At-pointers[0].At > spanBytes || r.inMemory(next) {
			return i
		}
	}
	return len(pointers)
}

func (r *Reader) fetchSpan(s *span, check index.Check) error {
	segment := s.pointers[0].At.Segment()
	if segment >= r.First {
		if s.get(OnDisk(r.Devices.Disk), check); s.pieces != nil {
			return nil
		}
		r.Damaged, s.tried = append(r.Damaged, segment), false
	}
	// What the disk had when the job began, it may since have archived and dropped.
	archived := segment < r.Archived
	if r.Devices.Archive == nil || !archived && r.Missing.Overlaps(WholeSegment(segment)) {
		return fmt.Errorf("segment %d on this replica: %w", segment, cmp.Or(s.err, ErrDamaged))
	}
	if r.UsedArchive = true; !s.tried {
		s.get(r.inArchive(), check)
	}
	switch {
	case s.pieces != nil:
		return nil
	case s.err == nil && !archived:
		return fmt.Errorf("segment %d on this replica: %w", segment, ErrDamaged)
	case s.err == nil:
		r.ArchiveDamaged = append(r.ArchiveDamaged, segment)
	}
	return fmt.Errorf("segment %d in the archive: %w", segment, cmp.Or(s.err, ErrDamaged))
}

func (s *span) get(read Medium, check index.Check) {
	start, last := s.pointers[0].At, s.pointers[len(s.pointers)-1]
	length := int(last.At-start) + int(last.Length)
	data, err := read(start, length)
	if s.tried, s.err = true, err; err != nil || len(data) != length {
		return
	}
	pieces := make([][]byte, len(s.pointers))
	for i, p := range s.pointers {
		if pieces[i] = data[p.At-start:][:p.Length]; !check(p, pieces[i]) {
			return
		}
	}
	s.pieces = pieces
}
