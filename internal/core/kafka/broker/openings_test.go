package broker

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestTheLogIsToldThatAConnectionHasHadTheAnswerToNumberZero(t *testing.T) {
	for software, isFranzGo := range map[string]bool{"kgo": true, "apache-kafka-java": false, "librdkafka": false, "": false} {
		c := New(Config{Node: 2})
		c.FromClient(0, protocol.Request{Body: &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software}})
		c.Flush(0)
		send := func(when string, epoch uint16, heard bool, answer wire.Code) {
			batch := wire.NewBatch(wire.Record{})
			batch.Mark(wire.Producer{ID: 1, Epoch: epoch})
			c.FromClient(0, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1,
				Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
			}})
			request := c.Flush(0).ToReplica[0].(*wire.AppendRequest)
			if got := request.RetryHints; got.OpensAlone != isFranzGo || got.HeardOpening != (heard && isFranzGo) {
				t.Errorf("%s, %s: the log is told %+v", software, when, got)
			}
			if request.RetryHints.Rebatches != (software == "librdkafka" || software == "") {
				t.Errorf("%s: the log is told %+v", software, request.RetryHints)
			}
			c.FromReplica(0, &wire.Result{ID: request.ID, Code: answer})
			c.Flush(0)
		}
		send("at first", 0, false, wire.Busy)
		send("after an error", 0, false, wire.OK)
		send("after the success", 0, true, wire.Busy)
		send("after the success and a refusal", 0, true, wire.Unchecked)
		send("in a new epoch", 1, false, wire.OK)
	}
}
