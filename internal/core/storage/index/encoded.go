package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Head is what an append needs to know of a tree. With four words at most, the compiler keeps it in registers.
type Head struct {
	Offset     wire.Offset // These two are of the tree's End.
	Time       int64
	Loose      int
	LooseSince wire.Index // The index of the first entry whose pointer is loose, if any is.
}

// Head describes the tree.
func (t *Tree) Head() Head { return Head{t.End.Offset, t.End.Time, len(t.loose), t.looseSince} }

// Encoded is a tree as Tree.Fields writes it, and is known to decode. Its methods do what Tree's do, without decoding it.
// They are for the small tree of a quiet stream, which is read and changed once and then not again for a long time.
type Encoded []byte

// pointerFields is how many numbers codePointers writes for each pointer.
const pointerFields = 7

// layout is where the parts of an encoded tree lie.
type layout struct {
	End                             Place
	Loose                           int
	LooseSince                      wire.Index
	blocksAt, looseCountAt, looseAt int
	last                            Pointer // The End and At of the last loose pointer, or zero.
}

type scanner struct {
	data []byte
	at   int
}

const topBits = 0x8080808080808080

// word returns the next eight bytes, of which any beyond the end mean nothing.
func (s *scanner) word() uint64 {
	if s.at+8 <= cap(s.data) {
		return binary.LittleEndian.Uint64(s.data[s.at : s.at+8])
	}
	var last [8]byte
	copy(last[:], s.data[s.at:])
	return binary.LittleEndian.Uint64(last[:])
}

