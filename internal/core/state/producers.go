package state

import (
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

const (
	producerWindow = wire.ProducerWindow
	// producersPerClient is how many rows of producers are kept for each issued client ID that may be.
	producersPerClient = 4
)

// producer is what the log remembers of what one idempotent producer has sent to one stream.
type producer struct {
	epoch   uint16
	next    uint32 // The sequence number that must come next.
	usedAt  int64
	account quota.AccountID
	// The latest batches, newest first. A count of 0 means that there were fewer, so a zero producer has sent nothing.
	counts  [producerWindow]uint32
	offsets [producerWindow]wire.Offset
	digests [producerWindow]wire.Digest // 0 if it is not known.

	opening wire.Digest // The fingerprint of the batch with number 0, if that is known.
	newest  int64       // The latest time in any batch with a digest.
	doubted bool        // It was answered Unchecked in this epoch. See wire.DoubtProducer.
}

// fingerprint adds a batch's time to its digest. A retry need not have the same one, since some clients date each try.
func fingerprint(maxTime int64, digest wire.Digest) wire.Digest {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return max(digest^wire.Digest(maxTime)*oddMultiplier, 1)
}

func producerKey(id uint64, owner, stream string) string {
	var buffer [64]byte
	return string(append(wire.AppendProducerPrefix(buffer[:0], id, owner), stream...))
}

func (p *producer) known() bool { return p.counts[0] > 0 }

// expects reports whether a batch with this mark is the one to save next.
func (p *producer) expects(mark wire.Producer) bool {
	if !p.known() || mark.Epoch > p.epoch {
		return mark.Sequence == 0
	}
	return mark.Epoch == p.epoch && mark.Sequence == p.next
}

// isEarlyInEpoch reports whether the next batch is among the first five of its epoch, and has any before it.
func (p *producer) isEarlyInEpoch(next wire.Producer) bool {
	return p.known() && (next.Epoch > p.epoch || p.counts[producerWindow-1] == 0)
}

// isLatest reports whether the mark is that of the last batch saved.
func (p *producer) isLatest(mark wire.Producer) bool {
	return p.known() && mark.Epoch == p.epoch && (p.next-mark.Sequence)&wire.SequenceMask == p.counts[0]
}

// hasUndatedBatch reports whether the window holds a batch from a version that kept no times, so that newest is no bound.
func (p *producer) hasUndatedBatch() bool {
	for i, count := range p.counts {
		if count > 0 && p.digests[i] == 0 {
			return true
		}
	}
	return false
}

// mayHoldCopyOf is asked of the first batch of a new epoch. A client renumbers a batch that was refused, but a late copy from a
// dead connection may have been saved since.
func (p *producer) mayHoldCopyOf(request *wire.AppendRequest) bool {
	if shown := request.RetryHints; p.known() && shown.Rebatches {
		// The digests rule nothing out, since the records may be in another batch now. Only the door has compared the records.
		return !p.wasHeard(shown)
	}
	return slices.Contains(p.digests[:], request.Digest) || p.hasUndatedBatch()
}

// mayHaveRenumbered reports whether a batch begins a new epoch, and may be one that was saved in the last.
func (p *producer) mayHaveRenumbered(mark wire.Producer, request *wire.AppendRequest) bool {
	return (p.doubted || p.mayHoldCopyOf(request)) && mark.Epoch > p.epoch && mark.Sequence == 0
}

// wasHeard reports whether the door's receipt reaches the end of the last batch saved.
func (p *producer) wasHeard(shown wire.RetryHints) bool {
	return shown.HeardUntil == p.end()
}

// end is where the last batch saved ends.
func (p *producer) end() wire.Offset { return p.offsets[0] + wire.Offset(p.counts[0]) }

func (p *producer) add(batch *produced) {
	mark, digest := batch.mark, batch.digest
	if mark.Epoch != p.epoch {
		*p = producer{epoch: mark.Epoch, account: p.account, newest: p.newest}
	}
	if mark.Sequence != p.next {
		p.cutWindowAt(mark.Sequence)
	}
	copy(p.counts[1:], p.counts[:])
	copy(p.offsets[1:], p.offsets[:])
	copy(p.digests[1:], p.digests[:])
	p.digests[0] = digest
	if digest != 0 {
		p.newest = max(p.newest, batch.maxTime)
	}
	if digest != 0 && mark.Sequence == 0 {
		p.opening = fingerprint(batch.maxTime, digest)
	}
	p.counts[0], p.offsets[0] = uint32(batch.count), batch.offset
	p.next = (mark.Sequence + p.counts[0]) & wire.SequenceMask
}

// judge answers a batch that the producer does not expect. A lower number alone proves nothing, since a client may start
// again at 0 with the same ID and epoch: some do when they are told that a topic is gone. So only a batch that is in
// the window with the same digest is a success.
//
// start is the partition's first offset. What lies before it has been deleted.
func (p *producer) judge(mark wire.Producer, request *wire.AppendRequest, start wire.Offset) wire.Result {
	part, digest := request.Batches[0], request.Digest
	behind, count := (p.next-mark.Sequence)&wire.SequenceMask, uint32(part.Batch.Count())
	switch {
	case mark.Epoch < p.epoch:
		return wire.Refusal(wire.StaleEpoch, "producer %d has moved on from epoch %d to %d", mark.ID, mark.Epoch, p.epoch)
	case mark.Epoch > p.epoch || !p.known():
		return wire.Refusal(
			wire.SequenceGap,
			"producer %d must begin epoch %d at number 0, not %d",
			mark.ID,
			mark.Epoch,
			mark.Sequence,
		)
	case behind < count || behind > wire.SequenceMask/2:
		return wire.Refusal(wire.SequenceGap, "producer %d sent number %d, but its next is %d", mark.ID, mark.Sequence, p.next)
	}
	startsAgain := mark.Sequence == 0 && p.opening != 0 && p.opening != fingerprint(part.Batch.MaxTime(), digest)
	var distance uint32
	for i := range producerWindow {
		distance += p.counts[i]
		if distance != behind || p.counts[i] != count || p.digests[i] == 0 || p.offsets[i] < start {
			continue
		}
		if p.digests[i] != digest {
			return wire.Refusal(wire.SequenceConflict, "number %d of producer %d was saved at offset %d with other contents",
				mark.Sequence, mark.ID, p.offsets[i])
		}
		if startsAgain && request.RetryHints.KeepsTimes {
			// Most likely new records with the same contents. But to have them renumbered would double a redated retry.
			return wire.Refusal(wire.Unchecked, "number 0 of producer %d was saved at offset %d with the same contents and other times: "+
				"this batch may be that one or not, and nothing was added", mark.ID, p.offsets[i])
		}
		if shown := request.RetryHints; mark.Sequence == 0 && (shown.HeardOpening || shown.OpensAlone && i > 0) {
			// Unless it comes late from a dead connection, it is new. Only the client can know, so it must not renumber.
			return wire.Refusal(wire.Unchecked, "producer %d was told already that number 0 is saved at offset %d: "+
				"this copy may be a new batch, and nothing was added", mark.ID, p.offsets[i])
		}
		return wire.Result{Code: wire.Duplicate, Repeat: true, Stream: part.Stream, Offset: p.offsets[i]}
	}
	if startsAgain {
		// This makes the client raise its epoch and send the batch again.
		return wire.Refusal(wire.ClientRetired, "producer %d has started epoch %d again, and needs a new one", mark.ID, mark.Epoch)
	}
	return wire.Refusal(wire.Unchecked, "number %d of producer %d was used, and its contents can no longer be checked: "+
		"this batch may be in the log or not, and nothing was added", mark.Sequence, mark.ID)
}

// Holds reports whether a producer's batch has been committed already, and if so gives its result.
func (s *State) Holds(request *wire.AppendRequest) (result wire.Result, held bool) {
	part := request.Batches[0]
	mark, marked := part.Batch.Producer()
	name, partition, isPartition := wire.StreamPartition(part.Stream)
	if !marked || !isPartition {
		return result, false
	}
	if sender := s.producers.Get(producerKey(mark.ID, request.Owner, part.Stream)); sender != nil && !sender.expects(mark) {
		result = sender.judge(mark, request, s.Topics.Get(name).Start(partition))
	}
	return result, result.Code == wire.Duplicate
}

// LatestBatches returns where the batches in a producer's window begin, newest first, and where the newest ends.
func (s *State) LatestBatches(id uint64, owner, stream string) (offsets []wire.Offset, until wire.Offset) {
	row := s.producers.Get(producerKey(id, owner, stream))
	if row == nil {
		return nil, 0
	}
	for i := 0; i < producerWindow && row.counts[i] > 0; i++ {
		offsets = append(offsets, row.offsets[i])
	}
	return offsets, row.end()
}

func (s *State) forgetProducer(command *wire.ForgetProducer) {
	key := producerKey(command.ID, command.Owner, command.Stream)
	row := s.producers.Get(key)
	row.addTo(&s.accounts.List[row.account].Forgotten, command.ID, s.clock.Date)
	s.accounts.Refund(row.account, producerCharge(key))
	s.expiredRows.add(key, row)
	s.producers.Remove(key)
	s.Forgotten = max(s.Forgotten, command.ID)
}

func (s *State) doubtProducer(command *wire.DoubtProducer) {
	row, created := s.producers.Create(producerKey(command.ID, command.Owner, command.Stream))
	assert.That(!created, "only a producer that is remembered is doubted")
	row.doubted, row.usedAt = true, s.clock.Age
}

// produce decides an append to a topic. Kafka takes any sequence number from a producer that it does not know, which
// lets a batch overtake a refused one before it. Here a producer starts at 0, unless it has been forgotten (doubts.go).
func (p *Planner) produce(request *wire.AppendRequest, hasRoom bool) Decision {
	part := request.Batches[0]
	name, partition, isPartition := wire.StreamPartition(part.Stream)
	topic := p.topic(name)
	if !isPartition || partition >= int(topic.Partitions) {
		return Decision{Result: wire.Refusal(wire.NoTopic, "no topic has a partition %q", part.Stream)}
	}
	mark, marked := part.Batch.Producer()
	if !marked {
		return p.append(request, hasRoom, quota.Usage{})
	}
	key := producerKey(mark.ID, request.Owner, part.Stream)
	var sender producer
	if p.producer(table.KeyOf(key), &sender); !sender.known() {
		p.Cold().requireOffShelf(mark.ID, key)
	}
	if mark.ID == 0 || mark.ID > p.issued {
		return Decision{Result: wire.Refusal(wire.Invalid, "producer ID %d was never handed out", mark.ID)}
	}
	if !sender.known() {
		if answer := (namesakes{p}).judge(request, mark, topic.Start(partition)); answer != nil {
			return Decision{Result: *answer}
		}
	}
	mayBeForgotten := !sender.known() && mark.ID <= p.doubts.highestID
	renumbered := sender.mayHaveRenumbered(mark, request)
	if mayBeForgotten || renumbered {
		if refusal := p.screen(request, &sender); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	mayHaveStartedAgain := mark.ID <= p.doubts.highestID && sender.known() && sender.expects(mark)
	if mayHaveStartedAgain && !p.believed(request, &sender).PastDoubts {
		if p.state.mayRepeatForgottenRow(table.KeyOf(key), mark, part.Batch.MaxTime()) {
			return Decision{Result: wire.Refusal(wire.Unchecked, "producer %d had used number %d before it was forgotten and started again: "+
				"this batch may be in the log or not, and nothing was added", mark.ID, mark.Sequence)}
		}
		if refusal := p.askForSighting(request, &sender); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	if request.RetryHints.MayReorder && sender.expects(mark) && sender.isEarlyInEpoch(mark) {
		return Decision{Result: *askToReadBack(request, &sender)}
	}
	reuses := sender.mayReuse(mark, request)
	if mayBeForgotten || reuses || sender.expects(mark) || sender.maySkipTo(mark, request.RetryHints) {
		if p.doubts.displaced.take(displacedBatch{key, request.Digest}) {
			return Decision{Result: wire.Refusal(wire.Unchecked, "producer %d saved these contents under a number that it then gave to another batch: "+
				"this batch may be that one or not, and nothing was added", mark.ID)}
		}
		decision := p.saveBatch(request, key, sender, hasRoom)
		if reuses && request.RetryHints.MayDisplaceRetry && decision.Command != nil {
			batches, _ := sender.batchesSince(mark.Sequence)
			p.doubts.displaced.add(key, sender.digests[:batches])
		}
		return decision
	}
	result := sender.judge(mark, request, topic.Start(partition))
	switch {
	case result.Code == wire.SequenceGap && !hasRoom:
		return RefuseFull() // The batch before it was most likely refused for that reason.
	case result.Code != wire.Unchecked || sender.doubted:
		return Decision{Result: result}
	case !hasRoom:
		return RefuseFull()
	}
	command := &wire.DoubtProducer{ID: mark.ID, Owner: request.Owner, Stream: part.Stream}
	sender.doubted = true
	p.producers.add(table.KeyOf(key), &sender).command = command
	return Decision{Command: command, Result: result}
}

func (p *Planner) saveBatch(request *wire.AppendRequest, key string, sender producer, hasRoom bool) Decision {
	var charge quota.Usage
	if !sender.known() {
		charge = producerCharge(key)
	}
	decision := p.append(request, hasRoom, charge)
	if decision.Command == nil {
		return decision
	}
	sender.add(new(producedBatch(request.Batches[0].Batch, request.Digest)))
	p.producers.add(table.KeyOf(key), &sender).index = decision.Result.Index
	return decision
}

func (p *Planner) forgetProducer(key string, row *producer) wire.Command {
	command := parseProducerKey(key)
	forgotten := p.doubts.planned[command.Owner]
	row.addTo(&forgotten, command.ID, p.state.clock.Date)
	p.doubts.planned[command.Owner] = forgotten
	p.doubts.highestID = max(p.doubts.highestID, command.ID)
	p.producers.add(table.KeyOf(key), new(producer)).command = command
	return command
}

func parseProducerKey(key string) *wire.ForgetProducer {
	number, rest, _ := strings.Cut(key, " ")
	owner, stream, _ := strings.Cut(rest, " ")
	id, _ := strconv.ParseUint(number, 10, 64)
	return &wire.ForgetProducer{ID: id, Owner: owner, Stream: stream}
}

// ProducerID is the Kafka producer ID that goes with a client ID that the log handed out.
func ProducerID(client string) int64 {
	client, _ = wire.SplitOwner(client)
	id, _ := strconv.ParseInt(strings.TrimPrefix(client, wire.IssuedPrefix), 10, 64)
	return id
}
