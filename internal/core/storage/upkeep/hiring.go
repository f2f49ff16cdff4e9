package upkeep

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/strain"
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
	// A segment that has been refused to a reader for readerPatience retries is filled out of turn.
	readerPatience = 8
)

// pace follows the load, unless a rate is set. That holds back no filling that a vote may be waiting for, of which there is little.
func (f *repairer) pace() {
	work, most := strain.Repair, int64(16*fillChunks*f.config.ChunkBytes)
	if f.HasGap() && f.LacksUnarchived() {
		work = strain.Awaited
	}
	pace, set := f.Gauge.Pace(work), f.config.FillRate
	switch {
	case f.Gauge.Pressure() == strain.Lagging:
		pace.BytesPerSecond, most = min(pace.BytesPerSecond, cmp.Or(set, pace.BytesPerSecond)), 1
	case set == 0:
	case f.config.HasArchive && work == strain.Awaited:
		pace.BytesPerSecond = max(pace.BytesPerSecond, set)
	default:
		pace = strain.Pace{BytesPerSecond: set}
	}
	f.budget.Earn(f.Gauge, pace, most)
}

type putOffFetch struct {
	*wire.Fetch
	from wire.NodeID
}

func (f *repairer) receiveFetch(from wire.NodeID, fetch *wire.Fetch) {
	f.putOff = append(f.putOff, putOffFetch{fetch, from})
	f.servePutOff()
}

// servePutOff has a node whose own tail comes late serve others no faster than it would fill. Or it would lose the tail too, and one node's
// gap would spread to all.
func (f *repairer) servePutOff() {
	for len(f.putOff) > f.config.ServedFetches || len(f.putOff) > 0 && (f.now >= f.serveAt || f.Gauge.Pressure() != strain.Lagging) {
		first, rate := f.putOff[0], f.Gauge.Pace(strain.Repair).BytesPerSecond
		f.putOff, f.serveAt = f.putOff[1:], f.now+time.Duration(fillChunks*f.config.ChunkBytes)*time.Second/time.Duration(rate)
		f.serveFetch(first.from, first.Fetch)
	}
}

// hireFillers takes up only what is settled. A write of the live log that was queued before a snapshot could otherwise
// land on top of a filled frame. It must also lie beneath the floor on disk: a filled frame has no stamp, and beyond the
// floor the next start would take that for damage.
//
// The segments that stand in the way of a drop have fillers of their own, or the disk would fill while they waited their turn.
func (f *repairer) hireFillers() {
	droppable := f.owner.dropper.droppable()
	forDrops := leastFillers
	forKept := int(min(max(f.config.FillRate/int64(fillerChunksPerSecond*f.config.ChunkBytes), leastFillers), mostFillers))
	for _, w := range f.fillers {
		switch {
		case w.stuck || w.isForReader || w.isDone():
		case w.rest.From.Segment() < droppable:
			forDrops--
		default:
			forKept--
		}
	}
	for _, gap := range f.missing() {
		segment := f.owner.dropper.nextWorthFilling(gap.From.Segment())
		for ; forDrops > 0 && segment < droppable && segment.Start() < gap.To; segment = f.owner.dropper.nextWorthFilling(segment + 1) {
			if f.hire(segment) != nil {
				forDrops--
			}
		}
	}
	for _, gap := range slices.Backward(f.missing()) {
		oldest, after := max(droppable, gap.From.Segment()), min((gap.To-1).Segment(), f.fillable().Segment())+1
		for done := 0; forKept > 0 && after > oldest && done < maxFillers && f.atWork() < maxFillers; after-- {
			if f.hire(after-1) != nil {
				forKept--
			} else if w := f.of(after - 1); w != nil && w.isDone() {
				done++
			}
		}
	}
}

// isDone is true of a filler that only waits for its progress to be noted.
func (w *filler) isDone() bool { return w.rest.From >= w.rest.To }

func (f *repairer) atWork() (count int) {
	for _, w := range f.fillers {
		if !w.isDone() {
			count++
		}
	}
	return count
}

func (f *repairer) of(segment wire.Segment) *filler {
	if at := slices.IndexFunc(f.fillers, func(w *filler) bool { return w.unnotedFrom.Segment() == segment }); at >= 0 {
		return f.fillers[at]
	}
	return nil
}

// hire starts on the first part of a segment that can be filled. It returns nil if there is none, or the segment has a filler.
func (f *repairer) hire(segment wire.Segment) *filler {
	from := segment.Start()
	w := f.of(segment)
	if f.atWork() >= maxFillers || w != nil && !w.isDone() {
		return nil
	} else if w != nil {
		from = w.rest.From // It goes on if more of its gap can be filled by now.
	}
	for _, gap := range f.missing() {
		part := store.Range{From: f.State.GivenUp.Skip(max(gap.From, from)), To: min(gap.To, (segment + 1).Start(), f.fillable())}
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
func (f *repairer) noteRefusal(segment wire.Segment) {
	if f.refusal == nil || !f.missing().Overlaps(store.WholeSegment(f.refusal.segment)) {
		f.refusal = &refusal{segment, f.now}
	}
}

// hireForReader adds one filler to the usual ones, so that no reader can hold up the filling that the replica needs.
func (f *repairer) hireForReader() {
	if f.refusal == nil || f.now-f.refusal.at < readerPatience*f.config.Retry {
		return
	}
	segment := f.refusal.segment
	f.refusal = nil
	if slices.ContainsFunc(f.fillers, func(w *filler) bool { return w.isForReader && !w.stuck }) || f.owner.dropper.nextWorthFilling(segment) > segment {
		return
	}
	if w := f.hire(segment); w != nil {
		w.isForReader = true
	}
}

// noteFilled takes a filler's progress off what is missing. That list is bounded, and to split a gap when it is full would join
// others, whose work would be done again. The progress then waits until the gap's end has come down to it. A drop cannot wait.
func (f *repairer) noteFilled(w *filler, reached wire.Position) {
	done := store.Range{From: w.unnotedFrom, To: reached}
	splits := func(gap store.Range) bool { return gap.From < done.From && done.To < gap.To }
	mayWait := done.From.Segment() >= f.owner.dropper.droppable() && !f.isGivenUp(reached)
	if mayWait && !f.Store.HasRoomForAGap() && slices.ContainsFunc(f.missing(), splits) {
		return
	}
	if f.Store.NoteFilled(done); !f.missing().Overlaps(done) || reached >= w.rest.To {
		w.unnotedFrom = reached
	}
}
