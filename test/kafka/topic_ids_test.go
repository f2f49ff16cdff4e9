package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestADeletedTopicsIDDoesNotFitItsSuccessor(t *testing.T) {
	c := startCluster(t)
	admin := c.admin()
	first := localtest.Get(admin.CreateTopic(c.ctx, 1, -1, nil, "orders"))(t)
	deleteByID := func(id [16]byte) error {
		request := &kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: id}}}
		return kerr.ErrorForCode(c.dial(c.leader()).ask(request).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
	}
	localtest.Must(t, deleteByID(first.ID))
	second := localtest.Get(admin.CreateTopic(c.ctx, 1, -1, nil, "orders"))(t)
	if err := deleteByID(first.ID); err != kerr.UnknownTopicID {
		t.Errorf("the deleted topic's ID got %v", err)
	}
	localtest.Must(t, deleteByID(second.ID))
}

func TestAStreamThatIsDeletedAndBegunAgainHasAnotherTopicID(t *testing.T) {
	c := startCluster(t)
	begin := func() [16]byte {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "orders"}))(t)
		request := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new("orders")}}}
		return c.dial(c.leader()).ask(request).(*kmsg.MetadataResponse).Topics[0].TopicID
	}
	first := begin()
	if localtest.Must(t, c.native.DeleteStream(c.ctx, "orders", 1)); begin() == first {
		t.Errorf("the new topic has the deleted one's ID")
	}
}
