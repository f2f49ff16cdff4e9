package state

import "tideline/internal/core/wire"

// plannedProducers is the rows that a planner has changed, as they will be, until the state has applied those changes.
type plannedProducers struct {
	latest         map[string]*producerChange
	oldest, newest *producerChange // A list, in the log's order.
	spare          *producerChange // A list of those to be used again.
}

// producerChange is a row as one batch or command leaves it.
type producerChange struct {
	key string
	row producer
	// It has been applied once this command is settled. If that is nil, it has once the state has the entry at this index.
	command wire.Command
	index   wire.Index
	// reserves says that a wire.Row makes it, so that there is no command to hold its charge against the user's quota.
	reserves bool
	user     string
	next     *producerChange
}

func newPlannedProducers() plannedProducers {
	return plannedProducers{latest: make(map[string]*producerChange)}
}

// add returns the change, for the caller to say what makes it.
func (p *plannedProducers) add(key string, row *producer) *producerChange {
	if p.spare == nil {
		p.spare = new(producerChange)
	}
	change := p.spare
	p.spare, change.next = change.next, nil
	change.key, change.row = key, *row
	if p.oldest == nil {
		p.oldest = change
	} else {
		p.newest.next = change
	}
	p.newest, p.latest[key] = change, change
	return change
}

// producer reads a row as it will be. It is zero if there will be none.
func (p *Planner) producer(k key, row *producer) {
	if change := p.producers.latest[k.name]; change != nil {
		*row = change.row
	} else {
		p.state.readProducer(k, row)
	}
}

// settle drops the changes that the state has, as of a command that it has applied.
func (p *plannedProducers) settle(command wire.Command, applied wire.Index, reserved *reservations) {
	for change := p.oldest; change != nil; change = p.oldest {
		if change.command != command && (change.command != nil || change.index >= applied) {
			return
		}
		if p.latest[change.key] == change {
			delete(p.latest, change.key)
		}
		if change.reserves {
			reserved.count(reservation{user: change.user}, producerCharge(change.key).negated())
		}
		change.key, change.command, change.reserves = "", nil, false
		p.oldest, change.next, p.spare = change.next, p.spare, change
	}
}
