package feed

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tideline/internal/index"
	"tideline/internal/store"
	"tideline/internal/wire"
)

const (
	// maxRebuilds run at once, and each job takes rebuildSteps.
	maxRebuilds, rebuildSteps = 4, 8
	// maxStandInPieces bounds the stand-ins at about 30 MB. Beyond it they are all forgotten, and made again when needed.
	maxStandInPieces = 1 << 19
	// standInLife is when they are forgotten anyway, since objects that they lack may have been put back.
	standInLife = time.Hour
)

// rebuilding makes stand-ins for the index blocks that the archive has lost. A read waits for one only briefly, but the
// work goes on without it, so its retry gets further.
type rebuilding struct {
	standIns map[wire.Position]index.StandIn // Never changed in place, so jobs can share it.
	pieces   int
	expireAt time.Duration
	running  []wire.Position
	waiting  []waitingRead // Oldest first.
}

type waitingRead struct {
	*read
	lost  *index.LostBlock
	since time.Duration
}

// worksAround reports whether a read that has met a loss in the archive will be tried again in another way.
func (f *Feed) worksAround(r *read, err error) bool {
	var lost *index.LostBlock
	b := &f.rebuilding
	switch {
	case errors.As(err, &lost):
		if !slices.Contains(b.running, lost.Block.At) {
			if len(b.running) == maxRebuilds {
				return false
			}
			b.running = append(b.running, lost.Block.At)
			f.stepRebuild(lost.Block.At, index.NewRebuild(*lost, f.state.Deleted.Start()))
		}
		b.waiting = append(b.waiting, waitingRead{r, lost, f.now})
		return true
	case errors.Is(err, index.ErrLost) && !r.bySegment:
		r.bySegment = true
		f.waitForArchive(r)
		return true
	}
	return false
}

func (f *Feed) stepRebuild(at wire.Position, rebuild *index.Rebuild) {
	b, needed, chunkBytes := &f.rebuilding, true, f.config.ChunkBytes
	f.startRead(true, func(reader *store.Reader) (err error) {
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
			f.stepRebuild(at, rebuild)
			return
		}
		if done {
			f.keepStandIn(at, standIn)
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
				f.deliver(w.read, wire.Entries{}, err)
			default:
				f.waitForArchive(w.read)
			}
		}
	})
}

func (f *Feed) keepStandIn(at wire.Position, standIn index.StandIn) {
	b := &f.rebuilding
	standIns := map[wire.Position]index.StandIn{at: standIn}
	if b.pieces += 1 + len(standIn); b.pieces > maxStandInPieces || b.standIns == nil {
		b.pieces, b.expireAt = 1+len(standIn), f.now+standInLife
	} else {
		maps.Copy(standIns, b.standIns)
	}
	b.standIns = standIns
}

func (f *Feed) watchRebuilds() {
	b := &f.rebuilding
	if f.now >= b.expireAt {
		b.standIns = nil
	}
	for ; len(b.waiting) > 0 && f.now-b.waiting[0].since > f.config.Patience; b.waiting = b.waiting[1:] {
		if w := b.waiting[0]; !w.closed {
			f.fail(w.read, &wire.Result{Code: wire.Unavailable, Detail: w.lost.Error() + "; it is being rebuilt, so try again"})
		}
	}
}
