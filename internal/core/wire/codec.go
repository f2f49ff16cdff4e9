package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"
)

// ErrMalformed reports bytes that do not follow their format.
var ErrMalformed = errors.New("malformed bytes")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that every Tideline format uses.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ExtendChecksum is the Checksum of some bytes that had this one, with more added.
func ExtendChecksum(sum uint32, more []byte) uint32 { return crc32.Update(sum, castagnoli, more) }

// A Value lists its fields once. The same list then encodes and decodes it, so the two cannot drift apart.
type Value interface {
	Fields(*Codec)
}

// Codec moves fields to or from bytes. Encoding only reads the fields, so it is safe on shared values. After the
// first error decoding yields zeros, which lets a field list ignore errors.
type Codec struct {
	data     []byte
	at       int
	decoding bool
	failed   bool
	format   Format // 0 stands for BaseFormat.
	// maxElements, if not 0, bounds each list. An element can take twenty times more memory than it took bytes.
	maxElements int
	gathering   *gathering // Nil unless long fields are to be left where they lie.
}

// Marshal appends the value's encoding to buffer.
func Marshal(buffer []byte, value Value) []byte { return MarshalVersion(buffer, BaseFormat, value) }

// MarshalVersion is Marshal for data that states its format. It leaves out the fields of later ones.
func MarshalVersion(buffer []byte, format Format, value Value) []byte {
	c := Codec{data: buffer, format: format}
	value.Fields(&c)
	return c.data
}

// Unmarshal fills the value from data, all of which must be used.
func Unmarshal(data []byte, value Value) error { return UnmarshalVersion(data, BaseFormat, value) }

// UnmarshalVersion is Unmarshal of data that states its format.
func UnmarshalVersion(data []byte, format Format, value Value) error {
	c := Codec{data: data, decoding: true, format: format}
	value.Fields(&c)
	return c.finish()
}

// StartEncoding readies a codec to append to a buffer, for a caller that codes so many small values that it keeps its own.
func (c *Codec) StartEncoding(buffer []byte) { *c = Codec{data: buffer} }

// Encoded is the buffer, with what has been encoded since StartEncoding.
func (c *Codec) Encoded() []byte { return c.data }

// StartDecoding is StartEncoding's counterpart.
func (c *Codec) StartDecoding(data []byte) { *c = Codec{data: data, decoding: true} }

func (c *Codec) finish() error {
	if c.failed || c.remaining() != 0 {
		return ErrMalformed
	}
	return nil
}

// Decoding reports the codec's direction, for the few field lists that must allocate as they go.
func (c *Codec) Decoding() bool { return c.decoding }

// Require makes decoding fail unless the condition holds.
func (c *Codec) Require(condition bool) {
	if c.decoding && !condition {
		c.failed, c.at = true, len(c.data)
	}
}

// Failed reports whether decoding has met an error.
func (c *Codec) Failed() bool { return c.failed }

// Rest is what has yet to be decoded.
func (c *Codec) Rest() []byte { return c.data[c.at:] }

// Skip passes over bytes that the caller has decoded from Rest.
func (c *Codec) Skip(length int) { c.take(length) }

// Verbatim encodes fields that are encoded already.
func (c *Codec) Verbatim(encoded []byte) { c.data = append(c.data, encoded...) }

// Extend encodes fields by a function that appends them.
func (c *Codec) Extend(appendTo func([]byte) []byte) { c.data = appendTo(c.data) }

func (c *Codec) remaining() int { return len(c.data) - c.at }

func (c *Codec) take(length int) []byte {
	if c.Require(length >= 0 && length <= c.remaining()); c.failed {
		return nil
	}
	c.at += length
	return c.data[c.at-length : c.at : c.at]
}

// Uint codes an unsigned number as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
		return
	}
	if c.at < len(c.data) && c.data[c.at] < 0x80 { // Most numbers are one byte.
		*field = T(c.data[c.at])
		c.at++
		return
	}
	value := c.takeUvarint()
	if c.Require(uint64(T(value)) == value); c.failed {
		value = 0
	}
	*field = T(value)
}

