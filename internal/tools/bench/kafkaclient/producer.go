package kafkaclient

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

const (
	// maxInFlight is how many batches of a partition a broker remembers, and so how many can safely be sent again.
	maxInFlight = 5
	// A batch takes no more appends once it has batchBytes, and a request no more batches once it has requestBytes.
	batchBytes   = 1 << 20
	requestBytes = 1 << 20
)

// Producer is one idempotent producer. It never lingers: a batch gathers only while there is no room to send it.
type Producer struct {
	cluster *Cluster
	topics  []string
	stop    context.CancelFunc
	ready   chan struct{} // Closed once it has an ID and connections.
	stopped chan struct{}

	mutex     sync.Mutex
	id        *wire.Producer
	sequences []uint32 // For each topic, the number of the next record to be sent for the first time.
	queues    map[string]*queue
	lanes     []*lane // For each topic, in this session. Nil between sessions.
	request   kmsg.ProduceRequest
	response  kmsg.ProduceResponse
}

// queue is a topic's unanswered batches, oldest first.
type queue struct {
	topic   int
	batches []*batch
	sent    int
	listed  bool // It is in its lane's list.
}

type batch struct {
	records []wire.Record
	values  []byte
	appends []pendingAppend
	encoded wire.Batch // Empty until it is first sent.
}

type pendingAppend struct {
	first int // Its place in the batch.
	done  func(audit.Answer)
}

var (
	spareQueues  = sync.Pool{New: func() any { return new(queue) }}
	spareBatches = sync.Pool{New: func() any { return new(batch) }}
)

// attempt lasts until a batch is refused. The producer then waits for the answers that it is owed, and begins another.
type attempt struct {
	inFlight int // On all lanes.
	refused  bool
	drained  chan *link // Is given the link that brought the last answer.
}

// lane is the way to one leader.
type lane struct {
	*link
	session  *session
	attempt  *attempt
	inFlight int
	waiting  []*queue // Those with a batch to send.
	answer   func(body []byte)
}

// NewProducer begins to connect.
func (c *Cluster) NewProducer(topics []string) *Producer {
	ctx, stop := context.WithCancel(context.Background())
	p := &Producer{
		cluster: c, topics: topics, stop: stop, ready: make(chan struct{}), stopped: make(chan struct{}),
		sequences: make([]uint32, len(topics)), queues: make(map[string]*queue),
		request: kmsg.ProduceRequest{Version: 7, Acks: -1, TimeoutMillis: 30_000}, response: kmsg.ProduceResponse{Version: 7},
	}
	go p.run(ctx)
	return p
}

// Ready is closed once the producer has its ID and its first connections.
func (p *Producer) Ready() <-chan struct{} { return p.ready }

// Close gives up on what is unanswered, and returns once it has said so.
func (p *Producer) Close() {
	p.stop()
	<-p.stopped
}

