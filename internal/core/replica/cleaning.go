package replica

import (
	"math"
	"math/rand/v2"

	"tideline/internal/core/cleaner"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/wire"
)

func newCleaner(p *parts, random *rand.Rand) *cleaner.Cleaner {
	limits := p.config.Limits
	// A deposed leader's log can be ahead by what is uncommitted, and a segment may end when it is half full.
	uncommitted := 2*limits.mostUncommitted()/limits.SegmentBytes + 1
	return cleaner.New(cleaner.Config{
		Node: p.config.Node, HasArchive: p.config.HasArchive, Retains: p.config.retains(), Pause: p.config.Timing.CleanPause,
		RetainBytes: p.config.RetainBytes, SegmentBytes: limits.SegmentBytes, PackBytes: limits.PackBytes, Keys: limits.CleanerKeys,
		TaintedSegments: 1 + store.MostReused + uncommitted, BlankedSegments: limits.BlankedSegments,
	}, cleaner.Parts{
		Node: p.node, State: p.state, Disk: p.upkeep, Rows: p.rows.Finder, Jobs: &p.jobs, Board: &p.board, Random: random, Present: p.keeper.Present,
		RoomReturns: func() bool { return p.config.retains() && !p.diskShare.retentionKeepsUp() },
		RestAfter:   p.gauge.RestAfter,
		Room: func() int64 {
			if p.config.HasArchive && p.diskShare.retentionKeepsUp() {
				return math.MaxInt64
			}
			return p.store.FreeFiles() * int64(limits.SegmentBytes)
		},
	})
}

// sealPack gives the cleaner's next pack a frame, and reports whether there was one.
func (r *router) sealPack(hasRoom bool, reserved int) bool {
	wanted := r.cleaner.WantedRoom()
	fits := wanted <= reserved || !hasRoom // The cleaner then goes by the pack's claim on the reserve.
	return wanted > 0 && fits && r.drafter.round == nil && !r.state.IsLent() && r.cleaner.Propose(r.now, r.writes.planner, func(pack *wire.Pack) {
		next := r.writes.newRound()
		next.flight, r.writes.followsPack = r.writes.window.BeginAside(r.now), true
		next.plan.Commands = append(next.plan.Commands, pack)
		r.propose(next)
	})
}

// sealPackWhileGathering is sealPack for the time between two rounds of writes. A pack is a full frame already.
func (r *router) sealPackWhileGathering() bool {
	return r.sealPack(!r.node.Space.IsExhausted(), max(r.node.Space.ForWrites()-r.drafter.bytes, 0))
}

// spareTopics is an upkeep.Sparing.
func (r *router) spareTopics(wanted wire.Segment, age int64) (before, ifRestored wire.Segment) {
	needs := r.cleaner.Deletable(r.writes.planner, wanted, age)
	return needs.Before, needs.Archived
}

func removalStatus(p *parts) wire.RemovalStatus {
	status := p.cleaner.Status()
	if round, isBlanking := upkeep.BlankingStatus(p.upkeep); isBlanking {
		status.Collection, status.IsBlanking = round, true
	}
	if wait := upkeep.RetentionWait(p.upkeep); wait != "" {
		status.RetentionWait, status.OverdueBytes = wait, 0
	}
	return status
}
