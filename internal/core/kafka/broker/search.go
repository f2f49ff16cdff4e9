package broker

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A search that must read through a partition does so in steps of searchStepBytes, and is refused after searchLimit.
// Clients then ask again, as they do after their own timeouts, and the next search goes on from where this one got.
const searchStepBytes, searchLimit = 256 << 10, 20 * time.Second

// Progress is how far searches by time have got, for all of a door's conversations together.
type Progress interface {
	// Advance takes in that before an index, a partition has no visible record as late as a time. It returns the furthest index
	// of which that is known. It stays true, since records are only added at the end, and none that is hidden comes back.
	Advance(topic string, partition int, time int64, index wire.Index) wire.Index
}

// search finds a partition's first record that is as late as a time, or that has not been deleted.
//
// The index knows only the latest time so far, deleted records included. One batch is enough if that leads to a record that is
// still visible. If it does not, the index can say no more, and the partition is read on from its start.
type search struct {
	*Conn
	exchange *exchange
	at       partition
	start    wire.Offset
	progress Progress // It is nil if start is beyond the partition's, since the search then knows nothing of what lies between.
	time     int64
	until    time.Duration
	answer   *kmsg.ListOffsetsResponseTopicPartition
	then     func() // If not nil, it is called once there is an answer that is no error.
}

func (c *Conn) search(
	x *exchange, view *wire.TopicView, at partition, time int64, answer *kmsg.ListOffsetsResponseTopicPartition,
) {
	s := &search{c, x, at, view.Start(at.number), c.config.Progress, time, c.now + searchLimit, answer, nil}
	first := &wire.ReadRequest{Origin: wire.FromTime, From: uint64(time), Credit: 1}
	if time == earliest {
		first.Origin, answer.Offset = wire.FromOldest, int64(view.Ends[at.number])
	}
	s.read(first)
}

func (s *search) read(request *wire.ReadRequest) {
	if s.now > s.until {
		s.answer.ErrorCode = protocol.RequestTimedOut
		return
	}
	request.Streams = s.at.streams()
	request.SkipRemoved = true
	s.ask(s.exchange, request, &request.ID, func(reply wire.Message) {
		s.tell(&wire.Cancel{ID: request.ID})
		switch reply := reply.(type) {
		case *wire.Entries:
			s.receive(reply)
		case *wire.Result:
			s.refused(reply.Code)
		}
	})
}

func (s *search) refused(code wire.Code) {
	switch code {
	case wire.Gone:
		s.read(&wire.ReadRequest{Origin: wire.FromOldest, Credit: 1})
	case wire.Denied:
		s.answer.ErrorCode = protocol.TopicAuthorizationFailed
	default:
		s.answer.ErrorCode = protocol.NotLeaderOrFollower
	}
}

func (s *search) receive(entries *wire.Entries) {
	found, reached := false, s.start
	err := entries.Deliveries(func(delivery wire.Delivery) {
		_, reached = s.at.span(delivery)
		found = found || s.lookIn(delivery)
	})
	switch {
	case err != nil:
		s.answer.ErrorCode = protocol.NotLeaderOrFollower
	case found || entries.Done():
		s.finish()
	case reached < s.start && !s.at.isWholeLog():
		s.read(&wire.ReadRequest{Origin: wire.FromOffset, From: uint64(s.start), Until: entries.Until, Credit: 1})
	default:
		s.readOn(entries.Next, entries.Until)
	}
}

func (s *search) readOn(from, until wire.Index) {
	if s.progress != nil && s.time != earliest {
		from = s.progress.Advance(s.at.topic, s.at.number, s.time, from)
	}
	if from < until {
		s.read(&wire.ReadRequest{Origin: wire.FromIndex, From: uint64(from), Until: until, Credit: searchStepBytes})
	} else {
		s.finish()
	}
}

func (s *search) finish() {
	if s.then != nil {
		s.then()
	}
}

// lookIn expands a batch only if its header says that it may have the answer.
func (s *search) lookIn(delivery wire.Delivery) (found bool) {
	offset, end := s.at.span(delivery)
	start := max(s.start, offset+wire.Offset(delivery.Removed))
	switch {
	case end <= start:
		return false
	case s.time == earliest:
		s.answer.Offset = int64(start)
		return true
	case delivery.Batch.MaxTime() < s.time:
		return false
	}
	delivery.Batch.Scan(func(record wire.RawRecord) {
		if !found && offset >= start && record.Time >= s.time {
			found, s.answer.Offset, s.answer.Timestamp = true, int64(offset), record.Time
		}
		offset++
	})
	return found
}
