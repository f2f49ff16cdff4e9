package broker

import (
	"runtime"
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
