package group

import (
	"unicode/utf16"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// maxNoteLength is Kafka's default for offset.metadata.max.bytes, which in spite of its name counts UTF-16 code units.
const maxNoteLength = 4096

func noteLength(note string) (units int) {
	for _, character := range note {
		units += utf16.RuneLen(character)
	}
	return units
}

func (c *Coordinator) commit(call Call, request *kmsg.OffsetCommitRequest) {
	response := request.ResponseKind().(*kmsg.OffsetCommitResponse)
	var batch committingOffsets
	for _, topic := range request.Topics {
		parts := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		response.Topics = append(response.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: parts})
		for i, part := range topic.Partitions {
			parts[i].Partition = part.Partition
			batch.add(&parts[i].ErrorCode, wire.CommittedOffset{
				Topic: topic.Topic, Partition: uint32(part.Partition), Offset: part.Offset,
				Epoch: int64(part.LeaderEpoch), Note: protocol.Text(part.Metadata),
			})
		}
	}
	if isByOutsider(request) {
		batch.origin = call.Origin
	}
	g, code := c.committer(request)
	if code == protocol.None {
		g.hasCommittedOffsets = true
	}
	batch.save(g, code, func() { call.Answer(response) })
}

func isByOutsider(request *kmsg.OffsetCommitRequest) bool {
	return request.Generation < 0 && request.MemberID == ""
}

// committer lets a group's members commit, and anyone while it has none. While members gather, the old generation
// still may, since that is when it hands its work over.
func (c *Coordinator) committer(request *kmsg.OffsetCommitRequest) (*group, protocol.Code) {
	if isByOutsider(request) {
		g, code := c.findOrCreate(request.Group)
		if g != nil && g.phase != empty {
			code = protocol.UnknownMemberID
		}
		return g, code
	}
	g, code := c.hearCommitter(request.Group, request.MemberID, request.InstanceID, request.Generation, protocol.StaleMemberEpoch)
	if code == protocol.None && g.phase == assigning {
		code = protocol.RebalanceInProgress
	}
	return g, code
}

func (c *Coordinator) deleteCommittedOffsets(call Call, request *kmsg.OffsetDeleteRequest) {
	response := request.ResponseKind().(*kmsg.OffsetDeleteResponse)
	g, code := c.find(request.Group, protocol.GroupIDNotFound)
	if response.ErrorCode = code; g == nil {
		call.Answer(response)
		return
	}
	batch := committingOffsets{origin: call.Origin}
	subscribed := g.subscribed(request.Topics)
	for _, topic := range request.Topics {
		parts := make([]kmsg.OffsetDeleteResponseTopicPartition, len(topic.Partitions))
		response.Topics = append(response.Topics, kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic, Partitions: parts})
		inUse := subscribed(topic.Topic)
		for i, part := range topic.Partitions {
			if parts[i].Partition = part.Partition; inUse {
				parts[i].ErrorCode = protocol.GroupSubscribedToTopic
			} else {
				batch.add(&parts[i].ErrorCode, wire.CommittedOffset{Topic: topic.Topic, Partition: uint32(part.Partition), Offset: wire.NoOffset})
			}
		}
	}
	batch.save(g, code, func() { call.Answer(response) })
}

// subscribed tells which of the topics some member subscribes to. It assumes the worst of a subscription that it
// cannot read.
func (g *group) subscribed(topics []kmsg.OffsetDeleteRequestTopic) func(topic string) bool {
	inUse := make(map[string]bool, len(topics))
	for _, topic := range topics {
		inUse[topic.Topic] = false
	}
	for _, m := range g.members {
		names, known := m.topics(g.strategy)
		if !known {
			return func(string) bool { return true }
		}
		for _, name := range names {
			if _, asked := inUse[name]; asked {
				inUse[name] = true
			}
		}
	}
	return func(topic string) bool { return inUse[topic] }
}

// committingOffsets is the offsets that one request commits, and where the response wants each one's outcome.
type committingOffsets struct {
	committedOffsets []wire.CommittedOffset
	outcomes         []*protocol.Code
	txn              *wire.GroupTxn  // If they are to wait for its commit.
	origin           wire.CallOrigin // Unless they are a member's, whom its generation keeps from being late.
}

func (b *committingOffsets) add(outcome *protocol.Code, committedOffset wire.CommittedOffset) {
	switch {
	case noteLength(committedOffset.Note) > maxNoteLength:
		*outcome = protocol.OffsetMetadataTooLarge
	case committedOffset.Partition >= wire.MaxPartitions || !wire.IsTopicName(committedOffset.Topic) && committedOffset.Topic != wire.WholeLogTopic:
		*outcome = protocol.UnknownTopicOrPartition
	default:
		b.committedOffsets, b.outcomes = append(b.committedOffsets, committedOffset), append(b.outcomes, outcome)
	}
}

// save writes the offsets to the log, unless there is a refusal for them all.
func (b *committingOffsets) save(g *group, refusal protocol.Code, then func()) {
	finish := func(code protocol.Code) {
		for _, outcome := range b.outcomes {
			*outcome = code
		}
		then()
	}
	if refusal != protocol.None || len(b.committedOffsets) == 0 {
		finish(refusal)
		return
	}
	g.saveFor(b.origin, wire.ChangeGroup{Name: g.name, Owner: g.creator, Group: wire.Group{CommittedOffsets: b.committedOffsets}, Txn: b.txn}, finish)
}
