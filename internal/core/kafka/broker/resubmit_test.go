package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// produceThrough sends a pipeline of batches. The replica gives the results in turn, 400 ms apart if slow.
func produceThrough(t *testing.T, batches int, idempotent, slow bool, results ...wire.Code) (told []protocol.Code) {
	conversation, now := New(Config{Node: 2}), time.Hour
	for sequence := range batches {
		batch := wire.NewBatch(wire.Record{})
		if idempotent {
			batch.Mark(wire.Producer{ID: 1, Sequence: uint32(sequence)})
		}
		conversation.FromClient(now, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1,
			Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		}})
	}
	var asked []wire.RequestID
	for {
		effects := conversation.Flush(now)
		for _, response := range effects.ToClient {
			told = append(told, response.Body.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode)
		}
		for _, message := range effects.ToReplica {
			if request, isAppend := message.(*wire.AppendRequest); isAppend {
				asked = append(asked, request.ID)
			}
		}
		if len(asked) == 0 || len(results) == 0 {
			if len(asked) != len(results) {
				t.Errorf("%d tries and %d results are left over", len(asked), len(results))
			}
			return told
		}
		if slow {
			now += 400 * time.Millisecond
		}
		conversation.FromReplica(now, &wire.Result{ID: asked[0], Code: results[0]})
		asked, results = asked[1:], results[1:]
	}
}

func TestAChangeOfLeaderIsHiddenFromAnIdempotentProducer(t *testing.T) {
	told := produceThrough(t, 3, true, false, wire.Unknown, wire.NotLeader, wire.SequenceGap, wire.OK, wire.OK, wire.OK)
	if !slices.Equal(told, []protocol.Code{protocol.None, protocol.None, protocol.None}) {
		t.Fatalf("the producer was told %v", told)
	}
}

func TestABatchWithoutAProducerIDIsNeverSentTwice(t *testing.T) {
	if told := produceThrough(t, 1, false, false, wire.Unknown); !slices.Equal(told, []protocol.Code{protocol.RequestTimedOut}) {
		t.Fatalf("the producer was told %v", told)
	}
}

func TestABatchThatWasOnceInDoubtIsNeverCalledRefused(t *testing.T) {
	told := produceThrough(t, 1, true, true, wire.Unknown, wire.NotLeader, wire.NotLeader, wire.NotLeader)
	if !slices.Equal(told, []protocol.Code{protocol.RequestTimedOut}) {
		t.Fatalf("the producer was told %v", told)
	}
}

func TestASmallBatchDoesNotKeepALargeRequestInMemory(t *testing.T) {
	small := wire.NewBatch(wire.Record{})
	parts := []kmsg.ProduceRequestTopicPartition{{Records: small}, {Partition: -1, Records: make([]byte, 1<<20)}}
	conversation := New(Config{Node: 2})
	conversation.FromClient(0, protocol.Request{Body: &kmsg.ProduceRequest{
		Version: 9, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: parts}},
	}})
	sent := conversation.Flush(0).ToReplica
	waiting := sent[len(sent)-1].(*wire.AppendRequest).Batches[0].Batch
	if !slices.Equal(waiting, small) || &waiting[0] == &small[0] {
		t.Error("the batch that waits is not a copy")
	}
}

func TestAStoppingNodeHangsUpOnlyWhereARefusalWouldCostMore(t *testing.T) {
	for _, row := range []struct {
		software                     string
		idempotent, proxied, hangsUp bool
	}{{"kgo", true, false, true}, {"kgo", false, false, false}, {"kgo", true, true, false}, {"apache-kafka-java", true, false, false}} {
		conversation, batch := New(Config{Node: 2, MayBeProxied: row.proxied}), wire.NewBatch(wire.Record{})
		if conversation.client.Recognize(row.software); row.idempotent {
			batch.Mark(wire.Producer{ID: 1})
		}
		conversation.FromClient(0, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1,
			Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		}})
		sent := conversation.Flush(0).ToReplica
		conversation.FromReplica(0, &wire.Result{ID: sent[len(sent)-1].(*wire.AppendRequest).ID, Code: wire.Unavailable})
		if effects := conversation.Flush(0); (effects.HangUp != nil) != row.hangsUp || (len(effects.ToClient) == 0) != row.hangsUp {
			t.Errorf("%+v: it answered %v, and hung up with %v", row, effects.ToClient, effects.HangUp)
		}
	}
}

// A client gives up on a topic that is called invalid, though the node has only lost its leader.
func TestANodeWithoutALeaderDoesNotCallTheWholeLogInvalid(t *testing.T) {
	conversation := New(Config{Node: 2, MayBeProxied: true})
	conversation.FromReplica(0, &wire.Welcome{Members: []wire.Member{{ID: 2, Kafka: "broker:9092"}}})
	response := &kmsg.MetadataResponse{Version: 9}
	x := &exchange{Request: protocol.Request{Body: &kmsg.MetadataRequest{Version: 9}}, response: response}
	conversation.describeLeaderless(x, []string{wire.WholeLogTopic}, []wire.NodeID{2})
	if code := response.Topics[0].ErrorCode; code != protocol.LeaderNotAvailable {
		t.Errorf("the error is %d", code)
	}
}

func TestAStoppingNodeHangsUpOnFranzGoInATransactionToo(t *testing.T) {
	for software, hangsUp := range map[string]bool{"kgo": true, "apache-kafka-java": false} {
		conversation, batch := New(Config{Node: 2}), wire.NewBatch(wire.Record{})
		conversation.client.Recognize(software)
		const attributesAt, transactional = 22, 0x10
		batch[attributesAt] |= transactional
		batch.Mark(wire.Producer{ID: 1})
		conversation.FromClient(0, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1, TransactionID: new("x"),
			Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		}})
		sent := conversation.Flush(0).ToReplica
		conversation.FromReplica(0, &wire.Result{ID: sent[len(sent)-1].(*wire.AppendRequest).ID, Code: wire.Unavailable})
		if effects := conversation.Flush(0); (effects.HangUp != nil) != hangsUp || (len(effects.ToClient) == 0) != hangsUp {
			t.Errorf("%s: it answered %v, and hung up with %v", software, effects.ToClient, effects.HangUp)
		}
	}
}
