package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sort"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Tree is one stream's index. A copy of a Tree is a snapshot: changes to the original never show in it.
type Tree struct {
	End    Place // Where the stream ends.
	blocks uint64
	roots  []Pointer
	loose  []Pointer
	// looseSince is loose[0].First(), or 0. To look there would cost each append a miss in the processor's cache.
	looseSince wire.Index
}

// block is the content of a wire.IndexBlock: the trees beneath it, oldest first, and then its own pointers.
type block struct {
	children []Pointer
	pointers []Pointer
}

func (b *block) Fields(c *wire.Codec) {
	codePointers(c, &b.children)
	codePointers(c, &b.pointers)
	c.Require(len(b.pointers) > 0)
}

// Fields lists the tree's fields for a codec.
func (t *Tree) Fields(c *wire.Codec) {
	t.End.Fields(c)
	wire.Uint(c, &t.blocks)
	codePointers(c, &t.roots)
	codePointers(c, &t.loose)
	c.Require(len(t.roots) == bits.OnesCount64(t.blocks))
	if c.Decoding() {
		t.setLoose(t.loose)
	}
}

func (t *Tree) setLoose(pointers []Pointer) {
	if t.loose, t.looseSince = pointers, 0; len(pointers) > 0 {
		t.looseSince = pointers[0].First()
	}
}

// Clone shares no memory with the tree, so both may grow.
func (t Tree) Clone() Tree {
	t.roots, t.loose = slices.Clone(t.roots), slices.Clone(t.loose)
	return t
}

// Loose is the number of pointers that are held in memory.
func (t *Tree) Loose() int { return len(t.loose) }

// LoosePointers is those pointers, which the caller must not change.
func (t *Tree) LoosePointers() []Pointer { return t.loose }

// Roots is the pointers to its topmost blocks, which come before the loose ones. The caller must not change them.
func (t *Tree) Roots() []Pointer { return t.roots }

// Add records the stream's next entries: count of them from an index on, lying in length bytes at a position.
func (t *Tree) Add(first wire.Index, count int, maxTime int64, at wire.Position, length int, digest uint32) {
	assert.That(first >= t.End.Index && count > 0, "a stream's entries are added in the log's order")
	if len(t.loose) == 0 {
		t.looseSince = first
	}
	t.End = t.End.after(first, count, maxTime)
	t.loose = append(t.loose, Pointer{End: t.End, At: at, Length: uint32(length), Digest: digest, Count: uint32(count)})
}

// AddPointer is Add for a tree of packs, whose entries are not consecutive.
func (t *Tree) AddPointer(p Pointer) {
	t.End = p.End
	t.setLoose(append(t.loose, p))
}

// after is where a stream that ends here will end with some more entries.
func (p Place) after(first wire.Index, count int, maxTime int64) Place {
	return Place{first + wire.Index(count), p.Offset + wire.Offset(count), max(p.Time, maxTime)}
}

// LiesBefore reports whether the tree has entries, and they and its blocks all lie before a position.
func (t *Tree) LiesBefore(at wire.Position) bool { return t.End.Offset > 0 && t.LastAt() < at }

// LastAt is the furthest position that it leads to.
func (t *Tree) LastAt() (at wire.Position) {
	for _, pointers := range [...][]Pointer{t.roots, t.loose} {
		if len(pointers) > 0 {
			at = max(at, pointers[len(pointers)-1].At)
		}
	}
	return at
}

// Collapse shrinks a tree that lies before the log's floor to one pointer. Any walk finds just what it would have.
func (t *Tree) Collapse() { *t = Tree{End: t.End, blocks: 1, roots: []Pointer{{End: t.End}}} }

// adoptedRoots is how many roots the next block takes as its children.
func (t *Tree) adoptedRoots() int { return bits.TrailingZeros64(t.blocks + 1) }

// Pack encodes the next block from the oldest loose pointers, at most limit of them. It does not change the tree.
func (t *Tree) Pack(limit int) []byte {
	pointers := t.loose[:min(limit, len(t.loose))]
	return appendPointers(appendPointers(make([]byte, 0, 20*len(pointers)), t.children()), pointers)
}

// HasOnlyGrownSince reports whether a block that was packed from an earlier copy of the tree, which had loose pointers, can still be absorbed.
func (t *Tree) HasOnlyGrownSince(earlier *Tree) bool {
	return len(t.loose) > 0 && t.blocks == earlier.blocks && t.looseSince == earlier.looseSince
}

func (t *Tree) children() []Pointer { return t.roots[len(t.roots)-t.adoptedRoots():] }

// Absorb takes note that the block which Pack made now lies in the log at a position.
func (t *Tree) Absorb(data []byte, at wire.Position) { t.absorb(data, at, t.packedIn(data)) }

// AbsorbOwn is Absorb on the replica that packed the block, which would learn nothing from packing it again.
func (t *Tree) AbsorbOwn(data []byte, at wire.Position) {
	rest, _ := cutPointers(data, t.children())
	count, _ := binary.Uvarint(rest)
	t.absorb(data, at, int(count))
}

