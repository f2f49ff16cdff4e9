package state

import (
	"fmt"
	"testing"

	"tideline/internal/core/wire"
)

// BenchmarkMillionRows times the two steps of a join that grow with the streams and the client IDs.
func BenchmarkMillionRows(b *testing.B) {
	s := New(wire.Membership{})
	for i := range 1_000_000 {
		s.streams.edit(fmt.Sprint("stream-", i)).Add(wire.Index(i), 1, 1<<40, wire.Position(i)<<10, 100, ^uint32(i))
		*s.clients.edit(fmt.Sprint("client-", i)) = client{last: 1, usedAt: 1 << 40, results: []saved{{wire.Index(i), 0, ^wire.Digest(i)}}}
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
