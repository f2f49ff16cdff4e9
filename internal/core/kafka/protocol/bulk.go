package protocol

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

const noTags = 0

// fields reads what a request's version encodes in one of two ways.
type fields struct {
	*kbin.Reader
	flexible bool
}

// length reads the length of a list or of some bytes, which need not have arrived. Null is 0.
func (f fields) length() int {
	if f.flexible {
		return max(0, int(f.Uvarint())-1)
	}
	return max(0, int(f.Int32()))
}

func (f fields) text() string {
	if f.flexible {
		return f.CompactString()
	}
	return f.String()
}

func (f fields) skipText() {
	if f.flexible {
		f.CompactNullableBytes()
	} else {
		f.Span(max(0, int(f.Int16())))
	}
}

func (f fields) data() []byte {
	if f.flexible {
		return f.CompactNullableBytes()
	}
	return f.NullableBytes()
}

// count is length for a list that has arrived, and fails if too few bytes are left for it.
func (f fields) count() int {
	if f.flexible {
		return max(0, int(f.CompactArrayLen()))
	}
	return max(0, int(f.ArrayLen()))
}

func (f fields) skipTags() {
	if !f.flexible {
		return
	}
	for tags := f.Uvarint(); tags > 0 && f.Ok(); tags-- {
		f.Uvarint() // Its number.
		f.Span(int(f.Uvarint()))
	}
}

// produceSettings reads what comes before the topics.
func (f fields) produceSettings(request *kmsg.ProduceRequest) {
	if f.flexible {
		request.TransactionID = f.CompactNullableString()
	} else if request.Version >= 3 {
		request.TransactionID = f.NullableString()
	}
	request.Acks, request.TimeoutMillis = f.Int16(), f.Int32()
}

func decodeProduce(request *kmsg.ProduceRequest, reader *kbin.Reader) error {
	f, parts := fields{reader, request.IsFlexible()}, 0
	allowed := func() int {
		claimed := f.count()
		if parts += claimed; parts > maxItems {
			return 0
		}
		return claimed
	}
	f.produceSettings(request)
	request.Topics = make([]kmsg.ProduceRequestTopic, allowed())
	for i := range request.Topics {
		topic := &request.Topics[i]
		topic.Topic = f.text()
		topic.Partitions = make([]kmsg.ProduceRequestTopicPartition, allowed())
		for j := range topic.Partitions {
			topic.Partitions[j].Partition, topic.Partitions[j].Records = f.Int32(), f.data()
			f.skipTags()
		}
		f.skipTags()
	}
	f.skipTags()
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
	f := fields{&reader, request.IsFlexible()}
	f.Int32()                      // The correlation ID.
	f.Span(max(0, int(f.Int16()))) // The client's name.
	f.skipTags()
	if request.Version >= 3 {
		f.skipText() // The transactional ID.
	}
	f.Span(2 + 4) // The acks and the timeout.
	for range min(f.count(), maxItems) {
		f.skipText()
		partitions := f.count()
		batches += partitions
		if batches > maxItems {
			return maxItems
		}
		for range partitions {
			f.Int32()
			f.data()
			f.skipTags()
		}
		f.skipTags()
	}
	return batches
}

// Fetched is a fetch response. The embedded one gives only the version and the error code.
type Fetched struct {
	kmsg.FetchResponse
	Topics []FetchedTopic
}

// FetchedTopic is one topic's part of a fetch response.
type FetchedTopic struct {
	Name       string
	ID         [16]byte // It takes the place of the name from FirstFetchByID on.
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
func (f *Fetched) AppendTo(out []byte) []byte { return f.appendAround(out, nil) }

// Insert is a batch that was left out of an encoding, and belongs before one of its bytes.
type Insert struct {
	At    int
	Batch wire.Batch
}

// leastInsertBytes is the size of a batch that costs about as much to copy as to write by itself.
const leastInsertBytes = 32 << 10

func (f *Fetched) appendAround(out []byte, inserts *[]Insert) []byte {
	isLeftOut := func(batch wire.Batch) bool { return inserts != nil && len(batch) >= leastInsertBytes }
	text, count, tags := kbin.AppendString, kbin.AppendArrayLen, []byte(nil)
	if f.IsFlexible() {
		text, count, tags = kbin.AppendCompactString, kbin.AppendCompactArrayLen, []byte{noTags}
	}
	out = kbin.AppendInt32(out, 0) // No throttling.
	if f.Version >= 7 {
		out = kbin.AppendInt32(kbin.AppendInt16(out, f.ErrorCode), 0) // No fetch session, so each request names all it wants.
	}
	out = count(out, len(f.Topics))
	for _, topic := range f.Topics {
		if f.Version >= FirstFetchByID {
			out = append(out, topic.ID[:]...)
		} else {
			out = text(out, topic.Name)
		}
		out = count(out, len(topic.Partitions))
		for _, part := range topic.Partitions {
			out = kbin.AppendInt16(kbin.AppendInt32(out, part.Partition), part.Code)
			out = kbin.AppendInt64(kbin.AppendInt64(out, part.End), part.End) // Only committed records have offsets, so all is stable.
			if f.Version >= 5 {
				out = kbin.AppendInt64(out, part.Start)
			}
			if out = count(out, 0); f.Version >= 11 {
				out = kbin.AppendInt32(out, part.ReadFrom)
			}
			size, copied := 0, 0
			for _, batch := range part.Batches {
				if size += len(batch); !isLeftOut(batch) {
					copied += len(batch)
				}
			}
			out = slices.Grow(count(out, size), copied+3*len(tags))
			for _, batch := range part.Batches {
				if isLeftOut(batch) {
					*inserts = append(*inserts, Insert{len(out), batch})
				} else {
					out = append(out, batch...)
				}
			}
			out = append(out, tags...)
		}
		out = append(out, tags...)
	}
	return append(out, tags...)
}
