package upkeep

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// maxDoublings lets a fetch take 16 times as long as usual. maxAbandoned is enough for every filler to have tried a few peers.
const maxDoublings, maxAbandoned = 4, 4 * maxFillers

// fetchPatience is how long a peer has to answer a Fetch. With a fixed limit, a slow link would carry nothing but answers
// that had been given up, and each retry would queue behind them.
//
// It grows only when frames do come late. Silence is no reason, or a dead peer would slow the search for a live one.
type fetchPatience struct {
	doublings int
	abandoned []abandonedFetch // Since the limit last grew. The oldest is first.
}

type abandonedFetch struct {
	peer wire.NodeID
	from wire.Position
}

func (p *fetchPatience) limit(retry time.Duration) time.Duration { return 4 * retry << p.doublings }

func (p *fetchPatience) gaveUp(peer wire.NodeID, from wire.Position) {
	if len(p.abandoned) == maxAbandoned {
		p.abandoned = p.abandoned[1:]
	}
	p.abandoned = append(p.abandoned, abandonedFetch{peer, from})
}

// answeredLate takes in an answer that no filler awaits. It may only be a duplicate.
func (p *fetchPatience) answeredLate(peer wire.NodeID, fetched *wire.Fetched) {
	if len(fetched.Frames) > 0 && slices.Contains(p.abandoned, abandonedFetch{peer, fetched.From}) {
		p.doublings = min(p.doublings+1, maxDoublings)
		p.abandoned = nil
	}
}

// answered takes in frames that came in time. One that was far quicker than it had to be shows that the link has recovered.
func (p *fetchPatience) answered(took, retry time.Duration) {
	if took < p.limit(retry)/8 {
		p.doublings = max(p.doublings-1, 0)
	}
}
