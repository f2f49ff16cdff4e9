package feed

import (
	"testing"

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

// collectedStream is a log of one stream, with each batch and its block of the index in a pack.
func collectedStream(count wire.Index) (packs.View, *countedBlocks) {
	archive, view := &countedBlocks{blocks: map[wire.Position][]byte{}}, packs.View{Stream: "s", Moved: 1 << 30}
	for i := range count {
		writer, was, at := packs.Writer{PackBytes: 1 << 20}, wire.Position(i+1)<<10, view.Moved+wire.Position(i)<<12
		view.Tree.Add(i, 1, 0, was, 100, 0)
		batch, block := packs.ItemOf(view.Tree.LoosePointers()[0]), view.Tree.Pack(1)
		view.Tree.Absorb(block, was+100)
		writer.Add(batch, make([]byte, 100))
		writer.Add(packs.ItemOf(index.Pointer{End: batch.End, At: was + 100}), block)
		writer.Flush(nil)
		directory := writer.Ready[0].Data[:writer.Ready[0].DirectoryBytes]
		archive.blocks[at], archive.blocks[at+wire.Position(len(directory))+100] = directory, block
		view.Whole.AddPointer(index.Pointer{End: index.Place{Index: i + 1, Offset: wire.Offset(was + 100)}, At: at, Count: 1})
		if view.Whole.Loose() == packs.Fanout {
			archive.blocks[at+2048] = view.Whole.Pack(packs.Fanout)
			view.Whole.Absorb(archive.blocks[at+2048], at+2048)
		}
	}
	return view, archive
}

func lookThrough(t *testing.T, view packs.View, archive *countedBlocks) {
	source, end := &tracker{Source: archive}, view.Tree.End.Index
	for next := wire.Index(0); next < end; {
		search := &pull{cursor: cursor{wholeLog: view.Stream == "", from: uint64(next), until: end}, end: end, budget: 1 << 30}
		search.include(view.Stream, view.Tree)
		search.views, search.floor = []packs.View{view}, view.Moved
		search.scout(source, 1000)
		found, err := search.look(source)
		if err != nil || found.next <= next || len(found.matches) != int(found.next-next) {
			t.Fatalf("from %d to %d it found %d batches: %v", next, found.next, len(found.matches), err)
		}
		next = found.next
	}
}

func TestAReplayOfACollectedLogReadsManyPacksAtOnce(t *testing.T) {
	const count = 8000
	view, archive := collectedStream(count)
	view.Stream, view.Base = "", view.Whole
	if lookThrough(t, view, archive); archive.calls > count/50 {
		t.Errorf("it made %d round trips for %d packs", archive.calls, count)
	}
	t.Log(archive.calls, "round trips")
}

func TestAReplayOfACollectedStreamReadsManyBlocksAtOnce(t *testing.T) {
	const count = 1000
	view, archive := collectedStream(count)
	if lookThrough(t, view, archive); archive.calls > count/4 {
		t.Errorf("it made %d round trips for %d blocks", archive.calls, count)
	}
	t.Log(archive.calls, "round trips")
}

// A job that waits for the archive again and again is taken for an archive that does not answer.
func TestALookAtManyCarriedStreamsWaitsOnlyAFewTimesInEachJob(t *testing.T) {
	const count, streams = 300, 12
	for _, origin := range []wire.Origin{wire.FromOldest, wire.FromIndex} {
		view, archive := collectedStream(count)
		search := &pull{cursor: cursor{origin: origin, until: count}, end: count, budget: 1 << 30, floor: view.Moved}
		for range streams {
			search.include(view.Stream, view.Tree)
			search.views = append(search.views, view)
		}
		source, jobs := &tracker{Source: archive}, 0
		for isDescending := true; isDescending; jobs++ {
			before, found, err := archive.calls, parcel{next: 1}, error(nil)
			if isDescending = search.prefetchIndex(source); !isDescending {
				found, err = search.look(source)
			}
			if err != nil || found.next == 0 || archive.calls > before+4 || jobs > 40 {
				t.Fatalf("job %d made %d round trips, and came to index %d: %v", jobs, archive.calls-before, found.next, err)
			}
		}
	}
}
