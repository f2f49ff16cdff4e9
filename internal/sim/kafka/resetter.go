package kafka

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
)

const resetPartitions, mostResets = 2, 30

// resetter mixes two transactions and plain commits on one group and one topic, and deletes all of those under them. It has one request
// out at a time, so it knows what each answer must be. A request that fails may yet take effect, so it then takes fresh names.
//
// It commits no transaction that has records, unless those went with their topic. So the topic must stay empty.
type resetter struct {
	*client
	round int
	label string // The name of its topic and of its group.

	changes int64 // Each change to an offset has the next number, and a commit saves that as its offset.
	offsets [resetPartitions]resetOffset
	txns    [2]resetTxn
}

type resetOffset struct{ offset, change int64 }

type resetTxn struct {
	name        string
	id          int64
	epoch       int16
	staged      [resetPartitions]int64
	records     uint32
	lostRecords bool
}

func (r *resetter) beginRound() {
	if r.round == mostResets {
		return
	}
	*r = resetter{client: r.client, round: r.round + 1, label: fmt.Sprint(ledger.EmptyTopics, r.round)}
	r.leader, r.coordinator = 0, 0
	r.createTopic(func() { r.initialize(0, func() { r.initialize(1, r.next) }) })
}

// attempt sends a request once, and goes on if the code that it finds in the response is none.
func attempt[Response kmsg.Response](r *resetter, request kmsg.Request, codeOf func(Response) protocol.Code, then func()) {
	r.withCoordinator(r.label, func() {
		release := r.mayHoldUp(r.coordinator, request)
		send(r.client, r.coordinator, request, 2*time.Second, func(response kmsg.Response) {
			if response != nil && codeOf(response.(Response)) == protocol.None {
				release()
				then()
			} else {
				r.Timeline.After(time.Second, r.beginRound)
			}
		})
	})
}

func (r *resetter) next() {
	if r.Paused() {
		r.Timeline.After(time.Second, r.next)
		return
	}
	slot, partition := r.random.Below(len(r.txns)), int32(r.random.Below(resetPartitions))
	r.changes++
	switch t := &r.txns[slot]; r.random.Below(12) {
	case 0, 1, 2:
		r.stageOffset(t, partition)
	case 3, 4, 5:
		r.end(slot)
	case 6:
		r.produce(t)
	case 7:
		r.commitOffset(partition)
	case 8:
		r.deleteOffset(partition)
	case 9:
		r.deleteGroup()
	case 10:
		r.deleteTopic()
	default: // Its offsets may go to the shelf.
		r.Timeline.After(chance.Scale(r.random, 10*time.Millisecond, 5*time.Second), r.next)
	}
}

func (r *resetter) check() {
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: r.label, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: r.label, Partitions: []int32{0, 1}}}}
	attempt(r, request, func(response *kmsg.OffsetFetchResponse) protocol.Code {
		for _, part := range response.Topics[0].Partitions {
			if want := r.offsets[part.Partition].offset; part.ErrorCode == protocol.None && part.Offset != want {
				r.wrong("group %s is at offset %d of partition %d, and should be at %d", r.label, part.Offset, part.Partition, want)
			}
		}
		return response.ErrorCode
	}, func() { r.later(r.next) })
}

func (r *resetter) forgetOffsets() {
	for partition := range r.offsets {
		r.offsets[partition] = resetOffset{wire.NoOffset, r.changes}
	}
}

func (r *resetter) createTopic(then func()) {
	r.forgetOffsets()
	request := &kmsg.CreateTopicsRequest{
		Version: 4, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: r.label, NumPartitions: resetPartitions, ReplicationFactor: -1}},
	}
	attempt(r, request, func(response *kmsg.CreateTopicsResponse) protocol.Code { return response.Topics[0].ErrorCode }, then)
}

func (r *resetter) deleteTopic() {
	for slot, t := range r.txns {
		r.txns[slot].lostRecords = t.records > 0
	}
	codeOf := func(response *kmsg.DeleteTopicsResponse) protocol.Code { return response.Topics[0].ErrorCode }
	attempt(r, &kmsg.DeleteTopicsRequest{Version: 4, TopicNames: []string{r.label}}, codeOf, func() { r.createTopic(r.check) })
}

// unlessMissing is for a group that may have had no commit since its last deletion.
func unlessMissing(code protocol.Code) protocol.Code {
	if code == protocol.GroupIDNotFound {
		return protocol.None
	}
	return code
}

