package shelf

import (
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

// Sweeps ends an issued ID when it would have ended in memory. A producer has no such term, since its retries are safe only while
// it is remembered. It goes once it has long been idle and its user has taken half of its room on the shelf. So does a transactional ID.
func (p *Plan) Sweeps() (ofIDs, ofProducers, ofTxns streams.Sweep) {
	now, pressedIdle, endedID := p.shelf.Clock.Age, p.Limits.ClientIdleMillis/parts.PressedIdleDivisor, p.shelf.Cold.Shelved.EndedID
	idleBefore, basis := now-p.Limits.ClientIdleMillis, [2]uint64{1, uint64(now / max(pressedIdle, 1))}
	shortOfIDs, shortOfShelf := make(map[string]bool), make(map[string]bool)
	for i := range p.shelf.Accounts.List {
		account := &p.shelf.Accounts.List[i]
		if held := account.Used[quota.ShelfBytes]; held > 0 {
			if shortOfIDs[account.User] = p.usesMostOfItsIDs(account); held > p.shelfLeft(account) {
				shortOfShelf[account.User] = true
			}
		}
	}
	if p.shelf.Cold.Shelved.Issued+p.shelf.Cold.Shelved.Keys > 0 {
		ofIDs = streams.Sweep{Prefix: clientPrefix + wire.IssuedPrefix, Basis: basis, IsDue: func(name, value []byte) bool {
			var row clients.Row
			content, id := streams.Encoded(value).Life(), string(name[len(clientPrefix):])
			mayGoEarly := shortOfIDs[content.Owner] && !wire.IsIdempotencyID(id)
			return content.Shelved.Unpack(&row) &&
				(row.UsedAt < idleBefore || row.UsedAt < now-pressedIdle && mayGoEarly || clients.IsHandedOut(id) && uint64(clients.NumberOf(id)) <= endedID)
		}}
	}
	if len(shortOfShelf) > 0 {
		ofProducers = streams.Sweep{Prefix: producerPrefix, Basis: basis, IsDue: func(_, value []byte) bool {
			var row producers.Row
			content := streams.Encoded(value).Life()
			return shortOfShelf[content.Owner] && content.Shelved.Unpack(&row) && row.UsedAt < idleBefore
		}}
	}
	if len(shortOfShelf) > 0 && p.shelf.Cold.Shelved.Txns > 0 {
		idleBefore := now - txns.IdleFactor*p.Limits.ClientIdleMillis
		ofTxns = streams.Sweep{Prefix: txnPrefix, Basis: basis, IsDue: func(_, value []byte) bool {
			var row txns.Row
			content := streams.Encoded(value).Life()
			return shortOfShelf[content.Owner] && txns.Unpack(content.Shelved, &row) && row.UsedAt < idleBefore
		}}
	}
	return ofIDs, ofProducers, ofTxns
}

// Expire plans the end of those rows that the sweeps find due, and returns the names that it has not dealt with.
func (p *Plan) Expire(names []string, sweeps streams.Sweeps, maxBytes int) (commands []wire.Command, rest []string) {
	loads := new(wire.LoadRows)
	for _, name := range names {
		if !streams.IsShelfName(name) || maxBytes <= 0 {
			rest = append(rest, name)
			continue
		}
		value := p.unshelving(name, func(content streams.Life) bool {
			return !p.log.IsCrowded() && sweeps.FindsDue([]byte(name), wire.Marshal(nil, &streams.Row{Life: content}))
		})
		if value == nil {
			continue
		}
		loads.Rows, maxBytes = append(loads.Rows, wire.LoadedRow{Name: name, Value: value}), maxBytes-2*len(name)-len(value)
		content := value.Life()
		switch shelf, key := splitShelfName(name); shelf {
		case clientPrefix:
			commands = append(commands, p.expireClient(key))
		case txnPrefix:
			commands = append(commands, p.Txns.PlanChore(key, content.Owner, wire.ForgetTxn, &maxBytes))
		default:
			var row producers.Row
			content.Shelved.Unpack(&row)
			commands = append(commands, p.Producers.Forget(key, &row))
		}
	}
	if commands == nil {
		return nil, rest
	}
	return append([]wire.Command{loads}, commands...), rest
}
