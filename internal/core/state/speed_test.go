package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/server/heap"
)

// turnShape is a workload as the leader's turn sees it.
type turnShape struct {
	name                         string
	streams, clients, valueBytes int
	zipf                         float64
	perBundle, bundlesPerFrame   int
	warmUp                       int
	kind                         appendKind
}

type appendKind int

const (
	plainAppend       appendKind = iota
	kafkaAppend                  // An idempotent producer's batch.
	conditionalAppend            // It names its stream's next offset.
	scatteredAppend              // It has a batch for each of four streams.
)

// BenchmarkTurn is the state's share of the leader's turn for one append, by stage. A follower pays only for "apply".
//
// As in a replica, another core has written the bundles, and other work has emptied this core's caches since the last stage.
func BenchmarkTurn(b *testing.B) {
	heap.PreferHugePages(4 << 30)
	for _, shape := range []turnShape{
		{"harrowgate", 500, 2000, 1024, 0.9, 16, 8, 200_000, plainAppend},
		{"positions", 5000, 200, 100, 0.9, 128, 8, 2_000_000, plainAppend},
		{"backlog", 5000, 200, 100, 0.9, 2, 512, 2_000_000, plainAppend}, // The leader's queue has cut the bundles up.
		{"shipments", 500_000, 1000, 512, 0.4, 16, 8, 3_000_000, plainAppend},
		{"kafka", 500, 2000, 1024, 0.9, 16, 8, 2_000_000, kafkaAppend},
		{"conditional", 500, 2000, 1024, 0.9, 16, 8, 200_000, conditionalAppend},
		{"scattered", 500, 2000, 256, 0.9, 16, 8, 200_000, scatteredAppend},
		{"large", 500, 2000, 64 << 10, 0.9, 2, 2, 20_000, plainAppend},
	} {
		var run *turnRun
		b.Run(shape.name, func(b *testing.B) {
			if run == nil {
				run = newTurnRun(b, shape)
				run.append(shape.warmUp, func() {})
			}
			run.spent = [len(turnStages)]time.Duration{}
			appends := run.append(b.N, emptyCaches)
			var total time.Duration
			for stage, spent := range run.spent {
				b.ReportMetric(float64(spent)/float64(appends), "ns/"+turnStages[stage])
				total += spent
			}
			b.ReportMetric(float64(total)/float64(appends), "ns/op")
			reportHeap(b, run.state)
		})
	}
}

var turnStages = [...]string{"pack", "decide", "seal", "apply"}

type turnRun struct {
	*leader
	shape   turnShape
	random  *rand.Rand
	clients []string
	sent    []wire.Sequence
	offsets []wire.Offset
	bundles []wire.AppendBundle
	plan    Plan
	spent   [len(turnStages)]time.Duration
	// recent stands for the log's cache, so that a frame's memory is not that of the one before.
	recent [256]wire.Frame
	frames int
}

func newTurnRun(b *testing.B, shape turnShape) *turnRun {
	limits := roomyLimits()
	limits.LoosePointers = 256 << 10
	run := &turnRun{
		leader: newLeader(b, New(wire.Membership{}), limits), shape: shape, random: rand.New(rand.NewPCG(1, 1)),
		offsets: make([]wire.Offset, shape.streams),
		sent:    make([]wire.Sequence, shape.clients), bundles: make([]wire.AppendBundle, shape.bundlesPerFrame),
	}
	run.state.plannedIn = drawnTerm
	for range shape.clients {
		run.clients = append(run.clients, run.openID(""))
	}
	if shape.kind == kafkaAppend {
		run.sent = make([]wire.Sequence, shape.clients*shape.streams)
		for stream := range shape.streams {
			run.expect(wire.OK, &wire.TopicRequest{Name: fmt.Sprint("stream-", stream), Partitions: 1})
		}
	}
	run.commit()
	return run
}

func (r *turnRun) fillBundles() {
	record := wire.Record{Value: make([]byte, r.shape.valueBytes)}
	for i := range r.bundles {
		r.bundles[i].Reset("")
		for range r.shape.perBundle {
			r.bundles[i].Add(r.nextAppend(record))
		}
	}
}

func (r *turnRun) nextAppend(record wire.Record) *wire.AppendRequest {
	client := r.random.IntN(r.shape.clients)
	stream := r.drawStream()
	if r.shape.kind == kafkaAppend {
		sent := &r.sent[client*r.shape.streams+stream]
		*sent++
		mark := wire.Producer{ID: uint64(client + 1), Sequence: uint32(*sent - 1)}
		return persisting(produceTo(fmt.Sprint("stream-", stream), "", mark, record), wire.RetryHints{Established: true})
	}
	r.sent[client]++
	request := appendTo(fmt.Sprint("stream-", stream), r.clients[client], r.sent[client], record)
	if r.shape.kind == conditionalAppend {
		request.Conditions = []wire.Condition{{Stream: request.Batches[0].Stream, NextOffset: r.offsets[stream]}}
		r.offsets[stream]++
	}
	for r.shape.kind == scatteredAppend && len(request.Batches) < 4 {
		request.Batches = append(request.Batches, wire.StreamBatch{Stream: fmt.Sprint("stream-", r.drawStream()), Batch: wire.NewBatch(record)})
	}
	request.Check()
	return request
}

func (r *turnRun) drawStream() int {
	return int(math.Pow(r.random.Float64(), 1/(1-r.shape.zipf)) * float64(r.shape.streams))
}

// append returns how many it made, which is a whole number of frames.
func (r *turnRun) append(atLeast int, between func()) (appends int) {
	fill, filled := make(chan bool), make(chan bool)
	defer close(fill)
	go func() {
		for range fill {
			r.fillBundles()
			filled <- true
		}
	}()
	for ; appends < atLeast; appends += r.shape.perBundle * len(r.bundles) {
		fill <- true
		for !received(filled) { // To block would let that goroutine have this core.
		}
		between()
		r.turn(between)
	}
	return appends
}

func received(signal chan bool) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (r *turnRun) turn(between func()) {
	plan, began := &r.plan, time.Now()
	lap := func(stage int) {
		r.spent[stage] += time.Since(began)
		began = time.Now()
	}
	if r.frames++; r.frames%(500_000/r.shape.perBundle/len(r.bundles)) == 0 {
		r.state.Freeze()
	}
	*plan = Plan{Commands: append(plan.Commands[:0], r.planner.blocks.Due(64<<10)...), Outcomes: plan.Outcomes[:0]}
	lap(0)
	for i := range r.bundles {
		r.planner.Bundle(&r.bundles[i], 0, true, plan)
	}
	lap(1)
	header := wire.FrameHeader{Term: drawnTerm, After: r.state.LogID, FirstIndex: r.state.Entries(), Entries: plan.Entries}
	frame := wire.SealFrame(header, plan.Commands)
	lap(2)
	between()
	began = time.Now()
	r.state.Apply(frame, func(string) {})
	for _, command := range plan.Commands {
		r.planner.Settle(command)
	}
	lap(3)
	r.recent[r.frames%len(r.recent)] = frame
	if plan.Entries < r.shape.perBundle*len(r.bundles) {
		panic("an append was not saved")
	}
}

var clutter [4 << 20]byte

// emptyCaches leaves only the cache that all cores share.
func emptyCaches() {
	for i := 0; i < len(clutter); i += 64 {
		clutter[i]++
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
