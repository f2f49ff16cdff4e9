package wire

import (
	"encoding/binary"
	"math/bits"
)

// Record is the content of one entry. A nil key or value is distinct from an empty one.
//
// In a batch every number is a zigzag varint, and a length of -1 stands for nil:
//
//	length | 0 | time - first time | place in batch | key | value | header count | (name | value)...
type Record struct {
	Time    int64 // Milliseconds since 1970, by the producer's clock.
	Key     []byte
	Value   []byte
	Headers []Header
}

// Header is a named value attached to an entry.
type Header struct {
	Name  string
	Value []byte
}

const (
	recordFramingEstimate = 16
	leastRecordFraming    = 7
)

// Size is what the record counts toward MaxEntryBytes.
func (r *Record) Size() int {
	size := len(r.Key) + len(r.Value)
	for _, header := range r.Headers {
		size += len(header.Name) + len(header.Value)
	}
	return size
}

func (r *Record) appendTo(out []byte, firstTime int64, delta int) []byte {
	length := 1 + varintSize(r.Time-firstTime) + varintSize(int64(delta)) + varintSize(int64(len(r.Key))) +
		varintSize(int64(len(r.Value))) + varintSize(int64(len(r.Headers))) + r.Size()
	for _, header := range r.Headers {
		length += varintSize(int64(len(header.Name))) + varintSize(int64(len(header.Value)))
	}
	out = append(binary.AppendVarint(out, int64(length)), 0)
	out = binary.AppendVarint(out, r.Time-firstTime)
	out = binary.AppendVarint(out, int64(delta))
	out = appendNullable(appendNullable(out, r.Key), r.Value)
	out = binary.AppendVarint(out, int64(len(r.Headers)))
	for _, header := range r.Headers {
		out = append(binary.AppendVarint(out, int64(len(header.Name))), header.Name...)
		out = appendNullable(out, header.Value)
	}
	return out
}

func (r *Record) readFrom(c *Codec, firstTime int64, wantDelta int) {
	var length, delta, headers int
	Int(c, &length)
	start := c.at
	c.take(1)
	Int(c, &r.Time)
	r.Time += firstTime
	Int(c, &delta)
	r.Key = readNullable(c)
	r.Value = readNullable(c)
	Int(c, &headers)
	c.Require(delta == wantDelta && headers >= 0)
	r.Headers = nil
	for i := 0; i < headers && !c.failed; i++ {
		name := readNullable(c)
		c.Require(name != nil)
		r.Headers = append(r.Headers, Header{Name: string(name), Value: readNullable(c)})
	}
	c.Require(c.at-start == length)
}

func appendNullable(out, value []byte) []byte {
	if value == nil {
		return binary.AppendVarint(out, -1)
	}
	return append(binary.AppendVarint(out, int64(len(value))), value...)
}

func readNullable(c *Codec) []byte {
	var length int
	if Int(c, &length); length == -1 {
		return nil
	}
	return c.take(length)
}

func varintSize(value int64) int {
	return (bits.Len64(uint64(value)<<1^uint64(value>>63)|1) + 6) / 7
}
