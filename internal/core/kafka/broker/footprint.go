package broker

import "tideline/internal/core/base/prefetch"

// Footprint adds the memory that nearly every produce or fetch touches, for a driver that has thousands of conversations.
func (c *Conn) Footprint(f *prefetch.Footprint) {
	prefetch.Include(f, c)
	prefetch.IncludeFirst(f, c.exchanges)
	prefetch.IncludeFirst(f, c.effects.ToClient)
	if len(c.fetcher.cursors) == 0 {
		prefetch.IncludeFirst(f, c.effects.ToReplica)
		prefetch.Include(f, c.welcome)
		return
	}
	prefetch.Include(f, c.fetcher.cursors[0])
	prefetch.IncludeFirst(f, c.fetcher.cursors[0].waiting)
	prefetch.IncludeFirst(f, c.fetcher.latestPoll.parts)
	prefetch.IncludeFirst(f, c.fetcher.fed)
}
