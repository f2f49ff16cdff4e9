// Package producers keeps what each of Kafka's idempotent producers has sent to each stream, so that a retry is saved once.
//
// row.go has the rules for a producer that is remembered. Idle rows are forgotten, and doubts.go has the rules for a batch
// that may be the retry of a forgotten one.
package producers

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

// Table is the committed producers.
type Table struct {
	parts.Shared
	// Rows is open to the state, which prefetches them with an append's other rows and sweeps them for idle ones.
	Rows       table.Table[Row]
	topics     *topics.Table
	summary    Summary
	Expired    ExpiredRows
	beginnings beginnings
}

// Summary points to what the state's summary has about producers.
type Summary struct {
	Forgotten *uint64 // The highest ID of which anything has been forgotten.
	Inherited *Inherited
	End       *wire.Position // Of the last frame that is wholly applied.
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{Rows: table.New((*Row).Fields)} }

// Link points the table to the rest of its state.
func (t *Table) Link(shared parts.Shared, topics *topics.Table, summary Summary) {
	t.Shared, t.topics, t.summary = shared, topics, summary
}

// Apply takes wire.ForgetProducer and wire.DoubtProducer. A batch comes by Remember.
func (t *Table) Apply(command wire.Command, _ wire.Frame) {
	switch command := command.(type) {
	case *wire.ForgetProducer:
		t.forgetProducer(command)
	case *wire.DoubtProducer:
		t.doubtProducer(command)
	}
}

func (t *Table) Freeze() parts.Frozen { return t.Rows.Freeze() }

func (t *Table) LimitCache(rows int) { t.Rows.CacheRows = rows }

// TopicDeleted keeps the sequence numbers, since they stop late retries from reaching a later topic of that name.
func (t *Table) TopicDeleted(string) {}

// UserRemoved keeps the user's rows, since its producers may run on under a namesake. See namesakes.go.
func (t *Table) UserRemoved(string) {}

// EntriesErased keeps the batches' digests. Without them a retry would save the erased records again.
func (t *Table) EntriesErased(*wire.Erase) {}

// Restored has no count to raise. A producer's ID is an issued client ID's number, and the seed makes those leap.
func (t *Table) Restored(uint64) {}

// Read gives a zero row if there is none. It leaves the table's cache as it is, and says whether the row is there.
func (t *Table) Read(k table.Key, row *Row) (slot int, found, isCached bool) {
	if entry := t.Rows.Cached(k); entry != nil {
		*row = entry.Value
		return entry.Slot, true, true
	}
	slot, encoded, found := t.Rows.FindSlot(k)
	if found {
		row.decode(encoded)
	} else {
		*row = Row{}
	}
	return slot, found, false
}

func (t *Table) Remember(k table.Key, owner string, batch Batch) {
	var p Row
	slot, found, isCached := t.Read(k, &p)
	created := !found
	if created {
		slot = t.Rows.NewSlot(k)
		p.Account = t.Accounts.Open(owner)
		t.Accounts.Charge(p.Account, Charge(k.Name))
	}
	mayBeForgotten := created && batch.mark.ID <= *t.summary.Forgotten
	if mayBeForgotten {
		t.beginnings.add(k.Name, *t.summary.End+1) // The mark is still that of the frame before.
	}
	assert.That(p.expects(batch.mark) || mayBeForgotten || p.mayTakeOutOfTurn(&batch),
		"a producer's batches enter the log once each, in order")
	p.add(&batch)
	if p.UsedAt = t.Clock.Age; isCached {
		*t.Rows.Edit(k.Name) = p
	} else {
		t.Rows.PutRow(slot, p.appendTo(t.Rows.StartRow(k.Name)))
	}
}

// Holds reports whether a producer's batch has been committed already, and if so gives its result.
func (t *Table) Holds(request *wire.AppendRequest) (result wire.Result, held bool) {
	part := request.Batches[0]
	mark, marked := part.Batch.Producer()
	name, partition, isPartition := wire.StreamPartition(part.Stream)
	if !marked || !isPartition {
		return result, false
	}
	if sender := t.Rows.Get(Key(mark.ID, request.Owner, part.Stream)); sender != nil && !sender.expects(mark) {
		result = sender.judge(mark, request, t.topics.Get(name).Start(partition))
	}
	return result, result.Code == wire.Duplicate
}

// LatestBatches returns where the batches in a producer's window begin, newest first, and where the newest ends.
func (t *Table) LatestBatches(id uint64, owner, stream string) (offsets []wire.Offset, until wire.Offset) {
	row := t.Rows.Get(Key(id, owner, stream))
	if row == nil {
		return nil, 0
	}
	for i := 0; i < wire.ProducerWindow && row.counts[i] > 0; i++ {
		offsets = append(offsets, row.offsets[i])
	}
	return offsets, row.end()
}

func (t *Table) forgetProducer(command *wire.ForgetProducer) {
	key := Key(command.ID, command.Owner, command.Stream)
	row := t.Rows.Get(key)
	row.addTo(&t.Accounts.List[row.Account].Forgotten, command.ID, t.Clock.Date)
	t.Accounts.Refund(row.Account, Charge(key))
	t.Expired.Add(key, row)
	t.Rows.Remove(key)
	*t.summary.Forgotten = max(*t.summary.Forgotten, command.ID)
}

func (t *Table) doubtProducer(command *wire.DoubtProducer) {
	row, created := t.Rows.Create(Key(command.ID, command.Owner, command.Stream))
	assert.That(!created, "only a producer that is remembered is doubted")
	row.doubted, row.UsedAt = true, t.Clock.Age
}

func (t *Table) Shelve(key string) (quota.AccountID, quota.Usage) {
	account := t.Rows.Get(key).Account
	t.Rows.Remove(key)
	return account, Charge(key)
}

func (t *Table) Unshelve(key string, content parts.Shelved, account quota.AccountID) quota.Usage {
	row, created := t.Rows.Create(key)
	assert.That(created && content.Unpack(row), "only a shelved producer is loaded")
	row.UsedAt, row.Account = t.Clock.Age, account
	return Charge(key)
}

func (t *Table) Decode(c *wire.Codec) {
	switch {
	case c.Since(5):
		t.Rows.Decode(c, func(row *Row) { t.Accounts.Require(c, row.Account) })
	case c.Since(3):
		t.Rows.Convert(c, (*Row).fieldsV3, func(key string, row *Row) { t.Accounts.Explain(c, row.Account, Charge(key)) })
	default:
		t.Rows.Convert(c, (*Row).fieldsV2, func(key string, row *Row) {
			row.Account = t.Accounts.Open(ParseKey(key).Owner)
			t.Accounts.Charge(row.Account, Charge(key))
		})
	}
	t.Expired.missingID, t.beginnings.othersBy = *t.summary.Forgotten, *t.summary.End // Neither is in a snapshot.
}
