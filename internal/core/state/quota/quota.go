package quota

import "tideline/internal/core/wire"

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

// Defaults let one user have a hundred million streams or named client IDs, and a million IDs in use.
func Defaults() Quotas {
	return Quotas{
		Default: Quota{
			Streams: 200_000_000, ClientIDs: 200_000_000, Groups: 10_000, Offsets: 250_000, Partitions: 65_536, GroupBytes: 32 << 20,
		},
		TotalBytes: 192 << 20, TotalStreamBytes: 16 << 30,
	}
}

func (q *Quotas) Of(user string) Quota {
	if quota, special := q.Users[wire.UserOfOwner(user)]; special {
		return quota
	}
	return q.Default
}

// shareFactor divides a common pool as a switch divides its buffer (Choudhury and Hahne's dynamic threshold): a user may
// hold this many times what is still free. One user alone can take 8/9 of the pool, and the next 8/9 of the rest. So the
// greedy are refused first, and there is still room for a modest user.
const shareFactor = 8

// ShareLeft is how much more of a pool a user may take. It is negative if the user already has too much.
func ShareLeft(held, allHeld, pool int64) int64 {
	return (shareFactor*(pool-allHeld) - held) / (shareFactor + 1)
}

func DescribeUser(user string) string {
	if user == "" {
		return "the anonymous user"
	}
	return "user " + wire.UserOfOwner(user)
}
