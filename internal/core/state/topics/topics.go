// Package topics keeps the topics that have been created or configured: their partitions, settings and former ends.
// A topic that only a stream of its name implies has no row here, so a plan asks its Log about those.
package topics

import (
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

const topicRowBytes, partitionBytes = 16, 8

// charge covers a start for each partition, so that to trim or delete a topic costs nothing more.
func charge(name string, topic wire.Topic) quota.Usage {
	starts := max(len(topic.Starts), int(topic.Partitions))
	return quota.Usage{quota.PartitionCount: int64(topic.Partitions), quota.StateBytes: int64(topicRowBytes + len(name) + partitionBytes*starts + topic.Settings.Size())}
}

// Table is the committed topics. No row is ever removed.
type Table struct {
	parts.Shared
	rows        table.Table[row]
	policies    policies
	defaults    *topicconfig.Terms // Those of the row of wire.TopicDefaults.
	offsetDrops *uint64            // See NoteOffsetDrop.
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{rows: table.New((*row).Fields)} }

// Link points the table to the rest of its state, whose summary has the count.
func (t *Table) Link(shared parts.Shared, offsetDrops *uint64) {
	t.Shared, t.offsetDrops = shared, offsetDrops
}

// row is that of a topic that has been created, even if it has since been deleted.
type row struct {
	wire.Topic
	account    quota.AccountID    // Of the user who last created it.
	terms      *topicconfig.Terms // What its settings mean. It is not stored.
	offsetDrop uint64             // The latest of Table.offsetDrops that was for this topic.
}

func (r *row) Fields(c *wire.Codec) {
	r.fieldsV2(c)
	if wire.Uint(c, &r.account); c.Since(6) {
		wire.Uint(c, &r.offsetDrop)
	}
}

func (r *row) fieldsV2(c *wire.Codec) {
	if r.StoredFields(c); c.Decoding() {
		r.terms = topicconfig.TermsOf(r.Settings)
	}
}

func (t *Table) Get(name string) wire.Topic {
	if topic := t.rows.Get(name); topic != nil {
		return topic.Topic
	}
	return wire.Topic{}
}

func (t *Table) set(command *wire.SetTopic) {
	row, created := t.rows.Create(command.Name)
	if !created {
		t.Accounts.Refund(row.account, charge(command.Name, row.Topic))
		t.policies.count(t.policyOf(row), -1)
	}
	if row.Partitions == 0 {
		row.account = t.Accounts.Open(command.Owner)
	}
	row.Topic, row.terms = command.Topic, topicconfig.TermsOf(command.Settings)
	if t.policies.count(t.policyOf(row), 1); !created && t.policyOf(row).PromisedMillis > 0 {
		t.policies.changes++
	}
	t.Accounts.Charge(row.account, charge(command.Name, row.Topic))
	if command.Name == wire.TopicDefaults {
		t.followDefaults()
	}
}

// Has reports whether a topic has ever been created or configured.
func (t *Table) Has(name string) bool { return t.rows.Get(name) != nil }

// HasAny reports whether any has.
func (t *Table) HasAny() bool { return t.rows.Count() > 0 }

// AccountOf is for one that has a row.
func (t *Table) AccountOf(name string) quota.AccountID { return t.rows.Get(name).account }

// NoteOffsetDrop marks a topic's row, if it has one. By that, groups' offsets that have left memory are known to be dead.
func (t *Table) NoteOffsetDrop(name string) {
	if t.rows.Get(name) != nil {
		*t.offsetDrops++
		t.rows.Edit(name).offsetDrop = *t.offsetDrops
	}
}

// OffsetDrops is how often any topic's offsets have been dropped.
func (t *Table) OffsetDrops() uint64 { return *t.offsetDrops }

// DroppedOffsetsSince reports whether a topic's have been, since the count stood so.
func (t *Table) DroppedOffsetsSince(name string, count uint64) bool {
	row := t.rows.Get(name)
	return row != nil && row.offsetDrop > count
}

// Apply takes wire.SetTopic. The state sees to the topic's streams.
func (t *Table) Apply(command wire.Command, _ wire.Frame) {
	if change, isOwn := command.(*wire.SetTopic); isOwn {
		t.set(change)
	}
}

func (t *Table) Freeze() parts.Frozen { return frozen{t.rows.Freeze()} }

type frozen struct{ table.Frozen[row] }

// EncodeCanonical need not sort. Since no row is removed, the slots are the same on every replica.
func (f frozen) EncodeCanonical(c *wire.Codec) { f.Encode(c) }

func (t *Table) Decode(c *wire.Codec) {
	switch {
	case c.Since(5):
		t.rows.Decode(c, func(r *row) {
			t.Accounts.Require(c, r.account)
			t.policies.count(t.policyOf(r), 1)
		})
		t.followDefaults()
	case c.Since(3):
		t.rows.Convert(c, (*row).Fields, func(name string, r *row) { t.Accounts.Explain(c, r.account, charge(name, r.Topic)) })
	default:
		t.rows.Convert(c, (*row).fieldsV2, func(name string, r *row) { t.Accounts.Charge(quota.Anonymous, charge(name, r.Topic)) })
	}
}

func (t *Table) LimitCache(rows int) { t.rows.CacheRows = rows }

// TopicDeleted keeps the row, so that the partitions of a later topic of that name begin where these ended.
func (t *Table) TopicDeleted(topic string) { t.NoteOffsetDrop(topic) }

// UserRemoved leaves the user's topics, which others may read and write.
func (t *Table) UserRemoved(string) {}

// EntriesErased has nothing to drop: a row holds no part of an entry.
func (t *Table) EntriesErased(*wire.Erase) {}

// Restored has no count to raise. A topic's birth comes from a ticket, and no ticket outlasts its term.
func (t *Table) Restored(uint64) {}
