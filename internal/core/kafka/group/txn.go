package group

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// stageOffsets puts a group's offsets in a transaction. They go to the log in one order with the rosters, so a member's offsets
// either precede the roster that takes its partitions away, which then aborts them, or are refused here.
func (c *Coordinator) stageOffsets(call Call, request *kmsg.TxnOffsetCommitRequest) {
	response := request.ResponseKind().(*kmsg.TxnOffsetCommitResponse)
	batch := committingOffsets{txn: &wire.GroupTxn{TxnOwner: call.User, TxnRef: wire.TxnRef{
		Name: request.TransactionalID, Producer: protocol.TxnProducer(request.ProducerID, request.ProducerEpoch), OwnEpoch: request.Version >= 5,
		Number: call.TxnNumber,
	}}}
	for _, topic := range request.Topics {
		parts := make([]kmsg.TxnOffsetCommitResponseTopicPartition, len(topic.Partitions))
		response.Topics = append(response.Topics, kmsg.TxnOffsetCommitResponseTopic{Topic: topic.Topic, Partitions: parts})
		for i, part := range topic.Partitions {
			parts[i].Partition = part.Partition
			batch.add(&parts[i].ErrorCode, wire.CommittedOffset{
				Topic: topic.Topic, Partition: uint32(part.Partition), Offset: part.Offset,
				Epoch: int64(part.LeaderEpoch), Note: protocol.Text(part.Metadata),
			})
		}
	}
	var g *group
	var code protocol.Code
	if c.speaksForMember(request) {
		g, code = c.hearCommitter(request.Group, request.MemberID, request.InstanceID, request.Generation, protocol.IllegalGeneration)
		batch.txn.Member = wire.HashOfMember(request.MemberID)
	} else if g, code = c.findOrCreate(request.Group); g != nil && len(batch.committedOffsets) > 0 {
		// Older clients do not say who they are, even as members.
		holders := g.logged.holders
		batch.txn.Member = holders.Of(batch.committedOffsets[0].Topic, batch.committedOffsets[0].Partition)
		isAnothers := func(offset wire.CommittedOffset) bool {
			return holders.Of(offset.Topic, offset.Partition) != batch.txn.Member
		}
		if slices.ContainsFunc(batch.committedOffsets, isAnothers) {
			batch.txn.Holders = holders
		}
	}
	if code == protocol.None {
		g.hasCommittedOffsets = true
	}
	batch.save(g, code, func() { call.Answer(response) })
}

// speaksForMember goes by more than the ID, which librdkafka clears when it is evicted. A consumer that assigns its own partitions
// may have an instance too, so that counts only in a group with members.
func (c *Coordinator) speaksForMember(request *kmsg.TxnOffsetCommitRequest) bool {
	g := c.groups[request.Group]
	return request.MemberID != "" || request.Generation >= 0 || protocol.Text(request.InstanceID) != "" && g != nil && g.phase != empty
}

// holders reads the members' assignments. It is nil unless they are consumers', and no more than a group can have offsets for.
func (r *roster) holders() (holders wire.Holders) {
	held, members := newDeal(), make([]wire.MemberHash, len(r.members))
	for i, m := range r.members {
		if members[i] = wire.HashOfMember(m.id); r.kind != "consumer" || !held.add(i, m.holding()) {
			return nil
		}
	}
	held.sort()
	partitions := 0
	for _, topic := range held.topics() {
		if partitions += len(held.shares[topic]); partitions > wire.MaxGroupOffsets {
			return nil
		}
		one := wire.TopicHolders{Topic: topic}
		for _, share := range held.shares[topic] {
			one.Partitions = append(one.Partitions, wire.Holder{Partition: share.partition(), Member: members[uint32(share)]})
		}
		holders = append(holders, one)
	}
	return holders
}
