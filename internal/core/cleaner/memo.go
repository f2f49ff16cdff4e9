package cleaner

import (
	"maps"
	"slices"
	"sort"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// mostMemoBytes bounds the blocks that a pass keeps between its steps.
const mostMemoBytes = 32 << 20

// memo is a pass's index.Memo. Each step walks a tree from its root, which in the archive would be a round trip for each level.
type memo struct {
	*store.Reader                // The present step's.
	held          [][]wire.Frame // Runs that have been read ahead.
	blocks        map[wire.Position][]byte
}

// Recall returns nil for what it would have to read.
func (m *memo) Recall(p index.Pointer) []byte {
	if frames := m.heldFrom(p.At); len(frames) > 0 {
		if from := frames[0].Address(); from <= p.At && int(p.At-from)+int(p.Length) <= len(frames[0]) {
			return p.In(frames[0])
		}
	}
	return m.blocks[p.At]
}

// heldFrom is the frame that has a position, and the rest of its run.
func (m *memo) heldFrom(at wire.Position) []wire.Frame {
	for _, frames := range m.held {
		if frames[0].Start() <= at && at < frames[len(frames)-1].End() {
			return frames[sort.Search(len(frames), func(i int) bool { return frames[i].End() > at }):]
		}
	}
	return nil
}

// Fetch reads only what is not at hand.
func (m *memo) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	pieces := make([][]byte, len(pointers))
	var missing []index.Pointer
	for i, p := range pointers {
		if pieces[i] = m.Recall(p); pieces[i] == nil || !check(p, pieces[i]) {
			pieces[i], missing = nil, append(missing, p)
		}
	}
	fetched, err := m.Reader.Fetch(missing, check)
	for i := 0; err == nil && len(fetched) > 0; i++ {
		if pieces[i] != nil {
			continue
		}
		if pieces[i], fetched = fetched[0], fetched[1:]; pointers[i].LeadsToBlock() {
			m.keep(pointers[i].At, slices.Clone(pieces[i])) // The piece may be part of something much larger.
		}
	}
	return pieces, err
}

func (m *memo) keep(at wire.Position, block []byte) {
	if m.blocks == nil {
		m.blocks = make(map[wire.Position][]byte)
	}
	m.blocks[at] = block
}

// learn takes another's blocks.
func (m *memo) learn(other *memo) {
	for _, at := range slices.Sorted(maps.Keys(other.blocks)) {
		m.keep(at, other.blocks[at])
	}
	other.blocks = nil
}

// beginStep forgets the blocks before a position, since each lies after all that it leads to. If the rest are too many, it forgets those too.
func (m *memo) beginStep(reader *store.Reader, from wire.Position) {
	bytes := 0
	for _, at := range slices.Sorted(maps.Keys(m.blocks)) {
		if at < from {
			delete(m.blocks, at)
		}
		bytes += len(m.blocks[at])
	}
	if m.Reader = reader; bytes > mostMemoBytes {
		m.blocks = nil
	}
}

// scout reads together the blocks and the directories that a walk of a view needs for so many bytes between two indexes. It is only a hint.
// It returns where the last of those directories ends.
func (m *memo) scout(view *packs.View, after, by wire.Index, bytes int) (reached wire.Index) {
	const mostRounds, packsAhead = 32, 2 * archiveSteps * stepPacks
	tree, wanted := view.Tree, func(first index.Pointer) int { return 2 * bytes / int(max(first.Length, leastItemBytes)) }
	isInPacks := after < max(view.Base.End.Index, view.Whole.End.Index)
	if isInPacks {
		if tree, wanted = view.Base, func(index.Pointer) int { return packsAhead }; after >= view.Base.End.Index {
			tree = view.Whole
		}
	}
	prefetch := index.Prefetch{Memo: m, From: after, Until: by, Floor: view.Moved, Batches: wanted}
	for range mostRounds {
		if hasRead, err := prefetch.Step([]index.Tree{tree}); err != nil {
			return after
		} else if !hasRead {
			break
		}
	}
	var directories []index.Pointer
	if isInPacks {
		_ = tree.Walk(index.Walk{
			Source: m, Floor: view.Moved, Gone: func() error { return nil }, Wanted: func(end index.Place) bool { return end.Index > after },
			Visit: func(pack index.Pointer) bool {
				pack.Count = 0 // See packs.ReadDirectory.
				directories, reached = append(directories, pack), pack.End.Index
				return len(directories) < packsAhead && pack.End.Index < by
			},
		})
		_, _ = m.Fetch(directories, index.IsBlock)
	}
	return reached
}
