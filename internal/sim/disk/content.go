package disk

import (
	"bytes"
	"slices"
	"sort"

	"tideline/internal/core/wire"
	"tideline/internal/sim/blob"
)

const (
	blockBytes  = wire.BlockBytes
	sectorBytes = 512
)

// piece is part of a blob, at a place in a file. Views and copies of a file share their blobs.
type piece struct {
	at           int64
	skip, length int32
	blob         blob.Blob
}

func (p *piece) end() int64 { return p.at + int64(p.length) }

// between is what lies of the piece in a range that it overlaps.
func (p *piece) between(from, to int64) piece {
	from, to = max(from, p.at), min(to, p.end())
	return piece{at: from, skip: p.skip + int32(from-p.at), length: int32(to - from), blob: p.blob}
}

// pieces are in order and do not overlap. Between them lie zeros.
type pieces []piece

// find gives the pieces that overlap a range, by number.
func (ps pieces) find(from, to int64) (first, end int) {
	if len(ps) == 0 || ps[len(ps)-1].end() <= from {
		return len(ps), len(ps)
	}
	// Most searches end near the last piece, and memory far from it is not in the processor's cache.
	for back := 8; first == 0 && back < len(ps); back *= 8 {
		if ps[len(ps)-back].end() <= from {
			first = len(ps) - back
		}
	}
	first += sort.Search(len(ps)-first, func(i int) bool { return ps[first+i].end() > from })
	for end = first; end < len(ps) && ps[end].at < to; end++ {
	}
	return first, end
}

// cut copies out a range.
func (ps pieces) cut(from, to int64) extent {
	first, end := ps.find(from, to)
	out := extent{from: from, to: to}
	for i := first; i < end; i++ {
		out.pieces = append(out.pieces, ps[i].between(from, to))
	}
	return out
}

func (ps pieces) fill(data []byte, offset int64) {
	to := offset + int64(len(data))
	first, end := ps.find(offset, to)
	for i := first; i < end; i++ {
		part := ps[i].between(offset, to)
		part.blob.Fill(data[part.at-offset:][:part.length], int(part.skip))
	}
}

// extent is some whole blocks of a file. It never changes.
type extent struct {
	from, to int64
	pieces
}

// extentOf lays the parts one after another.
func extentOf(pool *blob.Pool, offset int64, parts ...[]byte) extent {
	e := extent{from: offset, to: offset, pieces: make(pieces, 0, len(parts))}
	for _, part := range parts {
		if packed := pool.Pack(part); packed != "" {
			e.pieces = append(e.pieces, piece{at: e.to, length: int32(len(part)), blob: packed})
		}
		e.to += int64(len(part))
	}
	return e
}

// block copies out the block that begins at an offset.
func (ps pieces) block(offset int64) []byte {
	data := make([]byte, blockBytes)
	ps.fill(data, offset)
	return data
}

// content is one view of a file.
type content struct {
	size int64
	pieces
	shared int // So many of the first pieces may be in the same memory as a clone's.
}

func (c *content) set(e extent) {
	first, end := c.find(e.from, e.to)
	replacement := e.pieces
	if first < end && c.pieces[first].at < e.from {
		replacement = slices.Concat(pieces{c.pieces[first].between(0, e.from)}, replacement)
	}
	if first < end && c.pieces[end-1].end() > e.to {
		replacement = slices.Concat(replacement, pieces{c.pieces[end-1].between(e.to, c.size)})
	}
	if first < c.shared {
		c.pieces, c.shared = slices.Clone(c.pieces), 0
	}
	c.pieces, c.size = slices.Replace(c.pieces, first, end, replacement...), max(c.size, e.to)
}

func (c *content) clone() content {
	c.shared = len(c.pieces)
	return content{size: c.size, pieces: slices.Clip(c.pieces), shared: c.shared}
}

func (c *content) read(offset int64, length int) []byte {
	data := make([]byte, c.readable(offset, length))
	c.fill(data, offset)
	return data
}

func (c *content) readable(offset int64, length int) int {
	return int(max(0, min(int64(length), c.size-offset)))
}

// holds compares a range with the start of a blob. That costs nothing if the range was written from the same pool.
func (c *content) holds(offset int64, length int, want blob.Blob) bool {
	to := offset + int64(length)
	if to > c.size {
		return false
	}
	if first, end := c.find(offset, to); first < end && c.pieces[first] == (piece{offset, 0, int32(length), want}) {
		return true
	}
	return want.Begins(c.read(offset, length))
}

// used is how much of a block comes before its trailing zeros, in half sectors.
func used(block []byte) int {
	const grain = sectorBytes / 2
	return (len(bytes.TrimRight(block, "\x00")) + grain - 1) / grain * grain
}