func (t *Tree) absorb(data []byte, at wire.Position, count int) {
	assert.That(count > 0, "an index block holds what this replica would have packed")
	root := Pointer{End: t.loose[count-1].End, At: at, Length: uint32(len(data)), Digest: wire.Checksum(data)}
	kept := len(t.roots) - t.adoptedRoots()
	t.blocks++
	t.roots = append(t.roots[:kept:kept], root)
	// A busy stream will need as much again, and to get there by doubling would take three times the memory.
	const busy, mostRoom = 16, 256
	room := len(t.loose) - count
	if count >= busy {
		room += min(count+count/8, mostRoom)
	}
	t.setLoose(append(slices.Grow([]Pointer(nil), room), t.loose[count:]...))
}

// packedIn is how many loose pointers a block holds, or 0 if Pack could not have made it. To encode them again is quicker than to
// decode the block.
func (t *Tree) packedIn(data []byte) int {
	rest, matches := cutPointers(data, t.children())
	count, _ := binary.Uvarint(rest)
	if !matches || count > uint64(len(t.loose)) {
		return 0
	}
	if rest, matches = cutPointers(rest, t.loose[:count]); !matches || len(rest) > 0 {
		return 0
	}
	return int(count)
}

// cutPointers reports whether some bytes begin with what appendPointers would write, and returns the rest.
func cutPointers(data []byte, pointers []Pointer) (rest []byte, matches bool) {
	const atOnce = 8
	var memory [atOnce * 7 * binary.MaxVarintLen64]byte
	encoded, last := binary.AppendUvarint(memory[:0], uint64(len(pointers))), new(Pointer)
	for i := range pointers {
		if encoded, last = appendPointer(encoded, &pointers[i], last), &pointers[i]; i%atOnce == atOnce-1 {
			if data, matches = bytes.CutPrefix(data, encoded); !matches {
				return nil, false
			}
			encoded = encoded[:0]
		}
	}
	return bytes.CutPrefix(data, encoded)
}

// Walk describes a pass over a stream's pointers, in order.
type Walk struct {
	Source Source
	Blocks *BlockCache // May be nil.
	// Wanted says whether what ends at a place reaches past the start of the walk. Once true it must stay true.
	Wanted func(Place) bool
	// Floor is where the log begins, if its start has been deleted. Gone is called for anything wanted below it, and
	// returns nil to skip that.
	Floor wire.Position
	Gone  func() error
	// Forward is called for any other wanted pointer that leads before MovedBefore, with a place that its entries come after.
	// It deals with the pointer itself, or returns where its block now lies. See package packs.
	MovedBefore wire.Position
	Forward     func(p Pointer, after Place) (block Pointer, more bool, err error)
	// Visit returns whether to go on.
	Visit func(Pointer) bool
	// Stream names the tree, and StandIns has what takes the place of its lost blocks, by their positions. See rebuild.go.
	Stream   string
	StandIns map[wire.Position]StandIn
}

// Walk visits the stream's pointers from the first that is wanted.
func (t *Tree) Walk(walk Walk) error {
	_, err := walk.through(block{children: t.roots, pointers: t.loose}, Place{})
	return err
}

// through walks a block whose first entry comes after a place.
func (w *Walk) through(b block, after Place) (more bool, err error) {
	for i := w.firstWanted(b.children); i < len(b.children); i++ {
		if i > 0 {
			after = b.children[i-1].End
		}
		if more, err = w.step(b.children[i], after); !more {
			return false, err
		}
	}
	for _, pointer := range b.pointers[w.firstWanted(b.pointers):] {
		if more, err = w.step(pointer, after); !more {
			return false, err
		}
	}
	return true, nil
}

func (w *Walk) firstWanted(pointers []Pointer) int {
	return sort.Search(len(pointers), func(i int) bool { return w.Wanted(pointers[i].End) })
}

func (w *Walk) step(p Pointer, after Place) (more bool, err error) {
	if p.At < w.Floor {
		err = w.Gone()
		return err == nil, err
	}
	if was := p.At; was < w.MovedBefore {
		p, more, err = w.Forward(p, after)
		if lost, isLost := err.(*LostBlock); isLost && w.StandIns[was] != nil {
			return w.throughStandIn(w.StandIns[was], lost.After)
		}
		if p.Length == 0 {
			return more, err
		}
	}
	if p.LeadsToBlock() {
		return w.descend(p, after)
	}
	return w.Visit(p), nil
}

func (w *Walk) descend(p Pointer, after Place) (more bool, err error) {
	if cached, found := w.Blocks.get(p); found {
		return w.through(cached, after)
	}
	child, err := fetchBlock(w.Source, p)
	if errors.Is(err, ErrLost) {
		if standIn, found := w.StandIns[p.At]; found {
			return w.throughStandIn(standIn, after)
		}
		return false, &LostBlock{Stream: w.Stream, Block: p, After: after, Cause: err}
	} else if err != nil {
		return false, err
	}
	w.Blocks.add(p, child)
	return w.through(child, after)
}

func (w *Walk) throughStandIn(standIn StandIn, after Place) (more bool, err error) {
	for _, p := range standIn {
		switch {
		case !w.Wanted(p.End):
		case p.hole != nil:
			hole := *p.hole
			hole.After, hole.End = after, p.End
			return false, &hole
		default:
			if more, err = w.step(p.Pointer, after); !more {
				return false, err
			}
		}
		after = p.End
	}
	return true, nil
}
