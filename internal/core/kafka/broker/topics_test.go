package broker

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestATopicThatIsNamedManyTimesIsDeletedOnce(t *testing.T) {
	c := New(Config{Node: 1, NextTurn: func() int { return 0 }})
	c.FromReplica(0, &wire.Welcome{Node: 1})
	c.FromClient(0, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"t", "t", "u", "t"}}})
	deletions := 0
	for _, message := range c.Flush(0).ToReplica {
		if _, isTopic := message.(*wire.TopicRequest); isTopic {
			deletions++
		}
	}
	if deletions != 2 {
		t.Errorf("the replica was asked for %d deletions of two topics", deletions)
	}
}
