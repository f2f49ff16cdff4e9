// Package cursors keeps consumers' places in the log, and shares a group's shards among its workers. See docs/cursors.md.
//
// It is the smallest part of the state, and the one to read first.
package cursors

import (
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Table is the committed cursors.
type Table struct {
	parts.Shared
	rows    table.Table[row]
	changes *uint64 // How many have been applied. Generations are taken from this count.
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{rows: table.New((*row).Fields)} }

// Link points the table to the rest of its state, whose summary has the count.
func (t *Table) Link(shared parts.Shared, changes *uint64) { t.Shared, t.changes = shared, changes }

// row is a cursor. Its Name is left empty.
type row struct {
	wire.Cursor
	account quota.AccountID // Of the user who created it.
}

func (r *row) Fields(c *wire.Codec) {
	r.FieldsButName(c)
	wire.Uint(c, &r.account)
}

// charge counts a cursor as a committed offset. It covers a worker's name, so that no claim is refused for that.
func charge(name string) quota.Usage {
	usage := quota.GroupData(quota.OffsetRowBytes + wire.MaxWorkerBytes + len(name))
	usage[quota.OffsetCount] = 1
	return usage
}

// Get has generation 0 if there is none of that name.
func (t *Table) Get(name string) (found wire.Cursor) {
	if r := t.rows.Get(name); r != nil {
		found = r.Cursor
	}
	found.Name = name
	return found
}

// At returns the cursor in a slot, or reports that the slot is past the last. A free slot's cursor has no name.
func (t *Table) At(slot uint64) (found wire.Cursor, exists bool) {
	if slot >= uint64(t.rows.Slots()) {
		return found, false
	}
	r := t.rows.At(int(slot))
	found = r.Value.Cursor
	found.Name = r.Name
	return found, true
}

func (t *Table) change(command *wire.ChangeCursors) {
	for _, changed := range command.Cursors {
		name := changed.Name
		r, created := t.rows.Create(name)
		if created {
			r.account = t.Accounts.Open(command.Owner)
			t.Accounts.Charge(r.account, charge(name))
		}
		changed.Name = ""
		if r.Cursor = changed; changed.Generation == 0 {
			t.Accounts.Refund(r.account, charge(name))
			t.rows.Remove(name)
		}
		*t.changes++
	}
}

// Move takes in those that ride on an append.
func (t *Table) Move(moves []wire.Move) {
	for _, move := range moves {
		t.rows.Edit(move.Cursor).Make(move)
		*t.changes++
	}
}

// Apply takes wire.ChangeCursors.
func (t *Table) Apply(command wire.Command, _ wire.Frame) {
	if change, isOwn := command.(*wire.ChangeCursors); isOwn {
		t.change(change)
	}
}

func (t *Table) Freeze() parts.Frozen { return t.rows.Freeze() }

func (t *Table) Decode(c *wire.Codec) {
	t.rows.Decode(c, func(r *row) { t.Accounts.Require(c, r.account) })
}

func (t *Table) LimitCache(rows int) { t.rows.CacheRows = rows }

// TopicDeleted leaves every cursor, since each is an index of the whole log. Its next read is told what has gone.
func (t *Table) TopicDeleted(string) {}

// UserRemoved leaves the user's cursors, since others may have the right to them.
func (t *Table) UserRemoved(string) {}

// EntriesErased has nothing to drop: a cursor holds no part of an entry.
func (t *Table) EntriesErased(*wire.Erase) {}

// Restored keeps a generation that was given out in the lost part of the log from being given out again.
func (t *Table) Restored(leap uint64) { *t.changes += leap }
