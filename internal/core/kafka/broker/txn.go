package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// txnDesk is the part of a conversation that serves transactions. Every decision is the leader's planner's, so any node can.
type txnDesk struct {
	*Conn
	txns      knownTxns
	presences presences
	fenced    wire.TxnProducer // The latest that was told so when it added to a transaction.
}

// transact serves the requests about transactions, and reports whether this was one.
func (c *txnDesk) transact(x *exchange) bool {
	switch request := x.Body.(type) {
	case *kmsg.AddPartitionsToTxnRequest:
		c.addPartitions(x, request)
	case *kmsg.AddOffsetsToTxnRequest:
		c.addGroup(x, request)
	case *kmsg.TxnOffsetCommitRequest:
		c.stageOffsets(x, request)
	case *kmsg.EndTxnRequest:
		c.endTxn(x, request)
	case *kmsg.ListTransactionsRequest:
		c.listTxns(x, request)
	case *kmsg.DescribeTransactionsRequest:
		c.describeTxns(x, request)
	case *kmsg.DescribeProducersRequest:
		c.describeProducers(x, request)
	default:
		return false
	}
	return true
}

// mayRepeat reports whether to send a write again because its leader was lost, as shouldResubmit does for other batches.
func (c *txnDesk) mayRepeat(x *exchange, result *wire.Result, tries int) bool {
	return (result.Code == wire.Unknown || result.Code == wire.NotLeader) && tries < maxTries && c.now-x.arrivedAt < resubmitFor
}

// stepTxn sends a request whose second copy changes nothing. It gives the last result, and whether an earlier try may have taken effect.
func (c *txnDesk) stepTxn(x *exchange, request wire.TxnRequest, tries int, then func(result *wire.Result, inDoubt bool)) {
	c.write(x, new(request), func(result *wire.Result) {
		if isUnknown := result.Code == wire.Unknown; c.mayRepeat(x, result, tries) {
			c.stepTxn(x, request, tries+1, func(last *wire.Result, inDoubt bool) { then(last, inDoubt || isUnknown) })
		} else {
			then(result, false)
		}
	})
}

func (c *txnDesk) initTxn(x *exchange, request *kmsg.InitProducerIDRequest) {
	response := x.response.(*kmsg.InitProducerIDResponse)
	response.ProducerID, response.ProducerEpoch = -1, -1
	asked := &wire.TxnRequest{
		Action: wire.InitTxn, Timeout: time.Duration(request.TransactionTimeoutMillis) * time.Millisecond,
		TxnRef: wire.TxnRef{Name: *request.TransactionalID, Producer: protocol.TxnProducer(request.ProducerID, request.ProducerEpoch)},
	}
	if asked.Timeout <= 0 || asked.Timeout > wire.LongestTxn {
		response.ErrorCode = protocol.InvalidTransactionTimeout
		return
	}
	c.write(x, asked, func(result *wire.Result) {
		if response.ErrorCode = protocol.TxnCode(result.Code, request.Version >= 4); result.Code == wire.OK {
			response.ProducerID, response.ProducerEpoch = int64(result.Index), int16(result.Offset)
		}
	})
}

// extendTxn is for producers that keep one epoch for many transactions.
func (c *txnDesk) extendTxn(x *exchange, name string, producer wire.TxnProducer, streams []string, then func(protocol.Code, *wire.Result)) {
	request := wire.TxnRequest{Action: wire.ExtendTxn, TxnRef: wire.TxnRef{Name: name, Producer: producer}, Streams: streams}
	if request.MayIgnoreFailures = c.client.MayIgnoreFailures(x.Body); c.client.MayMoveOnRefusal() {
		request.Door = wire.TxnDoor{Node: c.config.Node, Host: c.config.Host}
	}
	c.stepTxn(x, request, 1, func(result *wire.Result, _ bool) {
		if result.Code == wire.OK {
			c.txns.note(name, uint64(result.Sequence), -1)
			c.presences.of(name).hear(uint64(result.Sequence))
			if result.Stream != "" && c.client.AsksAtRandom() {
				c.steering.heldUntil = c.now + wire.TxnDoorLife
			}
		}
		if result.Code == wire.StaleEpoch {
			c.fenced = producer
		}
		then(protocol.TxnCode(result.Code, x.Body.GetVersion() >= 2), result)
	})
}

func (c *txnDesk) addGroup(x *exchange, request *kmsg.AddOffsetsToTxnRequest) {
	response := x.response.(*kmsg.AddOffsetsToTxnResponse)
	if c.barred(request.Group) {
		response.ErrorCode = protocol.GroupAuthorizationFailed
		return
	}
	producer := protocol.TxnProducer(request.ProducerID, request.ProducerEpoch)
	c.extendTxn(x, request.TransactionalID, producer, nil, func(code protocol.Code, _ *wire.Result) { response.ErrorCode = code })
}

