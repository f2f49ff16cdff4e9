package rowfile

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Writer makes one file in memory. Replicas compare what they have built, so any change to its output is a change of format.
type Writer struct {
	leafBytes, sectionLeaves int

	file   wire.RowFile
	data   []byte
	last   []byte
	leafAt int

	// Of the section that is being gathered.
	hashes []uint64
	links  []byte
	leaves int

	sections []section
}

type section struct{ last, data []byte }

// NewWriter begins a file that is expected to take so many bytes. The usual size of a file sets that of its blocks, so that even the
// simulator's have several of each kind. From 32 MiB on, a leaf is a block of the disk.
func NewWriter(usualBytes, expectedBytes int) *Writer {
	const leavesInFile, leastLeafBytes, leafBytesPerLink = 8192, 128, 64
	leafBytes := min(max(usualBytes/leavesInFile, leastLeafBytes), wire.BlockBytes)
	return &Writer{leafBytes: leafBytes, sectionLeaves: leafBytes / leafBytesPerLink, data: make([]byte, 0, expectedBytes+expectedBytes/8)}
}

// Bytes is the size of the leaves so far.
func (w *Writer) Bytes() int { return len(w.data) }

// Add takes the next row, whose value must not be empty.
func (w *Writer) Add(name, value []byte) {
	const framing = 6
	assert.That(bytes.Compare(w.last, name) < 0 && len(value) > 0, "a file's rows are added in order")
	if len(w.data) > w.leafAt && len(w.data)-w.leafAt+framing+len(name)+len(value) > w.leafBytes {
		w.endLeaf()
	}
	shared := 0
	for len(w.data) > w.leafAt && shared < len(w.last) && w.last[shared] == name[shared] {
		shared++
	}
	w.data = appendField(appendField(binary.AppendUvarint(w.data, uint64(shared)), name[shared:]), value)
	w.last, w.hashes = append(w.last[:0], name...), append(w.hashes, xxh3.Hash(name))
	if w.file.Rows++; w.file.Rows == 1 {
		w.file.First = string(name)
	}
}

func (w *Writer) blockFrom(at int) Block { return Block{at, len(w.data) - at, sumOf(w.data[at:])} }

func (w *Writer) endLeaf() {
	w.links = link{w.last, w.blockFrom(w.leafAt)}.appendTo(w.links)
	if w.leafBytes == wire.BlockBytes {
		w.data = append(w.data, make([]byte, wire.WholeBlocks(len(w.data))-len(w.data))...)
	}
	w.leafAt = len(w.data)
	if w.leaves++; w.leaves == w.sectionLeaves {
		w.endSection()
	}
}

func (w *Writer) endSection() {
	w.sections = append(w.sections, section{bytes.Clone(w.last), append(appendField(nil, newFilter(w.hashes)), w.links...)})
	w.hashes, w.links, w.leaves = w.hashes[:0], w.links[:0], 0
}

// Finish returns the file, which must have a row.
func (w *Writer) Finish() (wire.RowFile, []byte) {
	assert.That(w.file.Rows > 0, "a file has rows")
	if w.endLeaf(); w.leaves > 0 {
		w.endSection()
	}
	var root []byte
	for _, s := range w.sections {
		at := len(w.data)
		w.data = append(w.data, s.data...)
		root = link{s.last, w.blockFrom(at)}.appendTo(root)
	}
	w.data = append(w.data, root...)
	w.file.Hash, w.file.Last = wire.HashOf(root), string(w.last)
	w.file.Bytes, w.file.RootBytes = uint64(len(w.data)), uint64(len(root))
	return w.file, w.data
}
