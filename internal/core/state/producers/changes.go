package producers

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// changes is the rows that a planner has changed, as they will be, until the state has applied those changes.
type changes struct {
	// buckets has each row's latest change, by the hash that its key came with. A Go map would hash and compare the key three more times.
	buckets        []*producerChange
	count          int
	oldest, newest *producerChange // A list, in the log's order.
	spare          *producerChange // A list of those to be used again.
}

// producerChange is a row as one batch or command leaves it.
type producerChange struct {
	key      table.Key
	sibling  *producerChange // In its bucket.
	isLatest bool
	row      Row
	// It has been applied once this command is settled. If that is nil, it has once the state has the entry at this index.
	command wire.Command
	index   wire.Index
	// reserves says that a wire.Row makes it, so that there is no command to hold its charge against the user's quota.
	reserves bool
	user     string
	next     *producerChange
}

func newChanges() changes {
	return changes{buckets: make([]*producerChange, 4)}
}

func (p *changes) bucket(k table.Key) **producerChange {
	return &p.buckets[int(k.Tag())&(len(p.buckets)-1)]
}

// link points to a row's latest change, or to the nil that ends its bucket.
func (p *changes) link(k table.Key) **producerChange {
	link := p.bucket(k)
	for *link != nil && ((*link).key.Hash != k.Hash || (*link).key.Name != k.Name) {
		link = &(*link).sibling
	}
	return link
}

func (p *changes) insert(change *producerChange) {
	bucket := p.bucket(change.key)
	*bucket, change.sibling, change.isLatest = change, *bucket, true
	p.count++
}

func (p *changes) remove(k table.Key) {
	if link := p.link(k); *link != nil {
		change := *link
		*link, change.isLatest = change.sibling, false
		p.count--
	}
}

func (p *changes) grow() {
	p.buckets, p.count = make([]*producerChange, 2*len(p.buckets)), 0
	for change := p.oldest; change != nil; change = change.next {
		if change.isLatest {
			p.insert(change)
		}
	}
}

// add returns the change, for the caller to say what makes it.
func (p *changes) add(k table.Key, row *Row) *producerChange {
	if p.remove(k); 4*p.count >= len(p.buckets) {
		p.grow()
	}
	if p.spare == nil {
		p.spare = new(producerChange)
	}
	change := p.spare
	p.spare, change.next = change.next, nil
	change.key, change.row = k, *row
	if p.oldest == nil {
		p.oldest = change
	} else {
		p.newest.next = change
	}
	p.newest = change
	p.insert(change)
	return change
}

// producer reads a row as it will be. It is zero if there will be none.
func (p *Plan) producer(k table.Key, row *Row) {
	if change := *p.changes.link(k); change != nil {
		*row = change.row
	} else {
		p.table.Read(k, row)
	}
}

// settle drops the changes that the state has, as of a command that it has applied.
func (p *changes) settle(command wire.Command, applied wire.Index, reserved *quota.Budget) {
	for change := p.oldest; change != nil; change = p.oldest {
		if change.command != command && (change.command != nil || change.index >= applied) {
			return
		}
		if change.isLatest {
			p.remove(change.key)
		}
		if change.reserves {
			reserved.Count(quota.Reservation{User: change.user}, Charge(change.key.Name).Negated())
		}
		change.key, change.command, change.reserves = table.Key{}, nil, false
		p.oldest, change.next, p.spare = change.next, p.spare, change
	}
}
