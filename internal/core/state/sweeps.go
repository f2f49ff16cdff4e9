package state

import (
	"bytes"

	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

// Sweep is a search of the generations and the files for one kind of row that is due to expire.
type Sweep struct {
	Prefix string // Of all such rows' names.
	// Basis changes when another pass could find more.
	Basis [2]uint64
	// IsDue is nil while no row can be. Any thread may call it.
	IsDue func(name, value []byte) bool
}

// Sweeps has one each for streams, issued IDs, producers and transactional IDs.
type Sweeps [4]Sweep

// Sweeps says what may expire now.
func (c ColdPlan) Sweeps() (sweeps Sweeps) {
	if expired := c.state.Cleaning.Expired; expired > 0 {
		sweeps[0] = Sweep{Basis: [2]uint64{c.state.Cold.Generation, uint64(expired)}, IsDue: func(_, value []byte) bool {
			if value[0]&(isExpired|isShelf) != 0 {
				return false
			}
			row := encodedStream(value).decode()
			return row.hasOutlived(expired.Start())
		}}
	}
	if c.state.accounts.Total[quota.ShelfBytes] > 0 {
		sweeps[1], sweeps[2], sweeps[3] = c.shelfSweeps()
	}
	return sweeps
}

// shelfSweeps ends an issued ID when it would have ended in memory. A producer has no such term, since its retries are safe only while
// it is remembered. It goes once it has long been idle and its user has taken half of its room on the shelf. So does a transactional ID.
func (c ColdPlan) shelfSweeps() (ofIDs, ofProducers, ofTxns Sweep) {
	now, pressedIdle, endedID := c.state.clock.Age, c.limits.ClientIdleMillis/PressedIdleDivisor, c.state.Cold.shelved.endedID
	idleBefore, basis := now-c.limits.ClientIdleMillis, [2]uint64{1, uint64(now / max(pressedIdle, 1))}
	shortOfIDs, shortOfShelf := make(map[string]bool), make(map[string]bool)
	for i := range c.state.accounts.List {
		account := &c.state.accounts.List[i]
		if held := account.Used[quota.ShelfBytes]; held > 0 {
			if shortOfIDs[account.User] = c.usesMostOfItsIDs(account); held > c.shelfLeft(account) {
				shortOfShelf[account.User] = true
			}
		}
	}
	if c.state.Cold.shelved.issued+c.state.Cold.shelved.keys > 0 {
		ofIDs = Sweep{clientShelf + wire.IssuedPrefix, basis, func(name, value []byte) bool {
			var row clients.Row
			content, id := encodedStream(value).life(), string(name[len(clientShelf):])
			mayGoEarly := shortOfIDs[content.owner] && !wire.IsIdempotencyID(id)
			return content.shelved.Unpack(&row) &&
				(row.UsedAt < idleBefore || row.UsedAt < now-pressedIdle && mayGoEarly || clients.IsHandedOut(id) && uint64(ProducerID(id)) <= endedID)
		}}
	}
	if len(shortOfShelf) > 0 {
		ofProducers = Sweep{producerShelf, basis, func(_, value []byte) bool {
			var row producers.Row
			content := encodedStream(value).life()
			return shortOfShelf[content.owner] && content.shelved.Unpack(&row) && row.UsedAt < idleBefore
		}}
	}
	if len(shortOfShelf) > 0 && c.state.Cold.shelved.txns > 0 {
		idleBefore := now - txns.IdleFactor*c.limits.ClientIdleMillis
		ofTxns = Sweep{txnShelf, basis, func(_, value []byte) bool {
			var row txns.Row
			content := encodedStream(value).life()
			return shortOfShelf[content.owner] && txns.Unpack(content.shelved, &row) && row.UsedAt < idleBefore
		}}
	}
	return ofIDs, ofProducers, ofTxns
}

func (sweeps *Sweeps) findsDue(name, value []byte) bool {
	for _, sweep := range sweeps {
		if sweep.IsDue != nil && bytes.HasPrefix(name, []byte(sweep.Prefix)) && sweep.IsDue(name, value) {
			return true
		}
	}
	return false
}

// MayExpire reports whether any sweep can have work.
func (c ColdPlan) MayExpire() bool {
	return c.state.Cleaning.Expired > 0 || c.state.accounts.Total[quota.ShelfBytes] > 0
}

// Outlived looks at the next few rows in memory, and returns those that may be due to expire.
func (c ColdPlan) Outlived(sweeps *Sweeps, rows int) (names []string) {
	s := c.state
	all := s.streams.Slots() + s.older.Slots()
	for range min(rows, all) {
		c.sweptSlot = (c.sweptSlot + 1) % all
		generation, slot := &s.streams, c.sweptSlot
		if slot >= s.streams.Slots() {
			generation, slot = &s.older, slot-s.streams.Slots()
		}
		name, value := generation.Encoded(slot)
		if cached := generation.Cached(table.KeyOf(string(name))); cached != nil && !isShelfName(cached.Name) {
			if cached.Value.hasOutlived(s.Cleaning.Expired.Start()) {
				names = append(names, cached.Name)
			}
		} else if sweeps.findsDue(name, value) {
			names = append(names, string(name))
		}
	}
	return names
}

// ExpireShelved plans the end of those rows on the shelf that are due, up to about maxBytes. Each is loaded, and then goes as it would from
// memory. It returns the names that it has not dealt with.
func (c ColdPlan) ExpireShelved(names []string, maxBytes int) (commands []wire.Command, rest []string) {
	loads, sweeps := new(wire.LoadRows), c.Sweeps()
	for _, name := range names {
		if !isShelfName(name) || maxBytes <= 0 {
			rest = append(rest, name)
			continue
		}
		value := c.unshelving(name, func(content life) bool {
			return !c.isCrowded() && sweeps.findsDue([]byte(name), wire.Marshal(nil, &stream{life: content}))
		})
		if value == nil {
			continue
		}
		loads.Rows, maxBytes = append(loads.Rows, wire.LoadedRow{Name: name, Value: value}), maxBytes-2*len(name)-len(value)
		content := value.life()
		switch shelf, key := splitShelfName(name); shelf {
		case clientShelf:
			commands = append(commands, c.expireClient(key))
		case txnShelf:
			commands = append(commands, c.Txns().PlanChore(key, content.owner, wire.ForgetTxn, &maxBytes))
		default:
			var row producers.Row
			content.shelved.Unpack(&row)
			commands = append(commands, c.producers.Forget(key, &row))
		}
	}
	if commands == nil {
		return nil, rest
	}
	return append([]wire.Command{loads}, commands...), rest
}
