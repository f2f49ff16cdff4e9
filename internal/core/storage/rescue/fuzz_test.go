package rescue

import (
	"encoding/binary"
	"reflect"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// The checksum is made right, so that the fuzzer gets past it. The state inside has a fuzz test of its own.
func FuzzSeed(f *testing.F) {
	f.Add((&Seed{version: SeedVersion, Cluster: 7, Dead: 8, state: []byte("state")}).Encode()[store.ChecksumBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		seed, err := DecodeSeed(append(binary.LittleEndian.AppendUint32(nil, wire.Checksum(body)), body...))
		if err != nil {
			return
		}
		if again, err := DecodeSeed(seed.Encode()); err != nil || !reflect.DeepEqual(again, seed) {
			t.Errorf("%+v came back as %+v, %v", seed, again, err)
		}
	})
}
