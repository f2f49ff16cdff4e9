package quota

import (
	"math"

	"tideline/internal/core/wire"
)

// Budget is what users may still take, as a leader sees it: their quotas, less their accounts and the charges of the
// commands that are planned and not yet applied.
type Budget struct {
	quotas     *Quotas
	accounts   *Accounts
	onPressure func() // Called when a user is refused whose rows could expire to make room.

	byUser  map[string]Usage
	byGroup map[string]Usage
	Total   Usage
	Queue   []Reservation // In the order of their commands.
}

type Reservation struct {
	Command wire.Command
	User    string
	Group   string // Empty unless the command changes a group.
	Charge  Usage
}

// NewBudget makes the budget for a leader's term.
func NewBudget(quotas *Quotas, accounts *Accounts, onPressure func()) Budget {
	return Budget{quotas: quotas, accounts: accounts, onPressure: onPressure, byUser: make(map[string]Usage), byGroup: make(map[string]Usage)}
}

// ReservedFor is what the planned changes to a group will add to it.
func (b *Budget) ReservedFor(group string) Usage { return b.byGroup[group] }

// Reserve leaves out any refund. What a change to a group or a topic frees is only an estimate until it is applied.
func (b *Budget) Reserve(next Reservation) {
	if next.Charge = next.Charge.withoutRefunds(); next.Charge != (Usage{}) {
		b.ReserveExact(next)
	}
}

func (b *Budget) ReserveExact(next Reservation) {
	b.Queue = append(b.Queue, next)
	b.Count(next, next.Charge)
}

// Settle drops a command's reservations, now that the accounts have its charges.
func (b *Budget) Settle(command wire.Command) {
	for len(b.Queue) > 0 && b.Queue[0].Command == command {
		b.Count(b.Queue[0], b.Queue[0].Charge.Negated())
		b.Queue[0] = Reservation{}
		b.Queue = b.Queue[1:]
	}
}

func (b *Budget) Count(of Reservation, change Usage) {
	b.Total.Add(change)
	addUsage(b.byUser, of.User, change)
	if of.Group != "" {
		addUsage(b.byGroup, of.Group, change)
	}
}

func addUsage(sums map[string]Usage, name string, change Usage) {
	sum := sums[name]
	sum.Add(change)
	if sum == (Usage{}) {
		delete(sums, name)
	} else {
		sums[name] = sum
	}
}

// UsedBy is what a user will have once all that is planned has been applied.
func (b *Budget) UsedBy(user string) Usage {
	used := b.accounts.usedBy(user)
	used.Add(b.byUser[user])
	if partial := &b.accounts.partial; partial.isOpen && partial.user == user {
		used = used.Minus(b.accounts.Total.Minus(partial.totalBefore))
	}
	return used
}

func (b *Budget) UsedByAll(what Resource) int64 {
	if b.accounts.partial.isOpen {
		return b.accounts.partial.totalBefore[what] + b.Total[what]
	}
	return b.accounts.Total[what] + b.Total[what]
}

// SharedBytesLeft is how much more of Quotas.TotalBytes a user who has so much may take.
func (b *Budget) SharedBytesLeft(used Usage) int64 {
	if b.quotas.TotalBytes == 0 {
		return math.MaxInt64
	}
	return ShareLeft(used[StateBytes], b.UsedByAll(StateBytes), b.quotas.TotalBytes)
}

// Check returns the refusal of a charge that the user cannot afford, or nil. What adds nothing is never refused.
func (b *Budget) Check(user string, charge Usage) *wire.Result {
	quota, used := b.quotas.Of(user), b.UsedBy(user)
	allUsed, allCharged := used, charge // One quota covers the state in memory and in the files.
	allUsed[StateBytes] += used[StreamBytes]
	allCharged[StateBytes] += charge[StreamBytes]
	for _, rule := range [...]struct {
		what      Resource
		limit     int64
		noun, key string
	}{
		{StreamCount, quota.Streams, "streams", "streams"},
		{ClientCount, quota.ClientIDs, "client IDs", "client_ids"},
		{GroupCount, quota.Groups, "consumer groups", "groups"},
		{OffsetCount, quota.Offsets, "committed offsets", "offsets"},
		{PartitionCount, quota.Partitions, "partitions", "partitions"},
		{GroupBytes, quota.GroupBytes, "bytes in consumer groups", "group_state_mb"},
		{StateBytes, quota.StateBytes, "bytes of lasting state", "state_mb"},
	} {
		if held, more := allUsed[rule.what], allCharged[rule.what]; more > 0 && rule.limit > 0 && held+more > rule.limit {
			return new(wire.Refusal(wire.OverQuota, "%s has %d %s, and %d more would pass the quota of %d: use the ones that exist, "+
				"or ask the operator to raise quotas.%s", DescribeUser(user), held, rule.noun, more, rule.limit, rule.key))
		}
	}
	if pool, more := b.quotas.TotalStreamBytes, charge[StreamBytes]; pool > 0 && more > 0 {
		if all := b.UsedByAll(StreamBytes); more > ShareLeft(used[StreamBytes], all, pool) {
			return new(wire.Refusal(wire.OverQuota, "the streams of %s take %d bytes, which is all of its share: all users' take %d of the %d "+
				"that quotas.total_stream_mb allows. Use the streams that exist, or ask the operator", DescribeUser(user), used[StreamBytes], all, pool))
		}
	}
	if more := charge[StateBytes]; more > 0 && more > b.SharedBytesLeft(used) {
		return new(wire.Refusal(wire.OverQuota, "%s has %d bytes of lasting state, which is all of its share: all users have %d of "+
			"the %d that quotas.total_state_mb allows. Use the client IDs and groups that exist, or ask the operator",
			DescribeUser(user), used[StateBytes], b.UsedByAll(StateBytes), b.quotas.TotalBytes))
	}
	return nil
}

// Admit plans a command if the user can afford it, and reserves its charge.
func (b *Budget) Admit(next Reservation) (refusal *wire.Result) {
	if next.Charge == (Usage{}) {
		return nil
	}
	if saving, isAppend := next.Command.(*wire.Append); !isAppend || !saving.IsPiece() {
		refusal = b.Check(next.User, next.Charge)
	}
	if refusal == nil {
		b.Reserve(next)
	} else if b.UnderPressure(next.User) {
		b.onPressure()
	}
	return refusal
}

// UnderPressure reports whether a user's rows that can expire take more than the room that it has left. They should then go
// early, so that a user who churns through IDs is not refused for the sake of dead ones.
func (b *Budget) UnderPressure(user string) bool {
	quota, used := b.quotas.Of(user), b.UsedBy(user)
	shortOfBytes := used[ExpirableBytes] > max(b.StateBytesLeft(user), 0)
	shortOfIDs := quota.ClientIDs > 0 && used[IssuedCount] > max(quota.ClientIDs-used[ClientCount], 0)
	return shortOfBytes || shortOfIDs
}

// StateBytesLeft is how much more memory a user's rows may take.
func (b *Budget) StateBytesLeft(user string) int64 {
	used := b.UsedBy(user)
	if own := b.quotas.Of(user).StateBytes; own > 0 {
		return min(b.SharedBytesLeft(used), own-used[StateBytes]-used[StreamBytes])
	}
	return b.SharedBytesLeft(used)
}