// addPartitions adds all or none.
func (c *txnDesk) addPartitions(x *exchange, request *kmsg.AddPartitionsToTxnRequest) {
	response := x.response.(*kmsg.AddPartitionsToTxnResponse)
	var streams []string
	var codes []*protocol.Code
	refused := false
	for _, topic := range request.Topics {
		parts := make([]kmsg.AddPartitionsToTxnResponseTopicPartition, len(topic.Partitions))
		response.Topics = append(response.Topics, kmsg.AddPartitionsToTxnResponseTopic{Topic: topic.Topic, Partitions: parts})
		for i, partition := range topic.Partitions {
			stream := wire.PartitionStream(topic.Topic, int(partition))
			switch parts[i].Partition, parts[i].ErrorCode = partition, protocol.OperationNotAttempted; {
			case c.denies(c.config.Rights.Append.Cover(stream)):
				parts[i].ErrorCode, refused = protocol.TopicAuthorizationFailed, true
			case !wire.IsTopicName(topic.Topic) || partition < 0 || partition >= wire.MaxPartitions:
				parts[i].ErrorCode, refused = protocol.UnknownTopicOrPartition, true
			}
			streams, codes = append(streams, stream), append(codes, &parts[i].ErrorCode)
		}
	}
	if refused {
		return
	}
	producer := protocol.TxnProducer(request.ProducerID, request.ProducerEpoch)
	c.extendTxn(x, request.TransactionalID, producer, streams, func(code protocol.Code, result *wire.Result) {
		for i, stream := range streams {
			if result.Code != wire.NoTopic || result.Stream == stream {
				*codes[i] = code
			}
		}
	})
}

// stage is save for a batch of a transaction. The offset of a success is only a forecast, unless the log is asked to promise it.
func (c *txnDesk) stage(x *exchange, request *kmsg.ProduceRequest, part wire.StreamBatch, promises bool, then func(protocol.Code, *wire.Result)) {
	if !part.Batch.ClearTransactional() {
		refusal := &wire.Result{Code: wire.Invalid, Detail: "a request with a transactional ID needs intact, transactional batches"}
		then(protocol.ProduceCode(refusal, part.Batch), refusal)
		return
	}
	mark, _ := part.Batch.Producer()
	ref := wire.TxnRef{Name: *request.TransactionID, Producer: wire.TxnProducer{ID: mark.ID, Epoch: mark.Epoch}, OwnEpoch: request.Version >= 12}
	var sent txnPart
	if !c.client.MayRepartition(request) {
		sent = txnPart{slotindex.Of(part.Stream), mark.Sequence}
	}
	ref.Number = c.presences.arrive(ref.Name, sent, x.headAt)
	ref.NeverRenumbers = c.client.NeverRenumbers()
	arrivedAt, tries, inDoubt := x.arrivedAt, 0, false
	var try func()
	try = func() {
		tries++
		resubmittedBefore, staging := c.resubmitted, &wire.AppendRequest{ToTopic: true}
		staging.Batches, staging.Rider = []wire.StreamBatch{part}, &wire.Rider{Txn: &wire.TxnRider{TxnRef: ref, PromisesOffset: promises}}
		c.write(x, staging, func(result *wire.Result) {
			c.hangUpIfRefusalCostsMore(result)
			c.observeWrite(arrivedAt, result)
			if result.Code == wire.Busy && result.Sequence != 0 {
				c.presences.of(ref.Name).refuse(sent, uint64(result.Sequence), c.now)
			}
			overtookAResubmission := result.Code == wire.SequenceGap && c.resubmitted != resubmittedBefore && tries < maxTries
			switch {
			case c.mayRepeat(x, result, tries) || overtookAResubmission:
				inDoubt, part.Batch = inDoubt || result.Code == wire.Unknown, slices.Clone(part.Batch)
				c.resubmitted++
				try()
			case inDoubt && result.Code != wire.OK && result.Code != wire.StaleEpoch:
				then(protocol.RequestTimedOut, result)
			default:
				then(protocol.ProduceCode(result, part.Batch), result)
			}
		})
	}
	try()
}

// stageOffsets gives the coordinator all of the offsets, or none if any is of a partition that the user cannot see.
func (c *txnDesk) stageOffsets(x *exchange, request *kmsg.TxnOffsetCommitRequest) {
	names := mapped(request.Topics, func(topic kmsg.TxnOffsetCommitRequestTopic) string { return topic.Topic })
	response := x.response.(*kmsg.TxnOffsetCommitResponse)
	refusalBy := func(catalog *wire.Catalog) protocol.Code {
		if c.barred(request.Group) {
			return protocol.GroupAuthorizationFailed
		}
		for i, topic := range request.Topics {
			for _, part := range topic.Partitions {
				if !catalog.Topics[i].Has(int(part.Partition)) {
					return absent(&catalog.Topics[i])
				}
			}
		}
		return protocol.None
	}
	// The client has read these partitions, so this node almost surely knows them, and need not ask the leader.
	question := &wire.CatalogRequest{Topics: names}
	if request.Version < 5 && wire.CheckName(request.TransactionalID) == nil {
		// A stale view would leave the refusal to the leader, which costs a client its pause before a retry, and kafkajs its transaction.
		question.Txns, question.Linearizable = []string{request.TransactionalID}, true
	}
	c.consult(x, question, func(catalog *wire.Catalog) {
		refusal := refusalBy(catalog)
		if refusal == protocol.None && len(catalog.Txns) > 0 {
			refusal = c.screenLateOffsets(x, request, &catalog.Txns[0])
		}
		if refusal == protocol.None {
			c.groupDesk.coordinate(x)
			return
		}
		for _, topic := range request.Topics {
			refuse := func(part kmsg.TxnOffsetCommitRequestTopicPartition) kmsg.TxnOffsetCommitResponseTopicPartition {
				return kmsg.TxnOffsetCommitResponseTopicPartition{Partition: part.Partition, ErrorCode: refusal}
			}
			response.Topics = append(response.Topics, kmsg.TxnOffsetCommitResponseTopic{Topic: topic.Topic, Partitions: mapped(topic.Partitions, refuse)})
		}
	})
}
