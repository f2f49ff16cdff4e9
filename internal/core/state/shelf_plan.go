package state

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

const (
	// Named IDs and groups' offsets are shelved while there are more than PlanLimits.IssuedClients over keptDivisor: by default 65,536.
	keptDivisor = 16
	// No row is shelved until it has been idle for ClientIdleMillis over shelvedIdleDivisor: by default 21 s.
	shelvedIdleDivisor = 4096
	// One call looks at up to shelvedStretches of sweepRows in a table, for as long as it finds any.
	shelvedStretches = 32
	// A user is nearly full once it has room for only this part of its rows that can expire.
	nearlyFullDivisor = 4
)

// plannedShelf is what a planner knows of the shelf beyond the state.
type plannedShelf struct {
	moving        map[string]bool // Names on their way to the shelf, or back.
	movingClients int             // How many of them are client IDs.

	clientSlot, producerSlot, groupSlot int
}

func newPlannedShelf(s *State) plannedShelf {
	return plannedShelf{
		moving: make(map[string]bool),
	}
}

func (s *plannedShelf) beginMoving(name string) {
	if shelf, _ := splitShelfName(name); shelf == clientShelf {
		s.movingClients++
	}
	s.moving[name] = true
}

func (s *plannedShelf) endMoving(name string) {
	if shelf, _ := splitShelfName(name); shelf == clientShelf {
		s.movingClients--
	}
	delete(s.moving, name)
}

func (s *plannedShelf) isMovingClient(id string) bool {
	return s.movingClients > 0 && s.moving[clientShelf+id]
}

// shelving gathers the rows of one command.
type shelving struct {
	ColdPlan
	command   *wire.ShelveRows
	bytesLeft int
}

func (c ColdPlan) beginShelving(maxBytes int) shelving {
	return shelving{c, new(wire.ShelveRows), maxBytes}
}

func (s *shelving) add(name string, account quota.AccountID, row interface{ Fields(*wire.Codec) }) {
	content := life{owner: s.state.accounts.User(account), shelved: parts.Shelved(wire.Marshal(nil, row))}
	added := wire.LoadedRow{Name: name, Value: wire.Marshal(nil, &stream{life: content})}
	s.command.Rows, s.bytesLeft = append(s.command.Rows, added), s.bytesLeft-added.Size()
	s.beginMoving(name)
}

func (s *shelving) addClient(id string) {
	s.clients.Sequences.Forget(id)
	s.familiar.forgetClient(id)
	row := s.state.Clients.Rows.Get(id)
	s.add(clientShelf+id, row.Account, row)
}

func (s *shelving) addProducer(key string) {
	var row producers.Row
	s.state.Producers.Read(table.KeyOf(key), &row)
	s.add(producerShelf+key, row.Account, &row)
}

// finish returns the command, which must be the next in the log.
func (s *shelving) finish() *wire.ShelveRows {
	for _, row := range s.command.Rows {
		if shelf, key := splitShelfName(row.Name); shelf == producerShelf {
			s.producers.PlanShelving(key, s.command)
		}
	}
	return s.command
}

// shelfLeft is how many more bytes of rows that can expire a user may have on the shelf.
func (c ColdPlan) shelfLeft(of *quota.Account) int64 {
	pool, held := int64(c.limits.ShelfBytes), of.Used[quota.ShelfBytes]
	if disk := c.limits.Quotas.TotalStreamBytes; disk > 0 {
		pool = min(pool, disk/4)
	}
	left := quota.ShareLeft(held, c.state.accounts.Total[quota.ShelfBytes], pool)
	if own := c.limits.Quotas.Of(of.User).StateBytes; own > 0 {
		return min(left, own-held)
	}
	return left
}

// shelfRoom is shelfLeft, or 0 if there is no shelf.
func (c ColdPlan) shelfRoom(id quota.AccountID) int64 {
	if c.limits.GenerationBytes <= 0 {
		return 0
	}
	return c.shelfLeft(&c.state.accounts.List[id])
}

func (c ColdPlan) hasShelfFor(id quota.AccountID) bool { return c.shelfRoom(id) > 0 }

// shelfRoomForID lets idempotency keys fill only a third of a user's room, so that they have none of its producers forgotten.
func (c ColdPlan) shelfRoomForID(id string, account quota.AccountID) int64 {
	switch of, room := &c.state.accounts.List[account], c.shelfRoom(account); {
	case c.usesMostOfItsIDs(of):
		return 0
	case wire.IsIdempotencyID(id):
		return (room - 2*of.Used[quota.ShelfBytes] + 2) / 3 // Rounded up.
	default:
		return room
	}
}

