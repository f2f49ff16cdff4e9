package disk

import (
	"sync"

	"tideline/internal/core/wire"
)

// A search for a cold row reads a block to keep some fifty bytes. As garbage, those blocks would outweigh the log.
var spareBlocks = sync.Pool{New: func() any { return new([wire.BlockBytes]byte) }}

// recycled is empty memory for a read of about a block, or nil for any other.
func recycled(length int) []byte {
	if length <= wire.BlockBytes*7/8 || length > wire.BlockBytes {
		return nil
	}
	return spareBlocks.Get().(*[wire.BlockBytes]byte)[:0]
}

// Recycle takes back what a read has returned. Nothing may refer to that any more.
func Recycle(data []byte) {
	if cap(data) == wire.BlockBytes {
		spareBlocks.Put((*[wire.BlockBytes]byte)(data[:wire.BlockBytes]))
	}
}
