// Package rowfile keeps named rows in immutable sorted files, as a log-structured merge tree does. It is pure, and reads through a [Source].
//
// A file is a tree of three levels. Each block is named by its parent with a hash, and the root by the replicated state, so whatever
// a disk, a peer or the archive returns is checked. A row is absent only if sound blocks say so.
//
//	+------+------+-----+---------+---------+-----+------+
//	| leaf | leaf | ... | section | section | ... | root |
//	+------+------+-----+---------+---------+-----+------+
//
//	leaf      rows: the bytes shared with the name before, the rest of the name, and the value
//	section   a Bloom filter of its leaves' names, and a link to each leaf
//	root      a link to each section
//	link      the last name in a block, its place, its length, and 16 bytes of its SHA-256
//
// Numbers are varints, and a length goes before each name, value and filter. The same rows always give the same bytes.
package rowfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
)

// Sum is the start of a block's SHA-256.
type Sum [16]byte

func sumOf(data []byte) Sum {
	hash := sha256.Sum256(data)
	return Sum(hash[:])
}

// Block is a part of a file.
type Block struct {
	At, Length int
	Sum        Sum
}

// Is reports whether these are the block's bytes.
func (b Block) Is(data []byte) bool { return len(data) == b.Length && sumOf(data) == b.Sum }

// in is the block's place in a part of its file that begins at an offset, or nil if that does not cover it.
func (b Block) in(data []byte, offset int) []byte {
	if b.At < offset || b.At+b.Length > offset+len(data) {
		return nil
	}
	return data[b.At-offset:][:b.Length]
}

func rootOf(file *wire.RowFile) Block {
	return Block{At: int(file.Bytes - file.RootBytes), Length: int(file.RootBytes), Sum: Sum(file.Hash[:])}
}

type link struct {
	last []byte
	Block
}

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func (l link) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(appendField(data, l.last), uint64(l.At))
	return append(binary.AppendUvarint(data, uint64(l.Length)), l.Sum[:]...)
}

// The parsers are given only blocks that have passed their checks.

func cutNumber(data []byte) (number int, rest []byte) {
	if data[0] < 0x80 {
		return int(data[0]), data[1:]
	}
	value, length := binary.Uvarint(data)
	return int(value), data[length:]
}

func cutField(data []byte) (field, rest []byte) {
	length, data := cutNumber(data)
	return data[:length:length], data[length:]
}

func cutLink(data []byte) (l link, rest []byte) {
	l.last, data = cutField(data)
	l.At, data = cutNumber(data)
	l.Length, data = cutNumber(data)
	l.Sum = Sum(data)
	return l, data[len(l.Sum):]
}

// linkReaching is the first link to a block with any name from this one on. There must be one.
func linkReaching(links []byte, name string) link {
	prefetch.Bytes(links, len(links)) // Each step depends on the last, and few sections are in the processor's cache.
	for {
		last, rest := cutField(links)
		if string(last) >= name {
			found, _ := cutLink(links)
			return found
		}
		for numbers := 2; numbers > 0; rest = rest[1:] {
			numbers -= int(^rest[0] >> 7)
		}
		links = rest[len(Sum{}):]
	}
}

func linksIn(data []byte) (links []link) {
	for len(data) > 0 {
		var next link
		next, data = cutLink(data)
		links = append(links, next)
	}
	return links
}

func leavesIn(section []byte) []link {
	_, links := cutField(section)
	return linksIn(links)
}

// cutRow writes the row's name over the one before it.
func cutRow(leaf, previous []byte) (name, value, rest []byte) {
	shared, leaf := cutNumber(leaf)
	own, leaf := cutField(leaf)
	value, rest = cutField(leaf)
	return append(previous[:shared], own...), value, rest
}

// valueIn returns nil if the leaf lacks the name. It puts no name together: a row that shares more with the one before it than that
// shared with the name is also less than the name.
func valueIn(leaf []byte, name string) []byte {
	for matched := 0; len(leaf) > 0; {
		var shared int
		var own, value []byte
		shared, leaf = cutNumber(leaf)
		own, leaf = cutField(leaf)
		if value, leaf = cutField(leaf); shared > matched {
			continue
		}
		if string(own) == name[shared:] {
			return value
		} else if string(own) > name[shared:] {
			return nil
		}
		for matched = shared; matched-shared < len(own) && own[matched-shared] == name[matched]; {
			matched++
		}
	}
	return nil
}

// All of a name's bits in a filter lie in one line of the processor's cache. About one absent name in 200 passes.
const filterBitsPerRow, filterProbes, filterLineBytes = 12, 7, 64

type filter []byte

func newFilter(hashes []uint64) filter {
	f := make(filter, (len(hashes)*filterBitsPerRow/(8*filterLineBytes)+1)*filterLineBytes)
	for _, hash := range hashes {
		line, probes := f.lineOf(hash)
		for range filterProbes {
			line[probes>>3%filterLineBytes] |= 1 << (probes % 8)
			probes >>= 9
		}
	}
	return f
}

func (f filter) lineOf(hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	number, _ := bits.Mul64(hash, uint64(len(f)/filterLineBytes))
	return (*[filterLineBytes]byte)(f[number*filterLineBytes:]), hash * oddMultiplier
}

func (f filter) mayHave(hash uint64) bool {
	line, probes := f.lineOf(hash)
	for range filterProbes {
		if line[probes>>3%filterLineBytes]&(1<<(probes%8)) == 0 {
			return false
		}
		probes >>= 9
	}
	return true
}

// Mend puts a file together from copies that may each be damaged or short. It takes the blocks that whole lacks from another copy,
// and reports whether whole then has them all. Whole has the file's size, and begins as zeros.
func Mend(file *wire.RowFile, whole, other []byte) bool {
	return everyBlock(file, func(b Block) []byte {
		own := b.in(whole, 0)
		if offered := b.in(other, 0); b.Is(offered) {
			copy(own, offered)
		} else if !b.Is(own) {
			return nil
		}
		return own
	})
}

// IsSound reports whether these are exactly a file's bytes.
func IsSound(file *wire.RowFile, data []byte) bool {
	nonZero := func(part []byte) int { return len(part) - bytes.Count(part, []byte{0}) }
	unexplained := nonZero(data) // No hash covers the padding.
	return uint64(len(data)) == file.Bytes && everyBlock(file, func(b Block) []byte {
		found := b.in(data, 0)
		if !b.Is(found) {
			return nil
		}
		unexplained -= nonZero(found)
		return found
	}) && unexplained == 0
}

// everyBlock asks for each block that can be reached, and reports whether it was given them all.
func everyBlock(file *wire.RowFile, checked func(Block) []byte) bool {
	root := checked(rootOf(file))
	hasAll := root != nil
	for _, toSection := range linksIn(root) {
		section := checked(toSection.Block)
		if section == nil {
			hasAll = false
			continue
		}
		for _, toLeaf := range leavesIn(section) {
			hasAll = checked(toLeaf.Block) != nil && hasAll
		}
	}
	return hasAll
}