func (c ColdPlan) hasShelfForID(id string, account quota.AccountID) bool {
	return c.shelfRoomForID(id, account) > 0
}

// usesMostOfItsIDs matters because a shelved ID still counts.
func (c ColdPlan) usesMostOfItsIDs(of *quota.Account) bool {
	most := c.limits.Quotas.Of(of.User).ClientIDs
	return most > 0 && 2*of.Used[quota.ClientCount] > most
}

func (c ColdPlan) hasDiskFor(id quota.AccountID) bool {
	accounts, pool := &c.state.accounts, c.limits.Quotas.TotalStreamBytes
	return pool == 0 || quota.ShareLeft(accounts.List[id].Used[quota.StreamBytes], accounts.Total[quota.StreamBytes], pool) > 0
}

func (c ColdPlan) isClientInUse(id string) bool {
	return c.clients.MayChange(id) || c.isMovingClient(id)
}

func (c ColdPlan) isProducerInUse(key string) bool {
	return c.producers.MayChange(key) || c.moving[producerShelf+key]
}

// Shelve plans the shelving of up to about maxBytes of idle rows, or returns nil. Most of those that can expire are left to Expiries,
// which waits for minutes, so that a producer which is merely spread thin never waits for a disk.
func (c ColdPlan) Shelve(maxBytes int) *wire.ShelveRows {
	if c.limits.GenerationBytes == 0 || c.isCrowded() {
		return nil
	}
	state, s := c.state, c.beginShelving(maxBytes)
	total, kept := &state.accounts.Total, c.limits.IssuedClients/keptDivisor
	idleBefore, nearlyFull := state.clock.Age-c.limits.ClientIdleMillis/shelvedIdleDivisor, c.nearlyFullUsers()
	excess := state.Clients.Rows.Count() - int(total[quota.IssuedCount]) - c.movingClients - kept
	s.sweep(state.Clients.Rows.Slots(), &c.clientSlot, excess > 0 || len(nearlyFull) > 0, func(slot int) {
		row := *state.Clients.Rows.At(slot)
		id, account := row.Name, row.Value.Account
		switch {
		case id == "" || row.Value.UsedAt >= idleBefore || c.isClientInUse(id):
		case !wire.IsIssued(id) && excess > 0 && c.hasDiskFor(account):
			excess--
			s.addClient(id)
		case wire.IsIssued(id) && nearlyFull[account] && c.hasShelfForID(id, account):
			s.addClient(id)
		}
	})
	s.sweep(state.Producers.Rows.Slots(), &c.producerSlot, len(nearlyFull) > 0, func(slot int) {
		row := state.Producers.Rows.At(slot)
		if row.Name != "" && row.Value.UsedAt < idleBefore && nearlyFull[row.Value.Account] && !c.isProducerInUse(row.Name) {
			s.addProducer(row.Name)
		}
	})
	// A planned change to a topic may drop offsets that the state still has.
	s.sweep(state.Groups.Slots(), &c.groupSlot, total[quota.OffsetCount] > int64(kept) && !c.topics.MayChange() && len(c.deletions) == 0, func(slot int) { s.offerGroup(slot, maxBytes) })
	if len(s.command.Rows) == 0 {
		return nil
	}
	return s.finish()
}

// nearlyFullUsers has only those for whom the shelf has room.
func (c ColdPlan) nearlyFullUsers() map[quota.AccountID]bool {
	users := make(map[quota.AccountID]bool)
	for id, account := range c.state.accounts.List {
		if held := account.Used[quota.ExpirableBytes]; held > 0 && held/nearlyFullDivisor > c.budget.StateBytesLeft(account.User) && c.hasShelfFor(quota.AccountID(id)) {
			users[quota.AccountID(id)] = true
		}
	}
	return users
}

func (s *shelving) sweep(slots int, cursor *int, isDue bool, offer func(slot int)) {
	before := len(s.command.Rows)
	for looked := 0; isDue && s.bytesLeft > 0; looked++ {
		if earned := sweepRows + (len(s.command.Rows)-before)*sweepRows/4; looked >= min(slots, earned, shelvedStretches*sweepRows) {
			return
		}
		*cursor = (*cursor + 1) % slots
		offer(*cursor)
	}
}

// offerGroup passes over one whose offsets would not fit in a command.
func (s *shelving) offerGroup(slot, maxBytes int) {
	name, account, offsets := s.groups.IdleOffsets(slot, s.state.clock.Age-s.limits.ClientIdleMillis/PressedIdleDivisor, maxBytes)
	if len(offsets) > 0 && !s.state.Txns.HasOffsetsFor(name) && !s.moving[groupShelf+name] && s.hasDiskFor(account) {
		s.add(groupShelf+name, account, &wire.Group{CommittedOffsets: offsets})
	}
}

