package strain

import (
	"math"
	"time"
)

// Work is a kind of work in the background.
type Work uint8

// The kinds.
const (
	Awaited Work = iota // Filling in log that has no other safe copy, so that a vote may be waiting for it.
	Repair              // Any other filling.
	Upload
	Replay // Readers that are far behind, and the cleaner's copies.
	kinds
)

// Pace is how fast some work may go: so many times the log's own rate, and a further rate.
type Pace struct {
	LevelPercent   int64
	BytesPerSecond int64 // Or Unlimited.
}

// Unlimited is the rate beside a log that is too quiet to need protecting.
const Unlimited = math.MaxInt64

// rule is a Pace in chunks.
type rule struct{ levelPercent, chunksPerSecond int64 }

// allThatIsIdle stands for the rate that commits are measured to bear.
const allThatIsIdle = -1

// Every rule outruns the log, except for filling on a node whose own tail is late. Its link may not carry both, and to lose the
// tail would cost it a snapshot and another gap. A replay rests only between its turns, so it needs twice the rate to keep level.
var rules = [kinds][pressures]rule{
	Awaited: {Calm: {300, 200}, Backlogged: {300, 200}, Lagging: {0, 25}},
	Repair:  {Calm: {300, 200}, Backlogged: {125, 25}, Lagging: {0, 25}},
	Upload:  {Calm: {110, allThatIsIdle}, Backlogged: {100, 25}, Lagging: {100, 25}},
	Replay:  {Calm: {400, allThatIsIdle}, Backlogged: {200, leastIdle}, Lagging: {200, leastIdle}},
}

// Pace is what a kind of work may take now.
func (g *Gauge) Pace(work Work) Pace {
	rule := rules[work][g.pressure]
	switch {
	case rule.chunksPerSecond != allThatIsIdle:
		return Pace{rule.levelPercent, rule.chunksPerSecond * g.chunkBytes}
	case g.idle.chunksPerSecond == 0 || g.idle.entriesPerSecond == 0:
		return Pace{rule.levelPercent, Unlimited}
	}
	return Pace{rule.levelPercent, g.idle.chunksPerSecond * g.chunkBytes}
}

// Crave says that some work would go faster than its pace. The share of what is idle then grows until commits feel it.
func (g *Gauge) Crave() { g.idle.cravedUntil = g.now + cravingLasts }

// RestAfter is how long work that is paced as replays are must rest after so many bytes.
func (g *Gauge) RestAfter(bytes int) time.Duration {
	rate := g.Pace(Replay).BytesPerSecond
	if rate == Unlimited {
		return 0
	}
	g.Crave()
	return time.Duration(bytes) * time.Second / time.Duration(rate)
}

// Budget holds some work to a pace. A step may begin while anything is left, and may overdraw it.
type Budget struct {
	Bytes    int64
	earnedAt time.Duration
	grown    int64
}

// Earn adds what a pace has allowed since the last call, up to a limit.
func (b *Budget) Earn(g *Gauge, pace Pace, most int64) {
	// Short turns must not round a low rate down to nothing.
	elapsed := min(g.now-b.earnedAt, time.Second).Truncate(time.Millisecond)
	if b.earnedAt += elapsed; elapsed == time.Second {
		b.earnedAt = g.now
	}
	if pace.BytesPerSecond == Unlimited {
		b.Bytes = most
	} else {
		b.Bytes = min(b.Bytes+elapsed.Milliseconds()*pace.BytesPerSecond/1000+(g.grown-b.grown)*pace.LevelPercent/100, most)
	}
	b.grown = g.grown
}
