// Package wiretest makes batches for tests, including those that no door would take today.
package wiretest

import (
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/wire"
)

// Compressed is a batch of the records in zstd.
func Compressed(records ...wire.Record) wire.Batch {
	const lengthAt, checksumAt, attributesAt = 8, 17, 21
	plain := wire.NewBatch(records...)
	encoder, _ := zstd.NewWriter(nil) // It fails only for bad options.
	batch := encoder.EncodeAll(plain[wire.BatchHeaderBytes:], slices.Clone(plain[:wire.BatchHeaderBytes]))
	binary.BigEndian.PutUint32(batch[lengthAt:], uint32(len(batch)-lengthAt-4))
	binary.BigEndian.PutUint16(batch[attributesAt:], uint16(compression.Zstd))
	binary.BigEndian.PutUint32(batch[checksumAt:], wire.Checksum(batch[attributesAt:]))
	return batch
}

// BombHeaders is how many headers each entry of HeaderBombs has.
const BombHeaders = 200_000

// HeaderBombs is a message of entries that a log from before wire.MaxHeaders may hold. Each takes some 100 bytes,
// expands to 400 KB, and takes 8 MB once its headers are decoded.
func HeaderBombs(id wire.RequestID, count int) *wire.Entries {
	bomb := Compressed(wire.Record{Value: []byte("v"), Headers: make([]wire.Header, BombHeaders)})
	var deliveries []wire.Delivery
	for i := range count {
		batch := slices.Clone(bomb)
		batch.Place(wire.Offset(i), 1)
		deliveries = append(deliveries, wire.Delivery{Stream: "s", Index: wire.Index(i), Batch: batch})
	}
	entries := &wire.Entries{ID: id, Next: wire.Index(count), Until: wire.Index(count)}
	entries.Lend(deliveries)
	entries.Settle()
	return entries
}

// LiveBytes is the size of the heap after a collection.
func LiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// AsVersion1 is the frame as a release without links would have sealed it.
func AsVersion1(frame wire.Frame) wire.Frame {
	const lengthAt, versionAt, headerBytes = 4, 8, 72
	old := slices.Concat(frame[:headerBytes], frame[wire.FrameHeaderBytes:])
	old[versionAt] = 1
	binary.LittleEndian.PutUint32(old[lengthAt:], uint32(len(old)))
	binary.LittleEndian.PutUint32(old, wire.Checksum(old[lengthAt:]))
	return old
}
