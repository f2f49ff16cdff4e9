package group

import (
	"bytes"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// The member that assigns can come back to a stable group without a rebalance: after its restart, or when it has found a new
// coordinator. It works out assignments all the same, from the topics as they now are, and will never ask again because of a
// change that it has already seen. So what its SyncGroup proposes decides whether the group needs a rebalance after all.

// scrutiny is what in a member's next proposal calls for a rebalance. Only one is read for each join, since that takes time.
type scrutiny uint8

const (
	nothing scrutiny = iota
	// newPartitions is for a member that has restarted. It has forgotten what it owned, so it may deal the partitions out in
	// another way, or hold some back as a cooperative one does. That is no reason to move them.
	newPartitions
	// anyChange is for a member that may have joined because it wants to assign anew.
	anyChange
)

// maxListed bounds the work of reading one proposal. It is enough for every topic and partition of a cluster.
const maxListed = wire.MaxCatalogTopics + wire.MaxAllPartitions

// isConsumer reports whether a member subscribes to topics. Groups of other kinds may use a rebalance as a signal.
func (g *group) isConsumer(m *member) bool {
	topics, known := m.topics(g.strategy)
	return g.kind == "consumer" && known && len(topics) > 0
}

// callsForRebalance compares what a member of a stable group proposes with what the members hold.
func (g *group) callsForRebalance(m *member, proposal []kmsg.SyncGroupRequestGroupAssignment) bool {
	if m != g.members[0] || m.scrutiny == nothing || !g.isConsumer(m) {
		return false
	}
	proposed := byMember(proposal)
	if !slices.ContainsFunc(g.members, func(each *member) bool { return !bytes.Equal(each.assignment, proposed[each.id]) }) {
		return false
	}
	before, after := newDeal(), newDeal()
	for i, each := range g.members {
		if !before.add(i, each.assignment) || !after.add(i, proposed[each.id]) {
			return m.scrutiny == anyChange
		}
	}
	if m.scrutiny == anyChange {
		return !before.equals(after)
	}
	return !before.covers(after)
}

// owesAJoin reports whether a member of a stable group was told to give up a partition that nobody has been given.
// A cooperative rebalance deals that out in a second generation, which begins only when this member joins again.
func (g *group) owesAJoin(m *member) bool {
	owned, listed := m.ownedAtJoin(g.strategy)
	if g.kind != "consumer" || !listed {
		return false
	}
	held := newDeal()
	for i, each := range g.members {
		if !held.add(i, each.assignment) {
			return false
		}
	}
	return !held.covers(owned)
}

// ownedAtJoin is the partitions that a consumer still had when it joined, if it listed any. They follow its topics and
// its user data, from version 1 of a subscription on.
func (m *member) ownedAtJoin(strategy string) (owned *deal, listed bool) {
	metadata, _ := m.subscription(strategy)
	reader := kbin.Reader{Src: metadata}
	version, topics := reader.Int16(), reader.ArrayLen()
	if version < 1 || topics > wire.MaxCatalogTopics {
		return nil, false
	}
	for range topics {
		reader.UnsafeString()
	}
	reader.NullableBytes()
	owned = newDeal()
	return owned, owned.addShares(0, &reader) && len(owned.shares) > 0
}

func byMember(assignments []kmsg.SyncGroupRequestGroupAssignment) map[string][]byte {
	given := make(map[string][]byte, len(assignments))
	for _, each := range assignments {
		given[each.MemberID] = each.MemberAssignment
	}
	return given
}

// deal is the assignments of a group, whatever order they list their topics and partitions in.
type deal struct {
	shares   map[string][]share // By topic.
	userData [][]byte           // By member.
	listed   int                // Topics and partitions.
}

// share is a partition in its upper half, and its owner's place in the roster in the lower.
type share uint64

func (s share) partition() uint32 { return uint32(s >> 32) }

func newDeal() *deal { return &deal{shares: make(map[string][]share)} }

// add reads the next member's assignment, and reports whether it could.
func (d *deal) add(owner int, assignment []byte) bool {
	if len(assignment) == 0 {
		d.userData = append(d.userData, nil)
		return true
	}
	reader := kbin.Reader{Src: assignment}
	reader.Int16() // The version.
	if !d.addShares(owner, &reader) {
		return false
	}
	d.userData = append(d.userData, reader.Src)
	return true
}

// addShares reads a list of topics with their partitions, and reports whether it could.
func (d *deal) addShares(owner int, reader *kbin.Reader) bool {
	for topics := reader.ArrayLen(); topics > 0 && reader.Ok(); topics-- {
		topic, count := reader.String(), max(reader.ArrayLen(), 0)
		if d.listed += 1 + int(count); d.listed > maxListed || len(d.shares) > wire.MaxCatalogTopics {
			return false
		}
		for range count {
			d.shares[topic] = append(d.shares[topic], share(reader.Uint32())<<32|share(owner))
		}
	}
	return reader.Ok()
}

func (d *deal) topics() []string { return slices.Sorted(maps.Keys(d.shares)) }

func (d *deal) sort() {
	for _, topic := range d.topics() {
		slices.Sort(d.shares[topic])
	}
}

func (d *deal) equals(other *deal) bool {
	d.sort()
	other.sort()
	differs := func(topic string) bool { return !slices.Equal(d.shares[topic], other.shares[topic]) }
	sameShares := len(d.shares) == len(other.shares) && !slices.ContainsFunc(d.topics(), differs)
	return sameShares && slices.EqualFunc(d.userData, other.userData, bytes.Equal)
}

// covers reports whether each partition of the other deal has an owner in this one.
func (d *deal) covers(other *deal) bool {
	d.sort()
	for _, topic := range other.topics() {
		held := d.shares[topic]
		for _, wanted := range other.shares[topic] {
			at, _ := slices.BinarySearch(held, share(wanted.partition())<<32)
			if at == len(held) || held[at].partition() != wanted.partition() {
				return false
			}
		}
	}
	return true
}
