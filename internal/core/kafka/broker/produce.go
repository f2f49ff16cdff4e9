package broker

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
)

// repeatMessage goes with the success of a retry, for which Kafka has no code. Only an error message can say it.
const repeatMessage = "repeat: an earlier try saved this batch"

// produce makes each partition's batch an append of its own, since Kafka lets them fail apart. Whatever acks says,
// a success means that a majority has the batch on disk.
func (c *Conn) produce(x *exchange, request *kmsg.ProduceRequest) {
	answers := make([]kmsg.ProduceResponseTopic, len(request.Topics))
	answer := func(part *kmsg.ProduceResponseTopicPartition, code protocol.Code, detail string) {
		part.ErrorCode, part.ErrorMessage = code, protocol.Nullable(detail)
		if request.Acks == 0 && code != protocol.None {
			c.hangUp(fmt.Errorf("a batch sent with acks=0 failed with code %d", code)) // There is no other way to tell.
		}
	}
	evicted := false
	if request.Acks != 0 { // A producer that reads no responses would lose what was refused.
		evicted = !c.admit()
	}
	requestBytes := x.Bytes + batchBytes(request)
	for i, topic := range request.Topics {
		parts := make([]kmsg.ProduceResponseTopicPartition, len(topic.Partitions))
		answers[i].Topic, answers[i].Partitions = topic.Topic, parts
		for j, sent := range topic.Partitions {
			part, batch := &parts[j], wire.Batch(sent.Records)
			topic.Partitions[j].Records = nil // The exchange may wait long, and is not charged for the batch.
			part.Default()
			// A log start of -1 would make Java retry for ever after UnknownProducerID, without raising its epoch.
			part.Partition, part.BaseOffset, part.LogStartOffset = sent.Partition, -1, 0
			if code, detail := checkProduce(request, topic.Topic, sent.Partition); code != protocol.None {
				answer(part, code, detail)
				continue
			}
			if x.Oversized {
				answer(part, protocol.MessageTooLarge, fmt.Sprintf("this batch has over %d bytes", protocol.MaxWholeBytes))
				continue
			}
			if evicted {
				answer(part, protocol.NotLeaderOrFollower, "this node is slow: use another")
				continue
			}
			batch = detach(batch, requestBytes)
			conclude := func(code protocol.Code, result *wire.Result) {
				if code == protocol.None {
					part.BaseOffset = int64(result.Offset)
				}
				if result.Code == wire.OK && result.Sequence != 0 && request.TransactionID == nil {
					part.LogAppendTime = int64(result.Sequence)
				}
				detail := result.Detail
				if result.Repeat {
					detail = repeatMessage
				}
				answer(part, code, detail)
			}
			stream := wire.PartitionStream(topic.Topic, int(sent.Partition))
			if request.TransactionID == nil {
				c.save(x, stream, batch, conclude)
				continue
			}
			told := c.client.OffsetAnswer(x.Client, request, topic.Topic)
			promises := told == quirks.PromisedOffset
			c.txnDesk.stage(x, request, wire.StreamBatch{Stream: stream, Batch: batch}, promises, func(code protocol.Code, result *wire.Result) {
				if conclude(code, result); code == protocol.None {
					part.BaseOffset = told.Of(part.BaseOffset)
				}
			})
		}
	}
	if request.Acks == 0 {
		x.response = nil
	} else if response := x.response.(*kmsg.ProduceResponse); x.inPieces {
		response.Topics = append(response.Topics, answers...)
	} else {
		response.Topics = answers
	}
}

// produceMore takes in the next piece of a long produce. Each batch is timed from its own arrival.
func (c *Conn) produceMore(x *exchange, piece protocol.Request) {
	x.Request, x.inPieces, x.arrivedAt, x.deadline = piece, true, c.now, c.now+patience
	c.grow(x, piece.Bytes)
	c.produce(x, piece.Body.(*kmsg.ProduceRequest))
}

// joinTopics gives a long produce's response one entry for each topic, as its request had. It moves the partitions' answers,
// so they must all be complete.
func joinTopics(response *kmsg.ProduceResponse) {
	joined := response.Topics[:0]
	for _, topic := range response.Topics {
		if last := len(joined) - 1; last >= 0 && joined[last].Topic == topic.Topic {
			joined[last].Partitions = append(joined[last].Partitions, topic.Partitions...)
		} else {
			joined = append(joined, topic)
		}
	}
	response.Topics = joined
}

func batchBytes(request *kmsg.ProduceRequest) (bytes int) {
	for _, topic := range request.Topics {
		for _, part := range topic.Partitions {
			bytes += len(part.Records)
		}
	}
	return bytes
}

// detach copies a batch that is the lesser part of its request. A batch is charged only for its own bytes, but would keep
// the whole request in memory while it waits, long after the rest had been answered.
func detach(batch wire.Batch, requestBytes int) wire.Batch {
	const negligibleBytes = 4 << 10
	if requestBytes > 2*len(batch)+negligibleBytes {
		return slices.Clone(batch)
	}
	return batch
}

func checkProduce(request *kmsg.ProduceRequest, topic string, partition int32) (protocol.Code, string) {
	switch {
	case request.Version < 3:
		return protocol.UnsupportedVersion, ""
	case request.Acks < -1 || request.Acks > 1:
		return protocol.InvalidRequiredAcks, ""
	case !wire.IsTopicName(topic):
		return protocol.InvalidTopic, "that is not the name of a topic that can be written to"
	case partition < 0 || partition >= wire.MaxPartitions:
		return protocol.UnknownTopicOrPartition, ""
	}
	return protocol.None, ""
}
