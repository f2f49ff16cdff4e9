// Package index finds a stream's entries in the log, at a cost in proportion to that stream alone.
//
// Each batch gets a [Pointer]. A stream's newest pointers are loose, in memory. When there are enough, the leader packs
// them into a block and appends that to the log itself, so the index is replicated, checked, repaired and archived by
// the same means as everything else, and has no files of its own.
//
// Blocks never change, so they can only point back. Block n points to blocks n-1, n-2, n-4, ... for as many steps as
// n has trailing zero bits, which makes a forest like a binary counter:
//
//	1   2   3   4   5   6   7       Memory holds only the roots: 4, 6 and 7.
//	^───┘   ^───┤   ^───┘
//	    ^───────┘
//
// Every block is newer than those beneath it, so its pointer also says where that whole tree ends. A seek reads a
// number of blocks that is logarithmic in the stream's length, and a scan reads each block once. Every pointer carries
// a digest of what it points to, so stale or misplaced bytes are caught even when they are valid in themselves.
//
// The whole log is indexed in the same way, as a stream with no name whose pointers lead to frames.
package index

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tideline/internal/core/wire"
)

// Place is a boundary between two of a stream's entries, in each of the three ways that a reader can name it.
type Place struct {
	Index  wire.Index
	Offset wire.Offset
	Time   int64 // The latest time of any entry before the boundary, so that it never falls.
}

// Pointer leads to a batch, a frame or a block.
type Pointer struct {
	End    Place
	At     wire.Position
	Length uint32
	Digest uint32
	Count  uint32 // Entries in the batch or frame.
}

// First is the index of the first entry in the batch or frame.
func (p Pointer) First() wire.Index { return p.End.Index - wire.Index(p.Count) }

// LeadsToBlock reports whether the pointer leads to more of the index.
func (p Pointer) LeadsToBlock() bool { return p.Count == 0 }

// Check tells whether some bytes are what a pointer leads to.
type Check func(Pointer, []byte) bool

// IsBatch is the Check for a named stream's pointers.
func IsBatch(p Pointer, data []byte) bool {
	return wire.Batch(data).Intact() && wire.Batch(data).Digest() == p.Digest
}

// IsFrame is the Check for the whole log's pointers.
func IsFrame(p Pointer, data []byte) bool {
	frame, err := wire.ParseFrame(data)
	return err == nil && frame.Checksum() == p.Digest
}

// IsBlock is the Check for pointers to more of the index.
func IsBlock(p Pointer, data []byte) bool { return wire.Checksum(data) == p.Digest }

// Source is somewhere that the log's bytes can be had.
type Source interface {
	// Fetch returns what each pointer leads to, or an error. Whatever it takes from a device must pass the check.
	// The pointers are in the log's order.
	Fetch(pointers []Pointer, check Check) ([][]byte, error)
}

// Fields lists the place's fields for a codec.
func (p *Place) Fields(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	wire.Uint(c, &p.Offset)
	wire.Int(c, &p.Time)
}

// codePointers codes each pointer as its difference from the one before, which is about a third of its size in memory.
// It is written out field by field, because every pointer is encoded in the replica's turn.
func codePointers(c *wire.Codec, pointers *[]Pointer) {
	if c.Decoding() {
		*pointers = decodePointers(c, (*pointers)[:0])
		return
	}
	c.Extend(func(data []byte) []byte { return appendPointers(data, *pointers) })
}

func appendPointers(data []byte, pointers []Pointer) []byte {
	data = binary.AppendUvarint(data, uint64(len(pointers)))
	last := new(Pointer)
	for i := range pointers {
		data, last = appendPointer(data, &pointers[i], last), &pointers[i]
	}
	return data
}

const maxPointerBytes = 7 * binary.MaxVarintLen64

func appendPointer(data []byte, p, last *Pointer) []byte {
	data = slices.Grow(data, maxPointerBytes)
	to, later := data[len(data):][:maxPointerBytes], p.End.Time-last.End.Time
	at := putUvarint(to, uint64(p.End.Index-last.End.Index))
	at += binary.PutUvarint(to[at:], uint64(p.End.Offset-last.End.Offset))
	at += binary.PutVarint(to[at:], later)
	at += putUvarint(to[at:], uint64(p.At-last.At))
	at += binary.PutUvarint(to[at:], uint64(p.Length))
	at += putUvarint(to[at:], uint64(p.Digest))
	at += binary.PutUvarint(to[at:], uint64(p.Count))
	return data[:len(data)+at]
}

// putUvarint is binary.PutUvarint for numbers whose lengths the processor cannot predict. It may overwrite eight bytes.
func putUvarint(to []byte, number uint64) int {
	if number >= 1<<56 {
		return binary.PutUvarint(to, number)
	}
	further := uint(bits.Len64(number|1)-1) / 7
	number = number&0x0fffffff | number<<4&0x0fffffff_00000000
	number = number&0x00003fff_00003fff | number<<2&0x3fff0000_3fff0000
	number = number&0x007f007f_007f007f | number<<1&0x7f007f00_7f007f00
	binary.LittleEndian.PutUint64(to, number|0x80808080_80808080&(1<<(8*further%64)-1))
	return int(further) + 1
}

// decodePointers leaves room for one more, which is usually about to be added.
func decodePointers(c *wire.Codec, pointers []Pointer) []Pointer {
	const leastPointerBytes = 7
	count := c.Count(0)
	c.Require(count <= len(c.Rest())/leastPointerBytes)
	if c.Failed() || count == 0 {
		return pointers
	}
	if cap(pointers) < count {
		pointers = make([]Pointer, 0, count+1)
	}
	pointers = pointers[:count]
	last := new(Pointer)
	for i := range pointers {
		p := &pointers[i]
		p.End.Fields(c)
		wire.Uint(c, &p.At)
		wire.Uint(c, &p.Length)
		wire.Uint(c, &p.Digest)
		wire.Uint(c, &p.Count)
		p.End.Index += last.End.Index
		p.End.Offset += last.End.Offset
		p.End.Time += last.End.Time
		p.At += last.At
		last = p
	}
	return pointers
}

// In is what the pointer leads to within the frame that holds it.
func (p Pointer) In(frame wire.Frame) []byte { return frame[p.At-frame.Address():][:p.Length] }
