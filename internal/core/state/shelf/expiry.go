package shelf

import (
	"math"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// maxStretches bounds the stretches of parts.SweepRows that one sweep looks at.
const maxStretches = 128

// producersPerClient is how many rows of producers are kept for each issued client ID that may be.
const producersPerClient = 4

// Expiries plans the end of issued client IDs, and of what is known of Kafka producers, up to about maxBytes of commands.
//
// A row expires when it has long been idle. After some minutes it may go early, the least recently used first, for one of
// two reasons. Its user is short of quota, or there are too many such rows and its user has at least the average number.
// So no user can make the rows of a more modest one expire, and a row that is in use never goes: if all are, the quotas
// refuse the next one.
//
// All of that holds only for a user who has no room on the shelf. Otherwise the row goes there instead, unless it is an ID that has long been idle.
// An idempotency key never goes early, since its retry would be saved again. See RefuseUnkeepable.
func (p *Plan) Expiries(maxBytes int) (commands []wire.Command) {
	shelf := p.beginShelving(maxBytes)
	plan := func(command wire.Command) (more bool) {
		commands = append(commands, command)
		shelf.bytesLeft -= wire.EstimateSize(command)
		return shelf.bytesLeft > 0
	}
	shelve := func(add func(string), name string) (more bool) {
		if !shelf.log.IsCrowded() {
			add(name)
		}
		return shelf.bytesLeft > 0
	}
	if bound := p.Producers.DueBound(); bound != nil {
		plan(bound) // It goes first, so that what this version forgets does not count as inherited.
	}
	clientRule := p.expiryRule(quota.IssuedCount, p.Limits.IssuedClients)
	sweep(&p.shelf.Clients.Rows, &p.clientCursor, clientRule, expirable[clients.Row]{
		describe: func(c *table.Row[clients.Row]) (quota.AccountID, int64, bool) {
			mustStay := wire.IsIdempotencyID(c.Name) && c.Value.UsedAt >= clientRule.idleBefore && !shelf.hasShelfForID(c.Name, c.Value.Account)
			return c.Value.Account, c.Value.UsedAt, wire.IsIssued(c.Name) && !mustStay
		},
		inUse: shelf.isClientInUse,
		expire: func(id string) bool {
			if row := p.shelf.Clients.Rows.Get(id); row.UsedAt >= clientRule.idleBefore && shelf.hasShelfForID(id, row.Account) {
				return shelve(shelf.addClient, id)
			}
			return plan(shelf.expireClient(id))
		},
	})
	producerRule := p.expiryRule(quota.ProducerCount, producersPerClient*p.Limits.IssuedClients)
	sweep(&p.shelf.Producers.Rows, &p.producerCursor, producerRule, expirable[producers.Row]{
		describe: func(sender *table.Row[producers.Row]) (quota.AccountID, int64, bool) {
			return sender.Value.Account, sender.Value.UsedAt, sender.Name != ""
		},
		inUse: shelf.isProducerInUse,
		expire: func(key string) bool {
			var row producers.Row
			if p.shelf.Producers.Read(table.KeyOf(key), &row); shelf.hasShelfFor(row.Account) {
				return shelve(shelf.addProducer, key)
			}
			return plan(p.Producers.Forget(key, &row))
		},
	})
	if len(shelf.command.Rows) > 0 {
		commands = append(commands, shelf.finish())
	}
	return commands
}

func (p *Plan) expireClient(id string) wire.Command {
	p.Board.Trace(notice.ClientExpired)
	command := &wire.RetireClient{Client: id}
	p.Clients.Retire(command)
	return command
}

// RefuseUnkeepable refuses a new row of a kind that must last its time, once those that the shelf has no room for take half of its user's
// memory or IDs. The other half is for the user's other work. Rows that have yet to go to the shelf count against its room.
func (p *Plan) RefuseUnkeepable(kind, user string, shelfRoom func(quota.AccountID) int64) *wire.Result {
	account, exists := p.shelf.Accounts.ByUser[user]
	if !exists || !p.Budget.UnderPressure(user) {
		return nil
	}
	if room := shelfRoom(account); room > 0 && p.Budget.UsedBy(user)[quota.ExpirableBytes]-room <= p.Budget.StateBytesLeft(user)+room {
		return nil
	}
	p.AwaitExpiry()
	return new(wire.Refusal(wire.OverQuota, "%s has all the %s that its quotas let the log remember: use fewer, wait for some to expire, "+
		"or ask the operator to raise quotas.state_mb, client_ids or total_stream_mb", quota.DescribeUser(user), kind))
}

func (p *Plan) RefuseNewKey(id, user string) *wire.Result {
	if !wire.IsIdempotencyID(id) {
		return nil
	}
	return p.RefuseUnkeepable("idempotency keys", user, func(account quota.AccountID) int64 { return p.shelfRoomForID(id, account) })
}

func (p *Plan) AwaitExpiry() {
	p.awaitedAge = p.shelf.Clock.Age + p.Limits.ClientIdleMillis/parts.PressedIdleDivisor + 1
}

// NeedsTime reports whether a user was refused for the sake of rows that are too young to expire. Only frames age the log, so
// the leader must then log its silences. Otherwise that user could be refused for ever.
func (p *Plan) NeedsTime() bool { return p.shelf.Clock.Age < p.awaitedAge }

// NoteShedding keeps the rows in memory from idling out for one idle time. A write that is shed never reaches the log, so its
// sender may look idle while it is trying. Rows still go early, which bounds their number.
func (p *Plan) NoteShedding() { p.sparedUntil = p.shelf.Clock.Age + p.Limits.ClientIdleMillis + 1 }

// expiryRule says which rows of a table may expire now. Its times are ages of the log.
type expiryRule struct {
	idleBefore    int64 // Any row that was last used before this.
	pressedBefore int64 // The same, for a row that may go early.
	excess        int   // How many rows too many there are.
	stretches     int
	users         []userPressure // By account.
}

type userPressure struct {
	shortOfQuota bool
	aboveAverage bool
}

func (p *Plan) expiryRule(counted quota.Resource, limit int) expiryRule {
	accounts, now := p.shelf.Accounts, p.shelf.Clock.Age
	rule := expiryRule{
		idleBefore:    now - p.Limits.ClientIdleMillis,
		pressedBefore: now - p.Limits.ClientIdleMillis/parts.PressedIdleDivisor,
		excess:        int(accounts.Total[counted]) - limit,
		users:         make([]userPressure, len(accounts.List)),
	}
	if now < p.sparedUntil {
		rule.idleBefore = math.MinInt64
	}
	if accounts.Total[counted] > 0 {
		rule.stretches = min(max(rule.excess, 1), maxStretches)
	}
	var holders int64
	for _, account := range accounts.List {
		holders += min(account.Used[counted], 1)
	}
	for id, account := range accounts.List {
		held := account.Used[counted]
		if held == 0 {
			continue
		}
		rule.users[id] = userPressure{shortOfQuota: p.Budget.UnderPressure(account.User), aboveAverage: held*holders >= accounts.Total[counted]}
		if rule.users[id].shortOfQuota {
			rule.stretches = maxStretches
		}
	}
	return rule
}

func (r *expiryRule) mayExpireEarly(account quota.AccountID, usedAt int64) bool {
	user := r.users[account]
	return usedAt < r.pressedBefore && (user.shortOfQuota || user.aboveAverage && r.excess > 0)
}

// expirable is how a sweep deals with the rows of one table.
type expirable[T any] struct {
	describe func(*table.Row[T]) (account quota.AccountID, usedAt int64, canExpire bool)
	inUse    func(name string) bool // Something is planned for the row, which may be its expiry.
	expire   func(name string) (more bool)
}

// sweep looks at the next few stretches of a table. In each it expires the idle rows, and the least recently used of those
// that may go early.
func sweep[T any](rows *table.Table[T], cursor *int, rule expiryRule, kind expirable[T]) {
	for range rule.stretches {
		var oldest struct {
			name    string
			account quota.AccountID
			usedAt  int64
		}
		for range min(rows.Slots(), parts.SweepRows) {
			*cursor = (*cursor + 1) % rows.Slots()
			candidate := rows.At(*cursor)
			name := candidate.Name
			account, usedAt, canExpire := kind.describe(candidate)
			if !canExpire {
				continue
			}
			idle := usedAt < rule.idleBefore
			oldestYet := rule.mayExpireEarly(account, usedAt) && (oldest.name == "" || usedAt < oldest.usedAt)
			if !idle && !oldestYet || kind.inUse(name) {
				continue
			}
			if !idle {
				oldest.name, oldest.account, oldest.usedAt = name, account, usedAt
				continue
			}
			rule.excess--
			if !kind.expire(name) {
				return
			}
		}
		if oldest.name != "" && rule.mayExpireEarly(oldest.account, oldest.usedAt) {
			rule.excess--
			if !kind.expire(oldest.name) {
				return
			}
		}
	}
}

// ExpireTxns plans the shelving of idle IDs, up to about maxBytes of commands. Only an ID's row knows how its last transaction ended
// and who is fenced, so it is forgotten only if the shelf has no room, and never before its week is over.
func (p *Plan) ExpireTxns(maxBytes int) (commands []wire.Command) {
	shelf := p.beginShelving(maxBytes)
	for key, row := range p.Txns.Idle() {
		switch {
		case p.moving[txnPrefix+key]:
		case !shelf.hasShelfFor(row.Account) || !row.FitsShelf():
			if p.Txns.HasHadItsTime(row) {
				commands = append(commands, p.Txns.PlanChore(key, p.shelf.Accounts.User(row.Account), wire.ForgetTxn, &shelf.bytesLeft))
			}
		case !shelf.log.IsCrowded():
			shelf.add(txnPrefix+key, row.Account, row)
		}
		if shelf.bytesLeft <= 0 {
			break
		}
	}
	if len(shelf.command.Rows) > 0 {
		commands = append(commands, shelf.finish())
	}
	return commands
}