// unsigned takes no branch that depends on a usual number's length, since the processor could not predict it.
func (s *scanner) unsigned() uint64 {
	word := s.word()
	ends := ^word & topBits // A number's last byte has its top bit clear.
	if ends == 0 {
		value, length := binary.Uvarint(s.data[s.at:])
		s.at += length
		return value
	}
	s.at += bits.TrailingZeros64(ends)/8 + 1
	word &= ends ^ (ends - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

func (s *scanner) signed() int64 {
	zigzag := s.unsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (s *scanner) skip(numbers int) {
	for numbers > 0 {
		ends := ^s.word() & topBits
		if count := bits.OnesCount64(ends); count < numbers {
			numbers, s.at = numbers-count, s.at+8
			continue
		}
		// Each byte gets the count of the numbers that end by it, and then a top bit if those are enough.
		const eachByte = topBits >> 7
		s.at += bits.TrailingZeros64((ends>>7+uint64(0x80-numbers))*eachByte&topBits)/8 + 1
		return
	}
}

// pointers reads so many, and returns the last. Each is coded as its difference from the one before.
func (s *scanner) pointers(count int, p Pointer) Pointer {
	for range count {
		p.End.Index += wire.Index(s.unsigned())
		p.End.Offset += wire.Offset(s.unsigned())
		p.End.Time += s.signed()
		p.At += wire.Position(s.unsigned())
		p.Length, p.Digest, p.Count = uint32(s.unsigned()), uint32(s.unsigned()), uint32(s.unsigned())
	}
	return p
}

// appendList makes a list of the next so many pointers, which follow another.
func (s *scanner) appendList(data []byte, count int, before Pointer) []byte {
	if data = binary.AppendUvarint(data, uint64(count)); count == 0 {
		return data
	}
	first := s.pointers(1, before)
	from := s.at
	s.skip(pointerFields * (count - 1))
	return append(appendPointer(data, &first, new(Pointer)), s.data[from:s.at]...)
}

// scan finds either LooseSince or the last loose pointer.
func (e Encoded) scan(findLast bool) (l layout) {
	s := scanner{data: e}
	l.End.Index = wire.Index(s.unsigned())
	l.End.Offset = wire.Offset(s.unsigned())
	l.End.Time = s.signed()
	l.blocksAt = s.at
	s.skip(1)
	s.skip(pointerFields * int(s.unsigned()))
	l.looseCountAt = s.at
	l.Loose = int(s.unsigned())
	l.looseAt = s.at
	if l.Loose == 0 {
		return l
	}
	end := wire.Index(s.unsigned())
	if !findLast {
		s.skip(pointerFields - 2)
		l.LooseSince = end - wire.Index(s.unsigned())
		return l
	}
	s.skip(2)                                                     // The offset and the time.
	l.last = Pointer{End: l.End, At: wire.Position(s.unsigned())} // The last loose pointer ends where the stream does.
	for range l.Loose - 1 {
		s.skip(pointerFields - 1)
		l.last.At += wire.Position(s.unsigned())
	}
	return l
}

// Head is Tree.Head.
func (e Encoded) Head() Head {
	l := e.scan(false)
	return l.head()
}

func (l *layout) head() Head { return Head{l.End.Offset, l.End.Time, l.Loose, l.LooseSince} }

// Add is Tree.Add, for entries from an offset on. It appends the changed tree to a buffer, and also returns the head as it
// was before, but for LooseSince.
func (e Encoded) Add(
	buffer []byte, first wire.Index, offset wire.Offset, count int, maxTime int64, at wire.Position, length int, digest uint32,
) ([]byte, Head) {
	old := e.scan(true)
	assert.That(first >= old.End.Index && count > 0, "a stream's entries are added in the log's order")
	end := Place{Offset: offset, Time: old.End.Time}.after(first, count, maxTime)
	buffer = appendPlace(buffer, end)
	buffer = append(buffer, e[old.blocksAt:old.looseCountAt]...)
	buffer = binary.AppendUvarint(buffer, uint64(old.Loose+1))
	buffer = append(buffer, e[old.looseAt:]...)
	buffer = appendPlace(buffer, Place{end.Index - old.last.End.Index, end.Offset - old.last.End.Offset, end.Time - old.last.End.Time})
	for _, number := range [...]uint64{uint64(at - old.last.At), uint64(length), uint64(digest), uint64(count)} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer, old.head()
}

func appendPlace(buffer []byte, place Place) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(place.Index))
	buffer = binary.AppendUvarint(buffer, uint64(place.Offset))
	return binary.AppendVarint(buffer, place.Time)
}

// keptRoots is those that the next block does not take as its children.
type keptRoots struct {
	blocksAt int
	blocks   uint64
	count    int
	encoded  []byte
	last     Pointer
}

// beginBlock reads a tree up to its loose pointers, and appends the next block's children to a buffer.
func (s *scanner) beginBlock(buffer []byte) (_ []byte, kept keptRoots) {
	s.skip(3)
	kept.blocksAt = s.at
	kept.blocks = s.unsigned()
	children := bits.TrailingZeros64(kept.blocks + 1)
	kept.count = int(s.unsigned()) - children
	from := s.at
	kept.last = s.pointers(kept.count, Pointer{})
	kept.encoded = s.data[from:s.at]
	return s.appendList(buffer, children, kept.last), kept
}

// Pack is Tree.Pack with no limit. It appends the block to a buffer.
func (e Encoded) Pack(buffer []byte) []byte {
	s := scanner{data: e}
	buffer, _ = s.beginBlock(buffer)
	return append(buffer, e[s.at:]...)
}

// Absorb is Tree.Absorb. It appends the changed tree to a buffer, and also returns how many pointers were loose and still are.
func (e Encoded) Absorb(buffer, data []byte, at wire.Position) (changed []byte, before, after int) {
	s := scanner{data: e}
	children, kept := s.beginBlock(buffer[len(buffer):])
	packed, hasChildren := bytes.CutPrefix(data, children)
	count, countBytes := binary.Uvarint(packed)
	before = int(s.unsigned())
	assert.That(hasChildren && count > 0 && count <= uint64(before), "an index block holds what this replica would have packed")
	from := s.at
	last := s.pointers(int(count), Pointer{})
	assert.That(bytes.Equal(packed[countBytes:], e[from:s.at]), "an index block holds what this replica would have packed")

	root := Pointer{End: last.End, At: at, Length: uint32(len(data)), Digest: wire.Checksum(data)}
	buffer = binary.AppendUvarint(append(buffer, e[:kept.blocksAt]...), kept.blocks+1)
	buffer = append(binary.AppendUvarint(buffer, uint64(kept.count+1)), kept.encoded...)
	after = before - int(count)
	return s.appendList(appendPointer(buffer, &root, &kept.last), after, last), before, after
}
