package index

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
)

func TestAnEncodedTreeChangesAsADecodedOneDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree Tree
		var at wire.Position
		rarity := rapid.SampledFrom([]int{8, 150}).Draw(t, "rarity")
		for range 200 {
			at += wire.Position(rapid.Uint64Range(1, 1<<40).Draw(t, "distance"))
			if tree.Loose() > 0 && rapid.IntRange(0, rarity).Draw(t, "pack") < 3 {
				encoded, loose := Encoded(wire.Marshal(nil, &tree)), tree.Loose()
				if block := encoded.Pack(nil); !bytes.Equal(block, tree.Pack(loose)) {
					t.Fatalf("%+v was packed as %x", tree, block)
				}
				block := tree.Pack(rapid.IntRange(1, 200).Draw(t, "limit"))
				tree.Absorb(block, at)
				if changed, before, after := encoded.Absorb(nil, block, at); !bytes.Equal(changed, wire.Marshal(nil, &tree)) || before != loose || after != tree.Loose() {
					t.Fatalf("%+v became %x, with %d and then %d loose pointers", tree, changed, before, after)
				}
				continue
			}
			first := tree.End.Index + wire.Index(rapid.Uint32().Draw(t, "gap"))
			count, time := rapid.IntRange(1, 1<<20).Draw(t, "count"), rapid.Int64().Draw(t, "time")
			length, digest := rapid.IntRange(0, 1<<24).Draw(t, "length"), rapid.Uint32().Draw(t, "digest")

			encoded := Encoded(wire.Marshal(nil, &tree))
			changed, before := encoded.Add(nil, first, tree.End.Offset, count, time, at, length, digest)
			if before.LooseSince = tree.looseSince; encoded.Head() != tree.Head() || before != tree.Head() {
				t.Fatalf("the head is %+v and %+v, want %+v", encoded.Head(), before, tree.Head())
			}
			tree.Add(first, count, time, at, length, digest)
			if !bytes.Equal(changed, wire.Marshal(nil, &tree)) {
				t.Fatalf("%+v became %x", tree, changed)
			}
		}
	})
}
