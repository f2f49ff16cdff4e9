package session

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/server/traffic"
)

// countRequest returns the topic under which an append's failure would be counted.
func (s *Session) countRequest(request *wire.AppendRequest) *traffic.Topic {
	if request.Check() != nil {
		return nil // Session.check has counted it, before its names were dropped.
	}
	return s.meter.CountAppend(request)
}

// countRefusal counts an append or a read that goes no further than its session, under the first topic that it names.
func (s *Session) countRefusal(request wire.Message, refusal *wire.Result) {
	switch request := request.(type) {
	case *wire.AppendRequest:
		if len(request.Batches) > 0 {
			s.meter.Find(request.Batches[0].Stream).CountError(refusal.Code.String())
		}
	case *wire.ReadRequest:
		if len(request.Streams) > 0 {
			s.meter.Find(request.Streams[0]).CountError(refusal.Code.String())
		}
	}
}

// countReplies leaves the errors of HTTP to that door, which hides most by trying again and adds many of its own.
func (s *Session) countReplies(replies []wire.Message) {
	for _, reply := range replies {
		switch reply := reply.(type) {
		case *wire.Entries:
			s.meter.CountEntries(reply)
		case *wire.Catalog: // A Kafka client that is denied a topic's metadata never sends the request that would be refused.
			if s.protocol == traffic.Kafka && slices.ContainsFunc(reply.Topics, func(topic wire.TopicView) bool { return topic.Denied }) {
				s.meter.CountError(wire.Denied.String())
			}
		case *wire.Result:
			if !reply.Code.Saved() && s.protocol != traffic.HTTP {
				s.meter.CountError(reply.Code.String())
			}
		}
	}
}
