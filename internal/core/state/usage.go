package state

import (
	"slices"

	"tideline/internal/core/wire"
)

// resource is one thing that is counted for each user.
type resource int

const (
	streamCount resource = iota
	clientCount          // Named IDs, retired or not, and issued IDs that have not ended.
	groupCount
	offsetCount
	partitionCount
	groupBytes
	stateBytes // All of the user's rows, by the charges below.

	// These have no quota. They decide whose rows expire first, and whose retry windows may grow.
	issuedCount
	producerCount
	expirableBytes // The part of stateBytes that issued IDs and producers take.
	extraResults   // Results that are remembered beyond each client's first wire.MinKeep.

	// These are for rows that go to the files, and are no part of stateBytes. State version 5 added them.
	streamBytes // Those of streams, and those on the shelf that never expire.
	shelfBytes  // The others there.
	resources
)

// usage is an amount of each resource.
type usage [resources]int64

// add and the next two are written out, since the compiler unrolls no loop, and each new row takes some ten of them.
func (u *usage) add(m usage) {
	*u = [13]int64{
		u[0] + m[0], u[1] + m[1], u[2] + m[2], u[3] + m[3], u[4] + m[4], u[5] + m[5],
		u[6] + m[6], u[7] + m[7], u[8] + m[8], u[9] + m[9], u[10] + m[10], u[11] + m[11], u[12] + m[12],
	}
}

func (u usage) withoutRefunds() usage {
	return [13]int64{
		max(u[0], 0), max(u[1], 0), max(u[2], 0), max(u[3], 0), max(u[4], 0), max(u[5], 0),
		max(u[6], 0), max(u[7], 0), max(u[8], 0), max(u[9], 0), max(u[10], 0), max(u[11], 0), max(u[12], 0),
	}
}

func (u usage) minus(m usage) usage {
	return [13]int64{
		u[0] - m[0], u[1] - m[1], u[2] - m[2], u[3] - m[3], u[4] - m[4], u[5] - m[5],
		u[6] - m[6], u[7] - m[7], u[8] - m[8], u[9] - m[9], u[10] - m[10], u[11] - m[11], u[12] - m[12],
	}
}

func (u usage) negated() usage { return usage{}.minus(u) }

// A row is charged for its name and for about what the rest of it takes in a snapshot once it is in steady use. So a row
// is paid for when it is made, and using it is never refused.
const (
	streamRowBytes          = 48
	clientRowBytes          = 64
	producerRowBytes        = 96
	topicRowBytes           = 16
	expiredStreamBytes      = 32
	partitionBytes          = 8
	groupRowBytes           = 16
	committedOffsetRowBytes = 32
	accountRowBytes         = 64
)

func streamCharge(name string) usage {
	return usage{streamCount: 1, streamBytes: streamRowBytes + int64(len(name))}
}

func accountCharge(user string) usage {
	if user == "" {
		return usage{}
	}
	return usage{stateBytes: accountRowBytes + int64(len(user))}
}

func clientCharge(id string) usage {
	charge := usage{clientCount: 1, stateBytes: clientRowBytes + int64(len(id))}
	if wire.IsIssued(id) {
		charge[issuedCount] = 1
		charge[expirableBytes] = charge[stateBytes]
	}
	return charge
}

func producerCharge(key string) usage {
	size := producerRowBytes + int64(len(key))
	return usage{producerCount: 1, stateBytes: size, expirableBytes: size}
}

// topicCharge covers a start for each partition, so that to trim or delete a topic costs nothing more.
func topicCharge(name string, topic wire.Topic) usage {
	starts := max(len(topic.Starts), int(topic.Partitions))
	return usage{partitionCount: int64(topic.Partitions), stateBytes: int64(topicRowBytes + len(name) + partitionBytes*starts + topic.Settings.Size())}
}

func groupDataCharge(bytes int) usage {
	return usage{groupBytes: int64(bytes), stateBytes: int64(bytes)}
}

func emptyGroupCharge(name string) usage {
	charge := groupDataCharge(groupRowBytes + len(name))
	charge[groupCount] = 1
	return charge
}

// committedOffsetCharge is nothing for a committed offset that only removes another.
func committedOffsetCharge(committedOffset wire.CommittedOffset) usage {
	if committedOffset.IsEmpty() {
		return usage{}
	}
	charge := groupDataCharge(committedOffsetRowBytes + len(committedOffset.Topic) + len(committedOffset.Note))
	charge[offsetCount] = 1
	return charge
}

// SnapshotBytes is about what the rows take in a snapshot, going by their charges.
func (s *State) SnapshotBytes() int {
	const resultBytes = 16
	return s.streams.pages.bytes + s.older.pages.bytes + int(s.accounts.total[stateBytes]+resultBytes*s.accounts.total[extraResults])
}

// HasSeveralUsers reports whether more than one named user has had a row.
func (s *State) HasSeveralUsers() bool { return len(s.accounts.list[anonymous+1:]) > 1 }

// accountID is a user's place in accounts. Rows that can be removed hold one, so that the right user is refunded.
type accountID uint32

// anonymous is the account of the user "". It has all of a cluster without security, and rows from before there were accounts.
const anonymous accountID = 0

type account struct {
	user      string
	used      usage
	forgotten forgottenBatches
}

// accounts is what each user's rows add up to. An account is never removed, so its ID is stable.
type accounts struct {
	list   []account
	byUser map[string]accountID
	total  usage
}

func newAccounts() accounts {
	return accounts{list: []account{anonymous: {}}, byUser: map[string]accountID{"": anonymous}}
}

// open returns a user's account, making it if need be.
func (a *accounts) open(user string) accountID {
	id, exists := a.byUser[user]
	if !exists {
		id = accountID(len(a.list))
		a.list = append(a.list, account{user: user})
		a.byUser[user] = id
		a.charge(id, accountCharge(user))
	}
	return id
}

func (a *accounts) usedBy(user string) usage {
	if id, exists := a.byUser[user]; exists {
		return a.list[id].used
	}
	return usage{}
}

func (a *accounts) charge(id accountID, amount usage) {
	a.list[id].used.add(amount)
	a.total.add(amount)
}

// chargeOne is charge for one resource. It is for what changes with each append, where adding up them all took 70 ns.
func (a *accounts) chargeOne(id accountID, kind resource, amount int64) {
	a.list[id].used[kind] += amount
	a.total[kind] += amount
}

func (a *accounts) refund(id accountID, amount usage) { a.charge(id, amount.negated()) }

func (a *accounts) freeze() []account { return slices.Clone(a.list) }

func (a *accounts) decode(c *wire.Codec) {
	wire.List(c, &a.list)
	c.Require(len(a.list) > 0 && a.list[anonymous].user == "")
	for id, account := range a.list {
		a.byUser[account.user] = accountID(id)
		a.total.add(account.used)
	}
	c.Require(len(a.byUser) == len(a.list))
}

func (a *account) Fields(c *wire.Codec) {
	c.Text(&a.user)
	for i := range a.used {
		if resource(i) < streamBytes || c.Since(5) {
			wire.Int(c, &a.used[i])
		}
	}
	wire.Int(c, &a.forgotten.until)
	wire.Uint(c, &a.forgotten.misdatedID)
}
