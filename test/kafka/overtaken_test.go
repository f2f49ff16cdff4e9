package kafka

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

// Each request is first sent after the later calls have succeeded, which to the door is the same as one that was held up on its way.
func TestAChangeThatIsHeldUpOnItsWayDestroysNothingNewer(t *testing.T) {
	c := startCluster(t)
	const topic = "orders"
	for _, late := range []kmsg.Request{
		&kmsg.DeleteTopicsRequest{TopicNames: []string{topic}},
		&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}}}},
		&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic,
			Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "retention.bytes", Value: new("0")}}}}},
	} {
		localtest.Must(t, c.native.CreateTopic(c.ctx, topic, 1, nil))
		door := c.dial(c.follower())
		door.ask(new(kmsg.ApiVersionsRequest))
		localtest.Must(t, c.native.DeleteTopic(c.ctx, topic))
		localtest.Must(t, c.native.CreateTopic(c.ctx, topic, 1, nil))
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: topic}))(t)
		answer := door.ask(late)
		if _, err := door.Read(make([]byte, 1)); err == nil || len(c.entries(topic)) != 1 {
			t.Errorf("%T got %+v, the connection then gave %v, and %d entries are left", late, answer, err, len(c.entries(topic)))
		}
		localtest.Must(t, c.native.DeleteTopic(c.ctx, topic))
	}
}

func TestAFollowerEndsAConnectionOfLibrdkafkasBeforeATrimWouldBeRefusedThere(t *testing.T) {
	c := startCluster(t)
	for _, topic := range []string{"orders", "other"} {
		c.createTopic(topic, 1)
	}
	door := c.dial(c.follower())
	door.ask(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.0.0"})
	trim := &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "orders", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}}}}
	door.ask(trim)
	localtest.Must(t, c.native.DeleteTopic(c.ctx, "other"))
	if code := door.ask(trim).(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode; code != 0 {
		t.Fatalf("after another topic's deletion the trim got %d", code)
	}
	localtest.Must(t, c.native.DeleteTopic(c.ctx, "orders"))
	if _, err := door.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection gave %v", err)
	}
}

func TestAnAdminClientWithOldConnectionsUndoesWhatAnotherHasDone(t *testing.T) {
	c := startCluster(t)
	franz := localtest.Get(kadm.NewOptClient(kgo.SeedBrokers(c.brokers...)))(t)
	defer franz.Close()
	ibm := localtest.Get(sarama.NewClusterAdmin(c.brokers, sarama.NewConfig()))(t)
	defer ibm.Close()
	for name, admin := range map[string]struct {
		create, remove func(topic string) error
		retain         func(topic, millis string) error
	}{
		"franz-go": {
			func(topic string) error { _, err := franz.CreateTopic(c.ctx, 1, -1, nil, topic); return err },
			func(topic string) error { _, err := franz.DeleteTopic(c.ctx, topic); return err },
			func(topic, millis string) error {
				return localtest.Get(franz.AlterTopicConfigs(c.ctx, []kadm.AlterConfig{{Name: "retention.ms", Value: &millis}}, topic))(t)[0].Err
			},
		},
		"sarama": {
			func(topic string) error {
				return ibm.CreateTopic(topic, &sarama.TopicDetail{NumPartitions: 1, ReplicationFactor: -1}, false)
			},
			ibm.DeleteTopic,
			func(topic, millis string) error {
				return ibm.AlterConfig(sarama.TopicResource, topic, map[string]*string{"retention.ms": &millis}, false)
			},
		},
	} {
		for round := range 8 {
			localtest.Must(t, admin.create(name))
			localtest.Must(t, c.native.Configure(c.ctx, name, map[string]string{"retention.ms": "-1"}))
			for _, millis := range []int{90_000_000, 80_000_000} {
				localtest.Must(t, admin.retain(name, fmt.Sprint(millis-round)))
			}
			localtest.Must(t, c.native.DeleteTopic(c.ctx, name))
			localtest.Must(t, c.native.CreateTopic(c.ctx, name, 1, nil))
			localtest.Must(t, admin.remove(name))
		}
	}
}
