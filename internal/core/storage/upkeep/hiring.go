package upkeep

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// What is filled in first, and how fast. The newest log comes first: it has no copy in the archive, the replica's vote waits
// for it, readers want it most, and retention will drop it last.

const (
	// At least leastFillers work at once, each on its own segment and from its own source, so that reading, sending and writing
	// overlap. A higher rate has one for each fillerChunksPerSecond, up to mostFillers.
	leastFillers, mostFillers, fillerChunksPerSecond = 3, 8, 64
	// maxFillers includes those that are stuck because nobody in reach has their segment. They must not hold up the rest.
	maxFillers = 32
	// Unless a rate is set, filling is paced so that it leaves the disk and network to live traffic, and yet outruns that traffic:
	// it may use a fixed number of chunks a second, and a multiple of what the log grows by.
	fillChunksPerSecond, fillPerLiveByte = 200, 3
	// The link may not carry that much. A follower that lost the live tail would need another snapshot and have another
	// gap, so while the tail comes late, filling slows to this.
	strainedChunksPerSecond = 25
	// A segment that has been refused to a reader for readerPatience retries is filled out of turn.
	readerPatience = 8
)

// LacksUnarchived reports whether this replica misses any of the log that rests on the replicas' disks alone: what the archive
// has yet to take, or is known to have damaged. Until it has that, it cannot stand in for a disk that was lost.
func (u *Upkeep) LacksUnarchived() bool {
	missing := u.missing()
	if len(missing) == 0 || !u.config.HasArchive {
		return len(missing) > 0
	}
	isLacked := func(damage wire.Span) bool { return missing.Overlaps(store.WholeSegment(damage.From.Segment())) }
	return missing[len(missing)-1].To > u.State.Archived.Start() || slices.ContainsFunc(u.State.Scrub.Damaged, isLacked)
}

func (u *Upkeep) pace() {
	f, chunkBytes := &u.filling, int64(u.config.ChunkBytes)
	perSecond, most := cmp.Or(u.config.FillRate, fillChunksPerSecond*chunkBytes), 16*fillChunks*chunkBytes
	switch {
	case u.Node.Strained():
		perSecond, most, f.grown = min(perSecond, strainedChunksPerSecond*chunkBytes), 1, 0
	case u.config.FillRate == 0:
	case u.config.HasArchive && u.LacksUnarchived(): // That is little, and a vote may be waiting for it.
		perSecond = max(perSecond, fillChunksPerSecond*chunkBytes)
	default:
		f.grown = 0
	}
	// Short turns must not round a low rate down to nothing.
	elapsed := min(u.now-f.allowanceAt, time.Second).Truncate(time.Millisecond)
	if f.allowanceAt += elapsed; elapsed == time.Second {
		f.allowanceAt = u.now
	}
	earned := elapsed.Milliseconds()*perSecond/1000 + fillPerLiveByte*f.grown
	f.allowance, f.grown = min(f.allowance+earned, most), 0
}

// hireFillers takes up only what is settled. A write of the live log that was queued before a snapshot could otherwise
// land on top of a filled frame. It must also lie beneath the floor on disk: a filled frame has no stamp, and beyond the
// floor the next start would take that for damage.
//
// The segments that stand in the way of a drop have fillers of their own, or the disk would fill while they waited their turn.
func (u *Upkeep) hireFillers() {
	droppable := u.droppable()
	forDrops := leastFillers
	forKept := int(min(max(u.config.FillRate/int64(fillerChunksPerSecond*u.config.ChunkBytes), leastFillers), mostFillers))
	for _, w := range u.filling.fillers {
		switch {
		case w.stuck || w.isForReader || w.isDone():
		case w.rest.From.Segment() < droppable:
			forDrops--
		default:
			forKept--
		}
	}
	for _, gap := range u.missing() {
		segment := u.nextWorthFilling(gap.From.Segment())
		for ; forDrops > 0 && segment < droppable && segment.Start() < gap.To; segment = u.nextWorthFilling(segment + 1) {
			if u.hire(segment) != nil {
				forDrops--
			}
		}
	}
	for _, gap := range slices.Backward(u.missing()) {
		oldest, after := max(droppable, gap.From.Segment()), min((gap.To-1).Segment(), u.fillable().Segment())+1
		for done := 0; forKept > 0 && after > oldest && done < maxFillers && u.filling.atWork() < maxFillers; after-- {
			if u.hire(after-1) != nil {
				forKept--
			} else if w := u.filling.of(after - 1); w != nil && w.isDone() {
				done++
			}
		}
	}
}

// isDone is true of a filler that only waits for its progress to be noted.
func (w *filler) isDone() bool { return w.rest.From >= w.rest.To }

func (f *filling) atWork() (count int) {
	for _, w := range f.fillers {
		if !w.isDone() {
			count++
		}
	}
	return count
}

func (f *filling) of(segment wire.Segment) *filler {
	if at := slices.IndexFunc(f.fillers, func(w *filler) bool { return w.unnotedFrom.Segment() == segment }); at >= 0 {
		return f.fillers[at]
	}
	return nil
}

// hire starts on the first part of a segment that can be filled. It returns nil if there is none, or the segment has a filler.
func (u *Upkeep) hire(segment wire.Segment) *filler {
	f, from := &u.filling, segment.Start()
	w := f.of(segment)
	if f.atWork() >= maxFillers || w != nil && !w.isDone() {
		return nil
	} else if w != nil {
		from = w.rest.From // It goes on if more of its gap can be filled by now.
	}
	for _, gap := range u.missing() {
		part := store.Range{From: u.State.GivenUp.Skip(max(gap.From, from)), To: min(gap.To, (segment + 1).Start(), u.fillable())}
		switch {
		case part.From >= part.To:
		case w == nil:
			w = &filler{rest: part, unnotedFrom: part.From}
			f.fillers = append(f.fillers, w)
			return w
		case part.From == from:
			w.rest = part
			return w
		}
	}
	return nil
}

// noteRefusal keeps the oldest refusal that still stands.
func (u *Upkeep) noteRefusal(segment wire.Segment) {
	if f := &u.filling; f.refusal == nil || !u.missing().Overlaps(store.WholeSegment(f.refusal.segment)) {
		f.refusal = &refusal{segment, u.now}
	}
}

// hireForReader adds one filler to the usual ones, so that no reader can hold up the filling that the replica needs.
func (u *Upkeep) hireForReader() {
	f := &u.filling
	if f.refusal == nil || u.now-f.refusal.at < readerPatience*u.config.Retry {
		return
	}
	segment := f.refusal.segment
	f.refusal = nil
	if slices.ContainsFunc(f.fillers, func(w *filler) bool { return w.isForReader && !w.stuck }) || u.nextWorthFilling(segment) > segment {
		return
	}
	if w := u.hire(segment); w != nil {
		w.isForReader = true
	}
}

// noteFilled takes a filler's progress off what is missing. That list is bounded, and to split a gap when it is full would join
// others, whose work would be done again. The progress then waits until the gap's end has come down to it. A drop cannot wait.
func (u *Upkeep) noteFilled(w *filler, reached wire.Position) {
	done := store.Range{From: w.unnotedFrom, To: reached}
	splits := func(gap store.Range) bool { return gap.From < done.From && done.To < gap.To }
	mayWait := done.From.Segment() >= u.droppable() && !u.isGivenUp(reached)
	if mayWait && !u.Store.HasRoomForAGap() && slices.ContainsFunc(u.missing(), splits) {
		return
	}
	if u.Store.NoteFilled(done); !u.missing().Overlaps(done) || reached >= w.rest.To {
		w.unnotedFrom = reached
	}
}