func (p *Producer) run(ctx context.Context) {
	defer close(p.stopped)
	announce := sync.OnceFunc(func() { close(p.ready) })
	s, err := p.cluster.begin(ctx, ctx, p.topics, nil)
	for err == nil {
		s = p.use(ctx, s, announce)
		s, err = p.cluster.begin(ctx, ctx, p.topics, s)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, q := range p.queues {
		for _, b := range q.batches {
			b.finish(audit.Answer{Outcome: audit.Unknown})
		}
	}
	clear(p.queues)
}

// use produces until a connection fails. It returns the session that has ended.
func (p *Producer) use(life context.Context, s *session, announce func()) *session {
	for {
		attempt := &attempt{drained: make(chan *link, 1)}
		if err := p.connect(s, attempt); err != nil {
			s.fail(err)
			return s
		}
		announce()
		var broker *link
		select {
		case broker = <-attempt.drained:
		case <-s.ctx.Done():
			return s
		}
		time.Sleep(backOff)
		before := s.leaders
		if err := s.learn(broker, p.topics); err != nil {
			s.fail(err)
			return s
		}
		if !slices.Equal(before, s.leaders) {
			s = s.renew(life)
		}
	}
}

// connect reaches every leader, and then sends again all that is unanswered.
func (p *Producer) connect(s *session, attempt *attempt) error {
	lanes, byLeader := make([]*lane, len(p.topics)), make(map[int32]*lane)
	for topic, leader := range s.leaders {
		if byLeader[leader] == nil {
			link, err := s.link(leader)
			if err != nil {
				return err
			}
			byLeader[leader] = &lane{link: link, session: s, attempt: attempt}
		}
		lanes[topic] = byLeader[leader]
	}
	if p.id == nil {
		response, err := ask[*kmsg.InitProducerIDResponse](lanes[0].link, &kmsg.InitProducerIDRequest{Version: 1})
		if err != nil {
			return err
		} else if response.ErrorCode != 0 {
			return kerr.ErrorForCode(response.ErrorCode)
		}
		p.id = &wire.Producer{ID: uint64(response.ProducerID), Epoch: uint16(response.ProducerEpoch)}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, l := range byLeader {
		l.answer = func(body []byte) { p.receive(l, body) }
		l.mutex.Lock()
		l.prepare = func() { p.send(l) }
		l.mutex.Unlock()
	}
	p.lanes = lanes
	for _, q := range p.queues {
		q.sent, q.listed = 0, false
		p.list(q)
	}
	return nil
}

// Append puts the records in one batch of the topic with this number. It never blocks, and does not keep them. It
// never says refused, because a Kafka client cannot know that of all its tries.
func (p *Producer) Append(topic int, records []wire.Record, done func(audit.Answer)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	q := p.queues[p.topics[topic]]
	if q == nil {
		q = spareQueues.Get().(*queue)
		q.topic, p.queues[p.topics[topic]] = topic, q
	}
	if last := len(q.batches) - 1; last < 0 || len(q.batches[last].encoded) > 0 || len(q.batches[last].values) >= batchBytes {
		q.batches = append(q.batches, spareBatches.Get().(*batch))
	}
	q.batches[len(q.batches)-1].add(records, done)
	p.list(q)
}

// list has a queue's next batch sent in its turn. A producer's first batch goes alone, since Kafka would let the second
// overtake it if it were refused.
func (p *Producer) list(q *queue) {
	if p.lanes == nil || q.sent == len(q.batches) || q.sent > 0 && q.batches[0].isFirst() {
		return
	}
	l := p.lanes[q.topic]
	if !q.listed {
		q.listed, l.waiting = true, append(l.waiting, q)
	}
	if len(l.waiting) == 1 && l.inFlight < maxInFlight {
		l.duty.Ring()
	}
}

func (p *Producer) send(l *lane) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; l.session.live() && !l.attempt.refused && l.inFlight < maxInFlight && len(l.waiting) > 0; l.inFlight++ {
		topics, waiting := p.request.Topics[:0], len(l.waiting)
		bytes := partBytes
		for len(topics) < waiting && bytes < requestBytes {
			q := l.waiting[len(topics)]
			encoded := p.seal(q, q.batches[q.sent])
			topics = slices.Grow(topics, 1)[:len(topics)+1] // This keeps the last request's partitions, to be reused.
			topic := &topics[len(topics)-1]
			topic.Topic = p.topics[q.topic]
			topic.Partitions = append(topic.Partitions[:0], kmsg.ProduceRequestTopicPartition{Records: encoded})
			q.sent, q.listed, bytes = q.sent+1, false, bytes+partBytes+len(encoded)
			p.list(q)
		}
		p.request.Topics, l.waiting = topics, slices.Delete(l.waiting, 0, len(topics))
		l.attempt.inFlight++
		l.send(&p.request, bytes, l.answer)
	}
}

func (p *Producer) seal(q *queue, b *batch) wire.Batch {
	if len(b.encoded) == 0 {
		mark := *p.id
		mark.Sequence = p.sequences[q.topic]
		p.sequences[q.topic] = (mark.Sequence + uint32(len(b.records))) & math.MaxInt32
		b.encoded = wire.NewBatchIn(b.encoded, b.records)
		b.encoded.Mark(mark)
	}
	return b.encoded
}

func (p *Producer) receive(l *lane, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.response.UnsafeReadFrom(body); err != nil {
		l.fail(err)
	}
	for _, topic := range p.response.Topics {
		q := p.queues[topic.Topic]
		if !l.session.live() || l.attempt.refused {
			break // Whatever else was saved is sent again, and recognised.
		}
		if q == nil || q.sent == 0 || len(topic.Partitions) != 1 {
			l.fail(errUnasked)
			return
		}
		switch part := &topic.Partitions[0]; part.ErrorCode {
		case 0:
			p.settle(q, audit.Answer{Outcome: audit.Saved, Offset: wire.Offset(part.BaseOffset)})
		case kerr.DuplicateSequenceNumber.Code:
			p.settle(q, audit.Answer{Outcome: audit.SavedWithoutIndex})
		default:
			l.attempt.refused = true
			if err := kerr.ErrorForCode(part.ErrorCode); !kerr.IsRetriable(err) {
				l.session.fail(err)
			}
		}
	}
	l.attempt.inFlight--
	if l.attempt.refused && l.attempt.inFlight == 0 {
		l.attempt.drained <- l.link
	}
	if l.inFlight--; len(l.waiting) > 0 {
		l.duty.Ring()
	}
}

func (p *Producer) settle(q *queue, answer audit.Answer) {
	q.batches[0].finish(answer)
	if q.batches, q.sent = slices.Delete(q.batches, 0, 1), q.sent-1; len(q.batches) == 0 {
		delete(p.queues, p.topics[q.topic])
		spareQueues.Put(q)
	} else {
		p.list(q)
	}
}

func (b *batch) add(records []wire.Record, done func(audit.Answer)) {
	b.appends = append(b.appends, pendingAppend{len(b.records), done})
	now := time.Now().UnixMilli() // Kafka's retention goes by this.
	for _, record := range records {
		record.Time = now
		record.Key, record.Value = b.keep(record.Key), b.keep(record.Value)
		b.records = append(b.records, record)
	}
}

func (b *batch) keep(data []byte) []byte {
	if len(data) == 0 {
		return data[:0:0]
	}
	b.values = append(b.values, data...)
	return b.values[len(b.values)-len(data):]
}

func (b *batch) isFirst() bool {
	mark, _ := b.encoded.Producer()
	return mark.Sequence == 0
}

func (b *batch) finish(answer audit.Answer) {
	for _, pending := range b.appends {
		own := answer
		if answer.Outcome == audit.Saved {
			own.Offset += wire.Offset(pending.first)
		}
		pending.done(own)
	}
	clear(b.appends)
	*b = batch{records: b.records[:0], values: b.values[:0], appends: b.appends[:0], encoded: b.encoded[:0]}
	spareBatches.Put(b)
}
