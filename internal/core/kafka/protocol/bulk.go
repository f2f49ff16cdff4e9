package protocol

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

const noTags = 0

func decodeProduce(request *kmsg.ProduceRequest, reader *kbin.Reader) error {
	nullableText, text, count, data := reader.NullableString, reader.String, reader.ArrayLen, reader.NullableBytes
	skipTags := func() {}
	if request.IsFlexible() {
		nullableText, text = reader.CompactNullableString, reader.CompactString
		count, data = reader.CompactArrayLen, reader.CompactNullableBytes
		skipTags = func() { kmsg.SkipTags(reader) }
	}
	parts := 0
	allowed := func() int {
		claimed := max(0, int(count()))
		if parts += claimed; parts > maxItems {
			return 0
		}
		return claimed
	}
	if request.Version >= 3 {
		request.TransactionID = nullableText()
	}
	request.Acks, request.TimeoutMillis = reader.Int16(), reader.Int32()
	request.Topics = make([]kmsg.ProduceRequestTopic, allowed())
	for i := range request.Topics {
		topic := &request.Topics[i]
		topic.Topic = text()
		topic.Partitions = make([]kmsg.ProduceRequestTopicPartition, allowed())
		for j := range topic.Partitions {
			topic.Partitions[j].Partition, topic.Partitions[j].Records = reader.Int32(), data()
			skipTags()
		}
		skipTags()
	}
	skipTags()
	if parts > maxItems {
		return fmt.Errorf("it names more than %d topics and partitions", maxItems)
	}
	return reader.Complete()
}

// CountBatches says how many batches a whole request has, without allocating anything for them. It is 0 unless the request
// is a produce, and means little if Decode would refuse it.
func CountBatches(data []byte) (batches int) {
	if !IsProduce(data) {
		return 0
	}
	reader := kbin.Reader{Src: data[6:]}
	request := kmsg.ProduceRequest{Version: reader.Int16()}
	flexible := request.IsFlexible()
	skipText := func() {
		if flexible {
			reader.CompactNullableBytes()
		} else {
			reader.Span(max(0, int(reader.Int16())))
		}
	}
	count := func() int32 {
		if flexible {
			return reader.CompactArrayLen()
		}
		return reader.ArrayLen()
	}
	skipTags := func() {
		if flexible {
			kmsg.SkipTags(&reader)
		}
	}
	reader.Int32()                           // The correlation ID.
	reader.Span(max(0, int(reader.Int16()))) // The client's name.
	skipTags()
	if request.Version >= 3 {
		skipText() // The transactional ID.
	}
	reader.Span(2 + 4) // The acks and the timeout.
	for range min(count(), maxItems) {
		skipText()
		partitions := max(0, int(count()))
		batches += partitions
		if batches > maxItems {
			return maxItems
		}
		for range partitions {
			reader.Int32()
			if flexible {
				reader.CompactNullableBytes()
			} else {
				reader.NullableBytes()
			}
			skipTags()
		}
		skipTags()
	}
	return batches
}

// Fetched is a fetch response. The embedded one gives only the version.
type Fetched struct {
	kmsg.FetchResponse
	Topics []FetchedTopic
}

// FetchedTopic is one topic's part of a fetch response.
type FetchedTopic struct {
	Name       string
	Partitions []FetchedPartition
}

// FetchedPartition is one partition's part of a fetch response.
type FetchedPartition struct {
	Partition  int32
	Code       Code
	Start, End int64
	ReadFrom   int32 // The broker that the client should fetch from instead, or -1.
	Batches    []wire.Batch
}

// AppendTo encodes the response.
func (f *Fetched) AppendTo(out []byte) []byte {
	text, count, tags := kbin.AppendString, kbin.AppendArrayLen, []byte(nil)
	if f.IsFlexible() {
		text, count, tags = kbin.AppendCompactString, kbin.AppendCompactArrayLen, []byte{noTags}
	}
	out = kbin.AppendInt32(out, 0) // No throttling.
	if f.Version >= 7 {
		out = kbin.AppendInt32(kbin.AppendInt16(out, None), 0) // No fetch session, so each request names all it wants.
	}
	out = count(out, len(f.Topics))
	for _, topic := range f.Topics {
		out = count(text(out, topic.Name), len(topic.Partitions))
		for _, part := range topic.Partitions {
			out = kbin.AppendInt16(kbin.AppendInt32(out, part.Partition), part.Code)
			out = kbin.AppendInt64(kbin.AppendInt64(out, part.End), part.End) // With no transactions, all is stable.
			if f.Version >= 5 {
				out = kbin.AppendInt64(out, part.Start)
			}
			if out = count(out, 0); f.Version >= 11 {
				out = kbin.AppendInt32(out, part.ReadFrom)
			}
			size := 0
			for _, batch := range part.Batches {
				size += len(batch)
			}
			out = count(out, size)
			for _, batch := range part.Batches {
				out = append(out, batch...)
			}
			out = append(out, tags...)
		}
		out = append(out, tags...)
	}
	return append(out, tags...)
}
