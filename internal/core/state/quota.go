package state

import (
	"math"

	"tideline/internal/core/wire"
)

// Quota is the most lasting state that one user may have. Zero means no limit.
type Quota struct {
	Streams    int64
	ClientIDs  int64
	Groups     int64
	Offsets    int64 // Committed by Kafka's consumer groups.
	Partitions int64
	GroupBytes int64
	StateBytes int64
}

// Quotas bound the state. They are checked by the leader alone, so replicas need not agree on them.
type Quotas struct {
	Default Quota
	Users   map[string]Quota // For the users who do not get the default.
	// TotalBytes bounds all users together, unless it is zero. A replica that is far behind must be sent the whole state
	// before it can acknowledge anything, so this is what keeps that within promise 5.
	TotalBytes int64
	// TotalStreamBytes is the same for streams, whose rows take disk. Their part of a snapshot has a bound of its own.
	TotalStreamBytes int64
}

// DefaultQuotas let one user have a hundred million streams or named client IDs, and a million IDs in use.
func DefaultQuotas() Quotas {
	return Quotas{
		Default: Quota{
			Streams: 200_000_000, ClientIDs: 200_000_000, Groups: 10_000, Offsets: 250_000, Partitions: 65_536, GroupBytes: 32 << 20,
		},
		TotalBytes: 192 << 20, TotalStreamBytes: 16 << 30,
	}
}

func (q *Quotas) of(user string) Quota {
	if quota, special := q.Users[wire.UserOfOwner(user)]; special {
		return quota
	}
	return q.Default
}

// shareFactor divides a common pool as a switch divides its buffer (Choudhury and Hahne's dynamic threshold): a user may
// hold this many times what is still free. One user alone can take 8/9 of the pool, and the next 8/9 of the rest. So the
// greedy are refused first, and there is still room for a modest user.
const shareFactor = 8

// shareLeft is how much more of a pool a user may take. It is negative if the user already has too much.
func shareLeft(held, allHeld, pool int64) int64 {
	return (shareFactor*(pool-allHeld) - held) / (shareFactor + 1)
}

// reservations are the charges of the commands that are planned and not yet applied.
type reservations struct {
	byUser  map[string]usage
	byGroup map[string]usage
	total   usage
	queue   []reservation // In the order of their commands.
}

type reservation struct {
	command wire.Command
	user    string
	group   string // Empty unless the command changes a group.
	charge  usage
}

func newReservations() reservations {
	return reservations{byUser: make(map[string]usage), byGroup: make(map[string]usage)}
}

// add leaves out any refund. What a change to a group or a topic frees is only an estimate until it is applied.
func (r *reservations) add(next reservation) {
	if next.charge = next.charge.withoutRefunds(); next.charge != (usage{}) {
		r.addExact(next)
	}
}

func (r *reservations) addExact(next reservation) {
	r.queue = append(r.queue, next)
	r.count(next, next.charge)
}

// settle drops a command's reservations, now that the accounts have its charges.
func (r *reservations) settle(command wire.Command) {
	for len(r.queue) > 0 && r.queue[0].command == command {
		r.count(r.queue[0], r.queue[0].charge.negated())
		r.queue[0] = reservation{}
		r.queue = r.queue[1:]
	}
}

func (r *reservations) count(of reservation, change usage) {
	r.total.add(change)
	addUsage(r.byUser, of.user, change)
	if of.group != "" {
		addUsage(r.byGroup, of.group, change)
	}
}

func addUsage(sums map[string]usage, name string, change usage) {
	sum := sums[name]
	sum.add(change)
	if sum == (usage{}) {
		delete(sums, name)
	} else {
		sums[name] = sum
	}
}

// usedBy is what a user will have once all that is planned has been applied.
func (p *Planner) usedBy(user string) usage {
	used := p.state.accounts.usedBy(user)
	used.add(p.reserved.byUser[user])
	if p.state.IsHalfApplied() {
		if owner, counted := p.state.halfAppliedCharge(); owner == user {
			used = used.minus(counted)
		}
	}
	return used
}

func (p *Planner) usedByAll(what resource) int64 {
	used := p.state.accounts.total[what] + p.reserved.total[what]
	if p.state.IsHalfApplied() {
		_, counted := p.state.halfAppliedCharge()
		used -= counted[what]
	}
	return used
}

// sharedBytesLeft is how much more of Quotas.TotalBytes a user who has so much may take.
func (p *Planner) sharedBytesLeft(used usage) int64 {
	if p.limits.Quotas.TotalBytes == 0 {
		return math.MaxInt64
	}
	return shareLeft(used[stateBytes], p.usedByAll(stateBytes), p.limits.Quotas.TotalBytes)
}

