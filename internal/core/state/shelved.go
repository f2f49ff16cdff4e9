package state

import (
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// A named client ID is remembered for good, so idle ones must leave memory too. Such a row is shelved: it becomes the content of a row
// among the streams', under a name that no stream can have, and goes to the files with them. A wire.LoadRows of that name puts it back.
// The copy on the shelf is then out of date, but nothing looks at it until the ID is shelved again.

// shelfMark is a control character, which no name may have.
const shelfMark = "\x01"

const (
	// Named IDs are shelved while memory has more than PlanLimits.IssuedClients over keptNamedDivisor, once they have been idle for
	// ClientIdleMillis over shelvedIdleDivisor. By default that is 65,536 of them, and 21 s.
	keptNamedDivisor, shelvedIdleDivisor = 16, 4096
	// One call looks at up to shelvedStretches of sweepRows, for as long as it finds any.
	shelvedStretches = 32
)

// lostEntries is the indexes that a restore gave up. See State.GiveUpTail.
type lostEntries struct{ first, end wire.Index }

func (l *lostEntries) Fields(c *wire.Codec) {
	wire.Uint(c, &l.first)
	wire.Uint(c, &l.end)
}

func shelvedCharge(id string) usage {
	return usage{clientCount: 1, streamBytes: clientCharge(id)[stateBytes]}
}

func (r Rows) shelve(command *wire.ShelveClients) {
	for _, shelved := range command.Rows {
		id, life := strings.TrimPrefix(shelved.Name, shelfMark), encodedStream(shelved.Value).life()
		c := r.clients.get(id)
		assert.That(c != nil && !wire.IsIssued(id) && life.shelved != "", "only a named ID that is in memory is shelved")
		r.accounts.refund(c.account, c.charge(id))
		r.accounts.charge(r.accounts.open(life.owner), shelvedCharge(id))
		r.streams.edit(shelfMark + id).life = life
		r.clients.remove(id)
		r.Cold.Shelved++
	}
}

func (r Rows) unshelve(id string, value encodedStream) {
	c, created := r.clients.create(id)
	assert.That(created && wire.Unmarshal([]byte(value.life().shelved), c) == nil, "only a shelved ID is loaded")
	c.usedAt, c.account = r.clock.age, r.accounts.open(value.life().owner)
	r.accounts.charge(c.account, c.charge(id).minus(shelvedCharge(id)))
	r.Cold.Shelved--
	for _, lost := range r.Cold.lost {
		if c := r.clients.get(id); len(c.results) > 0 && c.results[len(c.results)-1].index < lost.end {
			r.forgetAppendsFrom(id, lost.first)
		}
	}
}

// MayBeShelved reports whether nothing can be said of a client ID without a look at the shelf.
func (r Rows) MayBeShelved(id string) bool {
	return r.Cold.Shelved > 0 && id != "" && !wire.IsIssued(id) && r.clients.get(id) == nil
}

// Shelve plans the shelving of up to about maxBytes of idle IDs, or returns nil.
func (c ColdPlan) Shelve(maxBytes int) *wire.ShelveClients {
	rows, total := &c.state.clients, &c.state.accounts.total
	excess := rows.count() - int(total[issuedCount]) - len(c.moving) - c.limits.IssuedClients/keptNamedDivisor
	if excess <= 0 || c.limits.GenerationBytes == 0 || c.isCrowded() {
		return nil
	}
	var shelved []wire.LoadedRow
	idleBefore := c.state.clock.age - c.limits.ClientIdleMillis/shelvedIdleDivisor
	for looked, most := 0, sweepRows; looked < min(most, rows.used) && len(shelved) < excess && maxBytes > 0; looked++ {
		c.shelvedSlot = (c.shelvedSlot + 1) % rows.used
		row := *rows.at(c.shelvedSlot)
		id := row.name
		if id == "" || wire.IsIssued(id) || row.value.usedAt >= idleBefore || c.moving[id] || c.retiring[id] || c.sequences.find(id).planned > row.value.last {
			continue
		}
		owner := &c.state.accounts.list[row.value.account]
		if pool := c.limits.Quotas.TotalStreamBytes; pool > 0 && shareLeft(owner.used[streamBytes], total[streamBytes], pool) <= 0 {
			continue
		}
		c.sequences.forget(id)
		value := wire.Marshal(nil, &stream{life: life{owner: owner.user, shelved: string(wire.Marshal(nil, rows.get(id)))}})
		c.moving[id], shelved = true, append(shelved, wire.LoadedRow{Name: shelfMark + id, Value: value})
		maxBytes -= len(id) + len(value)
		most = min(most+sweepRows/4, shelvedStretches*sweepRows)
	}
	if shelved == nil {
		return nil
	}
	return &wire.ShelveClients{Rows: shelved}
}

// obstacleToClient is obstacleTo, for a write's client ID.
func (c ColdPlan) obstacleToClient(id string, hasRoom bool, unknown *[]string) Obstacle {
	rows := c.state.Rows()
	if len(c.moving) > 0 && c.moving[id] {
		return Unapplied
	} else if !rows.MayBeShelved(id) {
		return NoObstacle
	}
	name := shelfMark + id
	switch {
	case !rows.Knows(name):
		*unknown = append(*unknown, name)
		return Unfetched
	case rows.lifeOf(keyOf(name)).shelved == "":
		return NoObstacle
	case !hasRoom || c.sharedBytesLeft(usage{}) < 0:
		return Crowded
	}
	c.toLoad = append(c.toLoad, name)
	return Unloaded
}

// rowToLoad plans the loading of a row and returns it, or nil if that is not called for.
func (c ColdPlan) rowToLoad(name string) encodedStream {
	rows := c.state.Rows()
	id, isClient := strings.CutPrefix(name, shelfMark)
	if !isClient {
		k := keyOf(name)
		value, _ := rows.fetched.get(k)
		if value == nil || c.offsets.newcomers.Get(k.hash, name) != nil || rows.inMemory(k) {
			return nil
		}
		c.offsets.newcomers.Put(k.hash, name, 0)
		return value
	}
	if c.moving[id] || !rows.MayBeShelved(id) || !rows.Knows(name) || c.sharedBytesLeft(usage{}) < 0 {
		return nil
	}
	row := stream{life: rows.lifeOf(keyOf(name))}
	if row.shelved == "" {
		return nil
	}
	c.moving[id] = true
	return wire.Marshal(nil, &row)
}
