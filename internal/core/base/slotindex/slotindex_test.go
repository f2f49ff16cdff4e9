package slotindex

import (
	"testing"

	"pgregory.net/rapid"
)

// The hashes are all for one shard and few, so that runs are long and wrap around, and equal hashes are common.
func TestAnIndexIsASetOfSlots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index Index
		hashes := rapid.SliceOfN(rapid.Uint64Range(0, 100), 40, 40).Draw(t, "hashes")
		present := make([]bool, len(hashes))
		for _, toggled := range rapid.SliceOfN(rapid.IntRange(0, len(hashes)-1), 0, 200).Draw(t, "slots") {
			if present[toggled] {
				index.Remove(Hash(hashes[toggled]<<32), toggled)
			} else {
				index.Add(Hash(hashes[toggled]<<32), toggled)
			}
			present[toggled] = !present[toggled]
			for wanted, hash := range hashes {
				slot, found := index.Find(Hash(hash<<32), func(slot int) bool { return slot == wanted })
				if found != present[wanted] || found && slot != wanted {
					t.Fatalf("slot %d: got %d, %t, want %t", wanted, slot, found, present[wanted])
				}
			}
		}
	})
}
