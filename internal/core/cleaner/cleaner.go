// Package cleaner compacts topics, and frees the room of removed entries. Both are passes that copy what is live to the log's end
// (package packs), so a pass that is cut short at any point leaves only garbage.
//
//   - leader.go makes a follower the cleaner, and proposes its packs unless they are stale, at a pace that appends can bear. They wait in lane.go.
//   - pass.go is that follower's side of a pass: a job reads while a window of packs is on its way, and the state shows each one's commit.
//     read_ahead.go and memo.go keep that job from waiting for the archive.
//   - compaction.go finds the partitions that are due, and compact.go is the job that keeps each key's last record. crew.go runs several such passes.
//   - collection.go takes the whole log's start through its stages: sample.go judges whether enough of it is dead, and collect.go is
//     the job that copies the rest. Its segments are then deleted as under any rule, by package upkeep.
//     blanking.go leaves erasures to package upkeep instead, where that can destroy their bytes in place.
//   - carry.go keeps the archive's rule from the topics that outlive it, until they have been copied out of its way.
//     gather.go brings their batches together beforehand.
//   - room.go says how much may be copied, and what happens when the disks run short.
//
// status.go says how far all of that has come, and what it waits for.
//
// Jobs hold only snapshots. A removal is never undone, so a snapshot that is old merely keeps more.
package cleaner

import (
	"errors"
	"math/rand/v2"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// An order, and the leader's faith in whoever accepted it, last for leasePeriods.
	leasePeriods = 4
	// A sweep of the state looks at sliceRows at a time, with slicePause between, so it never holds up appends.
	sliceRows, slicePause = 256, 5 * time.Millisecond
	// One job reads about stepPacks' worth of the log.
	stepPacks = 16
	// A pass has up to windowPacks on their way to being committed.
	// So many need no rest, up to about the reference load's rate.
	windowPacks, usualPacks, usualBytesPerSecond = 32, 8, 160 << 20
	// Where only the archive has a stream, a job reads archiveSteps times as much. That many packs may then wait while the next job reads.
	archiveSteps = 8
)

// Config is the cleaner's sizes and times.
type Config struct {
	Node       wire.NodeID
	HasArchive bool
	Retains    bool // The disks drop old segments by themselves.

	RetainBytes             int64 // What this disk keeps of an archived log, or 0 for all.
	SegmentBytes, PackBytes int
	Keys                    int // That one compaction holds in memory.
	// TaintedSegments is how far beyond the log's end any node may have a file with bytes of the log so far.
	TaintedSegments int
	BlankedSegments int // See replica.Limits.
	// Pause is how long a record is left alone, and the least time between two looks for dead segments.
	Pause time.Duration
}

// period is the time between orders, between tries to send a pack, and between sweeps of the topics.
func (c *Config) period() time.Duration { return min(time.Second, c.Pause/2) }

func (c *Config) stepBytes() int { return stepPacks * c.PackBytes }

// Disk is the replica's copy of the log.
type Disk interface {
	NewReader() *store.Reader
	Review(*store.Reader)
	IsFilling() bool
	ClearToDelete(before wire.Segment) bool
	FurthestCut() (before wire.Segment, isFinal bool)
}

// Parts are the other parts of the replica.
type Parts struct {
	Node   *raft.Node
	State  *state.State
	Disk   Disk
	Rows   *coldrows.Finder
	Jobs   *store.Jobs
	Board  *notice.Board
	Random *rand.Rand
	// Room is about how many bytes the log can grow by here.
	Room func() int64
	// RoomReturns reports whether the disk holds segments that it will drop by itself, once the archive has them.
	RoomReturns func() bool
	// Present is a moment that a majority's clocks have reached, or zero.
	Present func() wire.Moment
	// RestAfter is how long to leave the live log alone after taking so many bytes of its path.
	RestAfter func(bytes int) time.Duration
}

// Cleaner is one replica's part in cleaning.
type Cleaner struct {
	Parts
	config  Config
	now     time.Duration
	wakeAt  time.Duration
	leading *leading // Nil unless it leads.

	order       wire.CleanOrder
	leaseEndsAt time.Duration
	// unfitUntil follows a read that failed. The replica takes no order meanwhile, so another gets to try.
	unfitUntil time.Duration
	complainAt time.Duration
	// trouble is what the last complaint waits for. It stands until troubleUntil.
	trouble      string
	troubleUntil time.Duration
	sightings    []sighting
	// outgrewAt is the last removal at the time when a collection proved too large for the last room.
	steps      steps
	outgrewAt  wire.Position
	compaction compaction
	collection collection
	starts     starts
	// lapses counts the collections in a row that were copying when the lease ran out. See window.
	lapses int
}

// New makes a cleaner.
func New(config Config, parts Parts) *Cleaner { return &Cleaner{Parts: parts, config: config} }

