package kafka

import (
	"encoding/json"
	"maps"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

// createWith takes each setting as "name=value".
func (c *cluster) createWith(topic string, factor int16, settings ...string) (kadm.CreateTopicResponse, error) {
	configs := map[string]*string{}
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		configs[name] = &value
	}
	return c.admin().CreateTopic(c.ctx, 1, factor, configs, topic)
}

func (c *cluster) expectOwnSettings(topic string, want map[string]string) {
	c.t.Helper()
	own := map[string]string{}
	for _, setting := range localtest.Get(c.admin().DescribeTopicConfigs(c.ctx, topic))(c.t)[0].Configs {
		if setting.Source == kmsg.ConfigSourceDynamicTopicConfig {
			own[setting.Key] = setting.MaybeValue()
		}
	}
	if !maps.Equal(own, want) {
		c.t.Fatalf("%s has the settings %v, and should have %v", topic, own, want)
	}
}

func TestATopicKeepsItsSettingsOrRefusesThem(t *testing.T) {
	c := startCluster(t)
	for _, setting := range []string{
		"retention.ms=soon&revision=1-0", "retention.days=1", "message.timestamp.type=BrokerTime", "min.insync.replicas=4", "max.message.bytes=9000000000",
	} {
		_, err := c.createWith("t", -1, setting)
		requireError(t, err, kerr.InvalidConfig)
	}
	_, err := c.createWith("t", 6)
	requireError(t, err, kerr.InvalidReplicationFactor)
	if created := localtest.Get(c.createWith("t", 3, "cleanup.policy=compact", "segment.ms= 100"))(t); created.ReplicationFactor != 5 {
		t.Errorf("the topic is said to have %d replicas", created.ReplicationFactor)
	}
	_, err = c.createWith("t", 6, "retention.ms=soon")
	requireError(t, err, kerr.TopicAlreadyExists)

	changes := []kadm.AlterConfig{
		{Op: kadm.AppendConfig, Name: "cleanup.policy", Value: new("delete")},
		{Op: kadm.DeleteConfig, Name: "segment.ms"},
	}
	localtest.Must(t, localtest.Get(c.admin().ValidateAlterTopicConfigs(c.ctx, changes, "t"))(t)[0].Err)
	c.expectOwnSettings("t", map[string]string{"cleanup.policy": "compact", "segment.ms": "100"})
	localtest.Must(t, localtest.Get(c.admin().AlterTopicConfigs(c.ctx, changes, "t"))(t)[0].Err)
	localtest.Must(t, localtest.Get(c.admin().UpdatePartitions(c.ctx, 2, "t"))(t).Error())
	localtest.Must(t, c.Stop())
	localtest.Must(t, c.Start())
	c.leader()
	c.expectOwnSettings("t", map[string]string{"cleanup.policy": "compact,delete"})

	replacement := []kadm.AlterConfig{{Name: "flush.ms", Value: new("5")}}
	localtest.Must(t, localtest.Get(c.admin().AlterTopicConfigsState(c.ctx, replacement, "t"))(t)[0].Err)
	c.expectOwnSettings("t", map[string]string{"flush.ms": "5"})
	localtest.Get(c.admin().DeleteTopic(c.ctx, "t"))(t)
	c.createTopic("t", 1)
	c.expectOwnSettings("t", nil)
}

func TestSettingsBindEveryProtocol(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.createWith("t", -1, "cleanup.policy=compact", "max.message.bytes=1000"))(t)
	key, large := []byte("k"), make([]byte, 2000)
	produce := func(codec kgo.CompressionCodec, record *kgo.Record) error {
		return c.franz(kgo.DefaultProduceTopic("t"), kgo.ProducerBatchCompression(codec)).ProduceSync(c.ctx, record).FirstErr()
	}
	requireError(t, produce(kgo.NoCompression(), &kgo.Record{Key: key, Value: large}), kerr.MessageTooLarge)
	requireError(t, produce(kgo.GzipCompression(), &kgo.Record{Value: large}), kerr.InvalidRecord)
	localtest.Must(t, produce(kgo.GzipCompression(), &kgo.Record{Key: key, Value: large}))

	_, err := c.native.Append(c.ctx, client.Record{Stream: "t", Key: key, Value: large})
	requireError(t, err, client.ErrTooLarge)
	_, err = c.native.Append(c.ctx, client.Record{Stream: "other", Key: key}, client.Record{Stream: "t"})
	requireError(t, err, client.ErrInvalid)
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "other"}, client.Record{Stream: "t", Key: key}))(t)
	if entries := c.entries("t"); len(entries) != 2 {
		t.Errorf("the topic has %d records", len(entries))
	}
}

