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
		for range 200 {
			at += wire.Position(rapid.Uint64Range(1, 1<<40).Draw(t, "distance"))
			if tree.Loose() > 0 && rapid.IntRange(0, 150).Draw(t, "pack") < 3 {
				tree.Absorb(tree.Pack(rapid.IntRange(1, 200).Draw(t, "limit")), at)
				continue
			}
			first := tree.End.Index + wire.Index(rapid.Uint32().Draw(t, "gap"))
			count, time := rapid.IntRange(1, 1<<20).Draw(t, "count"), rapid.Int64().Draw(t, "time")
			length, digest := rapid.IntRange(0, 1<<24).Draw(t, "length"), rapid.Uint32().Draw(t, "digest")

			encoded := Encoded(wire.Marshal(nil, &tree))
			changed, before := encoded.Add(nil, first, count, time, at, length, digest)
			if encoded.Head() != tree.Head() || before != tree.Head() {
				t.Fatalf("the head is %+v and %+v, want %+v", encoded.Head(), before, tree.Head())
			}
			tree.Add(first, count, time, at, length, digest)
			if !bytes.Equal(changed, wire.Marshal(nil, &tree)) {
				t.Fatalf("%+v became %x", tree, changed)
			}
		}
	})
}
