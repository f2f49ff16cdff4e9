package wire

import (
	"encoding/binary"
	"slices"

	"tideline/internal/core/base/compression"
)

const (
	// maxRelayedCompressedBytes has room for the largest batch that Kafka's clients make by default.
	maxRelayedCompressedBytes = 1<<20 + 64<<10
	// decoderBytes is the compressed data that takes as long as to start a decoder.
	decoderBytes = 1 << 10
)

// DecompressIfCostly is for a relay to call before Check. The leader checks a relay's appends again, in the order that they
// came, and crafted data can take 170 ms a megabyte to decompress. So beyond a limit the relay sends the records as they are,
// or compresses them itself if they are one batch, as a Kafka producer's are, since max.message.bytes counts what the leader is sent.
// A batch that Check will refuse is left alone.
func (r *AppendRequest) DecompressIfCostly() {
	cost := 0
	for _, part := range r.Batches {
		if part.Batch.Compressed() {
			cost += decoderBytes + len(part.Batch)
		}
	}
	if cost <= maxRelayedCompressedBytes {
		return
	}
	room := MaxEncodedAppendBytes
	for i := range r.Batches {
		batch := r.Batches[i].Batch
		if !batch.Compressed() || !batch.Intact() {
			continue
		}
		expanded, err := batch.expandNew()
		room -= expanded.Size()
		if err != nil || room < 0 {
			return
		}
		codec, records := compression.None, expanded.records
		if len(r.Batches) == 1 {
			var compress func(out, data []byte) []byte
			codec, compress = batch.codecLike()
			records = compress(nil, records)
		}
		r.Batches[i].Batch = batch.withRecords(codec, records)
	}
}

func (b Batch) withRecords(codec compression.Codec, records []byte) Batch {
	other := slices.Concat(b[:BatchHeaderBytes], records)
	binary.BigEndian.PutUint32(other[batchLengthAt:], uint32(len(other)-batchTermAt))
	binary.BigEndian.PutUint16(other[batchAttributesAt:], uint16(codec))
	binary.BigEndian.PutUint32(other[batchChecksumAt:], Checksum(other[batchAttributesAt:]))
	return other
}
