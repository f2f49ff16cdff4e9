package broker

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
)

// errOvertaken ends a connection on which a change was refused. Nothing that the client sends there can be shown to be newer.
var errOvertaken = errors.New("a change may be older than another client's, so it must be sent again on a new connection")

// origins gives each request its wire.CallOrigin.
//
// A client sends no change until its ApiVersions or its login is answered. So what the node knew before that came before every
// change on the connection, wherever that was held up. Nothing later proves as much, since a client need not wait for other answers.
type origins struct {
	latestFrame func() wire.LogID
	previous    wire.CallOrigin
}

func newOrigins(config *Config) origins {
	if config.LatestFrame == nil {
		return origins{}
	}
	now := config.LatestFrame()
	return origins{config.LatestFrame, wire.CallOrigin{Connection: config.Connection | 1, Proven: now, Arrived: now}}
}

// of takes a request that lay unread, as at a paused node, to have arrived with the one before it.
func (o *origins) of(request *protocol.Request, client *quirks.Client) wire.CallOrigin {
	const promptly = 250 * time.Millisecond // The kernel counts in ticks of up to 10 ms, and a busy node takes some more.
	key := kmsg.Key(request.Body.Key())
	if o.latestFrame == nil || key == kmsg.Produce || key == kmsg.Fetch {
		return wire.CallOrigin{}
	}
	if request.Unread <= promptly {
		o.previous.Arrived = o.latestFrame()
	}
	origin := o.previous
	origin.Repeats = client.RepeatsAfterHangUp() && isRepeatable(request.Body)
	if client.AltersAtRandom() && (key == kmsg.AlterConfigs || key == kmsg.IncrementalAlterConfigs) && request.Unread <= longestNeglect {
		// Its own earlier changes, on its other connections, would fail this one. It does close a connection when it gives up a call.
		origin.Proven.Term, origin.Arrived.Term = math.MaxUint64, math.MaxUint64
	}
	return origin
}

// isRepeatable reports whether a change gets the same answer if it is sent again, though a part of it was done the first time.
func isRepeatable(request kmsg.Request) bool {
	switch r := request.(type) {
	case *kmsg.DeleteTopicsRequest:
		return len(r.Topics)+len(r.TopicNames) == 1
	case *kmsg.CreateTopicsRequest:
		return len(r.Topics) == 1
	case *kmsg.CreatePartitionsRequest:
		return len(r.Topics) == 1
	case *kmsg.DeleteGroupsRequest:
		return len(r.Groups) == 1
	case *kmsg.DeleteRecordsRequest, *kmsg.AlterConfigsRequest, *kmsg.IncrementalAlterConfigsRequest, *kmsg.OffsetCommitRequest,
		*kmsg.OffsetDeleteRequest, *kmsg.DeleteACLsRequest, *kmsg.AlterClientQuotasRequest:
		return true
	}
	return false
}

// sendAway moves the client to a new connection, once a change of its has been overtaken. One that repeats its calls after a
// hang-up gets no answer. Nor does one that repeats nothing, whose next call would race with the hang-up and fail too, unless it has
// other calls waiting. The rest repeat a call after NOT_CONTROLLER.
func sendAway(c *Conn) {
	if c.client.RepeatsAfterHangUp() || c.client.RepeatsNoAdminCall() && len(c.exchanges) == 1 {
		c.hangUp(errOvertaken)
	} else {
		c.leaving = errOvertaken
	}
}

// retire ends a connection on which a trim would now be refused, if that would fail the client's call. librdkafka connects again for its next.
func retire(c *Conn) {
	if c.client.RepeatsNoAdminCall() {
		c.leaving = errOvertaken
	}
}

// mayBeOvertaken reports whether the coordinator has turned down a change by somebody who is not a member, with the code that stands for that.
func mayBeOvertaken(request kmsg.Request, response kmsg.Response) bool {
	code := protocol.GroupCode(wire.Overtaken)
	switch r := response.(type) {
	case *kmsg.DeleteGroupsResponse:
		return slices.ContainsFunc(r.Groups, func(group kmsg.DeleteGroupsResponseGroup) bool { return group.ErrorCode == code })
	case *kmsg.OffsetDeleteResponse:
		return slices.ContainsFunc(r.Topics, func(topic kmsg.OffsetDeleteResponseTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(part kmsg.OffsetDeleteResponseTopicPartition) bool { return part.ErrorCode == code })
		})
	case *kmsg.OffsetCommitResponse:
		return request.(*kmsg.OffsetCommitRequest).Generation < 0 && slices.ContainsFunc(r.Topics, func(topic kmsg.OffsetCommitResponseTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(part kmsg.OffsetCommitResponseTopicPartition) bool { return part.ErrorCode == code })
		})
	}
	return false
}
