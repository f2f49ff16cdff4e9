package traffic

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/wire"
)

var kilobyte = make(wire.Batch, 1024)

func appendTo(streams ...string) *wire.AppendRequest {
	request := new(wire.AppendRequest)
	for _, stream := range streams {
		request.Batches = append(request.Batches, wire.StreamBatch{Stream: stream, Batch: kilobyte})
	}
	return request
}

func TestEveryByteIsCountedOnceBesideSnapshots(t *testing.T) {
	var table Table
	var sessions sync.WaitGroup
	ann := Caller{"ann", Kafka}
	for range 8 {
		sessions.Go(func() {
			meter := table.NewMeter(ann)
			defer meter.Close()
			for i := range 100 {
				meter.CountAppend(appendTo("orders", "orders#2", fmt.Sprint("shipment/", i))).CountError("busy")
				var entries wire.Entries
				if entries.Lend([]wire.Delivery{{Stream: "orders#1", Batch: kilobyte}, {Stream: "audit", Batch: kilobyte}}); i%2 == 0 {
					entries.Settle()
				}
				meter.CountEntries(&entries)
				table.Snapshot()
			}
		})
	}
	sessions.Wait()
	callers, topics := table.Snapshot()
	const each = 800 << 10
	if callers[ann].Bytes != [2]uint64{3 * each, 2 * each} || topics["orders"].Bytes != [2]uint64{2 * each, each} ||
		topics["shipment/"].Bytes != [2]uint64{each, 0} || topics["orders"].Errors["busy"] != 800 || len(topics) != 4 {
		t.Errorf("counted %v and %v", callers, topics)
	}
}

func TestABusyTopicGetsIntoAFullTableAndQuietOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		quiet, busy := table.NewMeter(Caller{}), table.NewMeter(Caller{})
		const streams = 100_000
		for i := range streams {
			if quiet.CountAppend(appendTo(fmt.Sprint("parcel-", i))); i >= MaxRows {
				busy.CountAppend(appendTo("orders"))
			}
			time.Sleep(time.Millisecond)
		}
		_, topics := table.Snapshot()
		total, first := uint64(0), 0
		for _, usage := range topics {
			total += usage.Bytes[Received]
		}
		for i := range MaxRows {
			if _, kept := topics[fmt.Sprint("parcel-", i)]; kept {
				first++
			}
		}
		if len(topics) != MaxRows+1 || first != MaxRows-1 || total != (2*streams-MaxRows-1)<<10 || topics["orders"].Bytes[Received] < total/3 {
			t.Errorf("%d topics with %d bytes, %d of the first ones, and for orders %v", len(topics), total, first, topics["orders"])
		}
	})
}

func TestUsersBeyondTheLimitAreCountedTogether(t *testing.T) {
	var table Table
	for i := range MaxRows + 7 {
		table.CountError(Caller{fmt.Sprint("user", i), HTTP}, "denied")
	}
	if callers, _ := table.Snapshot(); len(callers) != MaxRows+1 || callers[Caller{Other, HTTP}].Errors["denied"] != 7 {
		t.Errorf("%d callers, and for the rest %v", len(callers), callers[Caller{Other, HTTP}])
	}
}

func BenchmarkCountAppend(b *testing.B) {
	for _, topics := range []int{1, 200, 100_000} {
		b.Run(fmt.Sprint(topics, " topics"), func(b *testing.B) {
			var table Table
			requests := make([]*wire.AppendRequest, topics)
			for i := range requests {
				requests[i] = appendTo(fmt.Sprint("stream-", i))
			}
			b.ResetTimer()
			b.RunParallel(func(turns *testing.PB) {
				meter := table.NewMeter(Caller{})
				for i := 0; turns.Next(); i++ {
					meter.CountAppend(requests[i%topics])
				}
			})
		})
	}
}
