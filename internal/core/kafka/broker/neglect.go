package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A deletion that nobody makes again has no rival, so its origin cannot show that it is late. But if the kernel says that it lay
// unread for long, as at a paused node, it could take records that came meanwhile. So the door hangs up instead.
const (
	longestNeglect = time.Second
	// longestTrimNeglect is shorter, since a topic that is emptied is usually written to again at once.
	longestTrimNeglect = 150 * time.Millisecond
)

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

// isStale reports whether a request has lain for too long, given that it deletes whatever records it finds.
func isStale(request kmsg.Request, neglected time.Duration) bool {
	switch r := request.(type) {
	case *kmsg.DeleteRecordsRequest:
		return neglected > longestTrimNeglect && slices.ContainsFunc(r.Topics, func(topic kmsg.DeleteRecordsRequestTopic) bool {
			return slices.ContainsFunc(topic.Partitions, func(part kmsg.DeleteRecordsRequestTopicPartition) bool { return part.Offset == latest })
		})
	case *kmsg.DeleteTopicsRequest:
		return neglected > longestNeglect
	}
	return false
}
