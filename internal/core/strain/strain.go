// Package strain is a node's one policy for whatever is scarce: processors, disks or links. Work is served in this order:
//
//	liveness                  A leader's turn takes no more writes than it can decide in a quarter of a heartbeat: TurnBytes.
//	commits                   They yield to nothing else, and nor does the catching up that a vote waits for.
//	live readers              A crowd's entries gather for longer while writes are queueing, so that it costs fewer messages: Hold.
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
	// Readers yield to a shorter one, since that costs them little. The longest hold already spares a crowd most of its messages.
	briefBacklog, longestHold = 20 * time.Millisecond, 80 * time.Millisecond
)

// Reading is what a node sees of the live log at one moment.
type Reading struct {
	Last, Commit wire.Position
	Entries      wire.Index
	// WriteLatency is how long this node's writes have lately taken, and PathTime how long they would with no queue. Each is 0 if unknown.
	WriteLatency, PathTime time.Duration
	LeadersBacklog         time.Duration
	TailIsLate             bool
}

// Gauge measures the strain on one node, and says what each kind of work may take.
type Gauge struct {
	chunkBytes               int64
	now                      time.Duration
	revisedAt                time.Duration
	usualPath, backlog, hold time.Duration
	pressure                 Pressure
	grown                    int64 // Bytes of log, in all.
	idle                     idleShare
	turns                    turnLimit
}

// NewGauge makes a gauge for a node that moves old log in chunks of a size, and whose turns should end within a time.
func NewGauge(chunkBytes int, longestTurn time.Duration) *Gauge {
	return &Gauge{chunkBytes: int64(chunkBytes), turns: turnLimit{longest: longestTurn}}
}

// Observe brings the gauge up to date.
func (g *Gauge) Observe(now time.Duration, r Reading) {
	g.now = now
	g.backlog = 0
	if g.usualPath > 0 {
		g.backlog = max(r.WriteLatency-2*g.usualPath, 0) // A write waits for one commit, and then for its own.
	}
	backlog := max(g.backlog, r.LeadersBacklog)
	if now-g.revisedAt >= period {
		g.revisedAt = now
		g.revisePath(r.PathTime)
		g.reviseHold(backlog)
	}
	switch {
	case r.TailIsLate:
		g.pressure = Lagging
	case backlog >= longBacklog:
		g.pressure = Backlogged
	default:
		g.pressure = Calm
	}
	g.idle.observe(now, r)
}

// revisePath believes a longer path only over half a minute or so. A sync is timed by a thread that must get a processor, and behind
// the disk's other work, so it grows with the very strain that is to be found.
func (g *Gauge) revisePath(path time.Duration) {
	const risesIn, fallsIn = 256, 4
	switch {
	case path == 0:
	case g.usualPath == 0:
		g.usualPath = path
	case path < g.usualPath:
		g.usualPath -= (g.usualPath - path) / fallsIn
	default:
		g.usualPath += (path - g.usualPath) / risesIn
	}
}

// Backlog is how much longer than usual this node's own writes are taking.
func (g *Gauge) Backlog() time.Duration { return g.backlog }

// Grew takes the size of a frame that has been applied.
func (g *Gauge) Grew(bytes int) { g.grown += int64(bytes) }

// Pressure is as of the last Observe.
func (g *Gauge) Pressure() Pressure { return g.pressure }

// Hold is how long entries may gather for a crowd of live readers, if that is longer than their usual pause.
func (g *Gauge) Hold() time.Duration { return g.hold }

// reviseHold lets the hold outlast the backlog. One that only followed it would leave appends waiting for longer than readers.
func (g *Gauge) reviseHold(backlog time.Duration) {
	if backlog >= briefBacklog {
		g.hold = min(max(g.hold*3/2, backlog/2), longestHold)
	} else {
		g.hold -= g.hold / 16
	}
}

// EntriesPerSecond is the log's recent rate.
func (g *Gauge) EntriesPerSecond() int64 { return g.idle.entriesPerSecond }
