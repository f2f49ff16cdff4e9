package state

import (
	"strconv"
	"strings"

	"tideline/internal/assert"
	"tideline/internal/prefetch"
	"tideline/internal/wire"
)

const (
	// producerWindow is how many batches a Kafka producer may have in flight to one partition.
	producerWindow = 5
	sequenceMask   = 1<<31 - 1
	// producersPerClient is how many rows of producers are kept for each issued client ID that may be.
	producersPerClient = 4
)

// producer is what the log remembers of what one idempotent producer has sent to one stream.
type producer struct {
	epoch  uint16
	next   uint32 // The sequence number that must come next.
	usedAt int64
	// The latest batches, newest first. A count of 0 means that there were fewer, so a zero producer has sent nothing.
	counts  [producerWindow]uint32
	offsets [producerWindow]wire.Offset
}

// producerKey has the owner in it, so that to borrow another user's producer ID does nothing to that producer.
func producerKey(id uint64, owner, stream string) string {
	var buffer [64]byte
	key := append(append(strconv.AppendUint(buffer[:0], id, 10), ' '), owner...)
	return string(append(append(key, ' '), stream...))
}

// plannedProducers is the rows that a planner has changed, as they will be. Such a row stays true after it is applied,
// so rows are dropped a generation at a time, and settling a command costs one comparison.
type plannedProducers struct {
	newer, older map[string]producer
	last, fence  wire.Command // The last commands to change a row of each, or nil if it is empty.
}

func newPlannedProducers() plannedProducers {
	return plannedProducers{newer: make(map[string]producer), older: make(map[string]producer)}
}

func (p *plannedProducers) get(key string) (row producer, planned bool) {
	if row, planned = p.newer[key]; !planned {
		row, planned = p.older[key]
	}
	return row, planned
}

func (p *plannedProducers) set(key string, row producer, by wire.Command) {
	if p.newer[key], p.last = row, by; p.fence == nil {
		p.age()
	}
}

func (p *plannedProducers) settle(command wire.Command) {
	if command == p.fence {
		p.age()
	}
}

func (p *plannedProducers) age() {
	clear(p.older)
	p.newer, p.older, p.last, p.fence = p.older, p.newer, nil, p.last
}

func (p *producer) known() bool { return p.counts[0] > 0 }

// expects reports whether a batch with this mark is the one to save next.
func (p *producer) expects(mark wire.Producer) bool {
	if !p.known() || mark.Epoch > p.epoch {
		return mark.Sequence == 0
	}
	return mark.Epoch == p.epoch && mark.Sequence == p.next
}

func (p *producer) add(mark wire.Producer, batch wire.Batch) {
	if mark.Epoch != p.epoch {
		*p = producer{epoch: mark.Epoch}
	}
	copy(p.counts[1:], p.counts[:])
	copy(p.offsets[1:], p.offsets[:])
	p.counts[0], p.offsets[0] = uint32(batch.Count()), batch.Offset()
	p.next = (mark.Sequence + p.counts[0]) & sequenceMask
}

// judge answers a batch that the producer does not expect. Only one whose records are all in the log is a success.
func (p *producer) judge(mark wire.Producer, part wire.StreamBatch) wire.Result {
	behind, count := (p.next-mark.Sequence)&sequenceMask, uint32(part.Batch.Count())
	switch {
	case mark.Epoch < p.epoch:
		return refusal(wire.StaleEpoch, "producer %d has moved on from epoch %d to %d", mark.ID, mark.Epoch, p.epoch)
	case mark.Epoch > p.epoch || !p.known():
		return refusal(
			wire.SequenceGap,
			"producer %d must begin epoch %d at number 0, not %d",
			mark.ID,
			mark.Epoch,
			mark.Sequence,
		)
	case behind < count || behind > sequenceMask/2:
		return refusal(wire.SequenceGap, "producer %d sent number %d, but its next is %d", mark.ID, mark.Sequence, p.next)
	}
	var distance uint32
	for i := range producerWindow {
		if distance += p.counts[i]; distance == behind && p.counts[i] == count {
			return wire.Result{Code: wire.Duplicate, Stream: part.Stream, Offset: p.offsets[i]}
		}
	}
	return wire.Result{Code: wire.Duplicate}
}

// Holds reports whether a producer's batch has been committed already, and if so gives its result.
func (s *State) Holds(request *wire.AppendRequest) (result wire.Result, held bool) {
	part := request.Batches[0]
	mark, marked := part.Batch.Producer()
	if !marked {
		return result, false
	}
	if sender := s.producers.get(producerKey(mark.ID, request.Owner, part.Stream)); sender != nil && !sender.expects(mark) {
		result = sender.judge(mark, part)
	}
	return result, result.Code == wire.Duplicate
}

