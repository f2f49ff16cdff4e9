package hashtree

import (
	"encoding/binary"
	"testing"

	"tideline/internal/core/wire"
)

func hashFor(segment wire.Segment) wire.Hash {
	return wire.HashOf(binary.LittleEndian.AppendUint32(nil, uint32(segment)))
}

func TestEverySegmentsHashIsReachedFromABoundedTree(t *testing.T) {
	for _, from := range []wire.Segment{0, 70, 4095, 1<<18 - 100} {
		var tree Tree
		pages := map[Node][]byte{}
		for segment := from; segment < from+5000; segment++ {
			finished := tree.Add(segment, hashFor(segment))
			if (len(finished) > 0) != FinishesPage(segment) {
				t.Fatalf("segment %d finished %d pages", segment, len(finished))
			}
			for _, page := range finished {
				pages[page.Node] = page.Data
			}
		}
		encoded := wire.Marshal(nil, &tree)
		var decoded Tree
		if err := wire.Unmarshal(encoded, &decoded); err != nil || len(encoded) > levels*Fanout*hashBytes {
			t.Fatalf("a tree of %d bytes decoded with %v", len(encoded), err)
		}
		for segment := from; decoded.Covers(segment); segment++ {
			node, hash := decoded.Root(segment)
			for node.Level > 0 {
				page := pages[node]
				if wire.HashOf(page) != hash {
					t.Fatalf("from %d: the page %+v does not match its hash", from, node)
				}
				node = Above(segment, node.Level-1)
				hash = node.HashIn(page)
			}
			if hash != hashFor(segment) {
				t.Fatalf("from %d: segment %d has the wrong hash", from, segment)
			}
		}
	}
}
