package index

import (
	"testing"

	"tideline/internal/core/wire"
)

// remembering is a Source that counts its round trips, and reads no block twice.
type remembering struct {
	*stream
	known      map[wire.Position]bool
	roundTrips int
}

func (r *remembering) Fetch(pointers []Pointer, check Check) ([][]byte, error) {
	before := len(r.known)
	for _, p := range pointers {
		r.known[p.At] = true
	}
	if len(r.known) > before {
		r.roundTrips++
	}
	return r.stream.Fetch(pointers, check)
}

func (r *remembering) Recall(p Pointer) []byte {
	if !r.known[p.At] {
		return nil
	}
	return r.blocks[p.At]
}

func TestAfterAPrefetchALongWalkTakesFewRoundTrips(t *testing.T) {
	const blocks, perBlock, wanted, depth = 1000, 2, 400, 10
	s := &stream{blocks: map[wire.Position][]byte{}}
	for range blocks {
		for range perBlock {
			s.add(1, 3, 0)
		}
		s.absorb(s.tree.Pack(perBlock))
	}
	for first := 0; first < len(s.pointers); first += 37 {
		from := s.pointers[first].First()
		source := &remembering{stream: s, known: map[wire.Position]bool{}}
		for more := true; more; {
			more, _ = Prefetch{Memo: source, From: from, Until: wire.Forever, Batches: func(Pointer) int { return wanted }}.Step([]Tree{s.tree})
		}
		visited := 0
		err := s.tree.Walk(Walk{
			Source: source, Wanted: func(end Place) bool { return end.Index > from },
			Visit: func(Pointer) bool {
				visited++
				return visited < wanted
			},
		})
		if err != nil || source.roundTrips > 2*depth || len(source.known) > wanted/perBlock+2*depth {
			t.Errorf("from batch %d it read %d blocks in %d round trips: %v", first, len(source.known), source.roundTrips, err)
		}
	}
}
