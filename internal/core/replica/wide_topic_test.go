package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The reader has the HTTP door's window.
func TestAWideTopicIsReadFromTheArchiveAboutAsCheaplyAsByItsPrefix(t *testing.T) {
	t.Parallel()
	const partitions, rounds, wanted, window, tooMany = 1024, 100, 6000, 256 << 10, 100
	archive := disk.NewArchive(1)
	c := newTrio(t, archive)
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes, c.configs[i].RetainBytes = 1<<20, 2<<20
	}
	c.restart(0, 1, 2)
	c.do(t, &wire.TopicRequest{Name: "wide", Partitions: partitions})
	var streams []string
	for partition := range partitions {
		streams = append(streams, wire.PartitionStream("wide", partition))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range rounds {
		request := new(wire.AppendRequest)
		for range partitions {
			stream := streams[random.IntN(partitions)]
			request.Batches = append(request.Batches, wire.StreamBatch{Stream: stream, Batch: wire.NewBatch(wire.Record{Value: make([]byte, 50)})})
		}
		c.do(t, request)
	}
	check(t, c.Wait(time.Minute))
	reader := c.Members[0]
	if reader.Status().FirstLocal == 0 {
		t.Fatal("no segment was dropped")
	}
	cost := func(request wire.ReadRequest) (calls int) {
		archive.Before = func(disk.Operation) error { calls++; return nil }
		request.Credit = window
		reader.Tell(&request)
		got := 0
		check(t, c.Until(func() bool {
			for _, reply := range reader.Replies() {
				if entries, ok := reply.(*wire.Entries); ok && entries.ID == request.ID {
					entries.Settle()
					check(t, entries.Deliveries(func(wire.Delivery) { got++ }))
					reader.Tell(&wire.Credit{ID: request.ID, Bytes: uint32(len(entries.Data))})
				}
			}
			return got >= wanted || calls >= tooMany
		}))
		reader.Tell(&wire.Cancel{ID: request.ID})
		return calls
	}
	byPrefix := cost(wire.ReadRequest{ID: 7, Filter: wire.Filter{Prefix: "wide"}})
	if byPrefix >= tooMany {
		t.Fatal("even the read by a prefix is costly")
	}
	if cost(wire.ReadRequest{ID: 8, Streams: streams}) >= tooMany {
		t.Errorf("%d entries need over %d calls to the archive, and by their prefix %d", wanted, tooMany, byPrefix)
	}
}
