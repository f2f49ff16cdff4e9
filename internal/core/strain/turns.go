package strain

import (
	"math"
	"time"
)

// leastTurnBytes is where the limit starts. It keeps a node whose turns are long for other reasons from taking next to nothing in each.
const leastTurnBytes = 16 << 10

// turnLimit keeps a leader's turns short enough that heartbeats and the answers to probes leave in time, whatever a write costs.
type turnLimit struct {
	longest time.Duration
	bytes   int // 0 for no limit, since the driver's turns take no time.
	decided int // In the present turn.
}

// TurnBytes is the weight of the writes that may still be decided in this turn.
func (g *Gauge) TurnBytes() int {
	if g.turns.bytes == 0 {
		return math.MaxInt
	}
	return g.turns.bytes - g.turns.decided
}

// Decided takes the weight of some writes.
func (g *Gauge) Decided(bytes int) { g.turns.decided += bytes }

// TurnEnded takes how long the driver's last turn took. One that lost its processor sets a limit too, which the next few lift.
func (g *Gauge) TurnEnded(took time.Duration) {
	t := &g.turns
	switch {
	case t.bytes == 0:
		t.bytes = leastTurnBytes
	case t.decided == 0:
	case took > t.longest:
		t.bytes = max(int(int64(t.decided)*t.longest.Microseconds()/took.Microseconds()), leastTurnBytes)
	case took <= t.longest/2 && t.decided >= t.bytes/2:
		t.bytes *= 2
	}
	t.decided = 0
}
