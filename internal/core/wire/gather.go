package wire

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// gathering lets an encoder leave long fields where they lie, and copy each just once, into memory that was not cleared first.
type gathering struct {
	leastBytes int // Of a splice, if that is more than leastSpliceBytes.
	splices    []splice
	bytes      int // Of all the splices.
	pieces     [][]byte
}

// splice is a field that belongs at a place in what was encoded.
type splice struct {
	at    int
	bytes []byte
}

// leastSpliceBytes is about where a second copy starts to cost more than to keep track of a field.
const leastSpliceBytes = 256

// bulk is Verbatim for bytes that may be many.
func (c *Codec) bulk(field []byte) {
	if c.gathering == nil || len(field) < max(leastSpliceBytes, c.gathering.leastBytes) {
		c.Verbatim(field)
		return
	}
	c.gathering.splices = append(c.gathering.splices, splice{len(c.data), field})
	c.gathering.bytes += len(field)
}

// gathered is all that was encoded, in memory of its own. The gathering can then be used again.
func (c *Codec) gathered() []byte {
	g, pieces := c.gathering, c.pieces()
	all := bytes.Join(pieces, nil) // Unlike make, this does not clear the memory.
	clear(g.splices)
	clear(pieces)
	g.splices, g.pieces, g.bytes = g.splices[:0], pieces[:0], 0
	return all
}

func (c *Codec) pieces() [][]byte {
	pieces, from := slices.Grow(c.gathering.pieces, 2*len(c.gathering.splices)+1), 0
	for _, next := range c.gathering.splices {
		pieces = append(pieces, c.data[from:next.at], next.bytes)
		from = next.at
	}
	return append(pieces, c.data[from:])
}

// EncodePieces encodes messages as Encode does, but leaves each field of leastBytes or more where it lies. The result is
// those fields and parts of scratch, in the order in which to send them. It returns scratch too, which may have grown.
func EncodePieces[M Message](scratch []byte, leastBytes int, messages ...M) (pieces [][]byte, grown []byte) {
	c := &Codec{data: scratch[:0], gathering: &gathering{leastBytes: leastBytes}}
	for _, next := range messages {
		start, splices, spliced := len(c.data), len(c.gathering.splices), c.gathering.bytes
		c.data = append(c.data, make([]byte, MessageHeaderBytes)...)
		message := Message(next)
		codeMessage(c, &message)
		checksum, from := uint32(0), start+MessageHeaderBytes
		for _, field := range c.gathering.splices[splices:] {
			checksum = crc32.Update(crc32.Update(checksum, castagnoli, c.data[from:field.at]), castagnoli, field.bytes)
			from = field.at
		}
		length := len(c.data) - start - MessageHeaderBytes + c.gathering.bytes - spliced
		putMessageHeader(c.data[start:], length, crc32.Update(checksum, castagnoli, c.data[from:]))
	}
	return c.pieces(), c.data
}

func putMessageHeader(header []byte, length int, checksum uint32) {
	binary.LittleEndian.PutUint32(header, uint32(length))
	binary.LittleEndian.PutUint32(header[4:], Checksum(header[:4]))
	binary.LittleEndian.PutUint32(header[8:], checksum)
}
