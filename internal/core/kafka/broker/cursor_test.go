package broker

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tideline/internal/check/wiretest"
	"tideline/internal/core/wire"
)

func TestTheWholeLogServesOldHeaderBombsWithinTheFetchsLimit(t *testing.T) {
	const count, room = 64, 1 << 20
	r := &cursor{partition: partition{topic: wire.WholeLogTopic}}
	r.receive(wiretest.HeaderBombs(1, count))
	for served := 0; served < count; {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		batches, size := r.take(room, true)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; size == 0 || size > room || allocated > 16*room {
			t.Fatalf("a fetch of %d bytes gave %d, and allocated %d", room, size, allocated)
		}
		for _, batch := range batches {
			err := batch.Scan(func(record wire.RawRecord) {
				if record.HeaderCount == wiretest.BombHeaders+1 {
					served++
				}
			})
			if err != nil || batch.Offset()+wire.Offset(batch.Count()) != wire.Offset(served) {
				t.Fatalf("after %d whole records, a batch from %d: %v", served, batch.Offset(), err)
			}
		}
	}
}

// shelf is a Labelled that forgets nothing.
type shelf struct {
	batches map[wire.Index]wire.Batch
	records int
}

func (s *shelf) Find(from wire.Index) wire.Batch { return s.batches[from] }

func (s *shelf) Offer(batch wire.Batch) {
	s.batches[wire.Index(batch.Offset())], s.records = batch, s.records+batch.Count()
}

// readWholeLog has a consumer fetch some deliveries as they arrive, and checks that it gets just their records.
func readWholeLog(t *testing.T, random *rand.Rand, shared Labelled, room int, log []wire.Delivery) {
	var got, wanted []string
	r := &cursor{partition: partition{topic: wire.WholeLogTopic}, window: 4 * room, labeller: labeller{shared: shared, fetchBytes: room}}
	for len(log) > 0 || r.waitingBytes > 0 {
		arrived, entries := log[:min(random.IntN(400), len(log))], new(wire.Entries)
		log = log[len(arrived):]
		for _, delivery := range arrived {
			for index := delivery.FirstKept(); index < delivery.Index+wire.Index(delivery.Batch.Count()); index++ {
				wanted = append(wanted, fmt.Sprintf("%d %d %s", index, index, delivery.Stream))
			}
		}
		entries.Lend(arrived)
		r.receive(entries)
		r.labelAhead()
		batches, size := r.take(room, true)
		if size > room {
			t.Fatalf("a fetch of %d bytes gave %d", room, size)
		}
		for _, batch := range batches {
			offset := batch.Offset()
			if err := batch.Records(func(record wire.Record) {
				got = append(got, fmt.Sprintf("%d %s %s", offset, record.Value, record.Headers[0].Value))
				offset++
			}); err != nil || !batch.Intact() {
				t.Fatalf("the batch at %d is damaged: %v", offset, err)
			}
		}
	}
	if !slices.Equal(got, wanted) {
		t.Fatalf("fetches of %d bytes gave %d records, which are not the %d that arrived", room, len(got), len(wanted))
	}
}

func TestConsumersOfTheWholeLogShareOnlyWhatEachWasSent(t *testing.T) {
	random, shared := rand.New(rand.NewPCG(1, 1)), &shelf{batches: make(map[wire.Index]wire.Batch)}
	var log []wire.Delivery
	const entries = 10_000
	for index := 0; index < entries; {
		records := make([]wire.Record, 1+random.IntN(4))
		for i := range records {
			records[i].Value = fmt.Append(nil, index+i)
		}
		log = append(log, wire.Delivery{Stream: fmt.Sprint("s", random.IntN(20)), Index: wire.Index(index), Batch: wire.NewBatch(records...)})
		index += len(records)
	}
	readWholeLog(t, random, shared, 1<<20, log)
	if readWholeLog(t, random, shared, 1<<20, log[7:]); shared.records > entries*5/4 {
		t.Errorf("for two consumers of %d records, %d were labelled", entries, shared.records)
	}
	readWholeLog(t, random, shared, 300, log)
	for i := range log {
		if log[i].Stream == "s1" {
			log[i].Removed = uint32(log[i].Batch.Count() - 1)
		}
	}
	readWholeLog(t, random, shared, 1<<20, slices.DeleteFunc(log, func(erased wire.Delivery) bool { return erased.Stream == "s0" }))
}