func (c *Codec) takeUvarint() uint64 {
	value, length := binary.Uvarint(c.data[c.at:])
	if c.Require(length > 0); c.failed {
		return 0
	}
	c.at += length
	return value
}

func (c *Codec) takeVarint() int64 {
	zigzag := c.takeUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (c *Codec) takeBytes() []byte { return c.take(int(min(c.takeUvarint(), math.MaxInt))) }

// Int codes a signed number as a zigzag varint.
func Int[T ~int | ~int64](c *Codec, field *T) {
	if c.decoding {
		*field = T(c.takeVarint())
	} else {
		c.data = binary.AppendVarint(c.data, int64(*field))
	}
}

// Bool codes a flag as one byte.
func (c *Codec) Bool(field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	if Uint(c, &value); c.decoding {
		c.Require(value <= 1)
		*field = value == 1
	}
}

// Flags codes up to seven flags in one byte, the first in its lowest bit.
func (c *Codec) Flags(fields ...*bool) {
	var value uint8
	for bit, field := range fields {
		if *field {
			value |= 1 << bit
		}
	}
	if Uint(c, &value); c.decoding {
		c.Require(value>>len(fields) == 0)
		for bit, field := range fields {
			*field = value&(1<<bit) != 0
		}
	}
}

// Fixed32 codes a number as four bytes, in little-endian.
func (c *Codec) Fixed32(field *uint32) {
	if !c.decoding {
		c.data = binary.LittleEndian.AppendUint32(c.data, *field)
	} else if data := c.take(4); c.failed {
		*field = 0
	} else {
		*field = binary.LittleEndian.Uint32(data)
	}
}

// Count codes how many things follow. Each takes at least a byte, which bounds what a hostile count can allocate.
func (c *Codec) Count(count int) int {
	if !c.decoding {
		c.data = binary.AppendUvarint(c.data, uint64(count))
		return count
	}
	if c.at < len(c.data) && int(c.data[c.at]) < min(0x80, len(c.data)-c.at) && !c.failed { // Most counts are one byte.
		c.at++
		return int(c.data[c.at-1])
	}
	var value uint32
	Uint(c, &value)
	if c.Require(int64(value) <= int64(c.remaining())); c.failed {
		return 0
	}
	return int(value)
}

// Bytes codes a length and that many bytes.
func (c *Codec) Bytes(field *[]byte) {
	if c.decoding {
		*field = c.takeBytes()
	} else {
		c.Count(len(*field))
		c.bulk(*field)
	}
}

// Text codes a string as Bytes does.
func (c *Codec) Text(field *string) {
	if !c.decoding {
		c.Count(len(*field))
		c.data = append(c.data, *field...)
	} else if text := c.takeBytes(); string(text) != *field { // Decoding over an equal string allocates nothing.
		*field = string(text)
	}
}

// trustedCount is how many elements a decoder makes room for on a count's word alone.
const trustedCount = 128

// Each codes a count and then each element. A long decoded slice grows as elements arrive, not as the count claims.
func Each[T any](c *Codec, field *[]T, element func(*Codec, *T)) {
	count := c.Count(len(*field))
	if c.decoding {
		c.Require(c.maxElements == 0 || count <= c.maxElements)
		*field = slices.Grow((*field)[:0], min(count, trustedCount))
	}
	for i := 0; i < count && !c.failed; i++ {
		if c.decoding {
			*field = append(*field, *new(T))
		}
		element(c, &(*field)[i])
	}
}

// List is Each for elements that list their own fields.
func List[T any, P interface {
	*T
	Value
}](c *Codec, field *[]T) {
	Each(c, field, func(c *Codec, element *T) { P(element).Fields(c) })
}

// tagged codes one of several types: a tag byte, and then the fields of the type that fresh makes for it.
func tagged[T interface {
	Value
	comparable
}](c *Codec, field *T, tagOf func(T) uint8, fresh func(uint8) T) {
	var tag uint8
	if !c.decoding {
		tag = tagOf(*field)
	}
	if Uint(c, &tag); c.decoding {
		*field = fresh(tag)
		if c.Require(*field != *new(T)); c.failed {
			return
		}
	}
	(*field).Fields(c)
}
