package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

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
