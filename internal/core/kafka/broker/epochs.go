package broker

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// After a change of leader epoch a consumer checks that what it has read is still in the log (KIP-320). Only committed entries are
// ever served, so only a rescue can have taken any away.

// rescueAfter is the first rescue since an epoch, or nil. Clients that know no epoch say -1 or 0.
func rescueAfter(catalog *wire.Catalog, epoch int32) *wire.Rescue {
	at := slices.IndexFunc(catalog.Rescues, func(rescue wire.Rescue) bool { return int32(rescue.Term.Epoch()) > epoch })
	if at < 0 || epoch <= 0 {
		return nil
	}
	return &catalog.Rescues[at]
}

// isFenced has a consumer that has not heard of a rescue get new metadata, and so make its check.
func isFenced(catalog *wire.Catalog, epoch int32) bool { return rescueAfter(catalog, epoch) != nil }

// epochEnds gives each partition's end as of the first rescue since the epoch, or else as of now.
func (c *Conn) epochEnds(x *exchange, request *kmsg.OffsetForLeaderEpochRequest) {
	response := x.response.(*kmsg.OffsetForLeaderEpochResponse)
	names := mapped(request.Topics, func(topic kmsg.OffsetForLeaderEpochRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		searched := make(map[partition]bool)
		for i, topic := range request.Topics {
			view, parts := &catalog.Topics[i], make([]kmsg.OffsetForLeaderEpochResponseTopicPartition, len(topic.Partitions))
			response.Topics = append(response.Topics, kmsg.OffsetForLeaderEpochResponseTopic{Topic: topic.Topic, Partitions: parts})
			for j, asked := range topic.Partitions {
				part, at := &parts[j], partition{topic.Topic, int(asked.Partition)}
				part.Default()
				if part.Partition = asked.Partition; !view.Has(at.number) {
					part.ErrorCode = absent(view)
					continue
				}
				part.LeaderEpoch, part.EndOffset = min(asked.LeaderEpoch, int32(catalog.Term.Epoch())), int64(view.Ends[at.number])
				switch rescue := rescueAfter(catalog, asked.LeaderEpoch); {
				case rescue == nil:
				case at.isWholeLog():
					part.EndOffset = int64(rescue.Index)
				case searched[at]: // Or a small request could have one batch read without end.
					part.ErrorCode = protocol.InvalidRequest
				default:
					searched[at] = true
					findEndAt(c, x, at, *rescue, rescue.Index, part)
				}
			}
		}
	})
}

// findEndAt lowers an answer to the offset of the partition's first batch from an index on, if there is one. That is given as it
// would have been without the rescue's leap, or no consumer would learn that it has read lost records.
func findEndAt(c *Conn, x *exchange, at partition, cut wire.Rescue, from wire.Index, answer *kmsg.OffsetForLeaderEpochResponseTopicPartition) {
	request := &wire.ReadRequest{Streams: at.streams(), Origin: wire.FromIndex, From: uint64(from), Credit: 1, SkipRemoved: true}
	c.ask(x, request, &request.ID, func(reply wire.Message) {
		c.tell(&wire.Cancel{ID: request.ID})
		found := false
		note := func(delivery wire.Delivery) {
			offset, _ := at.span(delivery)
			if cut.Floor > 0 {
				offset = wire.Offset(cut.Index)/wire.LeapUnit*wire.LeapUnit + offset%wire.LeapUnit
			}
			found, answer.EndOffset = true, min(answer.EndOffset, int64(offset))
		}
		if refusal, isRefused := reply.(*wire.Result); isRefused && refusal.Code == wire.Gone {
			return // It is too long ago to tell, and the consumer must not be kept asking.
		}
		switch entries, isEntries := reply.(*wire.Entries); {
		case !isEntries || entries.Deliveries(note) != nil:
			answer.ErrorCode = protocol.NotLeaderOrFollower
		case !found && !entries.Done():
			findEndAt(c, x, at, cut, entries.Next, answer)
		}
	})
}
