package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// longestNeglect is how long a change may lie unread, as at a paused node, and still be carried out. After that the door hangs up,
// and a client that is still waiting sends it again.
const longestNeglect = time.Second

// neglect works out for how long each request lay unread while its connection had nothing to do. To wait behind the client's own
// earlier requests does not count, or those would overtake it.
type neglect struct {
	idleFrom time.Duration
	last     time.Duration // Of the request before, which this one may have lain behind.
}

func (n *neglect) measure(now, unread time.Duration, isIdle bool) time.Duration {
	switch {
	case isIdle && n.idleFrom == 0: // It is the first, and may have come before the connection was accepted.
		n.last = unread
	case isIdle:
		n.last += now - n.idleFrom
	}
	if unread > 0 { // Otherwise it was not measured.
		n.last = min(n.last, unread)
	}
	return min(n.last, unread)
}

// isStale reports whether a request has lain for too long, given that it changes whatever it finds.
func isStale(request kmsg.Request, neglected time.Duration) bool {
	overrides := false
	switch r := request.(type) {
	case *kmsg.DeleteRecordsRequest: // With no ticket, nothing else keeps it from records that came after its client gave up.
		return neglected > wire.LeastPatience && slices.ContainsFunc(r.Topics, func(topic kmsg.DeleteRecordsRequestTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(part kmsg.DeleteRecordsRequestTopicPartition) bool { return part.Offset == latest })
		})
	case *kmsg.CreateTopicsRequest, *kmsg.CreatePartitionsRequest, *kmsg.DeleteTopicsRequest, *kmsg.AlterConfigsRequest,
		*kmsg.IncrementalAlterConfigsRequest, *kmsg.DeleteGroupsRequest, *kmsg.OffsetDeleteRequest, *kmsg.CreateACLsRequest,
		*kmsg.DeleteACLsRequest, *kmsg.AlterClientQuotasRequest, *kmsg.AlterUserSCRAMCredentialsRequest:
		overrides = true
	case *kmsg.OffsetCommitRequest:
		overrides = r.Generation < 0
	case *kmsg.InitProducerIDRequest:
		overrides = r.TransactionalID != nil
	}
	return overrides && neglected > longestNeglect
}
