package index

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// largeBlockPointers is twice what a block usually has. A busy stream's blocks can have hundreds of times more.
const largeBlockPointers = 256

// BlockCache keeps large blocks decoded. Each takes up to milliseconds to decode, and every read of its stream needs it.
// A nil cache keeps nothing. Only one thread may use a cache.
type BlockCache struct {
	blocks []cachedBlock // In the log's order.
}

type cachedBlock struct {
	pointer Pointer
	block
}

func (c *BlockCache) search(at wire.Position) (place int, found bool) {
	return slices.BinarySearchFunc(c.blocks, at, func(cached cachedBlock, at wire.Position) int {
		return cmp.Compare(cached.pointer.At, at)
	})
}

func (c *BlockCache) get(p Pointer) (block, bool) {
	if c == nil {
		return block{}, false
	}
	place, found := c.search(p.At)
	if !found || c.blocks[place].pointer != p {
		return block{}, false
	}
	return c.blocks[place].block, true
}

func (c *BlockCache) add(p Pointer, b block) {
	if c == nil || len(b.pointers) < largeBlockPointers {
		return
	}
	if place, found := c.search(p.At); !found {
		c.blocks = slices.Insert(c.blocks, place, cachedBlock{p, b})
	}
}

// DropBefore forgets the blocks that lie before a position. A pointer takes less memory than the batch that it leads to
// takes in the log, so the cache is about as large as the rest of the log at most.
func (c *BlockCache) DropBefore(at wire.Position) {
	for len(c.blocks) > 0 && c.blocks[0].pointer.At < at {
		c.blocks[0] = cachedBlock{}
		c.blocks = c.blocks[1:]
	}
}
