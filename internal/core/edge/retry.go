package edge

import (
	"time"

	"tideline/internal/core/wire"
)

// retry has a shared read ask again for a while, when its source cannot serve it just now. The source may be filling a gap, or the edge about to
// change it. That costs far less than for all of the readers to be refused, and each to start again at another edge.
type retry struct{ at, until time.Duration }

// follows takes in each reply, and reports whether it is a refusal that calls for that.
func (r *retry) follows(reply wire.Message, now time.Duration, config Config) bool {
	if refusal, _ := reply.(*wire.Result); refusal == nil || refusal.Code != wire.Unavailable {
		*r = retry{}
		return false
	}
	if r.until == 0 {
		r.until = now + config.Patience
	}
	r.at = now + config.PeerStatus
	return now < r.until
}
