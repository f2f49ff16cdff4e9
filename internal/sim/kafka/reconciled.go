package kafka

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

// In half of the runs the counters' group has the consumer protocol of KIP-848.

// grant is a task that a member has been told is its own.
type grant struct {
	member string
	epoch  int32
}

func (c *counter) enrol() {
	c.all.enrolled++
	c.member, c.generation, c.tasks = fmt.Sprint("member-", c.all.enrolled), 0, nil
	c.reconcile()
}

// reconcile sends a heartbeat between two transactions. It gives up a task at once, and restores its counts when it gains one.
func (c *counter) reconcile() {
	request := &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: counterGroup, MemberID: c.member, MemberEpoch: c.generation, RebalanceTimeoutMillis: int32(counterSession.Milliseconds()),
		Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{{TopicID: protocol.TopicID(txnTopic, 0), Partitions: c.tasks}},
	}
	if c.generation == 0 {
		request.SubscribedTopicNames = []string{txnTopic}
	}
	codeOf := func(response *kmsg.ConsumerGroupHeartbeatResponse) protocol.Code { return response.ErrorCode }
	grantedBefore := c.all.granted
	insist(c, request, codeOf, func(response *kmsg.ConsumerGroupHeartbeatResponse, code protocol.Code, _ bool) {
		if code == protocol.UnknownMemberID {
			c.goOnAfterHeartbeat(code)
			return
		}
		if code != protocol.None {
			c.wrong("%s got code %d to a heartbeat in epoch %d", c.name, code, c.generation)
			return
		}
		had := c.tasks
		c.generation, c.tasks = response.MemberEpoch, nil
		for _, topic := range response.Assignment.Topics {
			c.tasks = slices.DeleteFunc(topic.Partitions, func(partition int32) bool { return partition >= counterTasks })
		}
		for _, task := range c.tasks {
			if last := grantedBefore[task]; last.member != c.member && last.epoch >= c.generation {
				c.wrong("%s was given task %d in epoch %d, after %s had it in epoch %d", c.member, task, c.generation, last.member, last.epoch)
			}
			if c.generation > c.all.granted[task].epoch {
				c.all.granted[task] = grant{c.member, c.generation}
			}
		}
		if slices.Equal(had, c.tasks) {
			c.goOnAfterHeartbeat(code)
			return
		}
		c.counts = c.all.restore()
		c.later(c.resume)
	})
}
