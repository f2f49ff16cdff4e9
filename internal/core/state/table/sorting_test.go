package table

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

func TestSlotsAreSortedByNamesOfAnyLength(t *testing.T) {
	random, rows := rand.New(rand.NewPCG(1, 2)), New(func(*int, *wire.Codec) {})
	names := []string{""}
	var sorted []uint32
	for range 5 {
		for range 1000 {
			name := names[random.IntN(len(names))] + []string{"\x00", "\x00\x00\x00", "a", "\xff", "abcdef"}[random.IntN(5)]
			if !rows.Has(KeyOf(name)) {
				names = append(names, name)
				rows.AddEncoded(KeyOf(name), []byte{1})
			}
		}
		sorted = rows.pages.sortSlots(sorted, rows.used)
		for i, want := range slices.Sorted(slices.Values(names[1:])) {
			if got := string(rows.pages.nameAt(sorted[i])); got != want {
				t.Fatalf("name %d is %q, not %q", i, got, want)
			}
		}
	}
}

func BenchmarkGeneration(b *testing.B) {
	keys := make([]Key, 1_000_000)
	for i := range keys {
		keys[i] = KeyOf(fmt.Sprintf("shipment/%08x", bits.Reverse32(uint32(i))))
	}
	fill := func() Table[int] {
		rows, value := New(func(*int, *wire.Codec) {}), make([]byte, 45)
		for _, k := range keys {
			rows.AddEncoded(k, value)
		}
		return rows
	}
	b.Run("fill", func(b *testing.B) {
		for b.Loop() {
			fill()
		}
	})
	b.Run("sort", func(b *testing.B) {
		for rows := fill(); b.Loop(); {
			rows.pages.sortSlots(nil, rows.used)
		}
	})
}
