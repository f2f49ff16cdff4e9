// Package clients keeps what each client ID has saved: its last sequence number and its latest results. That is how a
// retried append is saved once, and is told the same result.
//
// An ID is named by its client, or is issued by the log. An idempotency key is kept as an issued ID.
package clients

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Table is the committed client IDs.
type Table struct {
	parts.Shared
	// Rows is open to the state, which prefetches them with an append's other rows and sweeps them for idle ones.
	Rows   table.Table[Row]
	issued *uint64 // How many IDs have been handed out.
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{Rows: table.New((*Row).Fields)} }

// Link points the table to the rest of its state, whose summary has the count.
func (t *Table) Link(shared parts.Shared, issued *uint64) { t.Shared, t.issued = shared, issued }

// Apply takes wire.OpenClient and wire.RetireClient. An append comes by Remember.
func (t *Table) Apply(command wire.Command, _ wire.Frame) {
	switch command := command.(type) {
	case *wire.OpenClient:
		*t.issued++
		t.Edit(table.KeyOf(issuedID(*t.issued, command.Owner)), command.Owner).UsedAt = t.Clock.Age
	case *wire.RetireClient:
		t.retire(command)
	}
}

func (t *Table) Freeze() parts.Frozen { return t.Rows.Freeze() }

func (t *Table) LimitCache(rows int) { t.Rows.CacheRows = rows }

// TopicDeleted keeps the results, so that a late retry does not reach a later topic of that name.
func (t *Table) TopicDeleted(string) {}

// UserRemoved keeps the user's IDs. Their names have the owner, so no later user finds them.
func (t *Table) UserRemoved(string) {}

// EntriesErased keeps the results' digests. Without them a retry would save the erased entries again.
func (t *Table) EntriesErased(*wire.Erase) {}

// Restored comes too late for this part, whose IDs must end before the new cluster's first frame. See rescue.go.
func (t *Table) Restored(uint64) {}

// AllExtraResults bounds the results that all clients together have remembered beyond their first wire.MinKeep. They take
// about 16 bytes each in a snapshot. Beyond its user's share a client's window stops growing, and no append is refused.
const AllExtraResults = 1 << 21

func (t *Table) head(id table.Key) (slot int, head Head, exists bool) {
	if row := t.Rows.FindKey(id); row != nil {
		return row.Slot, Head{row.Value.Last, row.Value.Retired}, true
	}
	return 0, Head{}, false
}

// Edit charges the user if the client ID is new.
func (t *Table) Edit(id table.Key, user string) *Row {
	c, created := t.Rows.CreateKey(id)
	if created {
		c.Account = t.Accounts.Open(user)
		t.Accounts.Charge(c.Account, Charge(id.Name))
	}
	return c
}

// retire keeps a named ID's row, so that it is never taken for new, and its last number, so that a late retry is not
// called refused.
func (t *Table) retire(command *wire.RetireClient) {
	id, user := command.Client, command.Owner
	c := t.Edit(table.KeyOf(id), user)
	t.Accounts.Refund(c.Account, c.Charge(id))
	if wire.IsIssued(id) {
		t.Rows.Remove(id)
		return
	}
	*c = Row{Last: c.Last, Retired: true, Account: c.Account}
	if command.IsV1() {
		c.Last = 0 // As in the checkpoints of that time, since every replica must come to the same state.
	}
	t.Accounts.Charge(c.Account, c.Charge(id))
}

func (t *Table) mayKeepMoreResults(account quota.AccountID) bool {
	return quota.ShareLeft(t.Accounts.List[account].Used[quota.ExtraResults], t.Accounts.Total[quota.ExtraResults], AllExtraResults) > 0
}

