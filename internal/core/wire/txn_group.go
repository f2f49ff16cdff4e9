package wire

import (
	"cmp"
	"slices"
)

// tagChangeGroupWithTxn is followed by a ChangeGroup's usual fields, and then by its GroupTxn.
// Offsets that were staged under the V1 tag override whatever came before their commit.
const tagChangeGroupWithTxnV1, tagChangeGroupWithTxn = 175, 178

// GroupTxn is what a change to a group has to do with transactions.
type GroupTxn struct {
	// TxnRef, if it has a name, makes the change's offsets wait in that transaction, which is TxnOwner's.
	TxnRef
	TxnOwner string
	Member   MemberHash // The consumer that reached those offsets.

	// Holders goes with a roster. It aborts each transaction that has an offset for a partition which another member now holds.
	// The new holder restores its state from the log, where an open transaction cannot be seen, so that must never commit later.
	// With offsets of several members' partitions, it takes the place of Member.
	Holders Holders
	// FormerWorkers goes with the roster of a Kafka Streams application, and is the transactional IDs of threads that earlier rosters
	// had, in order. It aborts their transactions, even those that have no offsets.
	FormerWorkers []string

	v1 bool
}

// IsV1 reports whether the change was read from the log under the older tag.
func (t *GroupTxn) IsV1() bool { return t.v1 }

// MemberHash stands for the ID of a group's member. 0 is nobody.
type MemberHash uint64

// HashOfMember is never 0.
func HashOfMember(id string) MemberHash { return MemberHash(streamDigest(id).sum()) }

// Holders is who has each of a group's partitions. Topics and partitions are in order.
type Holders []TopicHolders

// TopicHolders is one topic's part of Holders.
type TopicHolders struct {
	Topic      string
	Partitions []Holder
}

// Holder is a partition and its consumer.
type Holder struct {
	Partition uint32
	Member    MemberHash
}

// Of is 0 if nobody holds the partition.
func (h Holders) Of(topic string, partition uint32) MemberHash {
	at, found := slices.BinarySearchFunc(h, topic, func(t TopicHolders, topic string) int { return cmp.Compare(t.Topic, topic) })
	if !found {
		return 0
	}
	held := h[at].Partitions
	if at, found = slices.BinarySearchFunc(held, partition, func(p Holder, n uint32) int { return cmp.Compare(p.Partition, n) }); !found {
		return 0
	}
	return held[at].Member
}

// Size is no less than it takes in a frame. It is 0 for nil.
func (t *GroupTxn) Size() int {
	const holderBytes = 16
	if t == nil {
		return 0
	}
	size := txnFraming + len(t.Name) + len(t.TxnOwner) + textBytes(t.FormerWorkers)
	for _, topic := range t.Holders {
		size += holderBytes*(1+len(topic.Partitions)) + len(topic.Topic)
	}
	return size
}

func (t *GroupTxn) Fields(c *Codec) {
	t.TxnRef.Fields(c)
	c.Text(&t.TxnOwner)
	Uint(c, &t.Member)
	Each(c, (*[]TopicHolders)(&t.Holders), func(c *Codec, topic *TopicHolders) {
		c.Text(&topic.Topic)
		Each(c, &topic.Partitions, func(c *Codec, holder *Holder) {
			Uint(c, &holder.Partition)
			Uint(c, &holder.Member)
		})
	})
	if !t.v1 {
		Each(c, &t.FormerWorkers, (*Codec).Text)
	}
}
