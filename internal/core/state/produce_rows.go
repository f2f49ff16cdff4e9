package state

import (
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A producer has a row for each partition that it writes, so nearly every produce is for a row that will not be used again for
// seconds. Like a quiet stream's, it is prefetched with others and changed where it lies.

// producerPrefetchBytes covers a usual key and a row with a full window.
const producerPrefetchBytes = 192

// produced is what a producer's row is told of a batch.
type produced struct {
	mark    wire.Producer
	count   int
	maxTime int64
	offset  wire.Offset
	digest  wire.Digest
}

func producedBatch(batch wire.Batch, digest wire.Digest) produced {
	mark, _ := batch.Producer()
	return produced{mark, batch.Count(), batch.MaxTime(), batch.Offset(), digest}
}

func producedRow(row *wire.Row, k table.Key, offset wire.Offset) produced {
	return produced{row.Producer(k.Name), row.Count(), row.MaxTime(), offset, row.Digest()}
}

// prefetchProducers returns the keys of those of a group of rows that have producers, by row, or nil if none has.
// It is given the list that begins with their names.
func (s *State) prefetchProducers(rows wire.Rows, names string) (keys []table.Key) {
	group := &s.scratch.producers
	group.Count = 0
	for i := range rows.Len() {
		row := rows.At(i)
		if row.HasProducer() {
			group.Add(&s.producers, names[:row.NameBytes()])
			keys = s.scratch.producerKeys[:]
			keys[i] = group.Keys[group.Count-1]
		}
		names = names[row.NameBytes():]
	}
	group.Finish(&s.producers, producerPrefetchBytes)
	return keys
}

// readProducer gives a zero row if there is none. It leaves the table's cache as it is, and says whether the row is there.
func (s *State) readProducer(k table.Key, row *producer) (slot int, found, isCached bool) {
	if entry := s.producers.Cached(k); entry != nil {
		*row = entry.Value
		return entry.Slot, true, true
	}
	slot, encoded, found := s.producers.FindSlot(k)
	if found {
		row.decode(encoded)
	} else {
		*row = producer{}
	}
	return slot, found, false
}

// knownPartitions has some partitions of topics that were created, each in the place that its hash gives. Any deletion clears it.
type knownPartitions [2048]string

func (p *Planner) isPartition(stream table.Key) bool {
	if p.partitions == nil {
		p.partitions = new(knownPartitions)
	}
	known := &p.partitions[stream.Tag()%uint32(len(p.partitions))]
	if *known == stream.Name {
		return true
	}
	name, partition, isPartition := wire.StreamPartition(stream.Name)
	if row, _, _ := p.topics.Row(name); isPartition && partition < int(row.Partitions) {
		*known = strings.Clone(stream.Name)
		return true
	}
	return isPartition && p.state.Knows(name) && partition < int(p.topic(name).Partitions)
}

// saveUsualProduce is saveUsual for a produce: its partition exists, and the batch is its producer's next in the same epoch, or
// the first of one that cannot have been forgotten. Anything else is left to produce, which has all the rules.
func (p *Planner) saveUsualProduce(row *wire.Row, user string, producers []table.Key, keys *rowKeys, at int, plan *Plan) (saved bool) {
	stream := keys.streams.Keys[at]
	if !p.isPartition(stream) {
		return false
	}
	if !row.HasProducer() {
		return p.saveUsual(row[:], keys, at, plan)
	}
	var sender producer
	k := producers[at]
	p.producer(k, &sender)
	batch, isNew := producedRow(row, k, 0), !sender.known()
	mark := batch.mark
	switch {
	case mark.ID == 0 || mark.ID > p.issued || !sender.expects(mark):
		return false
	case p.doubts.displaced.has(displacedBatch{k.Name, batch.digest}):
		return false
	case isNew:
		if mark.ID <= max(p.doubts.highestID, p.highestShelvedProducer) || p.budget.Check(user, producerCharge(k.Name)) != nil {
			return false
		}
		if len(namesakes{p}.rows(mark.ID, user, stream.Name)) > 0 {
			return false
		}
	case mark.Epoch != sender.epoch || sender.isEarlyInEpoch(mark) && row.RetryHints().MayReorder:
		return false
	case mark.ID <= p.doubts.highestID:
		if p.state.mayRepeatForgottenRow(k, mark, batch.maxTime) ||
			row.RetryHints().MayStartAgain && p.mayRepeatMissingRow(user, mark.ID, stream.Name, batch.maxTime) {
			return false
		}
	}
	if !p.saveUsual(row[:], keys, at, plan) {
		return false
	}
	placed := plan.Outcomes[len(plan.Outcomes)-1]
	batch.offset = placed.Offset
	sender.add(&batch)
	change := p.producers.add(k, &sender)
	if change.index = placed.Index; isNew {
		change.reserves, change.user = true, user
		p.budget.Count(quota.Reservation{User: user}, producerCharge(k.Name))
	}
	return true
}

func (s *State) rememberProducer(k table.Key, owner string, batch produced) {
	var p producer
	slot, found, isCached := s.readProducer(k, &p)
	created := !found
	if created {
		slot = s.producers.NewSlot(k)
		p.account = s.accounts.Open(owner)
		s.accounts.Charge(p.account, producerCharge(k.Name))
	}
	mayBeForgotten := created && batch.mark.ID <= s.Forgotten
	if mayBeForgotten {
		s.beginnings.add(k.Name, s.LogID.End+1) // The mark is still that of the frame before.
	}
	assert.That(p.expects(batch.mark) || mayBeForgotten || p.mayTakeOutOfTurn(&batch),
		"a producer's batches enter the log once each, in order")
	p.add(&batch)
	if p.usedAt = s.clock.Age; isCached {
		*s.producers.Edit(k.Name) = p
	} else {
		s.producers.PutRow(slot, p.appendTo(s.producers.StartRow(k.Name)))
	}
}
