package disk

import (
	"bytes"
	"slices"

	"tideline/internal/wire"
)

const (
	blockBytes  = wire.BlockBytes
	sectorBytes = 512
)

// block is 4 KiB less its trailing zeros, which are most of a small frame's slot. It never changes, so views and
// copies of a file share their blocks.
type block []byte

// newBlock copies a whole block.
func newBlock(data []byte) block {
	var zeros [sectorBytes / 2]byte
	for len(data) > 0 && bytes.Equal(data[len(data)-len(zeros):], zeros[:]) {
		data = data[:len(data)-len(zeros)]
	}
	return slices.Clone(data)
}

// whole returns all 4 KiB, in fresh memory.
func (b block) whole() []byte {
	data := make([]byte, blockBytes)
	copy(data, b)
	return data
}

// content is one view of a file.
type content struct {
	size   int64
	blocks []block
}

func (c *content) get(number int) block {
	if number < len(c.blocks) {
		return c.blocks[number]
	}
	return nil
}

func (c *content) set(number int, data block) {
	if number >= len(c.blocks) {
		c.blocks = append(c.blocks, make([]block, number+1-len(c.blocks))...)
	}
	c.blocks[number] = data
	c.size = max(c.size, int64(number+1)*blockBytes)
}

func (c *content) clone() content { return content{size: c.size, blocks: slices.Clone(c.blocks)} }

func (c *content) read(offset int64, length int) []byte {
	data := make([]byte, max(0, min(int64(length), c.size-offset)))
	for done := 0; done < len(data); {
		at := offset + int64(done)
		within := int(at % blockBytes)
		if stored := c.get(int(at / blockBytes)); within < len(stored) {
			copy(data[done:], stored[within:])
		}
		done += blockBytes - within
	}
	return data
}

// equals is read and a comparison, without the memory.
func (c *content) equals(offset int64, data []byte) bool {
	if offset+int64(len(data)) > c.size {
		return false
	}
	for len(data) > 0 {
		within := int(offset % blockBytes)
		part, stored := data[:min(len(data), blockBytes-within)], c.get(int(offset/blockBytes))
		stored = stored[min(within, len(stored)):]
		common := min(len(part), len(stored))
		if !bytes.Equal(part[:common], stored[:common]) || bytes.Count(part[common:], []byte{0}) != len(part)-common {
			return false
		}
		offset, data = offset+int64(len(part)), data[len(part):]
	}
	return true
}

// split cuts the parts, taken as one run of bytes, into blocks.
func split(parts [][]byte, length int) []block {
	blocks := make([]block, 0, length/blockBytes)
	var buffer [blockBytes]byte
	filled := 0
	for _, part := range parts {
		for len(part) > 0 {
			copied := copy(buffer[filled:], part)
			if part, filled = part[copied:], filled+copied; filled == blockBytes {
				blocks, filled = append(blocks, newBlock(buffer[:])), 0
			}
		}
	}
	return blocks
}
