package wire

import "bytes"

// gathering lets an encoder leave long fields where they lie, and copy each just once, into memory that was not cleared first.
type gathering struct {
	splices []splice
	bytes   int // Of all the splices.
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
	if c.gathering == nil || len(field) < leastSpliceBytes {
		c.Verbatim(field)
		return
	}
	c.gathering.splices = append(c.gathering.splices, splice{len(c.data), field})
	c.gathering.bytes += len(field)
}

// gathered is all that was encoded, in memory of its own.
func (c *Codec) gathered() []byte {
	pieces, from := make([][]byte, 0, 2*len(c.gathering.splices)+1), 0
	for _, next := range c.gathering.splices {
		pieces = append(pieces, c.data[from:next.at], next.bytes)
		from = next.at
	}
	return bytes.Join(append(pieces, c.data[from:]), nil) // Unlike make, this does not clear the memory.
}
