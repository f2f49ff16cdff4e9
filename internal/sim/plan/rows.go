package plan

import (
	"time"

	"tideline/internal/sim/chance"
)

// drawRows leaves room in memory for only a few streams' rows, so that each seed writes, merges and searches their files.
func (s *Settings) drawRows() {
	random, limits := chance.New(s.Seed, "rows", 0), &s.Replica.Limits
	limits.GenerationBytes = chance.Scale(random, 60, 200) * (s.Traffic.Streams + 8)
	limits.RowFileBytes = chance.Scale(random, 512, 8<<10)
	limits.RowCacheBytes = chance.Pick(random, 0, 2<<10, 1<<20, 1<<20)
	limits.FetchedRows = chance.Pick(random, 1, 4, 1000)
	s.Traffic.Shipments = !random.OneIn(4)
	limits.ShelfBytes = chance.Pick(random, 0, 0, 1<<10, 1<<30)
	if limits.ShelfBytes == 1<<30 && random.OneIn(2) { // Any issued ID or producer that pauses then leaves memory.
		limits.IssuedClients, s.Replica.Timing.ClientIdle = 1, min(s.Replica.Timing.ClientIdle, time.Minute)
	}
}

func (d *drawing) damageRows(random *chance.Stream) {
	if random.OneIn(2) {
		d.wait(chance.Scale(random, 100*time.Millisecond, 2*time.Second))
		d.add(Step{Verb: chance.Pick(random, FlipBit, FlipBit, Misdirect, Spoil), Who: chance.Pick(random, Leader, Leader, Follower), What: "rows", N: 1 + random.Below(1000)})
	}
}