// produced is a batch whose producer's row has yet to be changed.
type produced struct {
	key   string
	batch wire.Batch
	slot  int
}

func (s *State) noteProducer(part wire.StreamBatch, owner string) {
	if mark, marked := part.Batch.Producer(); marked {
		s.produced = append(s.produced, produced{key: producerKey(mark.ID, owner, part.Stream), batch: part.Batch})
	}
}

// rememberProducers takes a frame's batches together. There are too many rows for the processor's cache, and in short
// loops the waits for them overlap.
func (s *State) rememberProducers(now int64) {
	for i := range s.produced {
		s.produced[i].slot = s.producers.ensure(s.produced[i].key)
		prefetch.Value(s.producers.at(s.produced[i].slot))
	}
	for _, noted := range s.produced {
		p := &s.producers.own(noted.slot).value
		mark, _ := noted.batch.Producer()
		assert.That(p.expects(mark), "a producer's batches enter the log once each, in order")
		p.add(mark, noted.batch)
		p.usedAt = now
	}
	clear(s.produced)
	s.produced = s.produced[:0]
}

func (s *State) forgetProducer(command *wire.ForgetProducer) {
	s.producers.remove(producerKey(command.ID, command.Owner, command.Stream))
	s.Forgotten = max(s.Forgotten, command.ID)
}

// produce decides an append to a topic. Kafka takes any sequence number from a producer that it does not know, which
// lets a batch overtake a refused one before it. Here a producer starts at 0 or not at all.
func (p *Planner) produce(request *wire.AppendRequest, hasRoom bool) Decision {
	part := request.Batches[0]
	if name, partition, ok := wire.StreamPartition(part.Stream); !ok || partition >= int(p.topic(name).Partitions) {
		return Decision{Result: refusal(wire.NoTopic, "no topic has a partition %q", part.Stream)}
	}
	mark, marked := part.Batch.Producer()
	if !marked {
		return p.append(request, hasRoom)
	}
	key := producerKey(mark.ID, request.Owner, part.Stream)
	sender, planned := p.producers.get(key)
	if !planned {
		if stored := p.state.producers.get(key); stored != nil {
			sender = *stored
		}
	}
	switch {
	case mark.ID == 0 || mark.ID > p.issued:
		return Decision{Result: refusal(wire.Invalid, "producer ID %d was never handed out", mark.ID)}
	case sender.expects(mark):
		decision := p.append(request, hasRoom)
		if decision.Command != nil {
			sender.add(mark, part.Batch)
			p.producers.set(key, sender, decision.Command)
		}
		return decision
	case !sender.known() && mark.ID <= p.forgotten:
		return Decision{Result: refusal(wire.ClientRetired, "what producer %d sent to %q has expired", mark.ID, part.Stream)}
	}
	result := sender.judge(mark, part)
	if result.Code == wire.SequenceGap && !hasRoom {
		return RefuseFull() // The batch before it was most likely refused for that reason.
	}
	return Decision{Result: result}
}

func (p *Planner) forgetProducer(key string) wire.Command {
	number, rest, _ := strings.Cut(key, " ")
	owner, stream, _ := strings.Cut(rest, " ")
	id, _ := strconv.ParseUint(number, 10, 64)
	command := &wire.ForgetProducer{ID: id, Owner: owner, Stream: stream}
	p.producers.set(key, producer{}, command)
	p.forgotten = max(p.forgotten, id)
	return command
}

// ProducerID is the Kafka producer ID that goes with a client ID that the log handed out.
func ProducerID(client string) int64 {
	client, _ = wire.SplitOwner(client)
	id, _ := strconv.ParseInt(strings.TrimPrefix(client, wire.IssuedPrefix), 10, 64)
	return id
}

// Fields codes each offset as its distance from the newer one, since a busy cluster has a million of these rows.
func (p *producer) Fields(c *wire.Codec) {
	wire.Uint(c, &p.epoch)
	wire.Uint(c, &p.next)
	wire.Int(c, &p.usedAt)
	wire.Uint(c, &p.counts[0])
	wire.Uint(c, &p.offsets[0])
	for i := 1; i < producerWindow; i++ {
		if wire.Uint(c, &p.counts[i]); p.counts[i] == 0 {
			return
		}
		distance := p.offsets[i-1] - p.offsets[i]
		if wire.Uint(c, &distance); c.Decoding() {
			p.offsets[i] = p.offsets[i-1] - distance
		}
	}
}
