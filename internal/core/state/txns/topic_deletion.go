package txns

import (
	"slices"

	"tideline/internal/core/state/quota"
)

// TopicDeleted plans the steps that applying a deletion takes.
func (p *Plan) TopicDeleted(name string) {
	for _, key := range p.writersOf(name) {
		p.planStep(key, quota.Reservation{}, loseTopic(name))
	}
}

// loseTopic drops a transaction's batches for a topic. It stays open, so that its producer can abort it and go on.
func loseTopic(name string) func(*Row, txnStep) {
	return func(t *Row, step txnStep) {
		t.Version, t.lostRecords, t.Streams = step.number, true, slices.Clone(t.Streams)
		for i, stream := range t.Streams {
			if !stream.writesTopic(name) {
				continue
			}
			for _, staged := range stream.batches() {
				t.bytes -= stagedRowBytes + int64(len(staged.Batch))
			}
			t.Streams[i] = &txnStream{Name: stream.Name, next: stream.next, isAdded: true}
		}
	}
}

// VoidOffsetsIn voids the offsets that transactions have staged for a topic.
func (t *Table) VoidOffsetsIn(topic string) {
	t.voidOffsets(t.index.byTopic[topic], func(staged txnOffset) bool { return staged.Topic == topic })
}