func TestStreamsAreConfiguredAndTrimmedWithoutKafka(t *testing.T) {
	c := startCluster(t)
	c.createTopic("wide", 2)
	for range 4 {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "a/b"}, client.Record{Stream: "wide#1"}))(t)
	}
	overHTTP := func(method, path string, want int) {
		request := localtest.Get(http.NewRequest(method, "http://"+c.follower().Config.HTTP+path, nil))(t)
		response := localtest.Get(http.DefaultClient.Do(request))(t)
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s gave %s", path, response.Status)
		}
	}
	byCommand := func(arguments ...string) {
		localtest.Get(exec.Command(localtest.Binary(t), append(arguments, "--addr", c.Addrs()[0])...).Output())(t)
	}
	expectLeft := func(want int) {
		t.Helper()
		if left := len(c.entries("a/b")); left != want {
			t.Errorf("%d entries are left", left)
		}
	}
	localtest.Get(c.native.Trim(c.ctx, "a/b", 1))(t)
	expectLeft(3)
	overHTTP("POST", "/v1/trim/a%2Fb?before=2", http.StatusOK)
	expectLeft(2)
	byCommand("trim", "a/b", "--before", "3")
	overHTTP("POST", "/v1/trim/a%2Fb?before=18446744073709551615", http.StatusRequestedRangeNotSatisfiable)
	overHTTP("POST", "/v1/trim/a%2Fb", http.StatusBadRequest)
	expectLeft(1)
	_, err := c.native.Trim(c.ctx, "wide", 0)
	requireError(t, err, client.ErrInvalid)
	if start := localtest.Get(c.native.TrimPartition(c.ctx, "wide", 1, 2))(t); start != 2 {
		t.Errorf("the partition starts at %d", start)
	}

	requireError(t, c.native.Configure(c.ctx, "wide", map[string]string{"flush.ms": "1", "retention": "1"}), client.ErrInvalid)
	localtest.Must(t, c.native.Configure(c.ctx, "wide", map[string]string{"segment.ms": "1", "preallocate": "true"}))
	overHTTP("PATCH", "/v1/topics/wide?set=retention.ms=soon", http.StatusBadRequest)
	overHTTP("PATCH", "/v1/topics/wide?set=preallocate=&revision=1-0", http.StatusPreconditionFailed)
	overHTTP("PATCH", "/v1/topics/wide?set=preallocate=&revision="+c.revision(), http.StatusOK)
	byCommand("configure", "wide", "retention.ms=1")
	c.expectOwnSettings("wide", map[string]string{"segment.ms": "1", "retention.ms": "1"})
	c.eventually("the rest expires", func() bool { return len(c.entries("wide#1")) == 0 })
}

func TestToolsGetTrueAnswersAboutWhatTidelineLacks(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 3)
	broker := c.dial(c.leader())
	some := []kmsg.DescribeLogDirsRequestTopic{{Topic: "t", Partitions: []int32{1, 7}}, {Topic: "absent", Partitions: []int32{0}}}
	for want, topics := range map[int][]kmsg.DescribeLogDirsRequestTopic{3: nil, 1: some} {
		dir := broker.ask(&kmsg.DescribeLogDirsRequest{Version: 1, Topics: topics}).(*kmsg.DescribeLogDirsResponse).Dirs[0]
		if len(dir.Topics) != 1 || len(dir.Topics[0].Partitions) != want {
			t.Errorf("the directory has %+v", dir.Topics)
		}
	}
	requireError(t, kerr.ErrorForCode(broker.ask(new(kmsg.DescribeACLsRequest)).(*kmsg.DescribeACLsResponse).ErrorCode), kerr.SecurityDisabled)
}

func (c *cluster) revision() string {
	var end struct{ Revision string }
	response := localtest.Get(http.Get("http://" + c.Nodes()[0].Config.HTTP + "/v1/end"))(c.t)
	defer response.Body.Close()
	localtest.Must(c.t, json.NewDecoder(response.Body).Decode(&end))
	return end.Revision
}
