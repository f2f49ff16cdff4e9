package index

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"tideline/internal/core/wire"
)

// A block is the only way to all that is beneath it, so one lost segment would hide much of the log before it. But the log
// holds everything that the block said. A [Rebuild] reads backward from the lost block for the blocks and batches that it led to.
// It leaps over whatever a surviving block covers, so it reads about as many stretches of the log as the block had children.

// ErrLost is wrapped by a Source when the last copy of something is damaged or absent.
var ErrLost = errors.New("there is no other copy here")

// ErrGivenUp is wrapped as well by a Log, if the operator has accepted that.
var ErrGivenUp = errors.New("given up")

// LostBlock is the error of a walk that needs a block which is lost, and has no stand-in for it.
type LostBlock struct {
	Stream string
	Block  Pointer
	After  Place // Where the stream ended before the block's first entry.
	Cause  error
}

func (l *LostBlock) Error() string { return "a block of the index is lost: " + l.Cause.Error() }
func (l *LostBlock) Unwrap() error { return l.Cause }

// Hole is the error of a walk that has come to entries which are themselves lost.
type Hole struct {
	From, To wire.Index // They lie within these.
	Block    *LostBlock // Whose stand-in has the hole, if any.
	MayMend  bool       // Some damage that may be its cause has not been given up.
	// After and End, in the error of a walk through a stand-in, are where the stream ends before those entries and with them.
	After, End Place
}

// Error does not say outright that they are lost: an archive that gives wrong bytes for a while leaves a hole too.
func (h *Hole) Error() string {
	return fmt.Sprintf("entries between indexes %d and %d are damaged or missing in the archive, or were given up", h.From, h.To)
}

// StandIn takes the place of a lost block. It is never changed.
type StandIn []piece

// piece is a surviving block, a batch or frame, or a hole, which has only an End.
type piece struct {
	Pointer
	hole *Hole
}

// Mends reports whether it leads to some entry that lies in a hole of an older stand-in for the same block.
func (s StandIn) Mends(old StandIn) bool {
	for i, p := range old {
		if p.hole == nil {
			continue
		}
		last := sort.Search(len(s), func(j int) bool { return s[j].End.Offset >= p.End.Offset })
		if last == len(s) || s[last].hole == nil {
			return true
		}
		if last > 0 && (i == 0 || s[last-1].End.Offset > old[i-1].End.Offset) {
			return true // The hole begins later than it did.
		}
	}
	return false
}

// Log is a Source that can also be read in order.
type Log interface {
	Source
	// Frames returns one or more frames from a frame boundary on, all of one segment, or else an error.
	// They begin later than asked if the first ones are lost and it knows where the log goes on.
	Frames(from wire.Position) ([]wire.Frame, error)
}

// Rebuild is the making of a StandIn, in steps that each read little. One job at a time may use it.
type Rebuild struct {
	lost  LostBlock
	floor wire.Position
	done  bool

	pieces []piece       // Newest first.
	need   Place         // The pieces cover all that comes after this. Its Index may be too high, and its Time is not kept.
	blocks []Pointer     // Found, and not yet reached by the pieces. Newest first.
	before wire.Position // Only what lies before this is still wanted.
	// intact is where the entries end that come just before the last damage met, or 0 until that is known.
	intact       wire.Index
	mayMend      bool // See Hole.
	damagedSince bool // Damage has been met since the last piece was taken.

	// The segment that is being read.
	next       wire.Position
	found      []Pointer
	damaged    bool
	start, end wire.Index // Of the frames read so far.
}

// NewRebuild begins the work on a lost block, in a log that has been deleted up to the floor.
func NewRebuild(lost LostBlock, floor wire.Position) *Rebuild {
	r := &Rebuild{lost: lost, floor: floor, need: lost.Block.End}
	r.goBackTo(lost.Block.At)
	return r
}

// Result is the stand-in, once there is one.
func (r *Rebuild) Result() (standIn StandIn, done bool) { return r.pieces, r.done }

// IsNeeded reports whether the block still cannot be read.
func (r *Rebuild) IsNeeded(log Log) bool {
	_, err := fetchBlock(log, r.lost.Block)
	return err != nil
}

