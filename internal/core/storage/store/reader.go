package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Pointers that lie closer than spanGapBytes are read together, up to spanBytes at a time.
const spanGapBytes, spanBytes = 32 << 10, 2 << 20

// A request to the archive takes as long as a great many bytes, so wider gaps are bridged, and several go at once.
const archiveGapBytes, spansTogether = 256 << 10, index.PrefetchBlocks

// archiveTries is how often the archive is asked, since it may give wrong bytes now and then. A job that gave up at the first
// would throw away all its other requests, and have a sound segment taken for lost.
const archiveTries = 3

// ErrTryArchive asks for the read to be repeated with a new Reader that may use the archive.
var ErrTryArchive = errors.New("the read needs the archive")

// Reader is an index.Source for one job. It tries the replica's own disk and then the archive, and notes any damage
// that it meets.
type Reader struct {
	Devices   Devices
	Archive   ArchiveReader
	First     wire.Segment // The disk has dropped the segments before this.
	Archived  wire.Segment
	Missing   Ranges
	GivenUp   wire.Spans
	ArchiveID wire.ArchiveID
	// Unsynced is the committed frames that the disk may not have yet.
	Unsynced []wire.Frame
	// StopsAtDamage makes damage to the disk that is not yet listed as Missing an error, with no try at the archive.
	StopsAtDamage bool

	Damaged          []wire.Segment // On the disk.
	ArchiveDamaged   []wire.Segment
	UsedArchive      bool
	Reads, ReadBytes int // Of Fetch, with the gaps that it bridged.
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
		if r.Devices.Together != nil && r.onlyArchived(pointers[0]) {
			r.getTogether(spans, check)
		}
		for i := range spans {
			if err := r.fetchSpan(&spans[i], check); err != nil {
				return nil, r.explain(&spans[i], err)
			}
			_, length := spans[i].extent()
			r.Reads, r.ReadBytes = r.Reads+1, r.ReadBytes+length
			pieces, pointers = append(pieces, spans[i].pieces...), pointers[len(spans[i].pointers):]
		}
	}
	return pieces, nil
}

// explain says where a read can go on, if it failed for want of what was given up. That is no new damage.
func (r *Reader) explain(failed *span, err error) error {
	for _, p := range slices.Backward(failed.pointers) {
		if errors.Is(err, ErrDamaged) && r.GivenUp.Overlaps(p.At, p.At+1) {
			r.ArchiveDamaged = nil
			return fmt.Errorf("%w: some entries before index %d were given up as lost, and %w", ErrDamaged, p.End.Index, index.ErrLost)
		}
	}
	return err
}

// span is the pointers of one read, and what came of it: no pieces and no error if the bytes were wrong.
type span struct {
	pointers []index.Pointer
	tried    bool
	pieces   [][]byte
	err      error
}

func (s *span) gotWrongBytes() bool {
	return s.pieces == nil && (s.err == nil || errors.Is(s.err, ErrDamaged))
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

// getTogether reads spans from the archive at the same time. Their hashes are loaded first, since many need the same ones. Bytes that
// would wait for that are asked for meanwhile, which halves the round trips of a walk down the index.
func (r *Reader) getTogether(spans []span, check index.Check) {
	firsts := make([]index.Pointer, len(spans))
	for i := range spans {
		firsts[i] = spans[i].pointers[0]
	}
	archives := slices.Repeat([]Archive{r.Devices.Archive}, len(spans))
	err := r.loadHashes(firsts, len(spans), func(i int) {
		start, length := spans[i].extent()
		archives[i] = preload(archives[i], ArchiveName(r.Archive.History, start.Segment()), start.Within(), length)
	})
	if err != nil {
		spans[0].tried = true
		spans[0].err = err
		return
	}
	r.withOwnReaders(len(spans), func(i int, reader *ArchiveReader) { spans[i].getArchived(reader, archives[i], check) })
}

// withOwnReaders makes calls at the same time. They may share nothing, so each gets its own copy of the ArchiveReader.
func (r *Reader) withOwnReaders(count int, call func(int, *ArchiveReader)) {
	readers := slices.Repeat([]ArchiveReader{r.Archive}, count)
	r.Devices.Together(count, func(i int) { call(i, &readers[i]) })
	for _, reader := range readers {
		r.Archive.Fetched = r.Archive.Fetched.With(reader.Fetched)
	}
}

// LoadHashes fetches the block lists that the first of these pointers will need, so that later jobs find them in the cache.
func (r *Reader) LoadHashes(pointers []index.Pointer) {
	if r.Devices.Together != nil {
		_ = r.loadHashes(pointers, 0, nil) // Whoever needs one meets the error again.
	}
}

// loadHashes returns an error only for the first segment. If it has any list to fetch, it makes so many other calls meanwhile.
func (r *Reader) loadHashes(pointers []index.Pointer, others int, other func(int)) error {
	var segments []wire.Segment
	for i, p := range pointers {
		segment := p.At.Segment()
		if i > 0 && segment == pointers[i-1].At.Segment() || slices.Contains(segments, segment) {
			continue
		}
		if r.onlyArchived(p) && r.Archive.lacksBlockList(segment) {
			if segments = append(segments, segment); len(segments) == maxCachedHashObjects/2 {
				break
			}
		}
	}
	if len(segments) == 0 {
		return nil
	}
	errs := make([]error, len(segments))
	if _, errs[0] = r.Archive.SegmentHash(r.Devices.Archive, segments[0]); errs[0] == nil { // The others usually need the same pages.
		r.withOwnReaders(len(segments)+others, func(i int, reader *ArchiveReader) {
			if i < len(segments) {
				_, errs[i] = reader.blockList(r.Devices.Archive, segments[i])
			} else {
				other(i - len(segments))
			}
		})
	}
	if segments[0] != pointers[0].At.Segment() {
		return nil
	}
	return errs[0]
}

// WeightAfter is what a pointer adds to the cost of a Fetch from the archive, in bytes, given what a request is worth.
func WeightAfter(previous, next index.Pointer, request int) int {
	if gap := next.At - previous.At - wire.Position(previous.Length); previous.Length > 0 && gap <= archiveGapBytes {
		return int(gap) + int(next.Length)
	}
	return request + int(next.Length)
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
		if r.StopsAtDamage && !r.Missing.Overlaps(WholeSegment(segment)) {
			return fmt.Errorf("segment %d on this replica: %w", segment, cmp.Or(s.err, ErrDamaged))
		}
	}
	archived := segment < r.Archived
	// A full disk may have dropped a segment before its own state says that it is archived.
	if r.Devices.Archive == nil || !archived && (segment < r.First || r.Missing.Overlaps(WholeSegment(segment))) {
		return fmt.Errorf("segment %d on this replica: %w", segment, cmp.Or(s.err, ErrDamaged))
	}
	if !archived {
		// The segment may have been archived and dropped since the job began, but only a new Reader has its hash.
		// If it is damaged instead, the new Reader will find it listed as missing, and give up above.
		return ErrTryArchive
	}
	r.UsedArchive = true
	if !s.tried {
		s.getArchived(&r.Archive, r.Devices.Archive, check)
	}
	for try := 1; try < archiveTries && s.gotWrongBytes(); try++ {
		s.getArchived(&r.Archive, r.Devices.Archive, check)
	}
	if s.pieces != nil {
		return nil
	}
	if s.gotWrongBytes() {
		return r.lose(segment, cmp.Or(s.err, ErrDamaged))
	}
	return fmt.Errorf("segment %d in the archive: %w", segment, s.err)
}