func (t *Table) Remember(c *Row, sequence wire.Sequence, wanted uint16, result Saved) {
	assert.That(sequence == c.Last+1 && !c.Retired, "a client's appends enter the log once each, in order")
	keep := min(max(int(wanted), wire.MinKeep), wire.MaxKeep)
	if keep > len(c.Results) && !t.mayKeepMoreResults(c.Account) {
		keep = max(len(c.Results), wire.MinKeep)
	}
	extraBefore := c.extraResults()
	c.Last, c.UsedAt = sequence, t.Clock.Age
	c.addResult(c.Results[max(0, len(c.Results)+1-keep):], result, t.Rows.Epoch())
	t.Accounts.ChargeOne(c.Account, quota.ExtraResults, c.extraResults()-extraBefore)
}

// Recall is the result of a client's committed append, as a retry is told it.
func (t *Table) Recall(id string, sequence wire.Sequence) wire.Result {
	original, remembered := t.findSaved(id, sequence)
	if !remembered {
		return unchecked(id, sequence)
	}
	return wire.Result{Code: wire.OK, Index: original.Index, Offset: original.Offset, Repeat: true}
}

func unchecked(id string, sequence wire.Sequence) wire.Result {
	return wire.Refusal(wire.Unchecked, "number %d of client %q was used too long ago for its contents to be checked: "+
		"the log holds this append or another under it, and nothing was added", sequence, id)
}

// AnswerRetry answers an append whose sequence number is known to be committed, under an ID that is not on the shelf.
// It says saved only if the digests agree.
func (t *Table) AnswerRetry(retry *wire.Append) wire.Result {
	original, _ := t.findSaved(retry.Client, retry.Sequence)
	if original.Digest == 0 {
		return unchecked(retry.Client, retry.Sequence)
	}
	if original.Digest != retry.Digest {
		return wire.Refusal(wire.SequenceConflict, "number %d of client %q was saved at index %d with other contents: "+
			"is another process using this client ID?", retry.Sequence, retry.Client, original.Index)
	}
	return t.Recall(retry.Client, retry.Sequence)
}

// HoldsRetry reports whether this very append is saved under a client ID that is still in use, and if so gives its result.
func (t *Table) HoldsRetry(retry *wire.Append) (result wire.Result, held bool) {
	if c := t.Rows.Get(retry.Client); c == nil || c.Retired || retry.Sequence > c.Last {
		return result, false
	}
	result = t.AnswerRetry(retry)
	return result, result.Code == wire.OK
}

// IsUnused reports whether a client ID is open, and has saved nothing.
func (t *Table) IsUnused(id string) bool {
	c := t.Rows.Get(id)
	return c != nil && !c.Retired && c.Last == 0
}

func (t *Table) findSaved(id string, sequence wire.Sequence) (original Saved, remembered bool) {
	c := t.Rows.Get(id)
	if c == nil || sequence > c.Last || c.Last-sequence >= wire.Sequence(len(c.Results)) {
		return Saved{}, false
	}
	return c.Results[len(c.Results)-1-int(c.Last-sequence)], true
}

func (t *Table) Decode(c *wire.Codec) {
	switch {
	case c.Since(5):
		t.Rows.Decode(c, func(row *Row) { t.Accounts.Require(c, row.Account) })
	case c.Since(3):
		t.Rows.Convert(c, (*Row).Fields, func(id string, row *Row) { t.Accounts.Explain(c, row.Account, row.Charge(id)) })
	default:
		t.Rows.Convert(c, (*Row).fieldsV2, func(id string, row *Row) {
			if wire.IsIssued(id) {
				_, user := wire.SplitOwner(id)
				row.Account = t.Accounts.Open(user)
			}
			t.Accounts.Charge(row.Account, row.Charge(id))
		})
	}
}

func (t *Table) Shelve(id string) (quota.AccountID, quota.Usage) {
	c := t.Rows.Get(id)
	account, charge := c.Account, c.Charge(id)
	t.Rows.Remove(id)
	return account, charge
}

func (t *Table) Unshelve(id string, content parts.Shelved, account quota.AccountID) quota.Usage {
	c, created := t.Rows.Create(id)
	assert.That(created && content.Unpack(c), "only a shelved ID is loaded")
	c.UsedAt, c.Account = t.Clock.Age, account
	return c.Charge(id)
}
