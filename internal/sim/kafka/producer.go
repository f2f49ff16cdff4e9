package kafka

import (
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/machine"
)

const maxInFlight = 5

// producer follows Java's rules. With idempotence it retries for ever, to a new leader even while batches are in flight
// to the old one, and when the broker rejects the number of its oldest batch it raises its epoch and renumbers.
// So it does after a batch has failed for good. Now and then it starts a partition again at 0, as franz-go does when it is
// told to purge a topic. Without idempotence it tries each batch once,
// and believes a code that says "not written".
//
// It also fails where librdkafka would stop for good. That takes a batch in doubt for one that is saved, may send the
// next one first, and cannot bear to hear that this is out of order.
type producer struct {
	*client
	idempotent bool
	id         int64
	made       int
	queues     [partitions]queue
}

// queue is a partition's batches that await a final answer, oldest first.
type queue struct {
	epoch    int16
	sequence int32 // For the next batch.
	batches  []*batch
	presumed int32         // The number after the last batch that was saved or left in doubt.
	savedAt  time.Duration // When the latest batch that is saved was sent.
	purged   bool          // It has started this epoch again.
	doubted  bool          // A batch has failed for a good reason, so those that are renumbered may too.
	stuck    bool          // The oldest batch was rejected, so all are renumbered once none is in flight.
}

// batch is some records, and what their producer was told.
type batch struct {
	sender    *producer
	partition int
	number    int // Among its sender's batches.
	records   []wire.Record
	sequence  int32
	inFlight  bool
	tries     int

	failed  bool // It was told that the log cannot say.
	saved   bool
	offset  int64 // -1 if the producer was not told.
	refused bool
}

func (b *batch) String() string { return string(b.records[0].Key) }

// create has every producer race to make the topic, and then get an ID.
func (p *producer) create() {
	request := &kmsg.CreateTopicsRequest{
		Version: 4,
		Topics:  []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: partitions, ReplicationFactor: -1}},
	}
	send(p.client, p.anyBroker(), request, p.timeout(), func(response *kmsg.CreateTopicsResponse) {
		// To retry any other refusal for ever would let the run pass with nothing produced.
		expected := []protocol.Code{protocol.None, protocol.TopicAlreadyExists, protocol.NotController, protocol.RequestTimedOut,
			protocol.KafkaStorageError, protocol.PolicyViolation}
		if response != nil && !slices.Contains(expected, response.Topics[0].ErrorCode) {
			p.wrong("%s could not create its topic: code %d", p.name, response.Topics[0].ErrorCode)
		}
		if response == nil ||
			!slices.Contains([]protocol.Code{protocol.None, protocol.TopicAlreadyExists}, response.Topics[0].ErrorCode) {
			p.later(p.create)
			return
		}
		send(
			p.client,
			p.anyBroker(),
			&kmsg.InitProducerIDRequest{Version: 1},
			p.timeout(),
			func(response *kmsg.InitProducerIDResponse) {
				if response == nil || response.ErrorCode != protocol.None {
					p.later(p.create)
					return
				}
				p.id = response.ProducerID
				p.withLeader(p.burst)
			},
		)
	})
}

func (p *producer) burst() {
	p.Timeline.After(chance.Scale(p.random, 20*time.Millisecond, 300*time.Millisecond), p.burst)
	for range chance.Between(p.random, 1, maxInFlight) {
		partition := p.random.Below(p.random.Below(partitions) + 1)
		if q := &p.queues[partition]; !p.Paused() && len(q.batches) < maxInFlight {
			p.purgeSometimes(q)
			p.made++
			b := &batch{
				sender:    p,
				partition: partition,
				number:    p.made,
				sequence:  q.sequence,
				offset:    -1,
			}
			b.records = slices.Repeat(
				[]wire.Record{{Key: fmt.Appendf(nil, "%s/%d", p.name, p.made), Time: machine.Epoch + p.now().Milliseconds()}},
				chance.Between(p.random, 1, 3),
			)
			q.batches, q.sequence, p.batches = append(q.batches, b), q.sequence+int32(len(b.records)), append(p.batches, b)
		}
	}
	p.pump()
}

func (p *producer) purgeSometimes(q *queue) {
	const oneIn = 25
	if p.idempotent && len(q.batches) == 0 && q.sequence > 0 && p.random.OneIn(oneIn) {
		q.sequence, q.purged = 0, true
	}
}

