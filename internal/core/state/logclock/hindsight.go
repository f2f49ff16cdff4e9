package logclock

import (
	"math/bits"

	"tideline/internal/core/wire"
)

// Hindsight remembers the dates that SearchTime has disbelieved. They may have been right, and the voters' clocks behind. Nothing tells
// until those leap forward as far. From then on a search of such times begins earlier, by as much as the dates seemed to be ahead.
// See journal/bugs/reads/t-commit-1-a-leader-with-a-wrong-date.md.
//
// Each doubling of that distance has a place of its own, so that one writer's microseconds hide nothing. They reach 119 years.
type Hindsight [20]disbelieved

type disbelieved struct {
	from, until int64 // The first's date of saving, and the latest of their own.
	ahead       int64 // The most that any was ahead by.
	believedTo  int64 // The until as of the last leap that was long enough.
}

// Disbelieve takes a batch's own date, and the one that it counts by.
func (h *Hindsight) Disbelieve(own, saved int64) {
	ahead := uint64(own) - uint64(saved)
	if at := bits.Len64(ahead/wire.MaxTimeAhead) - 1; 0 <= at && at < len(h) {
		d := &h[at]
		if d.ahead == 0 {
			*d = disbelieved{from: saved, until: own, believedTo: saved}
		}
		d.from, d.until, d.ahead = min(d.from, saved), max(d.until, own), max(d.ahead, int64(ahead))
	}
}

// Leap takes the step from one frame's date to the next. A stop looks the same, which can only make a search begin early.
func (h *Hindsight) Leap(by int64) {
	for at := 0; by > wire.MaxTimeAhead && at < len(h) && wire.MaxTimeAhead<<at-wire.MaxTimeAhead <= by; at++ {
		h[at].believedTo = h[at].until
	}
}

// SearchFrom is the time to look up in the whole log's index, so as to miss no entry that is dated so late.
func (h *Hindsight) SearchFrom(time int64) int64 {
	from := time
	for _, d := range h {
		if d.from < time && time <= d.believedTo {
			from = min(from, max(time-d.ahead, d.from))
		}
	}
	return from
}

// Fields lists the fields for a codec.
func (h *Hindsight) Fields(c *wire.Codec) {
	for at := range h {
		for _, field := range []*int64{&h[at].from, &h[at].until, &h[at].ahead, &h[at].believedTo} {
			wire.Int(c, field)
		}
	}
}
