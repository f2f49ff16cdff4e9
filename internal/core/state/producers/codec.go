package producers

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// A busy cluster has a million producers' rows, and each append reads one and rewrites it. So a row is made of whole words, which
// take no branches to read, and it keeps its length from one batch to the next, so that the rest of its page need not move.
//
//	0       1        2       4      8         12       20        28       36       42
//	+-------+--------+-------+------+---------+--------+---------+--------+--------+------------------------------------+
//	| shape | widths | epoch | next | account | offset | opening | newest | UsedAt | each batch: count, distance, digest |
//	+-------+--------+-------+------+---------+--------+---------+--------+--------+------------------------------------+
//
// The shape is twice the number of batches, plus one if the producer is doubted. The widths are the bytes of each count, and above
// those of each distance, which is how far a batch begins before the newest's offset. Numbers are little-endian.
const (
	producerHeadBytes = 42
	digestBytes       = 8
	usedAtBytes       = 6
)

func widthOf(number uint64) int { return (bits.Len64(number) + 7) / 8 }

func lowBytes(data []byte, width int) uint64 {
	return binary.LittleEndian.Uint64(data) & (1<<(8*uint(width)) - 1)
}

func (p *Row) appendTo(data []byte) []byte {
	var batches int
	var counts, distances uint64
	for ; batches < wire.ProducerWindow && p.counts[batches] > 0; batches++ {
		counts |= uint64(p.counts[batches])
		distances |= uint64(p.offsets[0] - p.offsets[batches])
	}
	countWidth, distanceWidth := widthOf(counts), max(widthOf(distances), 2)
	start, length := len(data), producerHeadBytes+batches*(countWidth+distanceWidth+digestBytes)
	data = slices.Grow(data, length)[:start+length]
	row, le := data[start:], binary.LittleEndian
	row[0], row[1] = byte(2*batches), byte(countWidth|distanceWidth<<4)
	if p.doubted {
		row[0]++
	}
	le.PutUint16(row[2:], p.epoch)
	le.PutUint32(row[4:], p.Next)
	le.PutUint32(row[8:], uint32(p.Account))
	le.PutUint64(row[12:], uint64(p.offsets[0]))
	le.PutUint64(row[20:], uint64(p.opening))
	le.PutUint64(row[producerHeadBytes-8:], uint64(p.UsedAt)<<(64-8*usedAtBytes)) // The next overwrites its low bytes.
	le.PutUint64(row[28:], uint64(p.newest))
	row = row[producerHeadBytes:]
	for i := range batches {
		le.PutUint64(row, uint64(p.counts[i]))
		le.PutUint64(row[countWidth:], uint64(p.offsets[0]-p.offsets[i]))
		le.PutUint64(row[countWidth+distanceWidth:], uint64(p.digests[i]))
		row = row[countWidth+distanceWidth+digestBytes:]
	}
	return data
}

// decode returns the length of the row with which the data begins, or 0 if there is none.
func (p *Row) decode(row []byte) (length int) {
	if len(row) < producerHeadBytes {
		return 0
	}
	batches, countWidth, distanceWidth := int(row[0]/2), int(row[1]&15), int(row[1]>>4)
	length = producerHeadBytes + batches*(countWidth+distanceWidth+digestBytes)
	if batches > wire.ProducerWindow || countWidth > 4 || distanceWidth > 8 || length > len(row) {
		return 0
	}
	le := binary.LittleEndian
	*p = Row{}
	p.doubted, p.epoch, p.Next, p.Account = row[0]%2 == 1, le.Uint16(row[2:]), le.Uint32(row[4:]), quota.AccountID(le.Uint32(row[8:]))
	p.opening, p.newest = wire.Digest(le.Uint64(row[20:])), int64(le.Uint64(row[28:]))
	p.UsedAt = int64(le.Uint64(row[producerHeadBytes-8:])) >> (64 - 8*usedAtBytes)
	offset := wire.Offset(le.Uint64(row[12:]))
	row = row[producerHeadBytes:]
	for i := range batches {
		p.counts[i] = uint32(lowBytes(row, countWidth))
		p.offsets[i] = offset - wire.Offset(lowBytes(row[countWidth:], distanceWidth))
		p.digests[i] = wire.Digest(le.Uint64(row[countWidth+distanceWidth:]))
		row = row[countWidth+distanceWidth+digestBytes:]
	}
	return length
}

func (p *Row) Fields(c *wire.Codec) {
	if !c.Decoding() {
		c.Extend(p.appendTo)
		return
	}
	length := p.decode(c.Rest())
	c.Require(length > 0)
	c.Skip(length)
}

// fieldsV3 decodes a row of versions 3 and 4.
func (p *Row) fieldsV3(c *wire.Codec) {
	p.fieldsV2(c)
	wire.Uint(c, &p.Account)
	for i := 0; i < wire.ProducerWindow && p.counts[i] != 0; i++ {
		p.digests[i].Fields(c)
	}
	p.opening.Fields(c)
	wire.Int(c, &p.newest)
	c.Bool(&p.doubted)
}

// fieldsV2 codes each offset as its distance from the newer one.
func (p *Row) fieldsV2(c *wire.Codec) {
	if c.Decoding() {
		*p = Row{}
	}
	wire.Uint(c, &p.epoch)
	wire.Uint(c, &p.Next)
	wire.Int(c, &p.UsedAt)
	wire.Uint(c, &p.counts[0])
	wire.Uint(c, &p.offsets[0])
	for i := 1; i < wire.ProducerWindow; i++ {
		if wire.Uint(c, &p.counts[i]); p.counts[i] == 0 {
			return
		}
		distance := p.offsets[i-1] - p.offsets[i]
		if wire.Uint(c, &distance); c.Decoding() {
			p.offsets[i] = p.offsets[i-1] - distance
		}
	}
}
