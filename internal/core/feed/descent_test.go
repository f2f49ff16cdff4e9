package feed

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// countedBlocks is an index.Source that counts its calls.
type countedBlocks struct {
	blocks map[wire.Position][]byte
	calls  int
}

func (c *countedBlocks) Fetch(pointers []index.Pointer, _ index.Check) (pieces [][]byte, _ error) {
	c.calls++
	for _, p := range pointers {
		pieces = append(pieces, c.blocks[p.At])
	}
	return pieces, nil
}

func treeOf(depth int) (tree index.Tree, archive *countedBlocks) {
	archive = &countedBlocks{blocks: map[wire.Position][]byte{}}
	for i := range 1 << (depth - 1) {
		at := wire.Position(i) * 1000
		tree.Add(wire.Index(i), 1, 0, at, 10, 0)
		archive.blocks[at+10] = tree.Pack(1)
		tree.Absorb(archive.blocks[at+10], at+10)
	}
	return tree, archive
}

func TestADescentThatIsPausedGoesOnWhereItStopped(t *testing.T) {
	const depth = 8
	tree, archive := treeOf(depth)
	for _, origin := range []wire.Origin{wire.FromOldest, wire.FromOffset} {
		search := &pull{cursor: cursor{origin: origin, until: wire.Forever}, streams: []string{"s"}, trees: []index.Tree{tree}, budget: 1}
		source, jobs := &tracker{Source: archive}, 0
		for archive.calls = 0; search.prefetchIndex(source); {
			if jobs++; archive.calls != jobs {
				t.Fatalf("%d jobs have made %d reads", jobs, archive.calls)
			}
		}
		if archive.calls != depth {
			t.Errorf("it has read %d of %d levels", archive.calls, depth)
		}
	}
}

// Once under way, each look must take one round trip and find all that it may, however deep a subtree it comes to.
func TestAReplayNeverWaitsForADescent(t *testing.T) {
	const depth, batches = 14, 100
	tree, archive := treeOf(depth)
	source := &tracker{Source: archive}
	for next, looks := wire.Index(0), 0; next+batches < tree.End.Index; looks++ {
		search := &pull{cursor: cursor{from: uint64(next), until: wire.Forever}, end: tree.End.Index, budget: 100 * batches, leastCost: 100}
		search.include("s", tree)
		found := parcel{next: next}
		if !search.scout(source, batches) {
			found, _ = search.look(source)
		}
		if next = found.next; archive.calls > looks+1 || looks > 2*depth && len(found.matches) < batches {
			t.Fatalf("look %d found %d batches, after %d round trips in all", looks, len(found.matches), archive.calls)
		}
		if len(source.blocks) > 5*batches+2*depth {
			t.Fatalf("it keeps %d blocks", len(source.blocks))
		}
	}
}

func TestAReplayOfACollectedLogReadsManyPacksAtOnce(t *testing.T) {
	const count = 256
	bug := knownbug.Expect(t, "H91")
	archive, view := &countedBlocks{blocks: map[wire.Position][]byte{}}, packs.View{}
	for i := range wire.Index(count) {
		writer, at := packs.Writer{PackBytes: 1}, wire.Position(i+1)<<20
		item := packs.ItemOf(index.Pointer{End: index.Place{Index: i + 1, Offset: wire.Offset(i + 1)}, Count: 1})
		writer.Add(item, make([]byte, 100))
		writer.Flush(nil)
		archive.blocks[at] = writer.Ready[0].Data[:writer.Ready[0].DirectoryBytes]
		view.Base.AddPointer(index.Pointer{End: item.End, At: at, Count: 1})
	}
	source := &tracker{Source: archive}
	for next := wire.Index(0); next < count; {
		search := &pull{cursor: cursor{wholeLog: true, from: uint64(next), until: count}, end: count, budget: 1 << 30, views: []packs.View{view}}
		search.scout(source, count)
		found, err := search.look(source)
		if next = found.next; err != nil {
			t.Fatal(err)
		}
	}
	if archive.calls > count/4 {
		bug.Errorf("it made %d round trips for %d packs", archive.calls, count)
	}
}
