package feed

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// maxRebuilds run at once, and each job takes rebuildSteps.
	maxRebuilds, rebuildSteps = 4, 8
	// maxStandInPieces bounds the stand-ins at about 30 MB. Beyond it they are all forgotten, and made again when needed.
	maxStandInPieces = 1 << 19
	// standInLife is when they are forgotten anyway, since objects that they lack may have been put back.
	standInLife = time.Hour
	// holeLife is the least time between two rebuilds for reads that have met a hole, which may have been mended.
	holeLife = 30 * time.Second
)

// rebuilding makes stand-ins for the index blocks that the archive has lost. A read waits for one only briefly, but the
// work goes on without it, so its retry gets further.
type rebuilding struct {
	*Feed
	standIns map[wire.Position]index.StandIn // Never changed in place, so jobs can share it.
	pieces   int
	givenUp  wire.Spans // As the stand-ins' holes know it.
	expireAt time.Duration
	triedAt  map[wire.Position]time.Duration // When each stand-in's last rebuild ended.
	running  []wire.Position
	waiting  []waitingRead // Oldest first.
}

type waitingRead struct {
	*read
	lost  *index.LostBlock
	since time.Duration
}

// worksAround reports whether a read that has met a loss in the archive will be tried again in another way.
func (b *rebuilding) worksAround(r *read, err error) bool {
	var lost *index.LostBlock
	var hole *index.Hole
	switch {
	case errors.As(err, &hole):
		if hole.Block != nil && !errors.Is(hole.Block, packs.ErrNotCollected) && b.lookAgain(hole.Block) {
			b.waiting = append(b.waiting, waitingRead{r, hole.Block, b.now})
			return true
		}
	case errors.As(err, &lost):
		if !slices.Contains(b.running, lost.Block.At) {
			if len(b.running) == maxRebuilds {
				return false
			}
			b.running = append(b.running, lost.Block.At)
			b.step(lost.Block.At, b.newRebuild(lost))
		}
		b.waiting = append(b.waiting, waitingRead{r, lost, b.now})
		return true
	case errors.Is(err, index.ErrLost) && !r.bySegment:
		r.bySegment = true
		b.waitForArchive(r)
		return true
	}
	return false
}

// lookAgain makes a stand-in anew, if it is old, and reports that. The old one serves other reads meanwhile.
func (b *rebuilding) lookAgain(lost *index.LostBlock) bool {
	at := lost.Block.At
	// One at a time, which leaves room for the rebuilds that reads wait for.
	if triedAt, exists := b.triedAt[at]; exists && b.now-triedAt >= holeLife && len(b.running) == 0 {
		b.running = append(b.running, at)
		b.step(at, b.newRebuild(lost))
		return true
	}
	return false
}

// rebuild is the making of one stand-in.
type rebuild interface {
	IsNeeded(index.Log) bool
	Step(index.Log) error
	Result() (standIn index.StandIn, done bool)
}

func (b *rebuilding) newRebuild(lost *index.LostBlock) rebuild {
	if errors.Is(lost, packs.ErrNotCollected) {
		return packs.NewRebuild(*lost, b.state.Cleaning.Whole.Tree)
	}
	return index.NewRebuild(*lost, b.state.Cleaning.Expired.Start())
}

func (b *rebuilding) step(at wire.Position, rebuild rebuild) {
	needed, chunkBytes := true, b.config.ChunkBytes
	b.startRead(true, func(reader *store.Reader) (err error) {
		log := store.Scanner{Reader: reader, ChunkBytes: aheadChunks * chunkBytes}
		needed = rebuild.IsNeeded(log)
		for steps := 0; needed && err == nil && steps < rebuildSteps; steps++ {
			if _, done := rebuild.Result(); !done {
				err = rebuild.Step(log)
			}
		}
		return err
	}, func(err error) {
		standIn, done := rebuild.Result()
		if needed && err == nil && !done {
			b.step(at, rebuild)
			return
		}
		// One that mends nothing may be worse than the old one, if the archive was failing while it was made.
		if old, exists := b.standIns[at]; done && (!exists || standIn.Mends(old)) {
			b.keepStandIn(at, standIn)
		}
		if _, exists := b.standIns[at]; exists {
			b.triedAt[at] = b.now
		}
		b.running = slices.DeleteFunc(b.running, func(other wire.Position) bool { return other == at })
		waiting := b.waiting
		b.waiting = nil
		for _, w := range waiting {
			switch {
			case w.closed:
			case w.lost.Block.At != at:
				b.waiting = append(b.waiting, w)
			case err != nil:
				b.deliver(w.read, wire.Entries{}, err)
			default:
				b.waitForArchive(w.read)
			}
		}
	})
}

func (b *rebuilding) keepStandIn(at wire.Position, standIn index.StandIn) {
	standIns := map[wire.Position]index.StandIn{}
	if b.pieces += 1 + len(standIn); b.pieces > maxStandInPieces || b.standIns == nil {
		b.pieces, b.expireAt, b.triedAt = 1+len(standIn), b.now+standInLife, map[wire.Position]time.Duration{}
	} else {
		maps.Copy(standIns, b.standIns)
	}
	standIns[at] = standIn
	b.standIns = standIns
}

func (b *rebuilding) watch() {
	if b.now >= b.expireAt || !slices.Equal(b.givenUp, b.state.GivenUp) {
		b.standIns, b.triedAt, b.givenUp = nil, nil, b.state.GivenUp
	}
	for ; len(b.waiting) > 0 && b.now-b.waiting[0].since > b.config.Patience; b.waiting = b.waiting[1:] {
		if w := b.waiting[0]; !w.closed {
			b.fail(w.read, &wire.Result{Code: wire.Unavailable, Detail: w.lost.Error() + "; it is being rebuilt, so try again"})
		}
	}
}
