package kafkaclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/audit"
	"tideline/internal/wire"
)

// These are the defaults of Java's client, but for the smaller response.
const (
	fetchWaitMillis = 500
	partitionBytes  = 1 << 20
	fetchBytes      = 8 << 20
	// batchPrefixBytes is a batch's offset and its length, which counts what follows.
	batchPrefixBytes = 12
)

// Consumer follows some topics from their offsets, in no group. It fetches again once it has been read empty.
type Consumer struct {
	cluster  *Cluster
	ctx      context.Context
	stop     context.CancelFunc
	topics   []string
	numbers  map[string]int
	next     []wire.Offset
	maxBytes int32

	session   *session
	readFrom  []int32 // For each topic: its leader, or where that has sent the consumer.
	responses chan fetched
	response  kmsg.FetchResponse
	entries   []audit.Entry // They share the memory of the last response.
	taken     int
	drained   *source // The one that sent it.
}

// source is a broker, and the fetch that it is sent again and again.
type source struct {
	*link
	topics  []int
	request kmsg.FetchRequest
	answer  func(body []byte)
}

type fetched struct {
	*source
	body []byte
}

// NewConsumer connects, and begins to fetch. If maxBytes is not 0, it bounds a response.
func (c *Cluster) NewConsumer(ctx context.Context, topics []string, from []wire.Offset, maxBytes int) (*Consumer, error) {
	r := &Consumer{
		cluster: c, topics: topics, numbers: Number(topics), next: append([]wire.Offset(nil), from...),
		maxBytes: fetchBytes, response: kmsg.FetchResponse{Version: 11},
	}
	if maxBytes > 0 {
		r.maxBytes = int32(maxBytes)
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	if err := r.connect(ctx); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Number gives each topic's place in the list.
func Number(topics []string) map[string]int {
	numbers := make(map[string]int, len(topics))
	for i, topic := range topics {
		numbers[topic] = i
	}
	return numbers
}

// Close ends the read.
func (r *Consumer) Close() { r.stop() }

// Buffered reports whether another entry has already arrived.
func (r *Consumer) Buffered() bool { return r.taken < len(r.entries) }

// Position is 0, since Kafka has no indexes.
func (*Consumer) Position() wire.Index { return 0 }

// Next waits for an entry, which is valid until the next call.
func (r *Consumer) Next(ctx context.Context, entry *audit.Entry) error {
	for !r.Buffered() {
		if !r.session.live() {
			if err := r.connect(ctx); err != nil {
				return err
			}
		} else if r.drained != nil {
			r.fetch(r.drained)
		}
		r.drained = nil
		select {
		case response := <-r.responses:
			if err := r.receive(response); err != nil {
				return err
			}
		case <-r.session.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	*entry = r.entries[r.taken]
	r.taken++
	return nil
}

// connect goes back to the leaders.
func (r *Consumer) connect(ctx context.Context) error {
	s, err := r.cluster.begin(ctx, r.ctx, r.topics, r.session)
	if err == nil {
		r.session, r.readFrom = s, s.leaders
		r.spread()
	}
	return err
}

// spread starts a fetch at each broker that is to serve some topics.
func (r *Consumer) spread() {
	sources, responses := make(map[int32]*source), make(chan fetched, len(r.session.brokers))
	r.responses = responses
	for topic, broker := range r.readFrom {
		from := sources[broker]
		if from == nil {
			link, err := r.session.link(broker)
			if err != nil {
				return
			}
			from = &source{link: link, request: kmsg.FetchRequest{
				Version: 11, ReplicaID: -1, MaxWaitMillis: fetchWaitMillis, MinBytes: 1, MaxBytes: r.maxBytes, SessionEpoch: -1,
			}}
			from.answer = func(body []byte) { responses <- fetched{from, body} }
			sources[broker] = from
		}
		from.topics = append(from.topics, topic)
	}
	for _, from := range sources {
		from.request.Topics = make([]kmsg.FetchRequestTopic, len(from.topics))
		r.fetch(from)
	}
}

// fetch names another topic first each time, since a full response leaves out the last ones.
func (r *Consumer) fetch(from *source) {
	from.topics = append(from.topics[1:], from.topics[0])
	for i, topic := range from.topics {
		asked := &from.request.Topics[i]
		asked.Topic, asked.Partitions = r.topics[topic], append(asked.Partitions[:0], kmsg.FetchRequestTopicPartition{
			CurrentLeaderEpoch: -1, FetchOffset: int64(r.next[topic]), LogStartOffset: -1, PartitionMaxBytes: partitionBytes,
		})
	}
	from.send(&from.request, from.answer)
	from.duty.Attempt()
}

// receive returns an error only for an answer that no retry could make right.
func (r *Consumer) receive(response fetched) error {
	if err := r.response.UnsafeReadFrom(response.body); err != nil {
		return err
	}
	r.entries, r.taken, r.drained = r.entries[:0], 0, response.source
	failure, redirected := kerr.ErrorForCode(r.response.ErrorCode), false
	for _, answer := range r.response.Topics {
		topic, asked := r.numbers[answer.Topic]
		if !asked || len(answer.Partitions) != 1 {
			return errUnasked
		}
		switch part := &answer.Partitions[0]; {
		case part.ErrorCode == kerr.OffsetOutOfRange.Code:
			return fmt.Errorf("offset %d of %s: %w", r.next[topic], r.topics[topic], kerr.OffsetOutOfRange)
		case part.ErrorCode != 0:
			failure = kerr.ErrorForCode(part.ErrorCode)
		case part.PreferredReadReplica >= 0:
			r.readFrom[topic], redirected = part.PreferredReadReplica, true
		default:
			if err := r.unpack(topic, part.RecordBatches); err != nil {
				return err
			}
		}
	}
	if failure != nil {
		r.session.fail(failure)
	} else if redirected {
		r.session, r.drained = r.session.renew(r.ctx), nil
		r.spread()
	}
	return nil
}

// unpack ignores the records before the consumer's offset, and a last batch that the broker has cut short.
func (r *Consumer) unpack(topic int, data []byte) error {
	for len(data) >= batchPrefixBytes {
		length := batchPrefixBytes + int(binary.BigEndian.Uint32(data[batchPrefixBytes-lengthBytes:]))
		if length > len(data) {
			break
		}
		batch := wire.Batch(data[:length])
		if data = data[length:]; !batch.Intact() {
			return errors.New("a fetch brought a damaged batch")
		}
		offset := batch.Offset()
		err := batch.Records(func(record wire.Record) {
			if offset >= r.next[topic] {
				r.entries = append(r.entries, audit.Entry{Stream: r.topics[topic], Offset: offset, Record: record})
				r.next[topic] = offset + 1
			}
			offset++
		})
		if err != nil {
			return err
		}
	}
	return nil
}
