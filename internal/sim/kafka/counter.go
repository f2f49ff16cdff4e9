package kafka

import (
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/place"
)

// counter is a model of Kafka Streams with exactly_once_v2. It counts the inputs of the tasks that its group gives it. It restores
// each count from the task's changelog, only then waits for its stable offset, and commits the two together. It may stall,
// and may be started again while its old self runs on.
type counter struct {
	*client
	all      *Transactions
	slot     int  // Its incarnations share this, and so their transactional ID.
	ownEpoch bool // It speaks KIP-890.
	timeout  time.Duration

	producerID int64
	epoch      int16
	sequences  [txnPartitions]int32
	member     string
	generation int32
	isEvicted  bool // Its last heartbeat was told so.
	tasks      []int32
	counts     [counterTasks]int64
	offsets    [counterTasks]int64

	successor *counter
	initAt    time.Duration // When it first had its producer ID.
	// mayHaveExpired reports whether it has run for as long as an ID lasts, with too small a shelf.
	mayHaveExpired func() bool

	earlier []kmsg.Request // Of its last transaction.
	givenUp kmsg.Request   // One of those that has yet to arrive, or nil.
}

func (c *counter) txnID() string { return fmt.Sprint("counter-", c.slot) }

// version picks a request's, as a client of its kind would.
func (c *counter) version(old, new int16) int16 {
	if c.ownEpoch {
		return new
	}
	return old
}

func isForCoordinator(request kmsg.Request) bool {
	keys := []kmsg.Key{kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.ConsumerGroupHeartbeat, kmsg.TxnOffsetCommit}
	return slices.Contains(keys, kmsg.Key(request.Key()))
}

func (c *counter) withBrokerFor(request kmsg.Request, then func(place.Place)) {
	switch {
	case isForCoordinator(request):
		c.withCoordinator(counterGroup, func() { then(c.coordinator) })
	case request.Key() == kmsg.Produce.Int16():
		c.withLeader(func() { then(c.leader) })
	default:
		c.withLeader(func() { then(c.controller) })
	}
}

func (c *counter) forgetBrokerFor(request kmsg.Request) {
	if isForCoordinator(request) {
		c.coordinator = 0
	} else {
		c.leader = 0
	}
}

// insist repeats a request until it gets a code that is final, and says whether any try was in doubt.
func insist[Response kmsg.Response](c *counter, request kmsg.Request, codeOf func(Response) protocol.Code, then func(Response, protocol.Code, bool)) {
	const longestTransit = 25 * time.Millisecond
	doubted := false
	var try func()
	try = func() {
		c.withBrokerFor(request, func(to place.Place) {
			timeout := c.client.timeout()
			if key := kmsg.Key(request.Key()); key == kmsg.JoinGroup || key == kmsg.SyncGroup {
				timeout = 2 * session
			}
			send(c.client, to, request, timeout, func(response kmsg.Response) {
				code := protocol.NotCoordinator
				if response != nil {
					code = codeOf(response.(Response))
				}
				switch code {
				case protocol.NotCoordinator, protocol.CoordinatorNotAvailable, protocol.CoordinatorLoadInProgress, protocol.RequestTimedOut,
					protocol.NotLeaderOrFollower, protocol.NotEnoughReplicas, protocol.UnknownTopicOrPartition:
					c.forgetBrokerFor(request)
				case protocol.ConcurrentTransactions, protocol.UnstableOffsetCommit:
				default:
					then(response.(Response), code, doubted)
					return
				}
				doubted = true
				c.Timeline.After(longestTransit, func() { c.later(try) })
			})
		})
	}
	try()
}

func (c *counter) start() {
	request := &kmsg.CreateTopicsRequest{
		Version: 4, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: txnTopic, NumPartitions: txnPartitions, ReplicationFactor: -1}},
	}
	codeOf := func(response *kmsg.CreateTopicsResponse) protocol.Code { return response.Topics[0].ErrorCode }
	insist(c, request, codeOf, func(_ *kmsg.CreateTopicsResponse, code protocol.Code, _ bool) {
		if code == protocol.None || code == protocol.TopicAlreadyExists {
			c.initialize()
		} else {
			c.later(c.start)
		}
	})
}

