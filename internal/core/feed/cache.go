package feed

import (
	"cmp"
	"errors"
	"slices"

	"tideline/internal/core/raft"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

var errNotCached = errors.New("not in the cache")

// cache is the index.Source of the frames that are still in memory. They were verified on their way in.
type cache struct {
	log  *raft.Log
	work int // Of decoding the blocks of the index that have been fetched.
}

// blockWork is about what it costs to decode one block of the index. A busy stream's blocks are hundreds of times the usual size.
func blockWork(block index.Pointer) int {
	const leastWork, bytesPerWork = 64, 32
	return max(leastWork, int(block.Length)/bytesPerWork)
}

func (c *cache) Fetch(pointers []index.Pointer, _ index.Check) ([][]byte, error) {
	if pointers[0].LeadsToBlock() {
		c.work += blockWork(pointers[0])
	}
	pieces := make([][]byte, len(pointers))
	var frame wire.Frame
	for i, p := range pointers {
		if frame == nil || p.At >= frame.End() {
			if frame = c.log.FrameAt(p.At); frame == nil {
				return nil, errNotCached
			}
		}
		pieces[i] = p.In(frame)
	}
	return pieces, nil
}

// keptBatches is some tens of milliseconds of the busiest log.
const keptBatches = 1 << 14

// contents remembers the batches of the newest frames that have been read whole, so that a hundred readers of
// everything cost one parse.
type contents struct {
	frames  []parsedFrame // Oldest first.
	batches int
}

type parsedFrame struct {
	start   wire.Position
	batches []wire.Delivery
}

func (c *contents) of(frame wire.Frame) ([]wire.Delivery, error) {
	at, known := slices.BinarySearchFunc(c.frames, frame.Start(), func(parsed parsedFrame, start wire.Position) int {
		return cmp.Compare(parsed.start, start)
	})
	if known {
		return c.frames[at].batches, nil
	}
	batches := make([]wire.Delivery, 0, min(frame.Entries(), 1024))
	err := frame.Batches(func(delivery wire.Delivery) { batches = append(batches, delivery) })
	if err == nil && at == len(c.frames) {
		c.frames, c.batches = append(c.frames, parsedFrame{frame.Start(), batches}), c.batches+len(batches)
	}
	return batches, err
}

// trim forgets the oldest, and any that would keep in memory a frame that has left the cache.
func (c *contents) trim(cacheStart wire.Position) {
	for len(c.frames) > 0 && (c.batches > keptBatches || c.frames[0].start < cacheStart) {
		c.batches -= len(c.frames[0].batches)
		c.frames[0], c.frames = parsedFrame{}, c.frames[1:]
	}
}
