package kafka

import (
	"tideline/internal/core/base/prefetch"
	"tideline/internal/net/poll"
	"tideline/internal/xp"
)

// noteFootprint now and then tells the poller, on its thread, where this connection's memory is.
func (in *intake) noteFootprint() {
	const first, every = 4, 64 // Requests. A connection that makes fewer is not worth it.
	if in.polled++; in.polled%every != first || xp.NoFoot {
		return
	}
	f := poll.FootprintOf(in.socket)
	*f = prefetch.Footprint{}
	prefetch.Include(f, in)
	prefetch.Include(f, in.connection)
	prefetch.Include(f, in.lent)
	in.reader.Footprint(f)
	in.session.Footprint(f)
	in.mutex.Lock()
	defer in.mutex.Unlock()
	prefetch.IncludeFirst(f, in.responses)
	prefetch.IncludeFirst(f, in.writing)
	in.conversation.Footprint(f)
}