// checkQuota returns the refusal of a charge that the user cannot afford, or nil. What adds nothing is never refused.
func (p *Planner) checkQuota(user string, charge usage) *wire.Result {
	quota, used := p.limits.Quotas.of(user), p.usedBy(user)
	allUsed, allCharged := used, charge // One quota covers the state in memory and in the files.
	allUsed[stateBytes] += used[streamBytes]
	allCharged[stateBytes] += charge[streamBytes]
	for _, rule := range [...]struct {
		what      resource
		limit     int64
		noun, key string
	}{
		{streamCount, quota.Streams, "streams", "streams"},
		{clientCount, quota.ClientIDs, "client IDs", "client_ids"},
		{groupCount, quota.Groups, "consumer groups", "groups"},
		{offsetCount, quota.Offsets, "committed offsets", "offsets"},
		{partitionCount, quota.Partitions, "partitions", "partitions"},
		{groupBytes, quota.GroupBytes, "bytes in consumer groups", "group_state_mb"},
		{stateBytes, quota.StateBytes, "bytes of lasting state", "state_mb"},
	} {
		if held, more := allUsed[rule.what], allCharged[rule.what]; more > 0 && rule.limit > 0 && held+more > rule.limit {
			return new(refusal(wire.OverQuota, "%s has %d %s, and %d more would pass the quota of %d: use the ones that exist, "+
				"or ask the operator to raise quotas.%s", describeUser(user), held, rule.noun, more, rule.limit, rule.key))
		}
	}
	if pool, more := p.limits.Quotas.TotalStreamBytes, charge[streamBytes]; pool > 0 && more > 0 {
		if all := p.usedByAll(streamBytes); more > shareLeft(used[streamBytes], all, pool) {
			return new(refusal(wire.OverQuota, "the streams of %s take %d bytes, which is all of its share: all users' take %d of the %d "+
				"that quotas.total_stream_mb allows. Use the streams that exist, or ask the operator", describeUser(user), used[streamBytes], all, pool))
		}
	}
	if more := charge[stateBytes]; more > 0 && more > p.sharedBytesLeft(used) {
		return new(refusal(wire.OverQuota, "%s has %d bytes of lasting state, which is all of its share: all users have %d of "+
			"the %d that quotas.total_state_mb allows. Use the client IDs and groups that exist, or ask the operator",
			describeUser(user), used[stateBytes], p.usedByAll(stateBytes), p.limits.Quotas.TotalBytes))
	}
	return nil
}

// isGrantedPartition reports whether a stream is a partition of a topic that was created. Its row is made and charged at its first
// append, but to its users it exists already, so no quota refuses that.
func isGrantedPartition(p *Planner, stream string) bool {
	name, partition, isPartition := wire.StreamPartition(stream)
	if !isPartition || partition == 0 { // The first gets its row with the topic.
		return false
	}
	row, _, _ := p.topicRow(name)
	return partition < int(row.Partitions)
}

// checkTopicQuota is checkQuota for a change to a topic in which clients saw so many partitions.
func checkTopicQuota(p *Planner, command *wire.SetTopic, growth reservation, hadPartitions uint32) *wire.Result {
	charge := growth.charge
	switch {
	case command.Partitions > max(hadPartitions, 1) && charge[streamCount] == 0:
		// Granted partitions can take a user past its quota of streams, so one that has reached it is granted no more.
		charge.add(streamCharge(command.Name))
	case command.Partitions == hadPartitions && p.usedByAll(partitionCount) < wire.MaxAllPartitions/2:
		// An implied topic's partition is first counted now, but it is not new. The other half is kept for users within their quotas.
		charge[partitionCount] = 0
	}
	return p.checkQuota(growth.user, charge)
}

// admit plans a command if the user can afford it, and reserves its charge.
func (p *Planner) admit(next reservation) (refusal *wire.Result) {
	if next.charge == (usage{}) {
		return nil
	}
	if saving, isAppend := next.command.(*wire.Append); !isAppend || !saving.IsPiece() {
		refusal = p.checkQuota(next.user, next.charge)
	}
	if refusal == nil {
		p.reserved.add(next)
	} else if p.underPressure(next.user) {
		p.Cold().awaitExpiry()
	}
	return refusal
}

// underPressure reports whether a user's rows that can expire take more than the room that it has left. They should then go
// early, so that a user who churns through IDs is not refused for the sake of dead ones.
func (p *Planner) underPressure(user string) bool {
	quota, used := p.limits.Quotas.of(user), p.usedBy(user)
	shortOfBytes := used[expirableBytes] > max(p.Cold().stateBytesLeft(user), 0)
	shortOfIDs := quota.ClientIDs > 0 && used[issuedCount] > max(quota.ClientIDs-used[clientCount], 0)
	return shortOfBytes || shortOfIDs
}

func describeUser(user string) string {
	if user == "" {
		return "the anonymous user"
	}
	return "user " + wire.UserOfOwner(user)
}