func (p *producer) pump() {
	if p.leader == 0 {
		return
	}
	for i := range p.queues {
		q := &p.queues[i]
		if q.stuck && slices.ContainsFunc(q.batches, func(b *batch) bool { return b.inFlight }) {
			continue
		}
		if q.stuck {
			q.stuck, q.epoch, q.sequence = false, q.epoch+1, 0
			q.purged = false
			for _, b := range q.batches {
				b.sequence, q.sequence = q.sequence, q.sequence+int32(len(b.records))
			}
		}
		for _, b := range q.batches {
			// One that is passed over stands for one whose request went to an old leader, and is overtaken.
			if !b.inFlight && !(p.idempotent && !p.Paused() && p.random.OneIn(16)) {
				p.try(q, b)
			}
			if q.purged {
				break // franz-go sends one batch at a time until one is saved.
			}
		}
	}
}

func (p *producer) try(q *queue, b *batch) {
	request := &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{
		Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: int32(b.partition), Records: p.encode(q, b)}},
	}}}
	b.inFlight, b.tries = true, b.tries+1
	oldest, sentAt := b == q.batches[0], p.now()
	send(p.client, p.leader, request, p.timeout(), func(response *kmsg.ProduceResponse) {
		code := protocol.RequestTimedOut
		if response != nil {
			code, b.offset = response.Topics[0].Partitions[0].ErrorCode, response.Topics[0].Partitions[0].BaseOffset
		}
		p.presume(q, b, code, sentAt)
		switch b.inFlight = false; code {
		case protocol.None, protocol.DuplicateSequenceNumber:
			p.acknowledge(b)
			q.purged = false
		case protocol.UnknownServerError, protocol.InvalidRecord:
			p.giveUp(q, b, code)
		case protocol.OutOfOrderSequenceNumber, protocol.UnknownProducerID:
			if q.stuck = q.stuck || oldest; oldest && !q.purged && p.expiries(p, b.partition) == 0 {
				p.wrong("%v was rejected with code %d, though all before it are saved and nothing has expired", b, code)
			}
		case protocol.NotLeaderOrFollower, protocol.NotEnoughReplicas, protocol.RequestTimedOut:
			b.refused = !p.idempotent && code != protocol.RequestTimedOut
			p.findLeader()
		default:
			p.wrong("%v got code %d, which stops a producer", b, code)
		}
		if b.saved || b.failed || !p.idempotent {
			q.batches = slices.DeleteFunc(q.batches, func(other *batch) bool { return other == b })
		}
		p.later(p.pump)
	})
}

// giveUp fails a batch for good. That needs a cause: the log has forgotten, or the producer has misused a number.
func (p *producer) giveUp(q *queue, b *batch, code protocol.Code) {
	outOfWindow := p.savedAfter(b) >= maxInFlight
	q.doubted = q.doubted || outOfWindow || q.purged
	if code == protocol.InvalidRecord && !q.purged || !p.idempotent || !q.doubted && !p.Ledger.HasForgotten() {
		p.wrong("%v failed with code %d for no reason", b, code)
	}
	b.failed, q.stuck = true, true
}

func (p *producer) presume(q *queue, b *batch, code protocol.Code, sentAt time.Duration) {
	switch code {
	case protocol.None:
		q.savedAt = max(q.savedAt, sentAt)
		fallthrough
	case protocol.RequestTimedOut:
		q.presumed = b.sequence + int32(len(b.records))
	case protocol.OutOfOrderSequenceNumber:
		// The model's timeouts can be far shorter than librdkafka's.
		if b.tries == 1 && !q.purged && b.sequence == q.presumed && sentAt-q.savedAt >= quirks.HardOnTheHeels {
			p.wrong("%v overtook a batch in doubt and was called out of order, which stops librdkafka", b)
		}
	}
}

func (p *producer) findLeader() {
	if p.leader != 0 {
		p.leader = 0
		p.withLeader(p.pump)
	}
}

func (p *producer) encode(q *queue, b *batch) []byte {
	encoded := wire.NewBatch(b.records...)
	if p.idempotent {
		encoded.Mark(wire.Producer{ID: uint64(p.id), Epoch: uint16(q.epoch), Sequence: uint32(b.sequence)})
	}
	return encoded
}
