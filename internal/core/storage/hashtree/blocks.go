package hashtree

import (
	"encoding/binary"

	"tideline/internal/core/wire"
)

// maxBlocks bounds a block list at 256 KiB. A segment of a little over 64 MiB gets blocks of 16 KiB, which is the least that
// a reader of one small entry must fetch.
const maxBlocks = 8192

const lengthBytes = 8

// BlockList is an object's length, in eight little-endian bytes, and then the hash of each of its blocks.
// Its methods may be used only once the list's own hash has been checked.
type BlockList []byte

// BlockBytes is the size of the blocks of an object of this length. The last block may be shorter.
func BlockBytes(length int64) int {
	size := wire.BlockBytes
	for int64(size)*maxBlocks < length {
		size *= 2
	}
	return size
}

// NewBlockList starts the list of an object of this length.
func NewBlockList(length int64) BlockList {
	return binary.LittleEndian.AppendUint64(nil, uint64(length))
}

// With adds the next block, which is given in parts.
func (l BlockList) With(block ...[]byte) BlockList {
	hash := wire.HashOf(block...)
	return append(l, hash[:]...)
}

// ObjectBytes is the length of the object.
func (l BlockList) ObjectBytes() int64 { return int64(binary.LittleEndian.Uint64(l)) }

// Enclose widens a range of the object to whole blocks, and cuts it off at the object's end.
func (l BlockList) Enclose(offset int64, length int) (from, to int64) {
	size := int64(BlockBytes(l.ObjectBytes()))
	from = offset / size * size
	to = (offset + int64(length) + size - 1) / size * size
	return min(from, l.ObjectBytes()), min(to, l.ObjectBytes())
}

// Verified counts the leading bytes of data that match their hashes. The data starts at the start of a block.
func (l BlockList) Verified(offset int64, data []byte) int {
	size := BlockBytes(l.ObjectBytes())
	verified := 0
	for verified < len(data) {
		block := data[verified:min(len(data), verified+size)]
		number := (int(offset) + verified) / size
		hashAt := lengthBytes + number*hashBytes
		if hashAt+hashBytes > len(l) || wire.HashOf(block) != wire.Hash(l[hashAt:]) {
			break
		}
		verified += len(block)
	}
	return verified
}

// IsWellFormed reports whether bytes have the shape of a block list.
func (l BlockList) IsWellFormed() bool {
	return len(l) >= lengthBytes && l.ObjectBytes() >= 0 && l.ObjectBytes() < 1<<32
}
