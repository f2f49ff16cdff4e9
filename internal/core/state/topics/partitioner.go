package topics

import (
	"tideline/internal/core/wire"
)

// Route gives some batches of an append their streams, or returns its refusal. The targets are those of the same batches.
//
// It runs only once the append is known to be no retry, and the digest covers the topic's name and not the partition's.
// So a retry is recognised even if its key has since moved to another partition.
func (p *Plan) Route(batches []wire.StreamBatch, targets []wire.Target) *wire.Result {
	for i, target := range targets {
		if target.Addressing == wire.AsStream || target.Addressing == wire.AsBareName && !target.Keyed {
			continue
		}
		name, partition := batches[i].Stream, 0
		if target.Addressing == wire.AsPartition {
			name, partition, _ = wire.StreamPartition(name)
		}
		row, _, _ := p.Row(name)
		partitions := max(int(row.Partitions), 1) // The append itself makes a topic of one partition.
		switch {
		case target.Addressing == wire.AsTopic:
			batches[i].Stream = wire.PartitionStream(name, p.choosePartition(target, partitions))
		case target.Addressing == wire.AsBareName && partitions > 1:
			return RefuseBareName(name, partitions)
		case partition >= partitions:
			return RefusePartition(name, partition)
		}
	}
	return nil
}

// HasPartitions reports whether a name is that of a topic with more than one.
func (p *Plan) HasPartitions(name string) bool {
	row, _, _ := p.Row(name)
	return row.Partitions > 1
}

// choosePartition keeps an append's records without keys together, and spreads such appends evenly.
func (p *Plan) choosePartition(target wire.Target, partitions int) int {
	if target.Keyed {
		return int(target.KeyHash) % partitions
	}
	// The index alone would always give the same partition to appends of as many entries as there are partitions.
	const oddMultiplier = 0x9e3779b97f4a7c15
	return int(uint64(p.log.Entries())*oddMultiplier>>33) % partitions
}

// RefuseBareName is the answer to a request that would take partition 0 for the whole of a topic.
func RefuseBareName(topic string, partitions int) *wire.Result {
	return new(wire.Refusal(wire.Invalid, "%q is a topic of %d partitions, and the stream of that name is only the first: "+
		"name it as a topic, and add partition 0 if you mean only that", topic, partitions))
}

// RefusePartition is the answer to a request for a partition that does not exist.
func RefusePartition(topic string, partition int) *wire.Result {
	return new(wire.Refusal(wire.NoTopic, "topic %q has no partition %d", topic, partition))
}
