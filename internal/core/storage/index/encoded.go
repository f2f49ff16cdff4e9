package index

import (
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

func (s *scanner) unsigned() (value uint64) {
	for shift := 0; ; shift += 7 {
		next := s.data[s.at]
		s.at++
		value |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return value
		}
	}
}

func (s *scanner) signed() int64 {
	zigzag := s.unsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (s *scanner) skip(numbers int) {
	const topBits = 0x8080808080808080
	for ; numbers > 8 && s.at+8 <= len(s.data); s.at += 8 {
		numbers -= bits.OnesCount64(^binary.LittleEndian.Uint64(s.data[s.at:]) & topBits)
	}
	for ; numbers > 0; s.at++ {
		numbers -= int(^s.data[s.at] >> 7) // A number's last byte has its top bit clear.
	}
}

// scan stops after the first loose pointer unless it is to find the last.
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
	for i := 0; i < l.Loose && (i == 0 || findLast); i++ {
		end := wire.Index(s.unsigned())
		s.skip(2) // The offset and the time.
		l.last.At += wire.Position(s.unsigned())
		s.skip(2) // The length and the digest.
		count := wire.Index(s.unsigned())
		if i == 0 {
			l.LooseSince = end - count
			l.last.End = l.End // The last loose pointer ends where the stream does.
		}
	}
	return l
}

// Head is Tree.Head.
func (e Encoded) Head() Head {
	l := e.scan(false)
	return l.head()
}

func (l *layout) head() Head { return Head{l.End.Offset, l.End.Time, l.Loose, l.LooseSince} }

// Add is Tree.Add. It appends the changed tree to a buffer, and also returns the head as it was before.
func (e Encoded) Add(
	buffer []byte, first wire.Index, count int, maxTime int64, at wire.Position, length int, digest uint32,
) ([]byte, Head) {
	old := e.scan(true)
	assert.That(first >= old.End.Index && count > 0, "a stream's entries are added in the log's order")
	end := old.End.after(first, count, maxTime)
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
