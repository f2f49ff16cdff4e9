package state

import (
	"strings"

	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A producer has a row for each partition that it writes, so nearly every produce is for a row that will not be used again for
// seconds. Like a quiet stream's, it is prefetched with others and changed where it lies.

// producerPrefetchBytes covers a usual key and a row with a full window.
const producerPrefetchBytes = 192

// prefetchProducers returns the keys of those of a group of rows that have producers, by row, or nil if none has.
// It is given the list that begins with their names.
func (s *State) prefetchProducers(rows wire.Rows, names string) (keys []table.Key) {
	group := &s.scratch.producers
	group.Count = 0
	for i := range rows.Len() {
		row := rows.At(i)
		if row.HasProducer() {
			group.Add(&s.Producers.Rows, names[:row.NameBytes()])
			keys = s.scratch.producerKeys[:]
			keys[i] = group.Keys[group.Count-1]
		}
		names = names[row.NameBytes():]
	}
	group.Finish(&s.Producers.Rows, producerPrefetchBytes)
	return keys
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

// saveUsualProduce is saveUsual for a produce whose partition exists.
func (p *Planner) saveUsualProduce(row *wire.Row, user string, producerKeys []table.Key, keys *rowKeys, at int, plan *Plan) (saved bool) {
	stream := keys.streams.Keys[at]
	if !p.isPartition(stream) {
		return false
	}
	if !row.HasProducer() {
		return p.saveUsual(row[:], keys, at, plan)
	}
	var next producers.Usual
	if !p.producers.IsUsual(row, producerKeys[at], user, stream.Name, &next) || !p.saveUsual(row[:], keys, at, plan) {
		return false
	}
	placed := plan.Outcomes[len(plan.Outcomes)-1]
	p.producers.PlanUsual(producerKeys[at], user, &next, placed.Index, placed.Offset)
	return true
}
