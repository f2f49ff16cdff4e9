package kafka

import (
	"bytes"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

// The request is so short that by its length alone it would pass as small, whatever its user holds.
func TestAProduceOfManyBatchesWaitsForRoomBeforeItIsDecoded(t *testing.T) {
	limits := session.DefaultLimits()
	hub := session.NewHub(limits, session.NewInbox(queue.NewBell()))
	topic := kmsg.ProduceRequestTopic{Topic: "t", Partitions: make([]kmsg.ProduceRequestTopicPartition, 1000)}
	request := &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}
	data := new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)
	in := intake{
		connection: &connection{session: hub.Open(security.Anyone, traffic.Kafka, func() {}), conversation: broker.New(broker.Config{})},
		reader:     socket.NewReader(bytes.NewReader(data), nil),
	}
	takeAllRoom := 2 * limits.UserUnanswered
	hub.Open(security.Anyone, traffic.Kafka, func() {}).Work(takeAllRoom, func() {
		err := in.takeSmall()
		unread, _ := in.reader.Peek(0)
		if err != nil || len(unread) != len(data) {
			t.Errorf("%d bytes of %d were left unread, with error %v", len(unread), len(data), err)
		}
	})
}
