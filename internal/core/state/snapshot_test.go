package state

import (
	"fmt"
	"runtime"
	"strconv"
	"testing"

	"tideline/internal/core/state/clients"
	"tideline/internal/core/wire"
)

// BenchmarkMillionRows times the two steps of a join that grow with the streams and the client IDs.
func BenchmarkMillionRows(b *testing.B) {
	s := New(wire.Membership{})
	for i := range 1_000_000 {
		s.Streams.Young.Edit(fmt.Sprint("stream-", i)).Add(wire.Index(i), 1, 1<<40, wire.Position(i)<<10, 100, ^uint32(i))
		*s.Clients.Rows.Edit(fmt.Sprint("client-", i)) = clients.Row{Last: 1, UsedAt: 1 << 40, Results: []clients.Saved{{Index: wire.Index(i), Offset: 0, Digest: ^wire.Digest(i)}}}
	}
	snapshot := s.Freeze()
	data := snapshot.Encode()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			snapshot.Encode()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			if _, err := Decode(data); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// The collector's work is in proportion to the objects that it finds.
func TestATableHasFewObjects(t *testing.T) {
	const rows = 200_000
	liveObjects := func() uint64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return memory.HeapObjects
	}
	before, s := liveObjects(), New(wire.Membership{})
	for i := range rows {
		s.Streams.Young.Edit(strconv.Itoa(i)).Add(wire.Index(i), 1, 0, 0, 0, 0)
	}
	if objects := liveObjects() - before; objects > rows/4 {
		t.Errorf("%d streams take %d objects", rows, objects)
	}
	if copied := allocatedBy(func() { s.Freeze() }); copied > rows {
		t.Errorf("a snapshot of %d streams copies %d bytes", rows, copied)
	}
}
