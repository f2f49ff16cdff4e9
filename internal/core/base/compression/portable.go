package compression

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// ExpandPortable is Expand for data that every stock consumer must be able to expand too. The libraries here take
// forms that some of theirs do not, and one such batch would stop those consumers of its partition for good.
func ExpandPortable(codec Codec, data []byte) ([]byte, error) {
	switch {
	case codec == Gzip:
		return expandGzip(data, false, MaxBytes) // librdkafka reads only the first member.
	case codec == LZ4 && !isOneIndependentFrame(data):
		return nil, errors.New("lz4 must be one frame of independent blocks that end in literals, with no dictionary")
	case codec == Snappy && hasUnknownSnappyVersion(data):
		return nil, errors.New("snappy's framing has an unknown version")
	}
	return Expand(codec, data)
}

// isOneIndependentFrame reports whether lz4 data has the only shape that Java's consumer reads.
func isOneIndependentFrame(data []byte) bool {
	const (
		mark                                        = "\x04\x22\x4d\x18"
		version1, independent                       = 0x40, 0x20
		blockChecksums, contentSize, contentChecked = 0x10, 0x08, 0x04
		blockSizeBits, uncompressed                 = 0x70, 1 << 31
	)
	at := len(mark) + 3 // After the flags, the size of a block and their checksum.
	if len(data) < at || !bytes.HasPrefix(data, []byte(mark)) {
		return false
	}
	flags := data[len(mark)]
	if flags&^(blockChecksums|contentSize|contentChecked) != version1|independent || data[len(mark)+1]&^blockSizeBits != 0 {
		return false
	}
	bytesIf := func(flag byte, size int) int {
		if flags&flag == 0 {
			return 0
		}
		return size
	}
	at += bytesIf(contentSize, 8)
	for at+4 <= len(data) {
		word := binary.LittleEndian.Uint32(data[at:])
		at += 4
		if word == 0 {
			return at+bytesIf(contentChecked, 4) == len(data)
		}
		size := int(word &^ uncompressed)
		if size == 0 || size > len(data)-at {
			return false // Java takes an empty block for the end of the frame.
		}
		if word&uncompressed == 0 && !endsInLiterals(data[at:at+size]) {
			return false
		}
		at += size + bytesIf(blockChecksums, 4)
	}
	return false
}

// endsInLiterals checks the rules for the end of an lz4 block, on which the reference decoder relies and ours does not. The
// last five bytes are literals, and the last match starts at least twelve bytes before the end.
func endsInLiterals(block []byte) bool {
	const lastLiterals, lastMatchDistance, shortestMatch, offsetBytes = 5, 12, 4, 2
	at := 0
	readLength := func(nibble byte) int {
		length := int(nibble)
		for more := nibble == 15; more && at < len(block); at++ {
			length += int(block[at])
			more = block[at] == 255
		}
		return length
	}
	for match := 0; at < len(block); {
		token := block[at]
		at++
		literals := readLength(token >> 4)
		if at += literals; at == len(block) {
			return match == 0 || literals >= lastLiterals && match+literals >= lastMatchDistance
		}
		at += offsetBytes
		match = shortestMatch + readLength(token&15)
	}
	return false
}

// hasUnknownSnappyVersion allows only the versions that producers write, since Python's consumers know no others.
func hasUnknownSnappyVersion(data []byte) bool {
	const versions = "\x00\x00\x00\x01\x00\x00\x00\x01"
	framed := len(data) >= framedSnappyHeaderBytes && bytes.HasPrefix(data, []byte(framedSnappyMark))
	return framed && string(data[len(framedSnappyMark):framedSnappyHeaderBytes]) != versions
}
