package txns

import (
	"iter"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

const (
	// txnSweepRows is how many open transactions one sweep looks at, and how many idle IDs.
	txnSweepRows = 256
	// IdleFactor keeps an idle transactional ID in memory for a week by default, which is how long Kafka's last.
	IdleFactor = 7
	// maxShelvedTxnBytes bounds the charge for a shelved row's sequence numbers. It allows for some 20,000 partitions.
	maxShelvedTxnBytes = 1 << 20
)

// Timeouts plans the abort of transactions that have timed out, up to about maxBytes of commands. Without room it is only for those
// that have batches.
//
// The log's own clock stands nearly still in a quiet log, so the leader times each transaction by its own. It starts from what the
// log's clock shows to have passed, so elections put a timeout off but do not prevent it.
func (p *Plan) Timeouts(now time.Duration, maxBytes int, hasRoom bool) (commands []wire.Command) {
	t := p.table
	for left := min(len(t.index.open), txnSweepRows); left > 0 && maxBytes > 0; left-- {
		p.openAt = (p.openAt + 1) % len(t.index.open)
		key := t.index.open[p.openAt]
		row := t.Get(key)
		if next := p.Row(key); next.Number != row.Number || next.Publishing {
			continue
		}
		if _, isTimed := p.deadlines[key]; !isTimed {
			p.deadlines[key] = now + row.Timeout - time.Duration(t.Clock.Age-row.UsedAt)*time.Millisecond
		}
		if now >= p.deadlines[key] && (hasRoom || row.weight > 0) {
			commands = append(commands, p.PlanChore(key, t.Accounts.User(row.Account), wire.FailTxn, &maxBytes))
		}
	}
	return commands
}

func (p *Plan) PlanChore(key, owner string, action wire.TxnAction, bytesLeft *int) wire.Command {
	change := &wire.ChangeTxn{Action: action, Name: txnName(key, owner), Owner: owner}
	*bytesLeft -= wire.EstimateSize(change)
	return p.change(change, true).Command
}

func (p *Plan) HasHadItsTime(row *Row) bool {
	return p.table.Clock.Age-row.UsedAt > IdleFactor*p.Limits.ClientIdleMillis
}

func (p *Plan) hasIdledOut(row *Row) bool {
	idle, usual := p.table.Clock.Age-row.UsedAt, p.Limits.ClientIdleMillis
	return !row.IsOpen() && (p.HasHadItsTime(row) || idle > usual/parts.PressedIdleDivisor && p.Budget.UnderPressure(p.table.Accounts.User(row.Account)))
}

// Idle looks at the next few IDs, and yields those that may leave memory.
func (p *Plan) Idle() iter.Seq2[string, *Row] {
	return func(yield func(string, *Row) bool) {
		rows := &p.table.rows
		for range min(rows.Slots(), txnSweepRows) {
			p.slotAt = (p.slotAt + 1) % rows.Slots()
			row := *rows.At(p.slotAt)
			if _, isPlanned := p.planned.Get(row.Name); row.Name != "" && !isPlanned && p.hasIdledOut(&row.Value) && !yield(row.Name, &row.Value) {
				return
			}
		}
	}
}

func (t *Row) FitsShelf() bool { return t.resting.bytes <= maxShelvedTxnBytes }

func (t *Table) Shelve(key string) (quota.AccountID, quota.Usage) {
	row := t.Get(key)
	t.rows.Remove(key)
	return row.Account, row.Charge(key)
}

// Unshelve gives the row a new producer, if it has missed a rescue. It returns the charge from before that.
func (t *Table) Unshelve(key string, content parts.Shelved, account quota.AccountID) quota.Usage {
	row, created := t.rows.Create(key)
	assert.That(created && Unpack(content, row), "only a shelved transactional ID is loaded")
	row.UsedAt, row.Account = t.Clock.Age, account
	charge := row.Charge(key)
	if row.Version <= *t.rescuedAt {
		row.replaceProducer(txnStep{*t.changes, t.Clock})
		t.Accounts.Charge(account, row.Charge(key).Minus(charge))
	}
	return charge
}
