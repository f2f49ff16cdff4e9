package session

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

func zstdBatch(records ...wire.Record) wire.Batch {
	plain := wire.NewBatch(records...)
	compressor, _ := kgo.DefaultCompressor(kgo.ZstdCompression())
	compressed, _ := compressor.Compress(new(bytes.Buffer), plain[wire.BatchHeaderBytes:])
	batch := append(bytes.Clone(plain[:wire.BatchHeaderBytes]), compressed...)
	binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
	binary.BigEndian.PutUint16(batch[21:], uint16(compression.Zstd))
	binary.BigEndian.PutUint32(batch[17:], wire.Checksum(batch[21:]))
	return batch
}

func requestsIn(hub *Hub) (count int) {
	for _, event := range drain(hub) {
		if _, isRequest := event.(replica.FromClient); isRequest {
			count++
		} else if door, isBundle := event.(replica.FromDoor); isBundle {
			count += door.Bundle.Len()
		}
	}
	return count
}

// A Kafka produce is submitted as one append for each of its batches.
func TestOneProduceIsExpandedOnlySoFar(t *testing.T) {
	const batches = 200
	for name, c := range map[string]struct {
		batch       wire.Batch
		least, most int
	}{
		"small batches":              {zstdBatch(wire.Record{Value: make([]byte, 16<<10)}), batches, batches},
		"batches of a megabyte":      {zstdBatch(wire.Record{Value: make([]byte, 1_000_000)}), 110, 140},
		"batches that are too large": {zstdBatch(wire.Record{Value: make([]byte, 11<<20)}), 1, 15},
	} {
		hub := newHub()
		s := openAs(hub, "mallory")
		produce := func(count int) {
			var appends []wire.Message
			for i := range count {
				request := &wire.AppendRequest{Route: wire.Route{ID: wire.RequestID(i + 1)}}
				request.Batches = []wire.StreamBatch{{Stream: "s", Batch: c.batch}}
				appends = append(appends, request)
			}
			s.Submit(appends...)
		}
		produce(batches)
		taken := requestsIn(hub)
		refusals, _ := s.Collect(nil)
		if taken < c.least || taken > c.most || taken+len(refusals) != batches {
			t.Errorf("%s: %d were expanded, and %d refused", name, taken, len(refusals))
		}
		for i, refusal := range refusals {
			if result := refusal.(*wire.Result); result.Code != wire.Busy || int(result.ID) != taken+i+1 {
				t.Fatalf("%s: refusal %d is %+v", name, i, result)
			}
		}
		produce(1)
		expect(t, requestsIn(hub) == 1, name+": a batch that is sent again is taken")
	}
}
