package feed

import (
	"testing"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

func TestAPullOfManyStreamsLooksAtAFewBudgetsOfPointers(t *testing.T) {
	const streams, batches, length, budget = 256, 200, 100, 100 * 100
	layouts := map[string]func(stream, batch int) int{
		"interleaved":           func(stream, batch int) int { return batch*streams + stream },
		"one after another":     func(stream, batch int) int { return stream*batches + batch },
		"each before the other": func(stream, batch int) int { return (streams-1-stream)*batches + batch },
	}
	for name, indexOf := range layouts {
		p := &pull{cursor: cursor{until: wire.Forever}, end: streams * batches, budget: budget}
		for stream := range streams {
			var tree index.Tree
			for batch := range batches {
				tree.Add(wire.Index(indexOf(stream, batch)), 1, 0, 0, length, 0)
			}
			p.include("s", tree)
		}
		matches, next, err := p.gather(nil, 0)
		if err != nil || next == 0 || len(matches) != int(next) {
			t.Errorf("%s: %d matches are said to be all before %d (%v)", name, len(matches), next, err)
		}
		if most := streams + 20*budget/length; p.work > most {
			t.Errorf("%s: it looked at %d pointers, and should at no more than %d", name, p.work, most)
		}
	}
}

// distantBlocks is an index.Source that counts its round trips.
type distantBlocks struct {
	blocks     map[wire.Position][]byte
	roundTrips int
}

func (d *distantBlocks) Fetch(pointers []index.Pointer, _ index.Check) (pieces [][]byte, _ error) {
	d.roundTrips++
	for _, p := range pointers {
		pieces = append(pieces, d.blocks[p.At])
	}
	return pieces, nil
}

// One round trip for each stream would outlast the reader's patience, and its next try would begin from nothing.
func TestAReadOfManyStreamsFromTheOldestTakesFewRoundTrips(t *testing.T) {
	const blocks, perBlock, length = 32, 16, 100
	archive := &distantBlocks{blocks: map[wire.Position][]byte{}}
	trees := make([]index.Tree, wire.MaxStreamsPerRead)
	var end wire.Index
	var at wire.Position
	for range blocks {
		for range perBlock {
			for i := range trees {
				trees[i].Add(end, 1, 0, at, length, 0)
				end, at = end+1, at+length
			}
		}
		for i := range trees {
			archive.blocks[at] = trees[i].Pack(perBlock)
			trees[i].Absorb(archive.blocks[at], at)
			at += wire.Position(len(archive.blocks[at]))
		}
	}
	p := &pull{cursor: cursor{origin: wire.FromOldest, until: wire.Forever}, end: end, budget: 8 * length}
	for _, tree := range trees {
		p.include("s", tree)
	}
	source := &tracker{Source: archive}
	for p.prefetchIndex(source) {
	}
	whole, err := p.look(source)
	if err != nil || len(whole.matches) == 0 || archive.roundTrips > 12 {
		t.Errorf("it found %d batches in %d round trips: %v", len(whole.matches), archive.roundTrips, err)
	}
}
