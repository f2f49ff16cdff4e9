package state

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	// txnSweepRows is how many open transactions one sweep looks at, and how many idle IDs.
	txnSweepRows = 256
	// txnIdleFactor makes an idle transactional ID last a week by default, as Kafka's do.
	txnIdleFactor = 7
)

// Timeouts plans the abort of transactions that have timed out, and the end of idle IDs, up to about maxBytes of commands.
//
// The log's own clock stands nearly still in a quiet log, so the leader times each transaction by its own. It starts from what the
// log's clock shows to have passed, so elections put a timeout off but do not prevent it.
func (p TxnPlan) Timeouts(now time.Duration, maxBytes int) (commands []wire.Command) {
	s, planned := p.state, &p.txns
	plan := func(key string, row *txn, action wire.TxnAction) {
		owner := s.accounts.list[row.account].user
		change := &wire.ChangeTxn{Action: action, Name: txnName(key, owner), Owner: owner}
		commands = append(commands, p.changeTxn(change, true).Command)
		maxBytes -= wire.EstimateSize(change)
	}
	for left := min(len(s.txnIndex.open), txnSweepRows); left > 0 && maxBytes > 0; left-- {
		planned.openAt = (planned.openAt + 1) % len(s.txnIndex.open)
		key := s.txnIndex.open[planned.openAt]
		row := s.txn(key)
		if next := p.txn(key); next.Number != row.Number || next.Publishing {
			continue
		}
		if _, isTimed := planned.deadlines[key]; !isTimed {
			planned.deadlines[key] = now + row.Timeout - time.Duration(s.clock.age-row.usedAt)*time.Millisecond
		}
		if now >= planned.deadlines[key] {
			plan(key, &row, wire.FailTxn)
		}
	}
	for left := min(s.txns.used, txnSweepRows); left > 0 && maxBytes > 0; left-- {
		planned.slotAt = (planned.slotAt + 1) % s.txns.used
		row := *s.txns.at(planned.slotAt)
		if _, isPlanned := planned.get(row.name); row.name != "" && !isPlanned && p.hasIdledOut(&row.value) {
			plan(row.name, &row.value, wire.ForgetTxn)
		}
	}
	return commands
}

func (p TxnPlan) hasIdledOut(row *txn) bool {
	idle, usual := p.state.clock.age-row.usedAt, p.limits.ClientIdleMillis
	return !row.IsOpen() && (idle > txnIdleFactor*usual || idle > usual/PressedIdleDivisor && p.underPressure(p.state.accounts.list[row.account].user))
}