// initialize is also how it recovers from any error.
func (c *counter) initialize() {
	if c.mayHaveExpired == nil {
		c.mayHaveExpired = c.Ledger.Clients.TimeIdleness()
	}
	request := &kmsg.InitProducerIDRequest{
		Version: 4, TransactionalID: new(c.txnID()), TransactionTimeoutMillis: int32(c.timeout.Milliseconds()),
		ProducerID: c.producerID, ProducerEpoch: c.epoch,
	}
	codeOf := func(response *kmsg.InitProducerIDResponse) protocol.Code { return response.ErrorCode }
	insist(c, request, codeOf, func(response *kmsg.InitProducerIDResponse, code protocol.Code, _ bool) {
		switch {
		case code == protocol.ProducerFenced:
			c.restart()
		case code != protocol.None:
			c.wrong("%s got code %d to an InitProducerId", c.name, code)
		default:
			if c.producerID < 0 {
				c.initAt = c.now()
			}
			c.goOnAs(response.ProducerID, response.ProducerEpoch)
			c.join()
		}
	})
}

func (c *counter) goOnAs(id int64, epoch int16) {
	c.producerID, c.epoch, c.sequences = id, epoch, [txnPartitions]int32{}
}

func (c *counter) restart() {
	if c.successor == nil {
		c.successor = c.all.newCounter(c.slot)
		c.successor.later(c.successor.start)
	}
}

func (c *counter) join() {
	if c.all.reconciles {
		c.enrol()
		return
	}
	request := &kmsg.JoinGroupRequest{
		Version: 3, Group: counterGroup, MemberID: c.member, ProtocolType: "consumer",
		Protocols:            []kmsg.JoinGroupRequestProtocol{{Name: "deal", Metadata: new(kmsg.ConsumerMemberMetadata).AppendTo(nil)}},
		SessionTimeoutMillis: int32(counterSession.Milliseconds()), RebalanceTimeoutMillis: int32(counterSession.Milliseconds()),
	}
	codeOf := func(response *kmsg.JoinGroupResponse) protocol.Code { return response.ErrorCode }
	insist(c, request, codeOf, func(response *kmsg.JoinGroupResponse, code protocol.Code, _ bool) {
		if c.member = response.MemberID; code == protocol.None {
			c.generation = response.Generation
			c.sync(response.Members)
			return
		}
		c.member = ""
		c.later(c.join)
	})
}

func (c *counter) sync(members []kmsg.JoinGroupResponseMember) {
	request := &kmsg.SyncGroupRequest{Version: 3, Group: counterGroup, MemberID: c.member, Generation: c.generation}
	shares := make([][]int32, len(members))
	for task := int32(0); task < counterTasks && len(members) > 0; task++ {
		owner := c.random.Below(len(members))
		shares[owner] = append(shares[owner], task)
	}
	for i, member := range members {
		share := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: txnTopic, Partitions: shares[i]}}}
		request.GroupAssignment = append(request.GroupAssignment,
			kmsg.SyncGroupRequestGroupAssignment{MemberID: member.MemberID, MemberAssignment: share.AppendTo(nil)})
	}
	codeOf := func(response *kmsg.SyncGroupResponse) protocol.Code { return response.ErrorCode }
	insist(c, request, codeOf, func(response *kmsg.SyncGroupResponse, code protocol.Code, _ bool) {
		var share kmsg.ConsumerMemberAssignment
		if code != protocol.None || share.ReadFrom(response.MemberAssignment) != nil {
			c.later(c.join)
			return
		}
		c.tasks, c.counts = share.Topics[0].Partitions, c.all.restore()
		c.later(c.resume)
	})
}

func (c *counter) resume() {
	request := &kmsg.OffsetFetchRequest{
		Version: 7, Group: counterGroup, RequireStable: true, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: txnTopic, Partitions: c.tasks}},
	}
	codeOf := func(response *kmsg.OffsetFetchResponse) (code protocol.Code) {
		for _, topic := range response.Topics {
			for _, part := range topic.Partitions {
				code, c.offsets[part.Partition] = max(code, part.ErrorCode), max(part.Offset, 0)
			}
		}
		return code
	}
	insist(c, request, codeOf, func(*kmsg.OffsetFetchResponse, protocol.Code, bool) { c.poll() })
}

// poll does not always learn of a rebalance before its next transaction.
func (c *counter) poll() {
	if c.all.reconciles {
		c.reconcile()
		return
	}
	request := &kmsg.HeartbeatRequest{Version: 3, Group: counterGroup, MemberID: c.member, Generation: c.generation}
	codeOf := func(response *kmsg.HeartbeatResponse) protocol.Code { return response.ErrorCode }
	insist(c, request, codeOf, func(_ *kmsg.HeartbeatResponse, code protocol.Code, _ bool) { c.goOnAfterHeartbeat(code) })
}

