// Package streams keeps a row for each stream: where it ends, where its batches lie, and whether it is trimmed or closed.
//
// The rows of quiet streams leave memory for sorted files (generations.go, files.go). Other parts' idle rows go with
// them (shelved.go). Streams are what appends and the parts refer to, so the state drives this table itself.
package streams

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// Table is the streams' rows that are in memory.
type Table struct {
	parts.Shared
	// The two generations. They are open to the state, which prefetches an append's rows and plans offsets by their slots.
	Young, Older    table.Table[Row]
	Found           FetchedRows
	SurplusPointers int // In all young rows. See RowPointers.

	topics  *topics.Table
	bases   *table.Table[packs.Base]
	summary Summary
	sorted  sortedSlots
	buffer  []byte
}

// Summary points to what the table needs of the state's.
type Summary struct {
	Cold     *Cold
	Rescues  *wire.Rescues
	Applying *wire.Frame
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{Young: table.New((*Row).Fields), Older: table.New((*Row).Fields)} }

// Link points the table to the rest of its state. A topic's partitions, and streams that have bases, never leave memory.
func (t *Table) Link(shared parts.Shared, topics *topics.Table, bases *table.Table[packs.Base], summary Summary) {
	t.Shared, t.topics, t.bases, t.summary = shared, topics, bases, summary
}

// With a stream for each shipment, nearly every append is to a row that will not be used again for seconds. To bring it into
// the cache would cost more than the append, and push out a row that earns its place. So the write path works on such a row
// where it lies (table.FindQuiet). A busy stream's row soon grows too large for that, and is then cached.

// YoungHead describes a stream, if it has a row in the young generation.
func (t *Table) YoungHead(stream table.Key) (slot int, head index.Head, exists bool) {
	if entry := t.Young.Cached(stream); entry != nil {
		return entry.Slot, entry.Value.Head(), true
	}
	switch slot, encoded, found := t.Young.FindSlot(stream); {
	case !found:
		return 0, index.Head{}, false
	case len(encoded) > table.QuietRowBytes:
		return slot, t.Young.FindKey(stream).Value.Head(), true
	default:
		return slot, Encoded(encoded).Head(), true
	}
}

// Addition is what a stream's index is told of a batch.
type Addition struct {
	First         wire.Index
	Count, Length int
	MaxTime       int64
	At            wire.Position
	Digest        uint32
}

// Add is given the stream's row if the caller has it ready for changing, and otherwise nil.
func (t *Table) Add(stream table.Key, ready *Row, owner string, offset wire.Offset, added *Addition) {
	var before index.Head
	if ready != nil && !ready.IsVacant() {
		before, ready.End.Offset = ready.Head(), offset
		ready.Add(added.First, added.Count, added.MaxTime, added.At, added.Length, added.Digest)
	} else if slot, encoded := t.EditQuiet(stream, owner); encoded != nil {
		life, tree := encoded.split()
		row := append(t.Young.StartRow(stream.Name), life...)
		row, before = tree.Add(row, added.First, offset, added.Count, added.MaxTime, added.At, added.Length, added.Digest)
		t.Young.PutRow(slot, row)
	} else {
		row := t.Edit(stream, owner)
		if row.Deleted || row.Expired {
			t.ChangeLife(stream.Name, row, Life{Owner: owner, Start: row.Start, Tally: row.Tally, DeletedAt: row.DeletedAt, Birth: row.Birth})
		}
		before, row.End.Offset = row.Head(), offset
		row.Add(added.First, added.Count, added.MaxTime, added.At, added.Length, added.Digest)
	}
	assert.That(offset == wire.Lift(t.summary.Rescues.Floor(), before.Offset), "offsets are dense, but for one leap after a rescue")
	if before.Loose >= RowPointers {
		t.SurplusPointers++
	}
}

// Edit returns a row for changing. One that is not in memory is new, since the leader would have loaded it.
func (t *Table) Edit(k table.Key, user string) *Row {
	row, created := t.Young.CreateKey(k)
	if !created {
		return row
	}
	if cached := t.CachedInOlder(k); cached != nil {
		*row = *cached
		t.SurplusPointers += Surplus(&row.Tree)
	} else if value := t.leaveOlder(k); value != nil {
		t.Young.DecodeValue(value, row)
	} else {
		row.Life = t.begin(k.Name, user)
	}
	return row
}

