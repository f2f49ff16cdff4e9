package index

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tideline/internal/core/wire"
)

func TestVarintsAreTheUsualOnes(t *testing.T) {
	for shift := range 65 {
		for _, number := range []uint64{1 << 63, 1<<64 - 1, 0x9e3779b97f4a7c15} {
			got := make([]byte, binary.MaxVarintLen64)
			if got = got[:putUvarint(got, number>>shift)]; !bytes.Equal(got, binary.AppendUvarint(nil, number>>shift)) {
				t.Errorf("%#x is written as %x", number>>shift, got)
			}
		}
	}
}

func BenchmarkPack(b *testing.B) {
	const pointers = 128
	trees := make([]Tree, 512)
	for i := range trees {
		for first := 0; trees[i].Loose() < pointers; first += 1 + int(rand.ExpFloat64()*150) {
			trees[i].Add(wire.Index(first), 1, int64(first/1000), wire.Position(first*230), 150+60*rand.IntN(2), rand.Uint32())
		}
	}
	b.ResetTimer()
	for i := 0; i < b.N; i += pointers {
		trees[i/pointers%len(trees)].Pack(pointers)
	}
}