// Step reads a little more. After an error the Rebuild is of no use.
func (r *Rebuild) Step(log Log) error {
	if r.before <= r.floor {
		return r.finish(log)
	}
	segment := r.next.Segment()
	frames, trouble := log.Frames(r.next)
	if trouble != nil && !errors.Is(trouble, ErrLost) {
		return trouble
	}
	if trouble != nil || frames[0].Start() != r.next {
		r.noteDamage()
		r.mayMend = r.mayMend || trouble != nil && !errors.Is(trouble, ErrGivenUp)
	}
	for _, frame := range frames {
		if err := r.note(frame); err != nil {
			return err
		}
	}
	if trouble == nil && r.next < r.before && r.next.Segment() == segment {
		return nil
	}
	if r.intact == 0 && !r.damaged {
		r.intact = r.end
	}
	return r.endSegment(log, segment)
}

func (r *Rebuild) noteDamage() {
	if !r.damaged {
		r.intact = r.end
	}
	r.damaged, r.damagedSince = true, true
}

func (r *Rebuild) goBackTo(before wire.Position) {
	r.before, r.found, r.damaged = before, nil, false
	r.start, r.end = 0, 0
	if before > 0 {
		r.next = (before - 1).Segment().Start()
	}
}

// note collects the stream's blocks and batches in a frame, or for the whole log, its blocks and the frame itself.
func (r *Rebuild) note(frame wire.Frame) error {
	if r.end == 0 {
		r.start = frame.FirstIndex()
	}
	r.next, r.end = frame.End(), frame.EndIndex()
	next, latest := frame.FirstIndex(), int64(0)
	err := frame.Commands(func(command wire.Command) {
		switch command := command.(type) {
		case *wire.IndexBlock:
			var read block
			if command.Stream == r.lost.Stream && wire.Unmarshal(command.Data, &read) == nil {
				r.found = append(r.found, Pointer{
					End: read.pointers[len(read.pointers)-1].End, At: frame.Address() + wire.Position(command.At),
					Length: uint32(len(command.Data)), Digest: wire.Checksum(command.Data),
				})
			}
		case *wire.Append:
			for _, part := range command.Batches {
				batch, time := part.Batch, part.Batch.MaxTime()
				next += wire.Index(batch.Count())
				if part.Stream == r.lost.Stream {
					r.found = append(r.found, Pointer{
						End: Place{next, batch.Offset() + wire.Offset(batch.Count()), time}, At: frame.Address() + wire.Position(part.At),
						Length: uint32(len(batch)), Digest: batch.Digest(), Count: uint32(batch.Count()),
					})
				}
				if time > r.lost.Block.End.Time { // The whole log's index did not believe it: see wire.FromTime.
					time = frame.Time()
				}
				latest = max(latest, time)
			}
		}
	})
	if r.lost.Stream == "" && frame.Entries() > 0 {
		r.found = append(r.found, Pointer{
			End: Place{next, wire.Offset(next), latest}, At: frame.Address(),
			Length: uint32(len(frame)), Digest: frame.Checksum(), Count: uint32(frame.Entries()),
		})
	}
	return err
}

// endSegment goes through what was found, from the newest. A block lies after its batches, so it is met before them.
func (r *Rebuild) endSegment(log Log, segment wire.Segment) error {
	wanted, passedStart := r.before, r.end > 0 && r.start <= r.lost.After.Index
	r.before = segment.Start()
	for _, p := range slices.Backward(r.found) {
		switch {
		case p.At >= wanted || !r.needs(p):
		case p.LeadsToBlock():
			r.blocks = append(r.blocks, p)
		default:
			if err := r.takeBlocks(log, p.End.Offset); err != nil {
				return err
			}
			if r.needs(p) {
				r.take(p, p)
			}
		}
	}
	if !r.lacksAny() || passedStart {
		return r.finish(log)
	}
	r.goBackTo(r.before)
	return nil
}

// lacksAny reports whether the block had entries before the oldest piece.
func (r *Rebuild) lacksAny() bool {
	return r.need.Offset > r.lost.After.Offset && !wire.Adjoins(r.lost.After.Offset, r.need.Offset)
}

