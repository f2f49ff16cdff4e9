package broker

import (
	"bytes"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A producer's machine is reverted to just before it sent a batch. It sends another, under the same correlation ID and
// sequence number, and the answer to the forgotten one arrives. No client can reject that if it is the very answer that it awaits.
func TestARevertedKafkaProducerCanTellAForgottenAnswerFromItsOwn(t *testing.T) {
	bug := knownbug.Expect(t, "L58")
	answerTo := func(value string) []byte {
		conversation, batch := New(Config{Node: 1}), wire.NewBatch(wire.Record{Value: []byte(value)})
		batch.Mark(wire.Producer{ID: 1})
		conversation.FromClient(time.Hour, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1,
			Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		}})
		sent := conversation.Flush(time.Hour).ToReplica
		conversation.FromReplica(time.Hour, &wire.Result{ID: sent[len(sent)-1].(*wire.AppendRequest).ID, Code: wire.OK})
		response := conversation.Flush(time.Hour).ToClient[0].Body.(*kmsg.ProduceResponse)
		if code := response.Topics[0].Partitions[0].ErrorCode; code != protocol.None {
			t.Fatalf("%q was answered %v", value, code)
		}
		return response.AppendTo(nil)
	}
	if bytes.Equal(answerTo("old"), answerTo("new")) {
		bug.Errorf("the answer to the forgotten batch says, to the byte, that the new one is saved")
	}
}
