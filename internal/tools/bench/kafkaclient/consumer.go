package kafkaclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

const (
	fetchWaitMillis = 500
	fetchBytes      = 8 << 20
	// batchPrefixBytes is a batch's offset and its length, which counts what follows.
	batchPrefixBytes = 12
)

// Consumer follows some topics from their offsets, in no group. As Kafka's clients do, it fetches again as it
// hands the last response's entries to its visitor.
type Consumer struct {
	cluster    *Cluster
	ctx        context.Context
	stop       context.CancelFunc
	topics     []string
	numbers    map[string]int
	next       []wire.Offset
	maxBytes   int32
	waitMillis int32
	// streams, unless it is nil, has the next offset of each stream that is wanted from the topic of the whole log.
	streams map[string]*place

	session   *session
	readFrom  []int32 // For each topic: its leader, or where that has sent the consumer.
	sources   int
	responses chan fetched
	response  kmsg.FetchResponse
	entries   []audit.Entry // They share the memory of the last response.
	taken     int
	drained   *source // The one that sent it.
	moved     bool    // It changed readFrom.
	err       error   // An answer that no retry could make right.

	// While there is a visitor the caller is asleep, and all of the above belongs to whoever holds the mutex.
	mutex   sync.Mutex
	visitor Visitor
}

// Visitor may not block, or keep the entry. Arrived is false for one that came together with the last.
type Visitor = func(entry *audit.Entry, arrived bool) (more bool)

type place struct {
	stream string
	next   wire.Offset
}

// source is a broker, and the fetch that it is sent again and again.
type source struct {
	*link
	topics  []int
	request kmsg.FetchRequest
	answer  func(body []byte)
	kept    []byte // A copy of the last response, if that had to wait for the caller.
}

// fetched is a response. A zero one only wakes the caller.
type fetched struct {
	*source
	body []byte
}

// NewConsumer returns once a fetch has been served. If maxBytes is not 0, it bounds a response.
func (c *Cluster) NewConsumer(ctx context.Context, topics []string, from []wire.Offset, maxBytes int) (*Consumer, error) {
	return c.consume(ctx, topics, from, maxBytes, nil)
}

func (c *Cluster) consume(
	ctx context.Context, topics []string, from []wire.Offset, maxBytes int, streams map[string]*place,
) (*Consumer, error) {
	r := &Consumer{
		cluster: c, topics: topics, numbers: Number(topics), next: append([]wire.Offset(nil), from...),
		maxBytes: fetchBytes, streams: streams, response: kmsg.FetchResponse{Version: 11},
	}
	if maxBytes > 0 {
		r.maxBytes = int32(maxBytes)
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	err := r.await(ctx, nil)
	for err == nil && r.moved {
		err = r.await(ctx, nil)
	}
	if r.waitMillis = fetchWaitMillis; err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// NewLogConsumer follows some streams through Tideline's topic of the whole log, from an index at which they had these
// offsets. It counts their offsets from there.
func (c *Cluster) NewLogConsumer(
	ctx context.Context, from wire.Index, streams []string, offsets []wire.Offset, maxBytes int,
) (*Consumer, error) {
	places := make(map[string]*place, len(streams))
	for i, stream := range streams {
		places[stream] = &place{stream, offsets[i]}
	}
	return c.consume(ctx, []string{wire.WholeLogTopic}, []wire.Offset{wire.Offset(from)}, maxBytes, places)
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
		if err := r.await(ctx, nil); err != nil {
			return err
		}
	}
	*entry = r.entries[r.taken]
	r.taken++
	return nil
}

// Lend shows entries to a visitor until it wants no more, mostly on the thread that they arrive on.
func (r *Consumer) Lend(ctx context.Context, visit Visitor) (err error) {
	more := true
	noting := func(entry *audit.Entry, arrived bool) bool {
		more = visit(entry, arrived) && more
		return more
	}
	for err == nil && more && r.show(noting) {
		err = r.await(ctx, noting)
	}
	return err
}

// show goes on to the end of the response, which may be only lent.
func (r *Consumer) show(visit Visitor) (more bool) {
	for more = true; r.Buffered(); r.taken++ {
		more = visit(&r.entries[r.taken], r.taken == 0) && more
	}
	return more
}

// await makes sure that every source has a fetch, and sleeps until there is something to do.
func (r *Consumer) await(ctx context.Context, visit Visitor) error {
	switch {
	case r.err != nil:
		return r.err
	case !r.session.live():
		if err := r.connect(ctx); err != nil {
			return err
		}
	case r.moved:
		r.session = r.session.renew(r.ctx)
		r.spread()
	case r.drained != nil:
		r.fetch(r.drained)
	}
	r.drained, r.moved = nil, false
	var response fetched
	responses, failed := r.responses, r.session.ctx.Done()
	if r.sources == 1 { // With more, one's entries could be overwritten while the caller wakes for another's.
		r.setVisitor(visit)
	}
	select {
	case response = <-responses:
	case <-failed:
	case <-ctx.Done():
	}
	if r.setVisitor(nil); response.source != nil {
		r.receive(response)
	}
	return ctx.Err()
}

func (r *Consumer) setVisitor(visit Visitor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.visitor = visit
}

// arrive is called on a link's thread. It wakes the caller only for what it cannot do itself.
func (r *Consumer) arrive(responses chan<- fetched, response fetched) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.visitor == nil || responses != r.responses {
		response.source.kept = append(response.source.kept[:0], response.body...)
		responses <- fetched{response.source, response.source.kept}
		return
	}
	r.receive(response)
	goesOn := r.err == nil && !r.moved && r.session.live()
	if goesOn {
		r.fetch(response.source)
		r.drained = nil
	}
	if !r.show(r.visitor) || !goesOn {
		r.visitor = nil
		responses <- fetched{}
	}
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
	sources, responses := make(map[int32]*source), make(chan fetched, 2*len(r.session.brokers))
	r.responses = responses
	for topic, broker := range r.readFrom {
		from := sources[broker]
		if from == nil {
			link, err := r.session.link(broker)
			if err != nil {
				return
			}
			from = &source{link: link, request: kmsg.FetchRequest{
				Version: 11, ReplicaID: -1, MinBytes: 1, MaxBytes: r.maxBytes, SessionEpoch: -1,
				Rack: "any", // So that it is sent on, as today's clients are.
			}}
			from.answer = func(body []byte) { r.arrive(responses, fetched{from, body}) }
			sources[broker] = from
		}
		from.topics = append(from.topics, topic)
	}
	r.sources = len(sources)
	for _, from := range sources {
		from.request.Topics = make([]kmsg.FetchRequestTopic, len(from.topics))
		r.fetch(from)
	}
}

