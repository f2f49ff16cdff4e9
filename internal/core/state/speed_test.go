package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// BenchmarkAppend is the state's share of the leader's thread: to plan an append, apply it and index it. There is a
// snapshot after every 500,000. It also reports the heap at the end, and how long one collection of that takes.
func BenchmarkAppend(b *testing.B) {
	for _, shape := range []struct {
		streams, clients int
		kafka            bool
	}{{500, 2000, false}, {500_000, 1000, false}, {500, 2000, true}} {
		b.Run(fmt.Sprintf("%+v", shape), func(b *testing.B) {
			limits := roomyLimits()
			limits.LoosePointers = 256 << 10
			l, random := newLeader(b, New(wire.Membership{}), limits), rand.New(rand.NewPCG(1, 1))
			for range shape.clients {
				l.openID("")
			}
			for stream := 0; shape.kafka && stream < shape.streams; stream++ {
				l.expect(wire.OK, &wire.TopicRequest{Name: fmt.Sprint("stream-", stream), Partitions: 1})
			}
			l.commit()
			sent := make([]uint32, shape.clients*500)
			next := func() *wire.AppendRequest {
				client, stream := random.IntN(shape.clients), random.IntN(shape.streams)
				if shape.kafka {
					sent[client*500+stream]++
					mark := wire.Producer{ID: uint64(client + 1), Sequence: sent[client*500+stream] - 1}
					return produceTo(fmt.Sprint("stream-", stream), "", mark, wire.Record{})
				}
				sent[client]++
				return appendTo(fmt.Sprint("stream-", stream), issuedID(uint64(client+1), ""), wire.Sequence(sent[client]), wire.Record{})
			}
			const perFrame = 400
			warmUpFrames := min(b.N, 7500) // The first run, with an N of 1, only calibrates.
			var spent time.Duration
			for frame := range warmUpFrames + b.N/perFrame {
				var requests [perFrame]*wire.AppendRequest
				for i := range requests {
					requests[i] = next()
					requests[i].Check()
				}
				began := time.Now()
				if frame%1250 == 0 {
					l.state.Freeze()
				}
				l.commands = l.planner.IndexBlocks(64 << 10)
				for i, request := range requests {
					if i%PrefetchGroup == 0 {
						l.planner.Prefetch(requests[i:min(i+PrefetchGroup, perFrame)])
					}
					l.decide(request)
				}
				l.commit()
				if frame >= warmUpFrames {
					spent += time.Since(began)
				}
			}
			b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
			reportHeap(b, l.state)
		})
	}
}

func reportHeap(b *testing.B, s *State) {
	runtime.GC()
	began := time.Now()
	runtime.GC()
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms/collection")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB-heap")
	b.ReportMetric(float64(len(s.Freeze().Encode())>>20), "MiB-snapshot")
}
