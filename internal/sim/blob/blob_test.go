package blob_test

import (
	"bytes"
	"testing"

	"tideline/internal/sim/blob"
	"tideline/internal/sim/chance"
)

// patchy alternates zeros and noise, in runs from one byte to more than a blob's longest.
func patchy(random *chance.Stream) (data []byte) {
	for range chance.Between(random, 1, 6) {
		run := make([]byte, chance.Scale(random, 1, 200_000))
		for i, noisy := 0, random.OneIn(2); noisy && i < len(run); i++ {
			run[i] = byte(random.Uint64())
		}
		data = append(data, run...)
	}
	return data
}

func TestNothingIsLost(t *testing.T) {
	random := chance.New(1, "blob", 0)
	for round := range 1000 {
		var pool blob.Pool
		data := patchy(random)
		packed, from := pool.Share(data), random.Below(len(data))
		part := make([]byte, random.Below(len(data)-from+1))
		if packed.Fill(part, from); !bytes.Equal(part, data[from:][:len(part)]) || !packed.Begins(data) {
			t.Fatalf("round %d: the blob differs from its data", round)
		}
		data[from] ^= 1 << random.Below(8)
		if packed.Begins(data) || !pool.Pack(data).Begins(data) {
			t.Fatalf("round %d: a flipped bit at %d passes for the shared data", round, from)
		}
	}
}
