package feed

import (
	"testing"

	"tideline/internal/core/storage/index"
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

func TestADescentThatIsPausedGoesOnWhereItStopped(t *testing.T) {
	const depth = 8
	var tree index.Tree
	archive := &countedBlocks{blocks: map[wire.Position][]byte{}}
	for i := range 1 << (depth - 1) {
		at := wire.Position(i) * 1000
		tree.Add(wire.Index(i), 1, 0, at, 10, 0)
		archive.blocks[at+10] = tree.Pack(1)
		tree.Absorb(archive.blocks[at+10], at+10)
	}
	search, source := &pull{cursor: cursor{origin: wire.FromOldest}, trees: []index.Tree{tree}, budget: 1}, &tracker{Source: archive}
	for _, want := range []int{3, 6, depth} {
		job := &descent{tracker: source, levels: 3}
		if search.prefetchIndex(job); archive.calls != want || job.isPaused != (want < depth) {
			t.Fatalf("after %d reads, where %d are wanted, that the job is paused is %v", archive.calls, want, job.isPaused)
		}
	}
}
