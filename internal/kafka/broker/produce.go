package broker

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/state"
	"tideline/internal/wire"
)

const noTransactions = "Tideline has no transactions: leave transactional.id unset"

// produce makes each partition's batch an append of its own, since Kafka lets them fail apart. Whatever acks says,
// a success means that a majority has the batch on disk.
func (c *Conversation) produce(x *exchange, request *kmsg.ProduceRequest) {
	response := x.response.(*kmsg.ProduceResponse)
	if request.Acks == 0 {
		x.response = nil
	}
	hinting := false
	answer := func(part *kmsg.ProduceResponseTopicPartition, code protocol.Code, detail string) {
		part.ErrorCode, part.ErrorMessage = code, protocol.Nullable(detail)
		switch {
		case request.Acks == 0 && code != protocol.None:
			c.hangUp(fmt.Errorf("a batch sent with acks=0 failed with code %d", code)) // There is no other way to tell.
		case code == protocol.NotLeaderOrFollower && !hinting && !c.standsIn():
			hinting = true
			c.consult(x, new(wire.CatalogRequest), func(catalog *wire.Catalog) { c.redirect(x, response, catalog) })
		}
	}
	response.Topics = make([]kmsg.ProduceResponseTopic, len(request.Topics))
	for i, topic := range request.Topics {
		parts := make([]kmsg.ProduceResponseTopicPartition, len(topic.Partitions))
		response.Topics[i].Topic, response.Topics[i].Partitions = topic.Topic, parts
		for j, sent := range topic.Partitions {
			part, batch := &parts[j], wire.Batch(sent.Records)
			part.Default()
			// A log start of -1 would make Java retry for ever after UnknownProducerID, without raising its epoch.
			part.Partition, part.BaseOffset, part.LogStartOffset = sent.Partition, -1, 0
			if code, detail := checkProduce(request, topic.Topic, sent.Partition); code != protocol.None {
				answer(part, code, detail)
				continue
			}
			c.save(x, wire.PartitionStream(topic.Topic, int(sent.Partition)), batch, func(code protocol.Code, result *wire.Result) {
				if code == protocol.None {
					part.BaseOffset = int64(result.Offset)
				}
				answer(part, code, result.Detail)
			})
			topic.Partitions[j].Records = nil
		}
	}
}

func (c *Conversation) save(x *exchange, stream string, batch wire.Batch, then func(protocol.Code, *wire.Result)) {
	saving := &wire.AppendRequest{ToTopic: true}
	saving.Batches = []wire.StreamBatch{{Stream: stream, Batch: batch}}
	c.batches++
	sent := sentBatch{stream: stream, ordinal: c.batches, at: x.arrivedAt}
	if len(batch) >= wire.BatchHeaderBytes {
		sent.mark, _ = batch.Producer()
	}
	if !c.standsIn() {
		c.ask(x, saving, &saving.ID, func(reply wire.Message) {
			result := reply.(*wire.Result)
			then(c.gaps.revise(protocol.ProduceCode(result, batch), sent), result)
		})
		return
	}
	// A batch that is passed on may never be answered, so no limit counts it, and nothing here may keep a good one.
	var damaged wire.Batch
	if batch.Damaged() {
		damaged = batch
	}
	c.forward(x, saving, forwardPatience, func(result *wire.Result) {
		then(c.gaps.revise(protocol.ProduceCode(result, damaged), sent), result)
	})
}

func checkProduce(request *kmsg.ProduceRequest, topic string, partition int32) (protocol.Code, string) {
	switch {
	case request.Version < 3:
		return protocol.UnsupportedVersion, ""
	case request.Acks < -1 || request.Acks > 1:
		return protocol.InvalidRequiredAcks, ""
	case request.TransactionID != nil:
		return protocol.TransactionalIDAuthorizationFailed, noTransactions
	case !wire.IsTopicName(topic):
		return protocol.InvalidTopic, "that is not the name of a topic that can be written to"
	case partition < 0 || partition >= wire.MaxPartitions:
		return protocol.UnknownTopicOrPartition, ""
	}
	return protocol.None, ""
}

// redirect asks about the client just as metadata does. So one that keeps coming back is served in the end, even if it
// has another address on each connection.
func (c *Conversation) redirect(x *exchange, response *kmsg.ProduceResponse, catalog *wire.Catalog) {
	c.chooseLeader(x, catalog, func(leader wire.NodeID) {
		if leader == catalog.Leader {
			hintAtLeader(response, catalog)
		}
	})
}

// hintAtLeader spares a client its pause and its round of metadata after a handover.
func hintAtLeader(response *kmsg.ProduceResponse, catalog *wire.Catalog) {
	leader, found := findBroker(catalog, catalog.Leader)
	if !found {
		return
	}
	response.Brokers = []kmsg.ProduceResponseBroker{{NodeID: leader.NodeID, Host: leader.Host, Port: leader.Port}}
	for _, topic := range response.Topics {
		for i := range topic.Partitions {
			if part := &topic.Partitions[i]; part.ErrorCode == protocol.NotLeaderOrFollower {
				part.CurrentLeader.LeaderID, part.CurrentLeader.LeaderEpoch = leader.NodeID, int32(catalog.Term)
			}
		}
	}
}

func (c *Conversation) initProducer(x *exchange, request *kmsg.InitProducerIDRequest) {
	response := x.response.(*kmsg.InitProducerIDResponse)
	if request.TransactionalID != nil {
		response.ErrorCode = protocol.TransactionalIDAuthorizationFailed
		return
	}
	c.forward(x, &wire.ClientRequest{Action: wire.OpenID}, forwardPatience, func(result *wire.Result) {
		switch result.Code {
		case wire.OK:
			response.ProducerID = state.ProducerID(result.Client)
		case wire.Denied:
			response.ErrorCode = protocol.ClusterAuthorizationFailed
		default:
			response.ErrorCode = protocol.CoordinatorLoadInProgress // Every client takes this to mean "ask again".
		}
	})
}
