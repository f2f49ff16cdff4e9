package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestAFetchByIDGetsOnlyThatLifeOfATopic(t *testing.T) {
	c := startCluster(t)
	create := func(value string) [16]byte {
		id := localtest.Get(c.createWith("t", -1))(t).ID
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "t", Value: []byte(value)}))(t)
		return id
	}
	broker := c.dial(c.leader())
	fetch := func(version int16, id [16]byte, offset int64) kmsg.FetchResponseTopicPartition {
		request, part := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
		part.FetchOffset, part.PartitionMaxBytes = offset, 1000
		request.Version, request.MaxWaitMillis, request.MinBytes = version, 100, 1
		request.Topics = []kmsg.FetchRequestTopic{{TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{part}}}
		topic := broker.ask(request).(*kmsg.FetchResponse).Topics[0]
		if topic.TopicID != id {
			t.Fatalf("version %d answered for topic %v", version, topic.TopicID)
		}
		return topic.Partitions[0]
	}
	first := create("old")
	for version := int16(13); version <= 18; version++ {
		if part := fetch(version, first, 0); part.ErrorCode != 0 || part.HighWatermark != 1 {
			t.Errorf("version %d gave %+v", version, part)
		}
	}
	requireError(t, kerr.ErrorForCode(fetch(18, [16]byte{1}, 0).ErrorCode), kerr.UnknownTopicID)
	localtest.Get(c.admin().DeleteTopic(c.ctx, "t"))(t)
	second := create("new")
	requireError(t, kerr.ErrorForCode(fetch(18, first, 1).ErrorCode), kerr.UnknownTopicID)
	if part := fetch(18, second, 1); part.ErrorCode != 0 || part.HighWatermark != 2 {
		t.Errorf("the new topic gave %+v", part)
	}
	if records := c.firstRecords("_all", 1); string(records[0].Value) != "new" {
		t.Errorf("the whole log begins with %q", records[0].Value)
	}
}

func TestAWaitingFetchByIDIsNotGivenALaterTopicsRecords(t *testing.T) {
	c := startCluster(t)
	c.waitAcrossRecreation(0)
	localtest.Must(t, c.native.DeleteTopic(c.ctx, "t"))
	c.waitAcrossRecreation(1)
}

// waitAcrossRecreation takes the offset at which the topic t begins once it is created.
func (c *cluster) waitAcrossRecreation(start int64) {
	t := c.t
	id := localtest.Get(c.createWith("t", -1))(t).ID
	request, part := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	part.FetchOffset, part.PartitionMaxBytes = start, 1000
	request.Version, request.MinBytes = 13, 1
	request.Topics = []kmsg.FetchRequestTopic{{TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{part}}}
	broker := c.dial(c.leader())
	broker.ask(request) // The next needs no search for the name.
	request.MaxWaitMillis = 20_000
	broker.send(request)
	localtest.Must(t, c.native.DeleteTopic(c.ctx, "t"))
	localtest.Must(t, c.native.CreateTopic(c.ctx, "t", 1, nil))
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "t"}))(t)
	if answer := broker.receive(request).(*kmsg.FetchResponse).Topics[0].Partitions[0]; len(answer.RecordBatches) > 0 {
		t.Errorf("at offset %d the old ID got %+v", start, answer)
	}
}

func TestToolsNewerRequestsAreAnswered(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	for _, id := range []string{"open", "other"} {
		producer := c.franz(kgo.TransactionalID(id))
		localtest.Must(t, producer.BeginTransaction())
		localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Topic: "t"}).FirstErr())
	}
	broker := c.dial(c.leader())
	for want, request := range map[int]*kmsg.ListTransactionsRequest{
		0: {Version: 1, DurationFilterMillis: 3_600_000},
		1: {Version: 2, DurationFilterMillis: -1, TransactionalIDPattern: new("op.*")},
		2: {Version: 0},
	} {
		if listed := broker.ask(request).(*kmsg.ListTransactionsResponse).TransactionStates; len(listed) != want {
			t.Errorf("%+v gave %+v", request, listed)
		}
	}
	for time, want := range map[int64]int64{-4: 0, -5: -1, -6: -1} {
		topics := []kmsg.ListOffsetsRequestTopic{{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: time}}}}
		part := broker.ask(&kmsg.ListOffsetsRequest{Version: 11, Topics: topics}).(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
		if part.ErrorCode != 0 || part.Offset != want {
			t.Errorf("time %d gave %+v", time, part)
		}
	}
	listing := broker.ask(&kmsg.ListConfigResourcesRequest{Version: 1, ResourceTypes: []int8{2}}).(*kmsg.ListConfigResourcesResponse)
	if listed := listing.ConfigResources; len(listed) != 1 || listed[0].Name != "t" {
		t.Errorf("the resources are %+v", listed)
	}
	election := &kmsg.ElectLeadersRequest{Version: 2, Topics: []kmsg.ElectLeadersRequestTopic{{Topic: "t", Partitions: []int32{0, 1}}}}
	parts := broker.ask(election).(*kmsg.ElectLeadersResponse).Topics[0].Partitions
	requireError(t, kerr.ErrorForCode(parts[0].ErrorCode), kerr.ElectionNotNeeded)
	requireError(t, kerr.ErrorForCode(parts[1].ErrorCode), kerr.UnknownTopicOrPartition)
}
