package wire

import (
	"encoding/binary"
	"slices"
)

const (
	// maxRelayedCompressedBytes has room for the largest batch that Kafka's clients make by default.
	maxRelayedCompressedBytes = 1<<20 + 64<<10
	// decoderBytes is the compressed data that takes as long as to start a decoder.
	decoderBytes = 1 << 10
)

// DecompressIfCostly is for a relay to call before Check. The leader checks a relay's appends again, in the order that they
// came, and crafted data can take 170 ms a megabyte to decompress. So beyond a limit the relay sends the records as they are.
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
		r.Batches[i].Batch = batch.withPlainRecords(expanded.records)
	}
}

func (b Batch) withPlainRecords(records []byte) Batch {
	plain := slices.Concat(b[:BatchHeaderBytes], records)
	binary.BigEndian.PutUint32(plain[batchLengthAt:], uint32(len(plain)-batchTermAt))
	binary.BigEndian.PutUint16(plain[batchAttributesAt:], 0)
	binary.BigEndian.PutUint32(plain[batchChecksumAt:], Checksum(plain[batchAttributesAt:]))
	return plain
}
