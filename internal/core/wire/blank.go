package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// Blanking destroys records where they lie. Nothing moves, and every checksum that a pointer, a slot or another frame holds stays right.
//
// A blanked record keeps its length, and is zeros but for a key length that no record can have. Its batch has the attribute batchBlanked.
// A batch that has no record left is batchVoid too, and all zeros after its header. The batch's CRC is kept true by the four bytes that
// otherwise repeat its count. The frame keeps its header, whose digest no longer fits the commands, and has their new checksum in the
// header's reserved bytes. The result depends only on which records are blanked, so every replica comes to the same bytes.
const (
	batchBlanked, batchVoid = 1 << 14, 1 << 15
	// blankedRecord is its attributes, a time and an offset of zero, and -2.
	blankedRecord = "\x00\x00\x00\x03"
)

// ErrUnblankable says that records can be destroyed only by copying what lies around them.
var ErrUnblankable = errors.New("the records cannot be blanked")

func (b Batch) attributes() uint16 { return binary.BigEndian.Uint16(b[batchAttributesAt:]) }

// IsBlanked reports whether any of the batch's records is. No reader may be sent such a batch: Cut takes it apart.
func (b Batch) IsBlanked() bool { return b.attributes()&batchBlanked != 0 }

// eachRecord visits the records of an uncompressed batch, each from its attributes on.
func (b Batch) eachRecord(visit func(i int, record []byte)) error {
	rest := b[BatchHeaderBytes:]
	for i := range b.Count() {
		length, size := binary.Varint(rest)
		if size <= 0 || length < int64(len(blankedRecord)) || length > int64(len(rest)-size) {
			return fmt.Errorf("%w: record %d of the batch does not parse", ErrMalformed, i)
		}
		visit(i, rest[size:][:length])
		rest = rest[size+int(length):]
	}
	return nil
}

// Blank destroys the records at some offsets, in the batch's own memory. A compressed batch can only lose them all.
func (b Batch) Blank(erased OffsetRanges) error {
	attributes := b.attributes() | batchBlanked
	switch {
	case erased.Cover(b.Offset(), b.Offset()+Offset(b.Count())) || attributes&batchVoid != 0:
		attributes |= batchVoid
		clear(b[BatchHeaderBytes:])
	case b.Compressed():
		return fmt.Errorf("%w: they share a compressed batch with others", ErrUnblankable)
	default:
		if err := b.eachRecord(func(i int, record []byte) {
			if erased.Has(b.Offset() + Offset(i)) {
				clear(record)
				copy(record, blankedRecord)
			}
		}); err != nil {
			return err
		}
	}
	binary.BigEndian.PutUint16(b[batchAttributesAt:], attributes)
	// Running the CRC backward from its end gives what its register must be before those four bytes are mixed in.
	clear(b[batchLastDeltaAt:][:4])
	wanted := unwindCRC(^binary.BigEndian.Uint32(b[batchChecksumAt:]), b[batchLastDeltaAt:])
	binary.LittleEndian.PutUint32(b[batchLastDeltaAt:], wanted^^Checksum(b[batchAttributesAt:batchLastDeltaAt]))
	return nil
}

// unwindCRC is the register from which some bytes lead to this one.
func unwindCRC(register uint32, data []byte) uint32 {
	for _, next := range slices.Backward(data) {
		for range 8 {
			carry := register >> 31
			register = (register^carry*crc32.Castagnoli)<<1 | carry
		}
		register ^= uint32(next)
	}
	return register
}

// expandBlanked has an empty record in the place of each that is blanked, and says which those are.
func (b Batch) expandBlanked() (Expanded, []bool, error) {
	expanded, areBlanked := Expanded{count: b.Count(), firstTime: b.baseTime(), isStamped: b.IsStamped()}, make([]bool, b.Count())
	add := func(i int, record []byte) {
		if areBlanked[i] = record == nil || bytes.HasPrefix(record, []byte(blankedRecord)); areBlanked[i] {
			expanded.records = (&RawRecord{}).appendTo(expanded.records, 0, i, nil)
		} else {
			expanded.records = append(binary.AppendVarint(expanded.records, int64(len(record))), record...)
		}
	}
	if b.attributes()&batchVoid == 0 {
		err := b.eachRecord(add)
		return expanded, areBlanked, err
	}
	for i := range areBlanked {
		add(i, nil)
	}
	return expanded, areBlanked, nil
}

// IsBlanked reports whether any of the frame's records is.
func (f Frame) IsBlanked() bool {
	return f.IsLinked() && binary.LittleEndian.Uint16(f[frameSectionsAt:]) != 0
}

// blankedChecksum has 47 bits of the commands' present digest, and is tied to their first. Its first part is never zero.
func (f Frame) blankedChecksum() (uint16, uint32) {
	digest := quickDigest(f[FrameHeaderBytes:], f.number(frameCommandsDigestAt))
	return binary.LittleEndian.Uint16(digest[:]) | 1, binary.LittleEndian.Uint32(digest[2:])
}

// NoteBlanked makes a frame pass its checks again, after Blank has changed some of its batches.
func (f Frame) NoteBlanked() {
	first, second := f.blankedChecksum()
	binary.LittleEndian.PutUint16(f[frameSectionsAt:], first)
	binary.LittleEndian.PutUint32(f[framePayloadLengthAt:], second)
}

// SealedHeader is a copy of the frame's header as its leader sealed it.
func (f Frame) SealedHeader() Frame {
	header := slices.Clone(f[:FrameHeaderBytes])
	clear(header[frameSectionsAt:][:2])
	clear(header[framePayloadLengthAt:][:4])
	return header
}

func (f Frame) verifyBlanked() error {
	header := f.SealedHeader()
	first, second := f.blankedChecksum()
	if header.Checksum() != Checksum(header[frameLengthAt:]) || header[frameVersionAt] != FrameVersion || header.Digest() != header.hashHeader() ||
		first != binary.LittleEndian.Uint16(f[frameSectionsAt:]) || second != binary.LittleEndian.Uint32(f[framePayloadLengthAt:]) {
		return errFrameChecksum
	}
	return nil
}

func (b Batch) expandStored() (records Expanded, areBlanked []bool, err error) {
	if b.IsBlanked() {
		return b.expandBlanked()
	}
	records, err = b.Expand()
	return records, nil, err
}

// ScanStored is Scan for a batch that may be blanked. Such records have no key and no value.
func (b Batch) ScanStored(visit func(RawRecord)) error {
	records, _, err := b.expandStored()
	if err != nil {
		return err
	}
	return records.Scan(visit)
}
