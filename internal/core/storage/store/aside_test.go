package store_test

import (
	"slices"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Wherever the power fails, the frames are in the log or in the file that they were set aside in.
func TestFramesAreSetAsideBeforeTheyAreCut(t *testing.T) {
	for died, operations := true, 0; died; operations++ {
		for seed := range uint64(30) {
			r := newRig(t, seed)
			r.enterTerm()
			r.append(1, 1, 2)
			r.drain()
			dropped := r.log[1:]

			name := r.store.SetAside(dropped)
			r.enterTerm()
			r.truncate(len(dropped))
			r.append(1)
			died = r.dies(operations, r.drain)
			r.disk = r.disk.AfterPowerLoss(seed)

			if lastOf(r.open().Frames) == lastOf(dropped) {
				continue
			}
			data, err := r.disk.Read(name, 0, segmentBytes)
			r.must(err)
			kept, err := store.ParseSetAside(data)
			if err != nil || !slices.EqualFunc(kept, dropped, slices.Equal[wire.Frame]) {
				t.Fatalf("after %d operations, seed %d: %d of %d frames were kept: %v", operations, seed, len(kept), len(dropped), err)
			}
		}
	}
}
