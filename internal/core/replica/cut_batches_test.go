package replica_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/compression"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// inZstd is the batch that a Kafka producer would send for these records.
func inZstd(t *testing.T, records []wire.Record) wire.Batch {
	const lengthEnd, checksumAt, checksumEnd = 12, 17, 21
	var batch kmsg.RecordBatch
	check(t, batch.ReadFrom(wire.NewBatch(records...)))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	check(t, err)
	batch.Records, batch.Attributes = encoder.EncodeAll(batch.Records, nil), int16(compression.Zstd)
	batch.Length = int32(wire.BatchHeaderBytes - lengthEnd + len(batch.Records))
	encoded := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[checksumAt:], wire.Checksum(encoded[checksumEnd:]))
	return encoded
}

// Each batch repeats a value that is longer than gzip's window. The archive is away, so that the erasure stays unfinished.
func TestBatchesThatAnErasureCutsStillFitTheirMessage(t *testing.T) {
	t.Parallel()
	const batches, copies = 6, 200
	bug, archive := knownbug.Expect(t, "cleaning-9"), disk.NewArchive(1)
	c := newTrio(t, archive)
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes, c.configs[i].Limits.CacheBytes = 1<<20, 1<<20
	}
	c.restart(0, 1, 2)
	check(t, c.Wait(3*time.Second))
	archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	value, erasure := make([]byte, 36_000), &wire.TopicRequest{Action: wire.EraseStream, Name: "mail"}
	rand.NewChaCha8([32]byte{}).Read(value)
	batch := inZstd(t, slices.Repeat([]wire.Record{{Value: value}}, copies))
	for n := range wire.Offset(batches) {
		c.do(t, &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "mail", Batch: slices.Clone(batch)}}}})
		erasure.Ranges = append(erasure.Ranges, wire.OffsetRange{From: n*copies + 1, Until: n*copies + 2})
	}
	c.do(t, erasure)
	reader := c.Members[0]
	reader.Tell(&wire.ReadRequest{ID: 7, Streams: []string{"mail"}, Linearizable: true, SkipRemoved: true, Credit: 1 << 30})
	check(t, c.Until(func() (isDone bool) {
		for _, reply := range reader.Replies() {
			if entries, ok := reply.(*wire.Entries); ok {
				entries.Settle()
				if isDone = entries.Done(); len(entries.Data) > wire.MaxMessageBytes {
					bug.Errorf("a message has %d bytes, and clients take %d", len(entries.Data), wire.MaxMessageBytes)
				}
			}
		}
		return isDone
	}))
}