func (r *Rebuild) needs(p Pointer) bool {
	return p.End.Offset > r.lost.After.Offset && p.End.Offset <= r.need.Offset
}

// takeBlocks takes the blocks that end at an offset or later. One that begins with another lost block is passed over, and what
// it covers is found again.
func (r *Rebuild) takeBlocks(log Log, from wire.Offset) error {
	for ; len(r.blocks) > 0 && r.blocks[0].End.Offset >= from; r.blocks = r.blocks[1:] {
		if !r.needs(r.blocks[0]) {
			continue
		}
		oldest, first, err := r.firstBeneath(log, r.blocks[0])
		if errors.Is(err, ErrLost) {
			continue
		} else if err != nil {
			return err
		}
		r.take(r.blocks[0], first)
		r.before = min(r.before, oldest.At) // The block before these may lie after their first batch, but not after this.
	}
	return nil
}

// firstBeneath finds the oldest block of a tree, and its first batch. If that block is deleted, the tree covers all that is left.
func (r *Rebuild) firstBeneath(log Log, root Pointer) (oldest, first Pointer, err error) {
	for oldest = root; oldest.At >= r.floor; {
		read, err := fetchBlock(log, oldest)
		if err != nil {
			return oldest, first, err
		}
		if len(read.children) == 0 {
			return oldest, read.pointers[0], nil
		}
		oldest = read.children[0]
	}
	return oldest, Pointer{End: r.lost.After}, nil
}

// take adds a piece, whose first batch is given.
func (r *Rebuild) take(p, first Pointer) {
	r.takeHole(p.End)
	r.pieces = append(r.pieces, piece{Pointer: p})
	r.need = Place{Index: first.First(), Offset: first.End.Offset - wire.Offset(first.Count)}
	r.damagedSince = r.damaged
}

// takeHole accounts for any entries between a place and the oldest piece. Their times are not known, so they may be the latest.
func (r *Rebuild) takeHole(after Place) {
	if after.Offset < r.need.Offset && !wire.Adjoins(after.Offset, r.need.Offset) {
		end, lost := Place{r.need.Index, r.need.Offset, r.lost.Block.End.Time}, r.lost
		hole := &Hole{From: max(after.Index, min(r.intact, end.Index-1)), To: end.Index, Block: &lost, MayMend: r.mayMend}
		r.pieces = append(r.pieces, piece{Pointer{End: end}, hole})
	}
}

func (r *Rebuild) finish(log Log) error {
	if err := r.takeBlocks(log, 0); err != nil {
		return err
	}
	if r.floor > 0 && r.before <= r.floor && !r.damagedSince && r.lacksAny() {
		r.pieces = append(r.pieces, piece{Pointer: Pointer{End: r.need}}) // The rest is deleted, and this lies beneath the floor.
	} else {
		if r.floor > 0 && r.before <= r.floor {
			r.intact = 0 // Entries before the damage may be deleted, and a read must not be taken over those as if there were none.
		}
		r.takeHole(r.lost.After)
	}
	slices.Reverse(r.pieces)
	StandIn(r.pieces).orderTimes(&r.lost)
	r.done, r.found, r.blocks = true, nil, nil
	return nil
}

// orderTimes makes the pieces' times rise, within those of the block.
func (s StandIn) orderTimes(lost *LostBlock) {
	latest := lost.After.Time
	for i := range s {
		latest = min(max(latest, s[i].End.Time), lost.Block.End.Time)
		s[i].End.Time = latest
	}
}

// BlockEnd is where the stream ends with the entries beneath a block.
func BlockEnd(data []byte) (Place, error) {
	var read block
	if err := wire.Unmarshal(data, &read); err != nil {
		return Place{}, err
	}
	return read.pointers[len(read.pointers)-1].End, nil
}

func fetchBlock(source Source, p Pointer) (read block, err error) {
	data, err := source.Fetch([]Pointer{p}, IsBlock)
	if err != nil {
		return read, err
	}
	err = wire.Unmarshal(data[0], &read)
	return read, err
}
