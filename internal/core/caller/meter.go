package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// meterPeriod is how long one period of a meter lasts.
const meterPeriod = 250 * time.Millisecond

// meter is how much a read has been given, in the present period and in the one before.
type meter struct {
	present, former volume
	periodEndsAt    time.Duration
}

type volume struct {
	bytes   int
	indexes wire.Index // Of the log, whichever streams they belong to.
}

// add counts a message, and reports whether it begins a new period.
func (m *meter) add(now time.Duration, entries *wire.Entries) (newPeriod bool) {
	newPeriod = now >= m.periodEndsAt
	if newPeriod {
		m.former = m.present
		if now >= m.periodEndsAt+meterPeriod {
			m.former = volume{}
		}
		m.present = volume{}
		m.periodEndsAt = now + meterPeriod
	}
	m.present.bytes += len(entries.Data)
	m.present.indexes += wire.Distance(entries.From, entries.Next)
	return newPeriod
}

func (m *meter) peakBytes() int { return max(m.present.bytes, m.former.bytes) }

// indexesFor is about how much of the log holds so many bytes for the read.
func (m *meter) indexesFor(bytes int) wire.Index {
	const most = 1 << 24
	indexes := min(m.present.indexes+m.former.indexes, 1<<32)
	return min(1+wire.Index(bytes)*indexes/wire.Index(1+m.present.bytes+m.former.bytes), most)
}

// windowFor is the window that the last period's rate needs on a path. It allows for four round trips, so a window that is
// itself the limit grows severalfold in each period. It also allows for queues, which a ping's best time does not show.
func (m *meter) windowFor(roundTrip time.Duration) int {
	const leastSpan = 200 * time.Millisecond
	span := max(4*min(roundTrip, time.Second), leastSpan)
	needed := int64(m.former.bytes) * int64(span) / int64(meterPeriod)
	return int(min(max(needed, DefaultWindowBytes), MaxWindowBytes))
}