func (c *counter) goOnAfterHeartbeat(code protocol.Code) {
	switch c.isEvicted = code == protocol.UnknownMemberID; {
	case code != protocol.None && !c.random.OneIn(4):
		c.later(c.join)
	case c.Paused():
		c.Timeline.After(counterSession/2, c.poll)
	default:
		c.later(c.begin)
	}
}

func (c *counter) begin() {
	t := c.all.begin(c)
	var steps []func(then func())
	if !c.ownEpoch {
		steps = append(steps, func(then func()) { c.add(t, then) })
	}
	if late := c.givenUp; late != nil {
		steps, c.givenUp = append(steps, func(then func()) { c.deliverLate(late, then) }), nil
	}
	for i := range t.records {
		steps = append(steps, func(then func()) { c.produce(t, &t.records[i], then) })
	}
	if len(c.tasks) > 0 && c.random.OneIn(4) {
		steps = append(steps, func(then func()) { c.sendInterimOffsets(t, then) })
	}
	if len(c.tasks) > 0 {
		steps = append(steps, func(then func()) { c.sendOffsets(t, then) })
	}
	ghosts := c.earlier
	c.earlier = nil
	steps = slices.Insert(steps, c.random.Below(len(steps))+1, func(then func()) { c.meddle(ghosts, then) })
	if at := slices.IndexFunc(ghosts, isForCoordinator); at >= 0 && c.random.OneIn(4) { // Last of all is where old offsets do harm.
		steps = append(steps, func(then func()) { c.deliverLate(ghosts[at], then) })
	}
	var next func()
	next = func() {
		if len(steps) == 0 {
			c.end(t, !c.random.OneIn(5))
			return
		}
		step := steps[0]
		steps = steps[1:]
		step(next)
	}
	next()
}

// meddle is what can happen in the middle of a transaction.
func (c *counter) meddle(ghosts []kmsg.Request, then func()) {
	switch {
	case len(ghosts) > 0 && c.random.OneIn(4): // A try of the last transaction that was held up. Nobody waits for its answer.
		c.deliverLate(chance.Pick(c.random, ghosts[len(ghosts)-1], ghosts[c.random.Below(len(ghosts))]), then)
	case c.random.OneIn(20):
		c.restart()
		c.Timeline.After(chance.Scale(c.random, time.Millisecond, time.Second), then)
	default:
		then()
	}
}

func (c *counter) deliverLate(late kmsg.Request, then func()) {
	ghost, to := &client{Clients: c.Clients, name: c.name, zone: c.zone, random: c.random}, c.controller
	if isForCoordinator(late) && c.coordinator != 0 {
		to = c.coordinator
	}
	send(ghost, to, late, time.Second, func(kmsg.Response) {
		ghost.hangUpAll()
		then()
	})
}

func (c *client) hangUpAll() {
	for _, line := range c.connections {
		if line != nil {
			line.hangUp()
		}
	}
}

// proceed recovers from the errors that a transaction may rightly meet.
func (c *counter) proceed(code protocol.Code, then func()) {
	switch code {
	case protocol.None:
		then()
	case protocol.ProducerFenced, protocol.InvalidProducerEpoch, protocol.InvalidProducerIDMapping, protocol.UnknownMemberID, protocol.IllegalGeneration:
		c.later(c.initialize)
	default:
		c.wrong("%s got code %d in a transaction", c.name, code)
	}
}

func (c *counter) add(t *transaction, then func()) {
	request := &kmsg.AddPartitionsToTxnRequest{
		Version: 2, TransactionalID: c.txnID(), ProducerID: c.producerID, ProducerEpoch: c.epoch,
		Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: txnTopic}},
	}
	for _, record := range t.records {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, record.partition)
	}
	codeOf := func(response *kmsg.AddPartitionsToTxnResponse) protocol.Code {
		return response.Topics[0].Partitions[0].ErrorCode
	}
	insist(c, request, codeOf, func(_ *kmsg.AddPartitionsToTxnResponse, code protocol.Code, _ bool) { c.proceed(code, then) })
}

func transactionalBatch(record wire.Record, mark wire.Producer) wire.Batch {
	const attributesAt, transactional = 22, 0x10
	batch := wire.NewBatch(record)
	batch[attributesAt] |= transactional
	batch.Mark(mark)
	return batch
}

