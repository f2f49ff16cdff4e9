package replica_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/compression"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// compressed is the batch that a Kafka producer would send for these records.
func compressed(t *testing.T, codec compression.Codec, records []wire.Record) wire.Batch {
	const lengthEnd, checksumAt, checksumEnd = 12, 17, 21
	var batch kmsg.RecordBatch
	check(t, batch.ReadFrom(wire.NewBatch(records...)))
	if batch.Attributes = int16(codec); codec == compression.Zstd {
		batch.Records = compression.AppendZstd(nil, batch.Records)
	} else {
		batch.Records = s2.EncodeSnappyBest(nil, batch.Records)
	}
	batch.Length = int32(wire.BatchHeaderBytes - lengthEnd + len(batch.Records))
	encoded := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(encoded[checksumAt:], wire.Checksum(encoded[checksumEnd:]))
	return encoded
}

func TestBatchesThatAnErasureCutsStillFitTheirMessage(t *testing.T) {
	t.Parallel()
	readCutBatches(t, compression.Zstd, 1, t.Errorf)
}

func TestZstdBatchesThatAnErasureCutsOftenStillFitTheirMessage(t *testing.T) {
	t.Parallel()
	readCutBatches(t, compression.Zstd, 100, knownbug.Expect(t, "cleaning-9").Errorf)
}

func TestSnappyBatchesThatAnErasureCutsStillFitTheirMessage(t *testing.T) {
	t.Parallel()
	readCutBatches(t, compression.Snappy, 1, knownbug.Expect(t, "cleaning-9").Errorf)
}

func TestWhatATrimLeavesOfASnappyBatchIsNoLargerThanItWas(t *testing.T) {
	value := make([]byte, 40<<10) // Longer than gzip's window.
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	batch := compressed(t, compression.Snappy, slices.Repeat([]wire.Record{{Value: value}}, 200))
	head, tail, err := batch.Halve(3)
	if check(t, err); head.Count() != 3 || tail.Count() != 197 || tail.Offset() != 3 || len(tail) > len(batch) {
		t.Fatalf("%d bytes gave %d and %d records, and the tail has %d bytes", len(batch), head.Count(), tail.Count(), len(tail))
	}
	check(t, tail.Records(func(record wire.Record) {
		if !slices.Equal(record.Value, value) {
			t.Fatal("a value has changed")
		}
	}))
}

// Each batch repeats a value that is longer than gzip's window. The archive is away, so that the erasure stays unfinished.
func readCutBatches(t *testing.T, codec compression.Codec, cuts wire.Offset, fail func(string, ...any)) {
	const batches, copies, rangesPerRequest = 6, 200, 64
	archive := disk.NewArchive(1)
	c := newTrio(t, archive)
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes, c.configs[i].Limits.CacheBytes = 1<<20, 1<<20
	}
	c.restart(0, 1, 2)
	check(t, c.Wait(3*time.Second))
	archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	value, ranges := make([]byte, 36_000), wire.OffsetRanges{}
	rand.NewChaCha8([32]byte{}).Read(value)
	batch := compressed(t, codec, slices.Repeat([]wire.Record{{Value: value}}, copies))
	for n := range wire.Offset(batches) {
		c.do(t, &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "mail", Batch: slices.Clone(batch)}}}})
		for cut := range cuts {
			ranges = append(ranges, wire.OffsetRange{From: n*copies + 2*cut + 1, Until: n*copies + 2*cut + 2})
		}
	}
	for some := range slices.Chunk(ranges, rangesPerRequest) {
		c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "mail", Ranges: some})
	}
	reader := c.Members[0]
	reader.Tell(&wire.ReadRequest{ID: 7, Streams: []string{"mail"}, Linearizable: true, SkipRemoved: true, Credit: 1 << 30})
	check(t, c.Until(func() (isDone bool) {
		for _, reply := range reader.Replies() {
			if entries, ok := reply.(*wire.Entries); ok {
				entries.Settle()
				if isDone = entries.Done(); len(entries.Data) > wire.MaxMessageBytes {
					fail("a message has %d bytes, and clients take %d", len(entries.Data), wire.MaxMessageBytes)
				}
			}
		}
		return isDone
	}))
}
