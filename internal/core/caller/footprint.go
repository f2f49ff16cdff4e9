package caller

import "tideline/internal/core/base/prefetch"

// Footprint adds the memory that nearly every event touches, for a driver that has thousands of callers.
func (c *Caller) Footprint(f *prefetch.Footprint) {
	prefetch.Include(f, c)
	prefetch.IncludeFirst(f, c.peers)
	if c.writer {
		prefetch.IncludeFirst(f, c.effects.Sends)
		prefetch.IncludeFirst(f, c.effects.Done)
		prefetch.IncludeFirst(f, c.route.tries.slots)
		prefetch.IncludeFirst(f, c.appends.queue.slots)
	}
	if len(c.queries) > 0 {
		prefetch.IncludeFirst(f, c.effects.Deliveries)
		prefetch.IncludeFirst(f, c.queries)
		prefetch.Include(f, &c.queries[0].Request)
		prefetch.Include(f, &c.queries[0].query)
		prefetch.Include(f, c.queries[0].query)
	}
	for _, p := range c.peers {
		prefetch.Include(f, p)
		prefetch.Include(f, p.view)
	}
}