func (c *counter) produce(t *transaction, record *txnRecord, then func()) {
	batch := transactionalBatch(wire.Record{Key: []byte(record.key), Value: fmt.Append(nil, record.count)},
		wire.Producer{ID: uint64(c.producerID), Epoch: uint16(c.epoch), Sequence: uint32(c.sequences[record.partition])})
	request := &kmsg.ProduceRequest{Version: c.version(8, 12), Acks: -1, TransactionID: new(c.txnID()), Topics: []kmsg.ProduceRequestTopic{
		{Topic: txnTopic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: record.partition, Records: batch}}},
	}}
	if c.earlier = append(c.earlier, request); c.random.OneIn(40) { // It is held up, and given up.
		c.givenUp = request
		c.end(t, false)
		return
	}
	c.sequences[record.partition]++
	// Streams is promised its changelogs' offsets. In the shared partition that often costs it the transaction.
	if c.clientID = ""; record.partition != sharedPartition || c.random.OneIn(8) {
		c.clientID = c.name + "-StreamThread-1-producer"
	}
	codeOf := func(response *kmsg.ProduceResponse) protocol.Code { return response.Topics[0].Partitions[0].ErrorCode }
	insist(c, request, codeOf, func(response *kmsg.ProduceResponse, code protocol.Code, _ bool) {
		record.forecast = response.Topics[0].Partitions[0].BaseOffset
		c.proceed(code, func() {
			t.stagedKey = record.key
			then()
		})
	})
}

// stageOffsets sends those that follow so many more inputs.
func (c *counter) stageOffsets(t *transaction, inputs int64, then func(code protocol.Code, doubted bool)) {
	request := &kmsg.TxnOffsetCommitRequest{
		Version: c.version(3, 5), TransactionalID: c.txnID(), ProducerID: c.producerID, ProducerEpoch: c.epoch,
		Group: counterGroup, MemberID: c.member, Generation: c.generation, Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: txnTopic}},
	}
	if c.isEvicted {
		request.MemberID = "" // As librdkafka does, which keeps its generation.
	}
	for _, task := range c.tasks {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.TxnOffsetCommitRequestTopicPartition{Partition: task, Offset: t.from[task] + inputs})
	}
	c.earlier = append(c.earlier, request)
	codeOf := func(response *kmsg.TxnOffsetCommitResponse) protocol.Code {
		return response.Topics[0].Partitions[0].ErrorCode
	}
	insist(c, request, codeOf, func(_ *kmsg.TxnOffsetCommitResponse, code protocol.Code, doubted bool) { then(code, doubted) })
}

// sendInterimOffsets stages some that the transaction goes on to replace.
func (c *counter) sendInterimOffsets(t *transaction, then func()) {
	c.stageOffsets(t, 0, func(code protocol.Code, doubted bool) {
		if doubted { // A try that is still on its way could overtake their replacement.
			c.later(c.initialize)
		} else {
			c.proceed(code, then)
		}
	})
}

func (c *counter) sendOffsets(t *transaction, then func()) {
	c.stageOffsets(t, 1, func(code protocol.Code, _ bool) {
		stall := time.Duration(0)
		if c.random.OneIn(10) { // Long enough to lose its tasks, or to time out.
			stall = chance.Scale(c.random, counterSession, 4*counterSession)
		}
		c.Timeline.After(stall, func() { c.proceed(code, then) })
	})
}

func (c *counter) end(t *transaction, commits bool) {
	request := &kmsg.EndTxnRequest{
		Version: c.version(2, 5), TransactionalID: c.txnID(), ProducerID: c.producerID, ProducerEpoch: c.epoch, Commit: commits,
	}
	c.earlier = append(c.earlier, request)
	t.mayCommit = request.Commit && (c.successor == nil || c.successor.initAt == 0)
	codeOf := func(response *kmsg.EndTxnResponse) protocol.Code { return response.ErrorCode }
	insist(c, request, codeOf, func(response *kmsg.EndTxnResponse, code protocol.Code, doubted bool) {
		// Once others have long had the ID, or it has expired, the log may say that it no longer knows. It never calls a commit failed.
		isForgotten := code == protocol.UnknownServerError && (c.successor != nil || c.mayHaveExpired())
		t.committed, t.mayCommit = request.Commit && code == protocol.None, t.mayCommit && (code == protocol.None || isForgotten && doubted)
		if isForgotten {
			code = protocol.ProducerFenced
		}
		for _, task := range c.tasks {
			if t.committed {
				c.counts[task]++
				c.offsets[task]++
			}
		}
		if c.ownEpoch && code == protocol.None {
			c.goOnAs(response.ProducerID, response.ProducerEpoch)
		}
		c.proceed(code, c.poll)
	})
}
