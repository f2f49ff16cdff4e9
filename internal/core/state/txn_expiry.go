package state

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	// txnSweepRows is how many open transactions one sweep looks at, and how many idle IDs.
	txnSweepRows = 256
	// txnIdleFactor keeps an idle transactional ID in memory for a week by default, which is how long Kafka's last.
	txnIdleFactor = 7
	// maxShelvedTxnBytes bounds the charge for a shelved row's sequence numbers. It allows for some 20,000 partitions.
	maxShelvedTxnBytes = 1 << 20
)

// Timeouts plans the abort of transactions that have timed out, up to about maxBytes of commands. Without room it is only for those
// that have batches.
//
// The log's own clock stands nearly still in a quiet log, so the leader times each transaction by its own. It starts from what the
// log's clock shows to have passed, so elections put a timeout off but do not prevent it.
func (p TxnPlan) Timeouts(now time.Duration, maxBytes int, hasRoom bool) (commands []wire.Command) {
	s, planned := p.state, &p.txns
	for left := min(len(s.txnIndex.open), txnSweepRows); left > 0 && maxBytes > 0; left-- {
		planned.openAt = (planned.openAt + 1) % len(s.txnIndex.open)
		key := s.txnIndex.open[planned.openAt]
		row := s.txn(key)
		if next := p.txn(key); next.Number != row.Number || next.Publishing {
			continue
		}
		if _, isTimed := planned.deadlines[key]; !isTimed {
			planned.deadlines[key] = now + row.Timeout - time.Duration(s.clock.Age-row.usedAt)*time.Millisecond
		}
		if now >= planned.deadlines[key] && (hasRoom || row.weight > 0) {
			commands = append(commands, p.planChore(key, s.accounts.User(row.account), wire.FailTxn, &maxBytes))
		}
	}
	return commands
}

func (p TxnPlan) planChore(key, owner string, action wire.TxnAction, bytesLeft *int) wire.Command {
	change := &wire.ChangeTxn{Action: action, Name: txnName(key, owner), Owner: owner}
	*bytesLeft -= wire.EstimateSize(change)
	return p.changeTxn(change, true).Command
}

// Expiries plans the shelving of idle IDs, up to about maxBytes of commands. Only an ID's row knows how its last transaction ended
// and who is fenced, so it is forgotten only if the shelf has no room, and never before its week is over.
func (p TxnPlan) Expiries(maxBytes int) (commands []wire.Command) {
	s, planned, shelf := p.state, &p.txns, p.Cold().beginShelving(maxBytes)
	for left := min(s.txns.Slots(), txnSweepRows); left > 0 && shelf.bytesLeft > 0; left-- {
		planned.slotAt = (planned.slotAt + 1) % s.txns.Slots()
		row := *s.txns.At(planned.slotAt)
		switch _, isPlanned := planned.Get(row.Name); {
		case row.Name == "" || isPlanned || !p.hasIdledOut(&row.Value) || p.moving[txnShelf+row.Name]:
		case !shelf.hasShelfFor(row.Value.account) || row.Value.resting.bytes > maxShelvedTxnBytes:
			if p.hasHadItsTime(&row.Value) {
				commands = append(commands, p.planChore(row.Name, s.accounts.User(row.Value.account), wire.ForgetTxn, &shelf.bytesLeft))
			}
		case !shelf.isCrowded():
			shelf.add(txnShelf+row.Name, row.Value.account, &row.Value)
		}
	}
	if len(shelf.command.Rows) > 0 {
		commands = append(commands, shelf.finish())
	}
	return commands
}

func (p TxnPlan) hasHadItsTime(row *txn) bool {
	return p.state.clock.Age-row.usedAt > txnIdleFactor*p.limits.ClientIdleMillis
}

func (p TxnPlan) hasIdledOut(row *txn) bool {
	idle, usual := p.state.clock.Age-row.usedAt, p.limits.ClientIdleMillis
	return !row.IsOpen() && (p.hasHadItsTime(row) || idle > usual/PressedIdleDivisor && p.budget.UnderPressure(p.state.accounts.User(row.account)))
}

// obstacleToTxn is obstacleTo, for a write's transactional ID.
func (c ColdPlan) obstacleToTxn(name, owner string, hasRoom bool, unknown *[]string) Obstacle {
	key := wire.WithOwner(name, owner)
	if name == "" || !c.moving[txnShelf+key] && (c.state.Cold.shelved.txns == 0 || new(c.Txns().txn(key)).exists()) {
		return NoObstacle
	}
	return c.obstacleOnShelf(txnShelf+key, hasRoom, unknown)
}
