// Package strain is a node's one policy for whatever is scarce: processors, disks or links. Work is served in this order:
//
//	liveness                  A leader's turn takes no more writes than it can decide in half a heartbeat: TurnBytes.
//	commits                   They yield to nothing else, and nor does the catching up that a vote waits for.
//	live readers              A crowd's entries gather for half as long as writes are queueing, so it costs fewer messages: Hold.
//	repair, uploads, replays  Each gets what keeps it level with the log, and a share of what is idle: Pace.
//
// The Gauge does not ask which resource is short. It times writes, and every one of them shows there. The shares of writers
// among themselves are in replica/user_queue.go. See journal/decisions/writes/one-policy-for-overload.md.
package strain

import (
	"time"

	"tideline/internal/core/wire"
)

// Pressure is how hard the live log is pressed on this node.
type Pressure uint8

// The pressures.
const (
	Calm       Pressure = iota
	Backlogged          // Writes are queueing, here or at the leader.
	Lagging             // The log is reaching this node late.
	pressures
)

const (
	// A write that has waited longBacklog was behind a queue, and not only behind a brief stall.
	longBacklog = 50 * time.Millisecond
	// longestHold already spares a crowd most of its messages.
	longestHold = 80 * time.Millisecond
)

// Reading is what a node sees of the live log at one moment.
type Reading struct {
	Last, Commit wire.Position
	Entries      wire.Index
	// Backlog is how much longer writes are taking than they would with no queue.
	Backlog    time.Duration
	TailIsLate bool
}

// Gauge measures the strain on one node, and says what each kind of work may take.
type Gauge struct {
	chunkBytes int64
	now        time.Duration
	backlog    time.Duration
	pressure   Pressure
	grown      int64 // Bytes of log, in all.
	idle       idleShare
	turns      turnLimit
}

// NewGauge makes a gauge for a node that moves old log in chunks of a size, and whose turns should end within a time.
func NewGauge(chunkBytes int, longestTurn time.Duration) *Gauge {
	return &Gauge{chunkBytes: int64(chunkBytes), turns: turnLimit{longest: longestTurn}}
}

// Observe brings the gauge up to date.
func (g *Gauge) Observe(now time.Duration, r Reading) {
	g.now, g.backlog = now, r.Backlog
	switch {
	case r.TailIsLate:
		g.pressure = Lagging
	case r.Backlog >= longBacklog:
		g.pressure = Backlogged
	default:
		g.pressure = Calm
	}
	g.idle.observe(now, r)
}

// Grew takes the size of a frame that has been applied.
func (g *Gauge) Grew(bytes int) { g.grown += int64(bytes) }

// Pressure is as of the last Observe.
func (g *Gauge) Pressure() Pressure { return g.pressure }

// Hold is how long entries may gather for a crowd of live readers, if that is longer than their usual pause.
func (g *Gauge) Hold() time.Duration { return min(g.backlog/2, longestHold) }

// EntriesPerSecond is the log's recent rate.
func (g *Gauge) EntriesPerSecond() int64 { return g.idle.entriesPerSecond }
