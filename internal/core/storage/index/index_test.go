package index

import (
	"errors"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
)

var errWrongBytes, errGone = errors.New("wrong bytes"), errors.New("gone")

// stream is a tree, the log that holds its blocks, and the plain list of pointers that it stands for.
type stream struct {
	tree     Tree
	pointers []Pointer
	blocks   map[wire.Position][]byte
	end      wire.Position
	reads    int
}

func (s *stream) Fetch(pointers []Pointer, check Check) (pieces [][]byte, err error) {
	for _, p := range pointers {
		if s.reads++; !check(p, s.blocks[p.At]) {
			return nil, errWrongBytes
		}
		pieces = append(pieces, s.blocks[p.At])
	}
	return pieces, nil
}

func (s *stream) add(gap, count int, time int64) {
	s.tree.Add(s.tree.End.Index+wire.Index(gap), count, time, s.end, 100, uint32(s.end))
	s.pointers = append(s.pointers, Pointer{End: s.tree.End, At: s.end, Length: 100, Digest: uint32(s.end), Count: uint32(count)})
	s.end += 100
}

func (s *stream) absorb(data []byte) {
	s.blocks[s.end] = data
	s.tree.Absorb(data, s.end)
	s.end += wire.Position(len(data))
}

// drawStream packs and absorbs at separate moments, as a leader's proposal and its commit are.
func drawStream(t *rapid.T, each func(*stream)) *stream {
	s := &stream{blocks: map[wire.Position][]byte{}}
	var packed []byte
	for range rapid.IntRange(0, 300).Draw(t, "steps") {
		switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
		case step == 0 && packed != nil:
			s.absorb(packed)
			packed = nil
		case step == 1 && packed == nil && s.tree.Loose() > 0:
			packed = s.tree.Pack(rapid.IntRange(1, 4).Draw(t, "limit"))
		default:
			s.add(rapid.IntRange(0, 3).Draw(t, "gap"), rapid.IntRange(1, 3).Draw(t, "count"), rapid.Int64().Draw(t, "time"))
		}
		each(s)
	}
	return s
}

func (s *stream) walk(tree Tree, walk Walk, limit int) (visited []Pointer, err error) {
	walk.Source, walk.Visit = s, func(p Pointer) bool {
		visited = append(visited, p)
		return len(visited) < limit
	}
	err = tree.Walk(walk)
	return visited, err
}

func everything(Place) bool { return true }

func TestAWalkVisitsExactlyWhatIsWanted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := drawStream(t, func(*stream) {})
		from, time := rapid.Uint64Range(0, uint64(s.tree.End.Index)+1).Draw(t, "from"), rapid.Int64().Draw(t, "from time")
		floor := wire.Position(rapid.OneOf(rapid.Just(0), rapid.IntRange(0, int(s.end))).Draw(t, "floor"))
		for _, wanted := range []func(Place) bool{
			func(end Place) bool { return end.Index > wire.Index(from) },
			func(end Place) bool { return end.Offset > wire.Offset(from) },
			func(end Place) bool { return end.Time >= time },
		} {
			all := slices.DeleteFunc(slices.Clone(s.pointers), func(p Pointer) bool { return !wanted(p.End) })
			kept := slices.DeleteFunc(slices.Clone(all), func(p Pointer) bool { return p.At < floor })
			got, err := s.walk(s.tree, Walk{Wanted: wanted, Floor: floor, Gone: func() error { return nil }}, 1000)
			if err != nil || !slices.Equal(got, kept) {
				t.Fatalf("got %v and %v, want %v", got, err, kept)
			}
			_, err = s.walk(s.tree, Walk{Wanted: wanted, Floor: floor, Gone: func() error { return errGone }}, 1000)
			if (err != nil) != (len(kept) < len(all)) {
				t.Fatalf("%d of %d are kept, and the walk gave %v", len(kept), len(all), err)
			}
		}
	})
}

func TestACopyOrAnEncodingIsASnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var copies []stream
		s := drawStream(t, func(s *stream) { copies = append(copies, *s) })
		for _, old := range copies {
			var decoded Tree
			if err := wire.Unmarshal(wire.Marshal(nil, &old.tree), &decoded); err != nil {
				t.Fatal(err)
			}
			if got, err := s.walk(decoded, Walk{Wanted: everything}, 1000); err != nil || !slices.Equal(got, old.pointers) {
				t.Fatalf("got %v and %v, want %v", got, err, old.pointers)
			}
		}
	})
}

func TestASeekIsLogarithmicAndChecked(t *testing.T) {
	const blocks = 1000
	s := &stream{blocks: map[wire.Position][]byte{}}
	for range blocks {
		s.add(0, 1, 0)
		s.absorb(s.tree.Pack(1))
	}
	for from := range wire.Index(blocks) {
		s.reads = 0
		got, err := s.walk(s.tree, Walk{Wanted: func(end Place) bool { return end.Index > from }}, 1)
		if err != nil || got[0].First() != from || s.reads > bits.Len(blocks) {
			t.Fatalf("seeking %d gave %v and %v, in %d reads", from, got, err, s.reads)
		}
	}
	s.blocks[s.tree.roots[0].At] = s.blocks[s.tree.roots[1].At]
	if _, err := s.walk(s.tree, Walk{Wanted: everything}, 1); !errors.Is(err, errWrongBytes) {
		t.Errorf("a valid block in another's place gave %v", err)
	}
}

func FuzzDecoders(f *testing.F) {
	s := &stream{blocks: map[wire.Position][]byte{}}
	s.add(1, 2, 3)
	s.add(0, 1, 0)
	f.Add(s.tree.Pack(2))
	s.absorb(s.tree.Pack(1))
	f.Add(wire.Marshal(nil, &s.tree))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, pair := range [][2]wire.Value{{new(Tree), new(Tree)}, {new(block), new(block)}} {
			if wire.Unmarshal(data, pair[0]) != nil {
				continue
			}
			encoded := wire.Marshal(nil, pair[0])
			if err := wire.Unmarshal(encoded, pair[1]); err != nil || !slices.Equal(wire.Marshal(nil, pair[1]), encoded) {
				t.Errorf("%+v came back as %+v, %v", pair[0], pair[1], err)
			}
		}
	})
}