func (r *resetter) deleteGroup() {
	r.forgetOffsets()
	codeOf := func(response *kmsg.DeleteGroupsResponse) protocol.Code {
		return unlessMissing(response.Groups[0].ErrorCode)
	}
	attempt(r, &kmsg.DeleteGroupsRequest{Groups: []string{r.label}}, codeOf, r.check)
}

func (r *resetter) deleteOffset(partition int32) {
	r.offsets[partition] = resetOffset{wire.NoOffset, r.changes}
	request := &kmsg.OffsetDeleteRequest{Group: r.label, Topics: []kmsg.OffsetDeleteRequestTopic{
		{Topic: r.label, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{Partition: partition}}},
	}}
	attempt(r, request, func(response *kmsg.OffsetDeleteResponse) protocol.Code {
		if response.ErrorCode != protocol.None {
			return unlessMissing(response.ErrorCode)
		}
		return response.Topics[0].Partitions[0].ErrorCode
	}, r.check)
}

func (r *resetter) commitOffset(partition int32) {
	r.offsets[partition] = resetOffset{r.changes, r.changes}
	request := &kmsg.OffsetCommitRequest{Version: 7, Group: r.label, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: r.label, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Offset: r.changes}}},
	}}
	attempt(r, request, func(response *kmsg.OffsetCommitResponse) protocol.Code {
		return response.Topics[0].Partitions[0].ErrorCode
	}, r.check)
}

func (r *resetter) initialize(slot int, then func()) {
	name := fmt.Sprint(r.label, "-", slot)
	request := &kmsg.InitProducerIDRequest{
		Version: 4, TransactionalID: &name, TransactionTimeoutMillis: int32(time.Minute.Milliseconds()), ProducerID: -1, ProducerEpoch: -1,
	}
	attempt(r, request, func(response *kmsg.InitProducerIDResponse) protocol.Code {
		r.txns[slot] = resetTxn{name: name, id: response.ProducerID, epoch: response.ProducerEpoch}
		return response.ErrorCode
	}, then)
}

func (r *resetter) stageOffset(t *resetTxn, partition int32) {
	t.staged[partition] = r.changes
	request := &kmsg.TxnOffsetCommitRequest{
		Version: 5, TransactionalID: t.name, ProducerID: t.id, ProducerEpoch: t.epoch, Group: r.label, Generation: -1,
		Topics: []kmsg.TxnOffsetCommitRequestTopic{
			{Topic: r.label, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Partition: partition, Offset: r.changes}}},
		},
	}
	attempt(r, request, func(response *kmsg.TxnOffsetCommitResponse) protocol.Code {
		return response.Topics[0].Partitions[0].ErrorCode
	}, r.check)
}

func (r *resetter) produce(t *resetTxn) {
	batch := transactionalBatch(wire.Record{}, wire.Producer{ID: uint64(t.id), Epoch: uint16(t.epoch), Sequence: t.records})
	t.records++
	request := &kmsg.ProduceRequest{Version: 12, Acks: -1, TransactionID: new(t.name), Topics: []kmsg.ProduceRequestTopic{
		{Topic: r.label, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}},
	}}
	attempt(r, request, func(response *kmsg.ProduceResponse) protocol.Code { return response.Topics[0].Partitions[0].ErrorCode }, r.next)
}

func (r *resetter) end(slot int) {
	t := r.txns[slot]
	commits := t.lostRecords || t.records == 0 && !r.random.OneIn(4)
	then := r.check
	if t.lostRecords {
		then = func() { r.initialize(slot, r.check) }
	}
	for partition, change := range t.staged {
		if commits && !t.lostRecords && change > r.offsets[partition].change {
			r.offsets[partition] = resetOffset{change, change}
		}
	}
	request := &kmsg.EndTxnRequest{Version: 5, TransactionalID: t.name, ProducerID: t.id, ProducerEpoch: t.epoch, Commit: commits}
	attempt(r, request, func(response *kmsg.EndTxnResponse) protocol.Code {
		r.txns[slot] = resetTxn{name: t.name, id: response.ProducerID, epoch: response.ProducerEpoch}
		switch {
		case t.lostRecords && response.ErrorCode == protocol.None:
			r.wrong("%s committed, though a topic of its records had been deleted", t.name)
		case t.lostRecords && response.ErrorCode == protocol.ProducerFenced:
			return protocol.None
		}
		return response.ErrorCode
	}, then)
}
