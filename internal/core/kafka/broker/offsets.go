package broker

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// The times that stand for a partition's two ends, for its latest time, and for the bounds of its tiers. Any node serves all of a
// partition, wherever that lies, so it is all local.
const (
	latest                = -1
	earliest              = -2
	maxTime               = -3
	earliestLocal         = -4
	latestTiered          = -5
	earliestPendingUpload = -6
)

// lowestTime is the last of those that a version of ListOffsets has.
func lowestTime(version int16) int64 {
	switch {
	case version >= 11:
		return earliestPendingUpload
	case version >= 9:
		return latestTiered
	case version == 8:
		return earliestLocal
	case version == 7:
		return maxTime
	}
	return earliest
}

// listOffsets is linearizable, so to read up to the latest offset is to read every record acknowledged before.
func (c *Conn) listOffsets(x *exchange, request *kmsg.ListOffsetsRequest) {
	response := x.response.(*kmsg.ListOffsetsResponse)
	names := mapped(request.Topics, func(topic kmsg.ListOffsetsRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		searched := make(map[partition]bool)
		for i, topic := range request.Topics {
			view, parts := &catalog.Topics[i], make([]kmsg.ListOffsetsResponseTopicPartition, len(topic.Partitions))
			response.Topics = append(response.Topics, kmsg.ListOffsetsResponseTopic{Topic: topic.Topic, Partitions: parts})
			for j, asked := range topic.Partitions {
				part, at := &parts[j], partition{topic.Topic, int(asked.Partition)}
				part.Default()
				part.Partition = asked.Partition
				time := asked.Timestamp
				if time == earliestLocal {
					asked.Timestamp = earliest
				}
				switch {
				case !isIsolationLevel(request.IsolationLevel):
					part.ErrorCode = protocol.InvalidRequest
				case !view.Has(at.number):
					part.ErrorCode = absent(view)
				case time < lowestTime(request.Version):
					part.ErrorCode = protocol.UnsupportedVersion
				case time == latestTiered, time == earliestPendingUpload: // There is no such offset.
				case asked.Timestamp == latest:
					part.Offset, part.LeaderEpoch = int64(view.Ends[at.number]), int32(catalog.Term.Epoch())
				case asked.Timestamp == earliest && !catalog.Trimmed:
					part.Offset = int64(view.Start(at.number))
				case searched[at]: // Or a small request could have one batch read and expanded without end.
					part.ErrorCode = protocol.InvalidRequest
				case asked.Timestamp == maxTime:
					searched[at] = true
					searchMaxTime(c, x, view, at, part)
				default:
					searched[at] = true
					c.search(x, view, at, asked.Timestamp, part)
				}
			}
		}
	})
}

// needsEnds reports whether a request's answer depends on where partitions end now. No other waits for a large transaction.
func needsEnds(x *exchange) bool {
	switch request := x.Body.(type) {
	case *kmsg.ListOffsetsRequest, *kmsg.OffsetForLeaderEpochRequest:
		return true
	case *kmsg.DeleteRecordsRequest: // One that names its offsets may be what frees the room for the pieces.
		return slices.ContainsFunc(request.Topics, func(topic kmsg.DeleteRecordsRequestTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(asked kmsg.DeleteRecordsRequestTopicPartition) bool { return asked.Offset == latest })
		})
	}
	return false
}

// asksEnds reports whether a request is for the latest offsets of so few partitions that hundreds of it may be open.
func asksEnds(x *exchange) bool {
	request, ok := x.Body.(*kmsg.ListOffsetsRequest)
	if !ok || Laborious(x.Request) {
		return false
	}
	size := len(request.Topics)
	for _, topic := range request.Topics {
		size += len(topic.Partitions) + len(topic.Topic)/wire.MaxNameBytes
	}
	return size <= 2*manyPartitions
}
