package broker

import (
	"math"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// searchMaxTime finds the first of a partition's records with its latest time. That time is usually the last record's, so it asks
// whether any is later. If one is, it also bisects the times that are left.
func searchMaxTime(c *Conn, x *exchange, view *wire.TopicView, at partition, answer *kmsg.ListOffsetsResponseTopicPartition) {
	start, end, until := view.Start(at.number), view.Ends[at.number], c.now+searchLimit
	if start >= end {
		return
	}
	look := func(time int64, from wire.Offset, then func()) {
		answer.Offset, answer.Timestamp = -1, -1
		s := &search{c, x, at, from, c.config.Progress, time, until, answer, then}
		request := &wire.ReadRequest{Origin: wire.FromTime, From: uint64(time), Credit: 1}
		if from > start {
			s.progress, request.Origin, request.From = nil, wire.FromOffset, uint64(from)
			if at.isWholeLog() {
				request.Origin = wire.FromIndex
			}
		}
		s.read(request)
	}
	// Some record has the time atLeast, unless that is -1, and none is later than atMost.
	atLeast, atMost, bisects := int64(-1), int64(math.MaxInt64), false
	var narrow func()
	narrow = func() {
		if atLeast = max(atLeast, answer.Timestamp); atLeast >= atMost {
			look(max(atLeast, 0), start, nil)
			return
		}
		time := atLeast + 1
		if bisects {
			time += (atMost - time) / 2
		}
		bisects = !bisects
		look(time, start, func() {
			if answer.Offset < 0 || answer.Offset >= int64(end) { // Or a busy producer would keep the search going.
				atMost, answer.Timestamp = time-1, -1
			}
			narrow()
		})
	}
	look(0, end-1, narrow)
}
