package cleaner

import (
	"time"

	"tideline/internal/core/state/streams"
)

// To find the starts may be a read of gigabytes, so a sampling waits until startsRests times as long has passed.
const startsRests = 32

// starts is the trimmed streams, or of millions, as many as fit in memory. One that is left out keeps its room until a later collection.
type starts struct {
	found              streams.Starts // Jobs share it.
	from, next         string
	isSearching        bool
	askedAt, restUntil time.Duration
}

// hasStartsSince reports whether the starts were asked for no earlier than a moment. Otherwise it sees that they are.
func (c *Cleaner) hasStartsSince(moment time.Duration) bool {
	s := &c.starts
	if s.isSearching || s.found != nil && s.askedAt >= moment {
		return !s.isSearching
	}
	s.isSearching, s.askedAt, s.found = true, c.now, nil
	c.Rows.Starts(s.from, func(found streams.Starts, next string) {
		s.isSearching, s.found, s.next, s.restUntil = false, found, next, c.now+startsRests*(c.now-s.askedAt)
	})
	return false
}
