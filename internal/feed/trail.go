package feed

import (
	"slices"

	"tideline/internal/index"
	"tideline/internal/wire"
)

// longestTrail bounds what a read keeps. A walk from the root of a billion batches passes about 23 blocks.
const longestTrail = 32

// trail is the index blocks that a read's last job passed through. Every pull walks down from the roots, mostly by the
// same way as the one before, and in the archive each block is a round trip. Without a trail a reader with little
// credit would make ten of those for each batch that it gets.
type trail []trailBlock

type trailBlock struct {
	at   wire.Position
	data []byte // Verified.
}

// tracker is an index.Source that follows an old trail where it can, and leaves a new one.
type tracker struct {
	index.Source
	old, fresh trail
}

func (t *tracker) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	if len(pointers) != 1 || !pointers[0].LeadsToBlock() {
		return t.Source.Fetch(pointers, check)
	}
	wanted := trailBlock{at: pointers[0].At}
	if wanted.data = t.fresh.find(wanted.at); wanted.data != nil {
		return [][]byte{wanted.data}, nil
	}
	if wanted.data = t.old.find(wanted.at); wanted.data == nil {
		pieces, err := t.Source.Fetch(pointers, check)
		if err != nil {
			return nil, err
		}
		wanted.data = slices.Clone(pieces[0]) // The piece may be part of something much larger.
	}
	if len(t.fresh) < longestTrail {
		t.fresh = append(t.fresh, wanted)
	}
	return [][]byte{wanted.data}, nil
}

func (t trail) find(at wire.Position) []byte {
	for _, block := range t {
		if block.at == at {
			return block.data
		}
	}
	return nil
}
