package feed

import (
	"errors"
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// longestTrail bounds what a read keeps. A walk from the root of a billion batches passes about 23 blocks.
const longestTrail = 32

// trail is the index blocks that a read's last job passed through. Every pull walks down from the roots, mostly by the
// same way as the one before, and in the archive each block is a round trip. Without a trail a reader with little
// credit would make ten of those for each batch that it gets.
type trail []trailBlock

type trailBlock struct {
	at   wire.Position
	data []byte // Verified.
}

func (t trail) size() (bytes int) {
	for _, block := range t {
		bytes += len(block.data)
	}
	return bytes
}

func (t trail) find(at wire.Position) []byte {
	for _, block := range t {
		if block.at == at {
			return block.data
		}
	}
	return nil
}

// ownTrail is where a read's trail is kept. A connection's stripes share one, since each ends after a job or two.
func (r *read) ownTrail() *trail {
	if r.stripe {
		return &r.reader.stripesTrail
	}
	return &r.trail
}

// keepTrail replaces a trail. A trail only saves time, so it is dropped when memory is short.
func (f *Feed) keepTrail(reader *Reader, kept *trail, fresh trail) {
	f.free(reader, kept.size())
	*kept = nil
	if f.hasSpare(reader, fresh.size()) {
		f.hold(reader, fresh.size())
		*kept = fresh
	}
}

// tracker is the index.Memo of one job at a time. It reads no index block twice, nor any that is on an old trail, and leaves a new trail.
type tracker struct {
	index.Source
	old, fresh trail
	blocks     map[wire.Position][]byte // All that it has read, until it is full.
	known      []index.Pointer          // To those.
	bytes      int                      // Of those.
	roundTrips int
}

// A tracker has room for a way down each tree of the widest read.
const maxTrackedBlocks, maxTrackedBytes = 16 * wire.MaxStreamsPerRead, 32 << 20

func (t *tracker) isFull() bool {
	return len(t.known) >= maxTrackedBlocks || t.bytes >= maxTrackedBytes
}

func (t *tracker) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	if !pointers[0].LeadsToBlock() {
		return t.Source.Fetch(pointers, check)
	}
	pieces := make([][]byte, len(pointers))
	var missing []index.Pointer
	for i, p := range pointers {
		pieces[i] = t.Recall(p)
		if pieces[i] == nil {
			missing = append(missing, p)
		}
	}
	var fetched [][]byte
	if len(missing) > 0 {
		var err error
		t.roundTrips++
		fetched, err = t.Source.Fetch(missing, check)
		if err != nil {
			return nil, err
		}
	}
	for i, p := range pointers {
		if pieces[i] == nil {
			pieces[i] = slices.Clone(fetched[0]) // The piece may be part of something much larger.
			fetched = fetched[1:]
		}
		t.remember(p, pieces[i])
	}
	return pieces, nil
}

func (t *tracker) Recall(p index.Pointer) []byte {
	if data := t.blocks[p.At]; data != nil {
		return data
	}
	return t.old.find(p.At)
}

func (t *tracker) remember(p index.Pointer, data []byte) {
	if len(t.fresh) < longestTrail && t.fresh.find(p.At) == nil {
		t.fresh = append(t.fresh, trailBlock{p.At, data})
	}
	if t.blocks[p.At] != nil || t.isFull() {
		return
	}
	if t.blocks == nil {
		t.blocks = make(map[wire.Position][]byte)
	}
	t.blocks[p.At], t.known, t.bytes = data, append(t.known, p), t.bytes+len(data)
}

// forgetBefore frees the blocks that no walk from an index on comes to.
func (t *tracker) forgetBefore(from wire.Index) {
	t.known = slices.DeleteFunc(t.known, func(p index.Pointer) bool {
		if p.End.Index <= from {
			t.bytes -= len(t.blocks[p.At])
			delete(t.blocks, p.At)
		}
		return p.End.Index <= from
	})
}

// oneTrip is a tracker that reads only blocks, and none once it has more than it had. A read that fails does not count, or a walk
// would never get past a lost block.
type oneTrip struct {
	*tracker
	had int
}

var errPaused, errNoBlock = errors.New("the job has read enough of the index"), errors.New("the job reads only the index")

func (o oneTrip) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	switch {
	case !pointers[0].LeadsToBlock():
		return nil, errNoBlock
	case len(o.known) > o.had && o.Recall(pointers[0]) == nil:
		return nil, errPaused
	}
	return o.tracker.Fetch(pointers, check)
}