// lose notes damage in the archive to a segment that this disk could not give either.
func (r *Reader) lose(segment wire.Segment, cause error) error {
	r.ArchiveDamaged = append(r.ArchiveDamaged, segment)
	return fmt.Errorf("segment %d in the archive: %w, and %w", segment, cause, index.ErrLost)
}

// Scanner is an index.Log. It passes over what was given up.
type Scanner struct {
	*Reader
	ChunkBytes int
}

// Frames asks the archive a few times, since it may give wrong bytes now and then, and what is taken for lost is remembered.
func (s Scanner) Frames(from wire.Position) (frames []wire.Frame, err error) {
	segment := from.Segment()
	rest := Range{From: s.GivenUp.Skip(from), To: (segment + 1).Start()}
	if rest.From >= rest.To {
		return nil, fmt.Errorf("the rest of segment %d was %w, and %w", segment, index.ErrGivenUp, index.ErrLost)
	}
	if segment >= s.First && !s.Missing.Overlaps(Range{From: rest.From, To: rest.From + 1}) {
		// A frame in a gap may be in doubt, and a scan has no digest to check it by.
		held := Ranges{rest}
		for _, gap := range s.Missing {
			held = held[:1].Without(gap)
		}
		if frames, _ = OnDisk(s.Devices.Disk).Frames(s.Archive.History, held[0], s.ChunkBytes); len(frames) > 0 {
			return frames, nil
		}
	}
	if segment >= s.Archived || s.Devices.Archive == nil {
		return nil, fmt.Errorf("segment %d on this replica: %w", segment, ErrDamaged)
	}
	for range archiveTries {
		if frames, err = s.Archive.Medium(s.Devices.Archive).Frames(s.Archive.History, rest, s.ChunkBytes); len(frames) > 0 {
			return frames, nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	// A place that is not the cluster's archive lacks everything, and that must not be remembered as lost.
	if wrongPlace := CheckIdentity(s.Devices.Archive, s.ArchiveID); wrongPlace != nil && s.ArchiveID != 0 {
		return nil, wrongPlace
	}
	return nil, s.lose(segment, err)
}

func (s *span) getArchived(reader *ArchiveReader, archive Archive, check index.Check) {
	s.get(reader.mediumFor(archive, s.pointers), check)
	// A replay keeps its pieces until the reader has credit, and they must not keep wide gaps in memory for so long.
	if _, length := s.extent(); Parts(s.pieces).Bytes() < length/2 {
		packed := slices.Concat(s.pieces...)
		for i, piece := range s.pieces {
			s.pieces[i], packed = packed[:len(piece):len(piece)], packed[len(piece):]
		}
	}
}

func (s *span) extent() (start wire.Position, length int) {
	start, last := s.pointers[0].At, s.pointers[len(s.pointers)-1]
	return start, int(last.At-start) + int(last.Length)
}

func (s *span) get(read Medium, check index.Check) {
	start, length := s.extent()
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