// Receive handles the bodies about cleaning, and ignores others.
func (c *Cleaner) Receive(from wire.NodeID, body wire.Body) {
	switch body := body.(type) {
	case *wire.CleanOrder:
		if from == c.Node.Leader() && c.now >= c.unfitUntil && c.State.LogID.End >= body.Applied && !c.Disk.IsFilling() {
			c.order, c.leaseEndsAt = *body, c.now+leasePeriods*c.config.period()
			c.report()
		}
	case *wire.CleanReport:
		if l := c.leading; l != nil && from == l.worker {
			l.heardAt, l.sealBefore, l.copyFits = c.now, body.Seal, body.CopyFits
			l.reported, l.reportedAt = body.Collection, c.now
		}
	case *wire.Pack:
		if l := c.leading; l != nil && from == l.worker {
			l.laneOf(body).offer(body)
		}
	}
}

func (c *Cleaner) report() {
	c.tell(c.Node.Leader(), &wire.CleanReport{Seal: c.collection.sealBefore, CopyFits: c.collection.fitsReserve, Collection: c.collection.status(c)})
}

// tell sends a body to a replica, which may be this one.
func (c *Cleaner) tell(to wire.NodeID, body wire.Body) {
	if to == c.config.Node {
		c.Receive(to, body)
		c.wakeBy(c.now + time.Microsecond)
	} else {
		c.Node.Send(to, body)
	}
}

// Advance does what is due. The state must have applied everything that is committed.
func (c *Cleaner) Advance(now time.Duration) {
	if c.now = now; c.State.Cleaning.LastRemoval == 0 && !c.State.Topics.HasCompacted() && len(c.State.ArchiveTerms) == 0 {
		return
	}
	c.noteErasures()
	c.lead()
	if k := &c.collection; now >= c.leaseEndsAt && k.stage == copying && !k.hasLapsed {
		k.hasLapsed = true
		c.lapses++
	}
	const keptPeriods = 60 // A long pass outlasts an election.
	if now < c.leaseEndsAt {
		c.collection.advance(c)
		c.compaction.advance(c)
	} else if now > c.leaseEndsAt+keptPeriods*c.config.period() {
		c.compaction, c.collection, c.starts.found = compaction{}, collection{}, nil
	}
}

// window is how many packs a pass may have on their way. A majority can commit them faster than this replica takes them in. It then
// falls behind, loses its lease, and another begins anew. With one at a time it must apply each before it sends the next.
func (c *Cleaner) window() int { return max(windowPacks>>(2*max(c.lapses-1, 0)), 1) }

func (c *Cleaner) wakeBy(at time.Duration) {
	if at > c.now && (at < c.wakeAt || c.wakeAt <= c.now) {
		c.wakeAt = at
	}
}

// WakeAt is when the first of its rests ends, if that is before a limit.
func (c *Cleaner) WakeAt(now, limit time.Duration) time.Duration {
	if c.wakeAt > now {
		return min(c.wakeAt, limit)
	}
	return limit
}

// savedBefore is how many entries the log is sure to have had so many milliseconds ago.
func (c *Cleaner) savedBefore(ago int64) wire.Index {
	return c.State.Milestones.Ago(c.order.Present, ago).Entries
}

// errOvertaken is the failure of a job that may have looked for a segment which the log has deleted since, or the disk dropped. That is no damage.
var errOvertaken = errors.New("a deletion has overtaken the job")

// read runs a job against the log as it is now.
func (c *Cleaner) read(run func(*store.Reader) error, then func(error)) {
	c.readAsOf(c.State.Deleted.Start(), run, then)
}

// readAsOf runs a job that knows the log to be deleted up to a position.
func (c *Cleaner) readAsOf(deleted wire.Position, run func(*store.Reader) error, then func(error)) {
	reader := c.Disk.NewReader()
	store.Start(c.Jobs, store.JobRead, func(devices store.Devices) (struct{}, error) {
		reader.Devices = devices
		return struct{}{}, run(reader)
	}, func(_ struct{}, err error) {
		if c.Disk.Review(reader); err != nil && (c.State.Deleted.Start() > deleted || c.Disk.NewReader().First > reader.First) {
			err = errOvertaken
		} else if err != nil {
			c.complain("the log to be readable: see the cleaning replica's warnings", "the cleaner cannot read the log, so removed entries keep their room and erasures wait: %v", err)
		}
		then(err)
	})
}

func (c *Cleaner) complain(awaited, format string, arguments ...any) {
	if c.trouble, c.troubleUntil = awaited, c.now+c.config.Pause/2; c.now >= c.complainAt {
		c.complainAt = c.now + time.Minute
		c.Board.Warn(notice.DeletionRefused, format, arguments...)
	}
}