// obstacleToClient is obstacleTo, for a write's client ID.
func (c ColdPlan) obstacleToClient(id string, hasRoom bool, unknown *[]string) Obstacle {
	if !c.isMovingClient(id) && !c.state.Rows().MayBeShelved(id) {
		return NoObstacle
	}
	return c.obstacleOnShelf(clientShelf+id, hasRoom, unknown)
}

// obstacleToProducer is the same, for any producer that a write has.
func (c ColdPlan) obstacleToProducer(request *wire.AppendRequest, hasRoom bool, unknown *[]string) Obstacle {
	part := request.Batches[0]
	mark, marked := part.Batch.Producer()
	if !marked || request.Stages() || mark.ID > c.producers.HighestShelved {
		return NoObstacle
	}
	isAway := func(key string) bool {
		return c.moving[producerShelf+key] || c.state.Rows().mayBeShelvedProducer(mark.ID, key)
	}
	own := producers.Key(mark.ID, request.Owner, part.Stream)
	if !isAway(own) {
		return NoObstacle
	}
	worst := c.obstacleOnShelf(producerShelf+own, hasRoom, unknown)
	for _, other := range c.state.accounts.NamesakesOf(request.Owner) {
		if key := producers.Key(mark.ID, other, part.Stream); isAway(key) {
			worst = max(worst, c.obstacleOnShelf(producerShelf+key, hasRoom, unknown))
		}
	}
	return worst
}

// requireOffShelf stops a leader that would take a shelved producer for a new one.
func (c ColdPlan) requireOffShelf(id uint64, key string) {
	if rows := c.state.Rows(); id <= c.producers.HighestShelved {
		name := producerShelf + key
		assert.That(!c.moving[name] && (!rows.mayBeShelvedProducer(id, key) || rows.lifeOf(table.KeyOf(name)).shelved == ""), "a produce has been sifted")
	}
}

// obstacleToGroup lets a roster change alone, so that a group can still read while the disks are full.
func (c ColdPlan) obstacleToGroup(change *wire.ChangeGroup, hasRoom bool, unknown *[]string) Obstacle {
	name := groupShelf + change.Name
	if g := c.state.Groups.Get(change.Name); g == nil || !g.IsShelved && !c.moving[name] || !groups.NeedsOffsets(change) {
		return NoObstacle
	}
	return c.obstacleOnShelf(name, hasRoom, unknown)
}

// obstacleOnShelf is for a row that is moving, or that its table lacks.
func (c ColdPlan) obstacleOnShelf(name string, hasRoom bool, unknown *[]string) Obstacle {
	if c.moving[name] {
		return Unapplied
	}
	if !c.state.Knows(name) {
		*unknown = append(*unknown, name)
		return Unfetched
	}
	switch content := c.state.Rows().lifeOf(table.KeyOf(name)); {
	case content.shelved == "":
		return NoObstacle
	case !hasRoom:
		return Crowded
	case !c.hasMemoryFor(content.owner):
		c.awaitExpiry()
		return Crowded
	}
	c.toLoad = append(c.toLoad, name)
	return Unloaded
}

// hasMemoryFor lets a row come back whatever its user's quota, but keeps the last of the pool for those who are within their shares.
func (c ColdPlan) hasMemoryFor(owner string) bool {
	const lastDivisor = 20
	return c.budget.SharedBytesLeft(quota.Usage{}) >= c.limits.Quotas.TotalBytes/lastDivisor || c.budget.SharedBytesLeft(c.budget.UsedBy(owner)) >= 0
}

// unshelving plans the loading of a row from the shelf and returns it, or nil if that is not called for.
func (c ColdPlan) unshelving(name string, isWanted func(life) bool) encodedStream {
	if c.moving[name] || !c.state.Knows(name) {
		return nil
	}
	row := stream{life: c.state.Rows().lifeOf(table.KeyOf(name))}
	if row.shelved == "" || !isWanted(row.life) {
		return nil
	}
	c.beginMoving(name)
	return wire.Marshal(nil, &row)
}

// obstacleToTxn is obstacleTo, for a write's transactional ID.
func (c ColdPlan) obstacleToTxn(name, owner string, hasRoom bool, unknown *[]string) Obstacle {
	key := wire.WithOwner(name, owner)
	if name == "" || !c.moving[txnShelf+key] && (c.state.Cold.shelved.txns == 0 || new(c.Txns().Row(key)).Exists()) {
		return NoObstacle
	}
	return c.obstacleOnShelf(txnShelf+key, hasRoom, unknown)
}
