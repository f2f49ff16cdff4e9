// Package quota charges every row of the state to a user. [Accounts] is what the committed rows add up to, and a leader's
// [Budget] refuses a command that would pass a [Quota].
package quota

// Resource is one thing that is counted for each user.
type Resource int

const (
	StreamCount Resource = iota
	ClientCount          // Named IDs, retired or not, and issued IDs that have not ended.
	GroupCount
	OffsetCount
	PartitionCount
	GroupBytes
	StateBytes // All of the user's rows, by the charges below.

	// These have no quota. They decide whose rows expire first, and whose retry windows may grow.
	IssuedCount
	ProducerCount
	ExpirableBytes // The part of StateBytes that issued IDs and producers take.
	ExtraResults   // Results that are remembered beyond each client's first wire.MinKeep.

	// These are for rows that go to the files, and are no part of StateBytes. State version 5 added them.
	StreamBytes // Those of streams, and those on the shelf that never expire.
	ShelfBytes  // The others there.
	resources
)

// Usage is an amount of each resource.
type Usage [resources]int64

// Add and the next two are written out, since the compiler unrolls no loop, and each new row takes some ten of them.
func (u *Usage) Add(m Usage) {
	*u = [13]int64{
		u[0] + m[0], u[1] + m[1], u[2] + m[2], u[3] + m[3], u[4] + m[4], u[5] + m[5],
		u[6] + m[6], u[7] + m[7], u[8] + m[8], u[9] + m[9], u[10] + m[10], u[11] + m[11], u[12] + m[12],
	}
}

func (u Usage) withoutRefunds() Usage {
	return [13]int64{
		max(u[0], 0), max(u[1], 0), max(u[2], 0), max(u[3], 0), max(u[4], 0), max(u[5], 0),
		max(u[6], 0), max(u[7], 0), max(u[8], 0), max(u[9], 0), max(u[10], 0), max(u[11], 0), max(u[12], 0),
	}
}

func (u Usage) Minus(m Usage) Usage {
	return [13]int64{
		u[0] - m[0], u[1] - m[1], u[2] - m[2], u[3] - m[3], u[4] - m[4], u[5] - m[5],
		u[6] - m[6], u[7] - m[7], u[8] - m[8], u[9] - m[9], u[10] - m[10], u[11] - m[11], u[12] - m[12],
	}
}

func (u Usage) Negated() Usage { return Usage{}.Minus(u) }

// OnShelf is what a charge becomes once its row has left memory. Rows that can expire have a pool of their own, so they never keep a stream from beginning.
func (u Usage) OnShelf() Usage {
	return Usage{
		ClientCount: u[ClientCount], OffsetCount: u[OffsetCount], GroupBytes: u[GroupBytes],
		ShelfBytes: u[ExpirableBytes], StreamBytes: u[StateBytes] - u[ExpirableBytes],
	}
}

// A row is charged for its name and for about what the rest of it takes in a snapshot once it is in steady use. So a row
// is paid for when it is made, and using it is never refused.

// OffsetRowBytes is the charge for a committed offset or a cursor, without its names.
const OffsetRowBytes = 32

// GroupData is the charge for so many bytes that belong to consumers.
func GroupData(bytes int) Usage {
	return Usage{GroupBytes: int64(bytes), StateBytes: int64(bytes)}
}

// StreamRowBytes is the charge for a stream, without its name.
const StreamRowBytes = 48

// StreamCharge is for a new stream. Several parts can begin one.
func StreamCharge(name string) Usage {
	return Usage{StreamCount: 1, StreamBytes: StreamRowBytes + int64(len(name))}
}