// fetch names another topic first each time, since a full response leaves out the last ones.
func (r *Consumer) fetch(from *source) {
	first := from.topics[0]
	from.topics[copy(from.topics, from.topics[1:])] = first
	for i, topic := range from.topics {
		asked := &from.request.Topics[i]
		asked.Topic, asked.Partitions = r.topics[topic], append(asked.Partitions[:0], kmsg.FetchRequestTopicPartition{
			CurrentLeaderEpoch: -1, FetchOffset: int64(r.next[topic]), LogStartOffset: -1, PartitionMaxBytes: r.maxBytes,
		})
	}
	from.request.MaxWaitMillis = r.waitMillis
	from.send(&from.request, partBytes*(1+len(from.topics)), from.answer)
	from.duty.Attempt()
}

func (r *Consumer) receive(response fetched) {
	r.entries, r.taken, r.drained = r.entries[:0], 0, response.source
	r.err = r.response.UnsafeReadFrom(response.body)
	failure := kerr.ErrorForCode(r.response.ErrorCode)
	for i := 0; i < len(r.response.Topics) && r.err == nil; i++ {
		topic, asked := r.numbers[r.response.Topics[i].Topic]
		switch parts := r.response.Topics[i].Partitions; {
		case !asked || len(parts) != 1:
			r.err = errUnasked
		case parts[0].ErrorCode == kerr.OffsetOutOfRange.Code:
			r.err = fmt.Errorf("offset %d of %s: %w", r.next[topic], r.topics[topic], kerr.OffsetOutOfRange)
		case parts[0].ErrorCode != 0:
			failure = kerr.ErrorForCode(parts[0].ErrorCode)
		case parts[0].PreferredReadReplica >= 0:
			r.readFrom[topic], r.moved = parts[0].PreferredReadReplica, true
		default:
			r.err = r.unpack(topic, parts[0].RecordBatches)
		}
	}
	if failure != nil {
		r.session.fail(failure)
	}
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
				r.add(audit.Entry{Stream: r.topics[topic], Offset: offset, Record: record})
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

func (r *Consumer) add(entry audit.Entry) {
	if last := len(entry.Headers) - 1; r.streams != nil && last >= 0 {
		at := r.streams[string(entry.Headers[last].Value)]
		if at == nil {
			return
		}
		entry.Stream, entry.Offset, entry.Headers = at.stream, at.next, entry.Headers[:last]
		at.next++
	}
	r.entries = append(r.entries, entry)
}
