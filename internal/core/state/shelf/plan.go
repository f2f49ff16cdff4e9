package shelf

import (
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

const (
	// Named IDs and groups' offsets are shelved while there are more than Limits.IssuedClients over keptDivisor: by default 65,536.
	keptDivisor = 16
	// No row is shelved until it has been idle for ClientIdleMillis over shelvedIdleDivisor: by default 21 s.
	shelvedIdleDivisor = 4096
	// One call looks at up to shelvedStretches of parts.SweepRows in a table, for as long as it finds any.
	shelvedStretches = 32
	// A user is nearly full once it has room for only this part of its rows that can expire.
	nearlyFullDivisor = 4
)

// Log is what a plan needs of the rest of the planner.
type Log interface {
	// IsCrowded reports whether the streams' memory is full, so that no row may join them.
	IsCrowded() bool
	// DeletesStreams reports whether a deletion is planned and not yet applied.
	DeletesStreams() bool
	// Load asks for a row to be logged, ahead of the write that waits for it.
	Load(name string)
	clients.Log
}

// Plans are those of the parts whose rows it moves, or must keep in step with.
type Plans struct {
	Clients   *clients.Plan
	Topics    *topics.Plan
	Producers *producers.Plan
	Groups    *groups.Plan
	Txns      *txns.Plan
}

// NewPlan makes the plan for a term.
func NewPlan(applied *Shelf, leader parts.Leader, plans Plans, log Log) Plan {
	return Plan{Leader: leader, Plans: plans, shelf: applied, log: log, moving: make(map[string]bool)}
}

// Plan decides which rows leave memory, and which writes must wait for theirs to come back.
type Plan struct {
	parts.Leader
	Plans
	shelf *Shelf
	log   Log

	awaitedAge                   int64 // When the rows that are in a refused user's way may expire.
	sparedUntil                  int64 // The age from which rows may idle out again, after a write was shed.
	clientCursor, producerCursor int   // Where Expiries goes on.

	moving        map[string]bool // Names on their way to the shelf, or back.
	movingClients int             // How many of them are client IDs.

	clientSlot, producerSlot, groupSlot int
}

func (p *Plan) beginMoving(name string) {
	if shelf, _ := splitShelfName(name); shelf == clientPrefix {
		p.movingClients++
	}
	p.moving[name] = true
}

func (p *Plan) EndMoving(name string) {
	if shelf, _ := splitShelfName(name); shelf == clientPrefix {
		p.movingClients--
	}
	delete(p.moving, name)
}

func (p *Plan) IsMovingClient(id string) bool {
	return p.movingClients > 0 && p.moving[clientPrefix+id]
}

// shelving gathers the rows of one command.
type shelving struct {
	*Plan
	command   *wire.ShelveRows
	bytesLeft int
}

func (p *Plan) beginShelving(maxBytes int) shelving {
	return shelving{p, new(wire.ShelveRows), maxBytes}
}

func (s *shelving) add(name string, account quota.AccountID, row interface{ Fields(*wire.Codec) }) {
	content := streams.Life{Owner: s.shelf.Accounts.User(account), Shelved: parts.Shelved(wire.Marshal(nil, row))}
	added := wire.LoadedRow{Name: name, Value: wire.Marshal(nil, &streams.Row{Life: content})}
	s.command.Rows, s.bytesLeft = append(s.command.Rows, added), s.bytesLeft-added.Size()
	s.beginMoving(name)
}

func (s *shelving) addClient(id string) {
	s.Clients.Sequences.Forget(id)
	s.log.ForgetBusyClient(id)
	row := s.shelf.Clients.Rows.Get(id)
	s.add(clientPrefix+id, row.Account, row)
}

func (s *shelving) addProducer(key string) {
	var row producers.Row
	s.shelf.Producers.Read(table.KeyOf(key), &row)
	s.add(producerPrefix+key, row.Account, &row)
}

// finish returns the command, which must be the next in the log.
func (s *shelving) finish() *wire.ShelveRows {
	for _, row := range s.command.Rows {
		if shelf, key := splitShelfName(row.Name); shelf == producerPrefix {
			s.Producers.PlanShelving(key, s.command)
		}
	}
	return s.command
}

// shelfLeft is how many more bytes of rows that can expire a user may have on the shelf.
func (p *Plan) shelfLeft(of *quota.Account) int64 {
	pool, held := int64(p.Limits.ShelfBytes), of.Used[quota.ShelfBytes]
	if disk := p.Limits.Quotas.TotalStreamBytes; disk > 0 {
		pool = min(pool, disk/4)
	}
	left := quota.ShareLeft(held, p.shelf.Accounts.Total[quota.ShelfBytes], pool)
	if own := p.Limits.Quotas.Of(of.User).StateBytes; own > 0 {
		return min(left, own-held)
	}
	return left
}

// ShelfRoom is shelfLeft, or 0 if there is no shelf.
func (p *Plan) ShelfRoom(id quota.AccountID) int64 {
	if p.Limits.GenerationBytes <= 0 {
		return 0
	}
	return p.shelfLeft(&p.shelf.Accounts.List[id])
}

func (p *Plan) hasShelfFor(id quota.AccountID) bool { return p.ShelfRoom(id) > 0 }

// shelfRoomForID lets idempotency keys fill only a third of a user's room, so that they have none of its producers forgotten.
func (p *Plan) shelfRoomForID(id string, account quota.AccountID) int64 {
	switch of, room := &p.shelf.Accounts.List[account], p.ShelfRoom(account); {
	case p.usesMostOfItsIDs(of):
		return 0
	case wire.IsIdempotencyID(id):
		return (room - 2*of.Used[quota.ShelfBytes] + 2) / 3 // Rounded up.
	default:
		return room
	}
}

func (p *Plan) hasShelfForID(id string, account quota.AccountID) bool {
	return p.shelfRoomForID(id, account) > 0
}

// usesMostOfItsIDs matters because a shelved ID still counts.
func (p *Plan) usesMostOfItsIDs(of *quota.Account) bool {
	most := p.Limits.Quotas.Of(of.User).ClientIDs
	return most > 0 && 2*of.Used[quota.ClientCount] > most
}

func (p *Plan) hasDiskFor(id quota.AccountID) bool {
	accounts, pool := p.shelf.Accounts, p.Limits.Quotas.TotalStreamBytes
	return pool == 0 || quota.ShareLeft(accounts.List[id].Used[quota.StreamBytes], accounts.Total[quota.StreamBytes], pool) > 0
}

func (p *Plan) isClientInUse(id string) bool {
	return p.Clients.MayChange(id) || p.IsMovingClient(id)
}

func (p *Plan) isProducerInUse(key string) bool {
	return p.Producers.MayChange(key) || p.moving[producerPrefix+key]
}

// Shelve plans the shelving of up to about maxBytes of idle rows, or returns nil. Most of those that can expire are left to Expiries,
// which waits for minutes, so that a producer which is merely spread thin never waits for a disk.
func (p *Plan) Shelve(maxBytes int) *wire.ShelveRows {
	if p.Limits.GenerationBytes == 0 || p.log.IsCrowded() {
		return nil
	}
	rows, s := p.shelf, p.beginShelving(maxBytes)
	total, kept := &rows.Accounts.Total, p.Limits.IssuedClients/keptDivisor
	idleBefore, nearlyFull := rows.Clock.Age-p.Limits.ClientIdleMillis/shelvedIdleDivisor, p.nearlyFullUsers()
	excess := rows.Clients.Rows.Count() - int(total[quota.IssuedCount]) - p.movingClients - kept
	s.sweep(rows.Clients.Rows.Slots(), &p.clientSlot, excess > 0 || len(nearlyFull) > 0, func(slot int) {
		row := *rows.Clients.Rows.At(slot)
		id, account := row.Name, row.Value.Account
		switch {
		case id == "" || row.Value.UsedAt >= idleBefore || p.isClientInUse(id):
		case !wire.IsIssued(id) && excess > 0 && p.hasDiskFor(account):
			excess--
			s.addClient(id)
		case wire.IsIssued(id) && nearlyFull[account] && p.hasShelfForID(id, account):
			s.addClient(id)
		}
	})
	s.sweep(rows.Producers.Rows.Slots(), &p.producerSlot, len(nearlyFull) > 0, func(slot int) {
		row := rows.Producers.Rows.At(slot)
		if row.Name != "" && row.Value.UsedAt < idleBefore && nearlyFull[row.Value.Account] && !p.isProducerInUse(row.Name) {
			s.addProducer(row.Name)
		}
	})
	// A planned change to a topic may drop offsets that the state still has.
	s.sweep(rows.Groups.Slots(), &p.groupSlot, total[quota.OffsetCount] > int64(kept) && !p.Topics.MayChange() && !p.log.DeletesStreams(), func(slot int) { s.offerGroup(slot, maxBytes) })
	if len(s.command.Rows) == 0 {
		return nil
	}
	return s.finish()
}

// nearlyFullUsers has only those for whom the shelf has room.
func (p *Plan) nearlyFullUsers() map[quota.AccountID]bool {
	users := make(map[quota.AccountID]bool)
	for id, account := range p.shelf.Accounts.List {
		if held := account.Used[quota.ExpirableBytes]; held > 0 && held/nearlyFullDivisor > p.Budget.StateBytesLeft(account.User) && p.hasShelfFor(quota.AccountID(id)) {
			users[quota.AccountID(id)] = true
		}
	}
	return users
}

func (s *shelving) sweep(slots int, cursor *int, isDue bool, offer func(slot int)) {
	before := len(s.command.Rows)
	for looked := 0; isDue && s.bytesLeft > 0; looked++ {
		if earned := parts.SweepRows + (len(s.command.Rows)-before)*parts.SweepRows/4; looked >= min(slots, earned, shelvedStretches*parts.SweepRows) {
			return
		}
		*cursor = (*cursor + 1) % slots
		offer(*cursor)
	}
}

// offerGroup passes over one whose offsets would not fit in a command.
func (s *shelving) offerGroup(slot, maxBytes int) {
	name, account, offsets := s.Groups.IdleOffsets(slot, s.shelf.Clock.Age-s.Limits.ClientIdleMillis/parts.PressedIdleDivisor, maxBytes)
	if len(offsets) > 0 && !s.shelf.Txns.HasOffsetsFor(name) && !s.moving[GroupPrefix+name] && s.hasDiskFor(account) {
		s.add(GroupPrefix+name, account, &wire.Group{CommittedOffsets: offsets})
	}
}

// MovesAny reports whether a row is on its way to the shelf, or back.
func (p *Plan) MovesAny() bool { return len(p.moving) > 0 }
