package state

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// With a stream for each shipment, nearly every append is to a row that will not be used again for seconds. To bring it into
// the cache would cost more than the append, and push out a row that earns its place. So the write path works on such a row
// where it lies (table.FindQuiet). A busy stream's row soon grows too large for that, and is then cached.

// Knows reports whether a stream can be looked up without a search of the files. If not, nothing may be asked about it.
func (s *State) Knows(name string) bool {
	return len(s.Cold.Runs) == 0 || s.Rows().knows(table.KeyOf(name))
}

// Stream is a snapshot of a known stream's index. The empty name is the whole log.
func (s *State) Stream(name string) index.Tree {
	assert.That(!s.IsHalfApplied(), "no reader sees a part of an append")
	if name == "" {
		return s.Whole
	}
	return s.Rows().treeOf(table.KeyOf(name))
}

// streamHead describes a stream, if it has a row in the young generation.
func (s *State) streamHead(stream table.Key) (slot int, head index.Head, exists bool) {
	if entry := s.streams.Cached(stream); entry != nil {
		return entry.Slot, entry.Value.Head(), true
	}
	switch slot, encoded, found := s.streams.FindSlot(stream); {
	case !found:
		return 0, index.Head{}, false
	case len(encoded) > table.QuietRowBytes:
		return slot, s.streams.FindKey(stream).Value.Head(), true
	default:
		return slot, encodedStream(encoded).head(), true
	}
}

// addition is what a stream's index is told of a batch.
type addition struct {
	first         wire.Index
	count, length int
	maxTime       int64
	at            wire.Position
	digest        uint32
}

// addToStream is given the stream's row if the caller has it ready for changing, and otherwise nil.
func (s *State) addToStream(stream table.Key, ready *stream, owner string, offset wire.Offset, added *addition) {
	var before index.Head
	if ready != nil && !ready.isVacant() {
		before, ready.End.Offset = ready.Head(), offset
		ready.Add(added.first, added.count, added.maxTime, added.at, added.length, added.digest)
	} else if slot, encoded := s.Rows().editQuiet(stream, owner); encoded != nil {
		life, tree := encoded.split()
		row := append(s.streams.StartRow(stream.Name), life...)
		row, before = tree.Add(row, added.first, offset, added.count, added.maxTime, added.at, added.length, added.digest)
		s.streams.PutRow(slot, row)
	} else {
		row := s.Rows().edit(stream, owner)
		if row.deleted || row.expired {
			s.Rows().changeLife(stream.Name, row, life{owner: owner, start: row.start, tally: row.tally, deletedAt: row.deletedAt, birth: row.birth})
		}
		before, row.End.Offset = row.Head(), offset
		row.Add(added.first, added.count, added.maxTime, added.at, added.length, added.digest)
	}
	assert.That(offset == wire.Lift(s.Rescues.Floor(), before.Offset), "offsets are dense, but for one leap after a rescue")
	if before.Loose >= rowPointers {
		s.surplusPointers++
	}
}

// edit returns a row for changing. One that is not in memory is new, since the leader would have loaded it.
func (r Rows) edit(k table.Key, user string) *stream {
	row, created := r.streams.CreateKey(k)
	if !created {
		return row
	}
	if cached := r.cachedInOlder(k); cached != nil {
		*row = *cached
		r.surplusPointers += surplusPointers(&row.Tree)
	} else if value := r.leaveOlder(k); value != nil {
		r.streams.DecodeValue(value, row)
	} else {
		row.life = r.begin(k.Name, user)
	}
	return row
}

// editQuiet is edit for a row that is best extended where it lies. Otherwise it returns nil.
func (r Rows) editQuiet(k table.Key, user string) (slot int, value encodedStream) {
	if r.streams.AllCached() || r.streams.Cached(k) != nil {
		return 0, nil
	}
	slot, value, found := r.streams.FindSlot(k)
	if !found {
		if r.cachedInOlder(k) != nil {
			return 0, nil
		}
		if value = r.leaveOlder(k); value == nil {
			fresh := stream{life: r.begin(k.Name, user)}
			value = r.streams.EncodeValue(r.scratch.row[:0], &fresh)
			r.scratch.row = value
		}
		slot = r.streams.AddEncoded(k, value)
	}
	if len(value) > table.QuietRowBytes || value[0]&(isDeleted|isExpired) != 0 {
		return 0, nil
	}
	return slot, value
}

// leaveOlder returns the value with which a row joins the young generation, or nil if the stream is new.
func (r Rows) leaveOlder(k table.Key) encodedStream {
	value := r.inOlder(k)
	r.surplusPointers += max(value.head().Loose-rowPointers, 0)
	return value
}

// begin charges a user for a new stream.
func (r Rows) begin(name, user string) life {
	r.accounts.Charge(r.accounts.Open(user), quota.StreamCharge(name))
	if !r.applying.frame.IsLinked() { // A replica that has such a frame only in its checkpoint cannot know the user.
		return life{}
	}
	return life{owner: user}
}

// packStream makes a stream's next index block, or nil if it has none to make. The empty name is the whole log.
func (s *State) packStream(name string, limit int) []byte {
	tree := s.Whole
	if _, quiet := s.streams.FindQuiet(table.KeyOf(name)); quiet != nil {
		if _, encoded := encodedStream(quiet).split(); encoded.Head().Loose > 0 {
			return encoded.Pack(make([]byte, 0, len(encoded))) // So small a row is within any limit.
		}
		return nil
	} else if s.Rows().inMemory(table.KeyOf(name)) {
		tree = s.Rows().treeOf(table.KeyOf(name))
	} else if name != "" {
		return nil
	}
	if tree.Loose() == 0 {
		return nil
	}
	return tree.Pack(limit)
}

func (s *State) absorbBlock(block *wire.IndexBlock, at wire.Position) {
	absorb := func(tree *index.Tree) {
		s.surplusPointers -= surplusPointers(tree)
		if s.applying.frame.Term() == s.plannedIn {
			tree.AbsorbOwn(block.Data, at)
		} else {
			tree.Absorb(block.Data, at)
		}
		s.surplusPointers += surplusPointers(tree)
	}
	if block.Stream == "" {
		s.Whole.Absorb(block.Data, at)
	} else if slot, quiet := s.streams.FindQuiet(table.KeyOf(block.Stream)); quiet != nil {
		life, tree := encodedStream(quiet).split()
		row, before, after := tree.Absorb(append(s.streams.StartRow(block.Stream), life...), block.Data, at)
		s.streams.PutRow(slot, row)
		s.surplusPointers += max(after, rowPointers) - max(before, rowPointers)
	} else {
		absorb(&s.Rows().edit(table.KeyOf(block.Stream), "").Tree)
	}
}
