// Package parts is the contract between the state and its features, such as cursors, groups and transactions.
//
// Each feature is a package with two types. Its Table is what the committed log implies, and is a [Part]. Its Plan is a
// leader's view of that table, with what the leader has proposed, and is a [Plan]. Neither can import package state. What
// one needs from there it lists in a small interface of its own, named Log.
//
// To add a command or a part, see CONTRIBUTING.md, and read package cursors first.
//
// The interfaces have no default methods on purpose. A part that has nothing to do at an event says so, and why.
package parts

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// Part is one feature's share of the committed state. It must come to the same bytes on every replica, so it may go by
// nothing but its own rows, those of the parts that it imports, [Shared] and its arguments.
type Part interface {
	// Apply takes in a committed command, and passes over those of other parts. It cannot refuse: the plan has done that.
	// It is given each command that package state has no case for. Appends are not among them.
	Apply(command wire.Command, frame wire.Frame)

	// Freeze takes a snapshot, in a time that does not grow with the rows.
	Freeze() Frozen
	// Decode fills an empty part from what Frozen.Encode wrote, in this version of the state or an earlier one.
	Decode(c *wire.Codec)
	// LimitCache sets how many rows are kept decoded.
	LimitCache(rows int)

	// TopicDeleted ends what refers to a topic. Its name can be used again.
	TopicDeleted(topic string)
	// UserRemoved follows the removal of a user. One who is added under the same name is another owner.
	UserRemoved(user string)
	// EntriesErased drops any copy of the entries.
	EntriesErased(erasure *wire.Erase)
	// Restored follows a rescue, which may have lost the end of the log. Clients may hold numbers from the lost part, so
	// any count that fences them must rise by the leap.
	Restored(leap uint64)
}

// LeastLeap is the least that Part.Restored is given.
const LeastLeap = 1 << 36

// Frozen is a part as it once was. Any thread may use it. A table.Frozen is one.
type Frozen interface {
	// Size is about that of the encoding.
	Size() int
	Encode(c *wire.Codec)
	// EncodeCanonical is Encode, but gives the same bytes on every replica, whenever that last restarted.
	EncodeCanonical(c *wire.Codec)
}

// Shared is what every part may use of the rest of the state. The state moves in memory, so it links its parts anew
// after each move, and a part keeps no other pointer into it.
type Shared struct {
	// Accounts must be charged for each row that is made, and refunded for each that goes.
	Accounts *quota.Accounts
	Clock    *logclock.Clock
}

// Plan decides one feature's writes, for one leader in one term. It sees its part and what it has itself planned, and
// is thrown away with the term.
type Plan interface {
	// Decide reports false for a request of another part. The time is the leader's own, and never reaches the log.
	Decide(request wire.Write, now time.Duration, hasRoom bool) (decision Decision, isOwn bool)
	// Settle forgets a planned command once the state has applied it, and passes over those of other parts.
	Settle(command wire.Command)
	// TopicDeleted foresees Part.TopicDeleted, for a deletion that has just been planned.
	TopicDeleted(topic string)
}

// Leader is what every plan may use of the planner.
type Leader struct {
	Term   wire.Term
	Limits *Limits
	// Budget must admit each command that makes a row or enlarges one.
	Budget *quota.Budget
	Board  *notice.Board
}

// Shelvable is a part whose idle rows can leave memory for the files. The state moves the charges.
type Shelvable interface {
	// Shelve drops a row, and returns who was charged what for it.
	Shelve(key string) (quota.AccountID, quota.Usage)
	// Unshelve puts a row back, and returns its charge.
	Unshelve(key string, content Shelved, account quota.AccountID) quota.Usage
}

// Shelved is an encoded row that has left memory. It is empty once the row has come back.
type Shelved string

// Unpack reports false if there is no row.
func (s Shelved) Unpack(row interface{ Fields(*wire.Codec) }) bool {
	return s != "" && wire.Unmarshal([]byte(s), row) == nil
}
