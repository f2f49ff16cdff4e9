package clients

import (
	"slices"

	"tideline/internal/core/wire"
)

// These change the seed of a cluster that carries on from a dead one. No command in the log calls for them.

// RetireAll ends every ID in memory that is of a kind.
func (t *Table) RetireAll(isOfKind func(id string) bool) {
	for slot := range t.Rows.Slots() {
		if id := t.Rows.At(slot).Name; isOfKind(id) {
			t.retire(&wire.RetireClient{Client: id})
		}
	}
}

// ForgetAllFrom is ForgetAppendsFrom for every ID in memory that a client has named.
func (t *Table) ForgetAllFrom(first wire.Index) {
	for slot := range t.Rows.Slots() {
		if id := t.Rows.At(slot).Name; id != "" && !IsHandedOut(id) {
			t.ForgetAppendsFrom(id, first)
		}
	}
}

// LastSavedBefore reports whether an ID remembers its last append, and that lies before an index.
func (t *Table) LastSavedBefore(id string, end wire.Index) bool {
	c := t.Rows.Get(id)
	return len(c.Results) > 0 && c.Results[len(c.Results)-1].Index < end
}

// ForgetAppendsFrom takes an ID back to its last number before an index, or retires it if that is not remembered.
func (t *Table) ForgetAppendsFrom(id string, first wire.Index) {
	c := t.Rows.Edit(id)
	kept := len(c.Results)
	for kept > 0 && c.Results[kept-1].Index >= first {
		kept--
	}
	t.Accounts.Refund(c.Account, c.Charge(id))
	c.Last -= wire.Sequence(len(c.Results) - kept)
	c.Results = slices.Clone(c.Results[:kept])
	t.Accounts.Charge(c.Account, c.Charge(id))
	if kept == 0 && c.Last > 0 {
		t.retire(&wire.RetireClient{Client: id})
	}
}
