package state

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// With a stream for each shipment, nearly every append is to a row that will not be used again for seconds. To bring it into
// the cache would cost more than the append, and push out a row that earns its place. So the write path works on such a row
// where it lies (table.findQuiet). A busy stream's row soon grows too large for that, and is then cached.

// streamHead describes a stream, if it has a row.
func (s *State) streamHead(stream key) (slot int, head index.Head, exists bool) {
	if slot, encoded := s.streams.findQuiet(stream); encoded != nil {
		return slot, index.Encoded(encoded).Head(), true
	}
	if row := s.streams.findKey(stream); row != nil {
		return row.slot, row.value.Head(), true
	}
	return 0, index.Head{}, false
}

// addition is what a stream's index is told of a batch.
type addition struct {
	first         wire.Index
	count, length int
	maxTime       int64
	at            wire.Position
	digest        uint32
}

func (s *State) addToStream(stream key, owner string, offset wire.Offset, added *addition) {
	var before index.Head
	if slot, encoded := s.streams.findQuiet(stream); encoded != nil {
		row := s.streams.startRow(stream.name)
		row, before = index.Encoded(encoded).Add(row, added.first, added.count, added.maxTime, added.at, added.length, added.digest)
		s.streams.putRow(slot, row)
	} else {
		tree := s.editStream(stream, owner)
		before = tree.Head()
		tree.Add(added.first, added.count, added.maxTime, added.at, added.length, added.digest)
	}
	assert.That(offset == before.Offset, "offsets are dense")
	if before.Loose >= rowPointers {
		s.surplusPointers++
	}
}

// packStream makes a stream's next index block. The empty name is the whole log.
func (s *State) packStream(name string, limit int) []byte {
	if quiet := s.streams.decodeQuiet(keyOf(name)); quiet != nil {
		return quiet.value.Pack(limit)
	}
	tree := s.stream(name)
	return tree.Pack(limit)
}

func (s *State) absorbBlock(block *wire.IndexBlock, at wire.Position) {
	absorb := func(tree *index.Tree) {
		s.surplusPointers -= surplusPointers(tree)
		tree.Absorb(block.Data, at)
		s.surplusPointers += surplusPointers(tree)
	}
	if block.Stream == "" {
		s.Whole.Absorb(block.Data, at)
	} else if quiet := s.streams.decodeQuiet(keyOf(block.Stream)); quiet != nil {
		absorb(&quiet.value)
		s.streams.writeBack(quiet)
	} else {
		absorb(s.streams.edit(block.Stream))
	}
}
