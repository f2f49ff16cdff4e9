package broker

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
)

func TestAReadThatCannotBeHonouredIsRefused(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	topics := []kmsg.FetchRequestTopic{{Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{}}}}
	for want, request := range map[protocol.Code]*kmsg.FetchRequest{
		protocol.FetchSessionIDNotFound: {Version: 7, SessionID: 5, SessionEpoch: 3},
		protocol.InconsistentClusterID:  {Version: 12, ClusterID: new("another")},
	} {
		if code := client.ask(request).(*protocol.Fetched).ErrorCode; code != want {
			t.Errorf("%+v got code %d", request, code)
		}
	}
	fetched, _ := client.ask(&kmsg.FetchRequest{Version: 4, IsolationLevel: 2, Topics: topics}).(*protocol.Fetched)
	if fetched == nil || fetched.Topics[0].Partitions[0].Code != protocol.InvalidRequest {
		t.Fatalf("a fetch at an unknown isolation level got %+v", fetched)
	}
	listed := client.ask(&kmsg.ListOffsetsRequest{Version: 2, IsolationLevel: 2, Topics: []kmsg.ListOffsetsRequestTopic{{
		Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: latest}},
	}}}).(*kmsg.ListOffsetsResponse)
	if code := listed.Topics[0].Partitions[0].ErrorCode; code != protocol.InvalidRequest {
		t.Errorf("a ListOffsets at an unknown isolation level got code %d", code)
	}
}

func TestAuthorizedOperationsAreTheUsersRights(t *testing.T) {
	const read, write, remove, describe, describeConfigs, idempotentWrite = 1 << 3, 1 << 4, 1 << 6, 1 << 8, 1 << 10, 1 << 12
	client := newFakeNode(t, 2, 0).connect()
	client.conversation.config.Rights = &access.Rights{Read: []string{"in"}, Append: []string{"out"}, Groups: []string{"g"}}
	metadata := client.ask(&kmsg.MetadataRequest{
		Version: 9, IncludeTopicAuthorizedOperations: true, IncludeClusterAuthorizedOperations: true,
		Topics: []kmsg.MetadataRequestTopic{{Topic: new("in")}, {Topic: new("out")}},
	}).(*kmsg.MetadataResponse)
	cluster := client.ask(&kmsg.DescribeClusterRequest{IncludeClusterAuthorizedOperations: true}).(*kmsg.DescribeClusterResponse)
	client.ask(&kmsg.DescribeGroupsRequest{Version: 3, Groups: []string{"g"}, IncludeAuthorizedOperations: true})
	groups := &kmsg.DescribeGroupsResponse{Groups: []kmsg.DescribeGroupsResponseGroup{{Group: "g"}}}
	client.conversation.FromCoordinator(groups)
	for name, row := range map[string]struct{ got, want int32 }{
		"topic in":        {metadata.Topics[0].AuthorizedOperations, read | describe | describeConfigs},
		"topic out":       {metadata.Topics[1].AuthorizedOperations, write | describe | describeConfigs},
		"Metadata":        {metadata.AuthorizedOperations, idempotentWrite | describe | describeConfigs},
		"DescribeCluster": {cluster.ClusterAuthorizedOperations, idempotentWrite | describe | describeConfigs},
		"the group":       {groups.Groups[0].AuthorizedOperations, read | describe | remove},
	} {
		if row.got != row.want {
			t.Errorf("%s: got %b, and want %b", name, row.got, row.want)
		}
	}
}

func TestABrokerThatIsDownIsDescribedOnlyOnRequest(t *testing.T) {
	node := newFakeNode(t, 2, 0)
	node.catalog.Alive = node.catalog.Alive[:4]
	for include, want := range map[bool]int{false: 4, true: 5} {
		request := &kmsg.DescribeClusterRequest{Version: 2, EndpointType: 1, IncludeFencedBrokers: include}
		if brokers := node.connect().ask(request).(*kmsg.DescribeClusterResponse).Brokers; len(brokers) != want || brokers[want-1].IsFenced != include {
			t.Errorf("with fenced brokers %v: %+v", include, brokers)
		}
	}
}

func TestEachTopicIDIsAnswered(t *testing.T) {
	request := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: [16]byte{1}}, {TopicID: [16]byte{2}}}}
	topics := newFakeNode(t, 2, 0).connect().ask(request).(*kmsg.MetadataResponse).Topics
	if len(topics) != 2 || topics[1].TopicID != request.Topics[1].TopicID || topics[1].ErrorCode != protocol.UnknownTopicID {
		t.Errorf("got %+v", topics)
	}
}

func TestAGroupThatIsNamedTwiceIsAnsweredInFull(t *testing.T) {
	request := &kmsg.OffsetFetchRequest{Version: 8}
	for _, topic := range []string{"a", "b"} {
		topics := []kmsg.OffsetFetchRequestGroupTopic{{Topic: topic, Partitions: []int32{0}}}
		request.Groups = append(request.Groups, kmsg.OffsetFetchRequestGroup{Group: "g", Topics: topics})
	}
	if groups := newFakeNode(t, 2, 0).connect().ask(request).(*kmsg.OffsetFetchResponse).Groups; len(groups) != 1 || len(groups[0].Topics) != 2 {
		t.Errorf("got %+v", groups)
	}
}
