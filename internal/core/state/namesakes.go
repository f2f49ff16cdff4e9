package state

import "tideline/internal/core/wire"

// A user who is removed and added again is another, but its producers may run on, and retry what they sent before.

// namesakesRows gives the rows in memory that a producer has for a stream under other users of the owner's name.
func (p *Planner) namesakesRows(id uint64, owner, stream string) (rows []producer) {
	name := wire.UserOfOwner(owner)
	if name == owner {
		return nil // It is the first of that name.
	}
	for i := range p.state.accounts.list {
		if other := p.state.accounts.list[i].user; other != owner && wire.UserOfOwner(other) == name {
			var row producer
			if p.producer(keyOf(producerKey(id, other, stream)), &row); row.known() {
				rows = append(rows, row)
			}
		}
	}
	return rows
}
