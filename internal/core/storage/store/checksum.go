package store

import (
	"encoding/binary"

	"tideline/internal/core/wire"
)

// ChecksumBytes is the length of the little-endian CRC that begins a small record, and covers the rest of it.
const ChecksumBytes = 4

// WithChecksum encodes such a record.
func WithChecksum(value wire.Value) []byte {
	data := wire.Marshal(make([]byte, ChecksumBytes), value)
	binary.LittleEndian.PutUint32(data, wire.Checksum(data[ChecksumBytes:]))
	return data
}

// HasChecksum reports whether such a record is whole.
func HasChecksum(data []byte) bool {
	return len(data) >= ChecksumBytes && binary.LittleEndian.Uint32(data) == wire.Checksum(data[ChecksumBytes:])
}