// EditQuiet is edit for a row that is best extended where it lies. Otherwise it returns nil.
func (t *Table) EditQuiet(k table.Key, user string) (slot int, value Encoded) {
	if t.Young.AllCached() || t.Young.Cached(k) != nil {
		return 0, nil
	}
	slot, value, found := t.Young.FindSlot(k)
	if !found {
		if t.CachedInOlder(k) != nil {
			return 0, nil
		}
		if value = t.leaveOlder(k); value == nil {
			fresh := Row{Life: t.begin(k.Name, user)}
			value = t.Young.EncodeValue(t.buffer[:0], &fresh)
			t.buffer = value
		}
		slot = t.Young.AddEncoded(k, value)
	}
	if len(value) > table.QuietRowBytes || value[0]&(isDeleted|IsExpired) != 0 {
		return 0, nil
	}
	return slot, value
}

// leaveOlder returns the value with which a row joins the young generation, or nil if the stream is new.
func (t *Table) leaveOlder(k table.Key) Encoded {
	value := t.inOlder(k)
	t.SurplusPointers += max(value.Head().Loose-RowPointers, 0)
	return value
}

// begin charges a user for a new stream.
func (t *Table) begin(name, user string) Life {
	t.Accounts.Charge(t.Accounts.Open(user), quota.StreamCharge(name))
	if !t.summary.Applying.IsLinked() { // A replica that has such a frame only in its checkpoint cannot know the user.
		return Life{}
	}
	return Life{Owner: user}
}

// Pack makes a stream's next index block, or nil if it has none to make or is not in memory.
func (t *Table) Pack(k table.Key, limit int) []byte {
	if _, quiet := t.Young.FindQuiet(k); quiet != nil {
		if _, encoded := Encoded(quiet).split(); encoded.Head().Loose > 0 {
			return encoded.Pack(make([]byte, 0, len(encoded))) // So small a row is within any limit.
		}
		return nil
	}
	if !t.InMemory(k) {
		return nil
	}
	return PackLoose(t.TreeOf(k), limit)
}

// PackLoose is nil if a tree has no loose pointers.
func PackLoose(tree index.Tree, limit int) []byte {
	if tree.Loose() == 0 {
		return nil
	}
	return tree.Pack(limit)
}

// Absorb takes in a stream's block. isOwn says that this replica packed it.
func (t *Table) Absorb(block *wire.IndexBlock, at wire.Position, isOwn bool) {
	absorb := func(tree *index.Tree) {
		t.SurplusPointers -= Surplus(tree)
		if isOwn {
			tree.AbsorbOwn(block.Data, at)
		} else {
			tree.Absorb(block.Data, at)
		}
		t.SurplusPointers += Surplus(tree)
	}
	if slot, quiet := t.Young.FindQuiet(table.KeyOf(block.Stream)); quiet != nil {
		life, tree := Encoded(quiet).split()
		row, before, after := tree.Absorb(append(t.Young.StartRow(block.Stream), life...), block.Data, at)
		t.Young.PutRow(slot, row)
		t.SurplusPointers += max(after, RowPointers) - max(before, RowPointers)
	} else {
		absorb(&t.Edit(table.KeyOf(block.Stream), "").Tree)
	}
}

// ChangeLife moves the row's charge along with it.
func (t *Table) ChangeLife(name string, row *Row, next Life) {
	account, refund := t.Accounts.Open(row.Owner), row.Charge(name)
	for i, held := range t.Accounts.List[account].Used {
		refund[i] = min(refund[i], held) // It may never have been charged. See life.owner.
	}
	t.Accounts.Refund(account, refund)
	t.Accounts.Charge(t.Accounts.Open(next.Owner), next.Charge(name))
	if row.HasEnded() {
		t.summary.Cold.Ended--
	}
	if row.Life = next; row.HasEnded() {
		t.summary.Cold.Ended++
	}
}
