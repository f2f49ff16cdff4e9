package wire

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"unicode/utf8"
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

const recordFramingEstimate = 16

// RawRecord is a record whose headers are left encoded. Decoded, a header takes twenty times more memory than it may
// take in a batch, and an entry that was saved before MaxHeaders existed can have millions.
type RawRecord struct {
	Time        int64
	Key, Value  []byte
	HeaderCount int

	headers      []byte
	headerBytes  int // Of their names and values.
	traceHeaders int
	// unreadable says that some stock Kafka consumer would fail on the record. One throws at a varint of over five
	// bytes, unless it is the time, and another at a header's name that is not UTF-8.
	unreadable bool
}

// Size is what the record counts toward MaxEntryBytes.
func (r *RawRecord) Size() int { return len(r.Key) + len(r.Value) + r.headerBytes }

// Headers yields each header's name and value.
func (r *RawRecord) Headers() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		c := Codec{data: r.headers, decoding: true}
		for range r.HeaderCount {
			name := readNullable(&c)
			value := readNullable(&c)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Decode is the record with its headers in a slice.
func (r *RawRecord) Decode() Record {
	record := Record{Time: r.Time, Key: r.Key, Value: r.Value}
	if r.HeaderCount > 0 {
		record.Headers = r.decodeHeaders()
	}
	return record
}

func (r *RawRecord) decodeHeaders() []Header {
	headers := make([]Header, 0, r.HeaderCount)
	for name, value := range r.Headers() {
		headers = append(headers, Header{Name: string(name), Value: value})
	}
	return headers
}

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

// appendTo encodes the record, with one more header at the end unless that is nil.
func (r *RawRecord) appendTo(out []byte, firstTime int64, delta int, extra *Header) []byte {
	headers, length := r.HeaderCount, 1+len(r.Key)+len(r.Value)+len(r.headers)
	if extra != nil {
		headers++
		length += varintSize(int64(len(extra.Name))) + len(extra.Name) + varintSize(int64(len(extra.Value))) + len(extra.Value)
	}
	numbers := [...]int64{r.Time - firstTime, int64(delta), int64(len(r.Key)), int64(len(r.Value)), int64(headers)}
	for _, number := range numbers {
		length += varintSize(number)
	}
	out = append(binary.AppendVarint(out, int64(length)), 0)
	out = binary.AppendVarint(out, r.Time-firstTime)
	out = binary.AppendVarint(out, int64(delta))
	out = appendNullable(appendNullable(out, r.Key), r.Value)
	out = binary.AppendVarint(out, int64(headers))
	if out = append(out, r.headers...); extra == nil {
		return out
	}
	out = append(binary.AppendVarint(out, int64(len(extra.Name))), extra.Name...)
	return appendNullable(out, extra.Value)
}

func (r *RawRecord) readFrom(c *Codec, firstTime int64, wantDelta int) {
	r.unreadable = false
	length := r.readNumber(c)
	start := c.at
	c.take(1)
	r.Time = firstTime + c.takeVarint()
	delta := r.readNumber(c)
	r.Key = takeNullable(c, r.readNumber(c))
	r.Value = takeNullable(c, r.readNumber(c))
	r.HeaderCount = r.readNumber(c)
	c.Require(delta == wantDelta && r.HeaderCount >= 0)
	headersAt := c.at
	r.headerBytes, r.traceHeaders = 0, 0
	for i := 0; i < r.HeaderCount && !c.failed; i++ {
		name := takeNullable(c, r.readNumber(c))
		c.Require(name != nil)
		r.unreadable = r.unreadable || !utf8.Valid(name)
		value := takeNullable(c, r.readNumber(c))
		r.headerBytes += len(name) + len(value)
		if isTraceHeader(name) {
			r.traceHeaders++
		}
	}
	r.headers = c.data[headersAt:c.at]
	c.Require(c.at-start == length)
}

func (r *RawRecord) readNumber(c *Codec) (number int) {
	start := c.at
	number = int(c.takeVarint())
	r.unreadable = r.unreadable || c.at-start > binary.MaxVarintLen32
	return number
}

// without is the record less every header that a consumer could see under that name. Some end a name at a NUL.
func (r *RawRecord) without(unwanted string) RawRecord {
	passesFor := func(name []byte) bool {
		seen, _, _ := bytes.Cut(name, []byte{0})
		return string(seen) == unwanted
	}
	found := false
	for name := range r.Headers() {
		found = found || passesFor(name)
	}
	if !found {
		return *r
	}
	rest := RawRecord{Time: r.Time, Key: r.Key, Value: r.Value, traceHeaders: r.traceHeaders}
	for name, value := range r.Headers() {
		if !passesFor(name) {
			rest.headers = appendNullable(appendNullable(rest.headers, name), value)
			rest.headerBytes += len(name) + len(value)
			rest.HeaderCount++
		}
	}
	return rest
}

func appendNullable(out, value []byte) []byte {
	if value == nil {
		return binary.AppendVarint(out, -1)
	}
	return append(binary.AppendVarint(out, int64(len(value))), value...)
}

func readNullable(c *Codec) []byte {
	var length int
	Int(c, &length)
	return takeNullable(c, length)
}

func takeNullable(c *Codec, length int) []byte {
	if length == -1 {
		return nil
	}
	return c.take(length)
}

func varintSize(value int64) int {
	return (bits.Len64(uint64(value)<<1^uint64(value>>63)|1) + 6) / 7
}
