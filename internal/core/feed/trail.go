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

// tracker is one job's index.Source. It reads no index block twice, nor any that is on an old trail, and leaves a new trail.
type tracker struct {
	index.Source
	old, fresh trail
	blocks     map[wire.Position][]byte // All that it has read, up to maxTrackedBlocks.
}

// maxTrackedBlocks has room for a way down each tree of the widest read.
const maxTrackedBlocks = 16 * wire.MaxStreamsPerRead

func (t *tracker) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	if !pointers[0].LeadsToBlock() {
		return t.Source.Fetch(pointers, check)
	}
	pieces := make([][]byte, len(pointers))
	var missing []index.Pointer
	for i, p := range pointers {
		pieces[i] = t.find(p.At)
		if pieces[i] == nil {
			missing = append(missing, p)
		}
	}
	var fetched [][]byte
	if len(missing) > 0 {
		var err error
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
		t.remember(trailBlock{p.At, pieces[i]})
	}
	return pieces, nil
}

func (t *tracker) find(at wire.Position) []byte {
	if data := t.blocks[at]; data != nil {
		return data
	}
	return t.old.find(at)
}

func (t *tracker) remember(block trailBlock) {
	if t.blocks[block.at] != nil || len(t.blocks) == maxTrackedBlocks {
		return
	}
	if t.blocks == nil {
		t.blocks = make(map[wire.Position][]byte)
	}
	t.blocks[block.at] = block.data
	if len(t.fresh) < longestTrail {
		t.fresh = append(t.fresh, block)
	}
}

// descent is a tracker that stops a prefetch once it has had to read so many levels.
type descent struct {
	*tracker
	levels   int
	isPaused bool
}

var errPaused = errors.New("the job has read enough of the index")

func (d *descent) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	if slices.ContainsFunc(pointers, func(p index.Pointer) bool { return d.find(p.At) == nil }) {
		if d.isPaused = d.levels == 0; d.isPaused {
			return nil, errPaused
		}
		d.levels--
	}
	return d.tracker.Fetch(pointers, check)
}
