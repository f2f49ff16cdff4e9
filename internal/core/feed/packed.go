package feed

import (
	"cmp"
	"errors"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// A pull that may meet entries which the cleaner has copied goes by views. Any other goes by the trees alone, and pays nothing for this.

// One look reads about lookDirectories of packs, and passes at most lookGaps in each stream.
const lookDirectories, lookGaps = 64, 1 << 14

// usualPackBytes says how many directories a budget needs.
const usualPackBytes = 256 << 10

// errStripeInPacks makes a client read on without stripes. A node that is behind may have whole a batch that is cut in pieces here, and
// its stripe would leave all of that to this one.
var errStripeInPacks = wire.Result{Code: wire.Invalid, Detail: "a cleaned part of the log is not read in stripes"}

// addViews follows the inclusion of all of a pull's streams.
func (p *pull) addViews(log *state.State, isNeeded bool) {
	if p.passes(wire.CauseLost) && len(log.GivenUp) > 0 {
		p.givenUp, isNeeded = log.GivenUp, true
	}
	if log.Cleaning.LastRemoval == 0 && !log.HasBases() && !isNeeded {
		return
	}
	reaches := func(stream string) bool {
		end := log.Base(stream).Tree.End
		switch {
		case p.origin == wire.FromIndex:
			return end.Index > wire.Index(p.from)
		case p.origin == wire.FromOffset && stream != "":
			return end.Offset > wire.Offset(p.from)
		}
		return end.Index > 0
	}
	if !isNeeded && !reaches("") && !slices.ContainsFunc(p.streams, reaches) {
		return
	}
	for _, stream := range p.streams {
		p.views = append(p.views, log.View(stream))
	}
	if p.stripe {
		p.refusal = new(errStripeInPacks)
	}
}

func (p *pull) newWalker(source index.Source) *packs.Walker {
	return &packs.Walker{Source: source, Blocks: p.blocks, StandIns: p.standIns}
}

// locateInViews is locate. A read that begins in a gap begins with all of it, and so is told of it.
func (p *pull) locateInViews(source index.Source) (start wire.Index, err error) {
	start = p.end
	var first packs.Item
	var malformed error
	for i := range p.views {
		view, offset := &p.views[i], wire.Offset(0)
		wanted := func(end index.Place) bool { return end.Offset > offset }
		switch p.origin {
		case wire.FromOffset:
			offset = wire.Offset(p.from)
		case wire.FromOldest:
			if !p.meetsTrims {
				offset = view.Start
			}
		default:
			wanted = func(end index.Place) bool { return end.Time >= int64(p.from) }
		}
		walker := p.newWalker(source)
		walker.SkipsDeleted = p.origin == wire.FromOldest
		hasExpired := p.wholeLog && view.Floor > 0 // The walker passes those unseen.
		err := walker.Walk(view, wanted, func(item packs.Item) bool {
			switch first = item; {
			case item.Cause == wire.CauseDeleted && p.origin == wire.FromOldest:
				hasExpired = true
				return true
			case item.IsGap() && p.wholeLog && p.origin == wire.FromTime:
				start, malformed = packs.SkipEarly(item, int64(p.from))
			default:
				start = min(start, item.First+wire.Index(wire.Distance(item.FirstOffset, offset)), item.End.Index-1)
			}
			return false
		})
		if gap, isPassed := p.gapFor(err); isPassed {
			start, first = min(start, gap.First), gap
		} else if err = cmp.Or(err, malformed); err != nil && !p.rehearsal.passes(err, nil) {
			return 0, err
		}
		if first.Cause == wire.CauseDeleted && p.origin != wire.FromOldest && !p.passes(first.Cause) {
			return 0, errGone
		}
		p.noteEarlier(i, offset > 0, hasExpired)
	}
	if p.origin == wire.FromTime && p.wholeLog && start < p.end && !first.IsGap() && start >= p.views[0].Base.End.Index {
		return p.locateInFrame(source, first.Pointer)
	}
	return start, nil
}

// walkView is walkKept. If it stops for want of time, it lowers the pull's end.
func (p *pull) walkView(source index.Source, view *packs.View, from wire.Index, visit func(packs.Item) bool) (err error) {
	walker, gaps, open := p.newWalker(source), 0, -1 // The removal that the last item is in.
	leaps, obstacle := false, error(nil)
	var losses packs.LossReader
	note := func(gap packs.Item) {
		if open < 0 || p.removed[open].Cause != gap.Cause {
			open, p.removed = len(p.removed), append(p.removed, wire.Removal{Stream: view.Stream, From: max(from, gap.First), Cause: gap.Cause})
			p.removed[open].Offsets.From, p.removed[open].IsOld = gap.FirstOffset, gap.Cause == wire.CauseDeleted && !p.passes(gap.Cause)
			if isSparse := uint64(gap.End.Index-gap.First) != uint64(gap.End.Offset-gap.FirstOffset); isSparse {
				p.removed[open].LostBy = gap.End.Index
			}
		}
		p.removed[open].Until, p.removed[open].Next, p.removed[open].Offsets.Until = gap.End.Index, gap.End.Offset, gap.End.Offset
	}
	step := func(item packs.Item) bool {
		if !item.IsGap() && p.givenUp.Overlaps(item.At, item.At+1) {
			item = item.Removed(wire.CauseLost)
		}
		switch {
		case item.Cause == wire.CauseDeleted && !p.passes(item.Cause) && item.Was >= p.goneBefore:
			obstacle = errGone
			return false
		case item.Cause == wire.CauseLost && !p.passes(item.Cause):
			obstacle = &index.Hole{From: item.First, To: item.End.Index}
			return false
		case item.End.Offset <= view.Start:
			note(item.Removed(wire.CauseTrimmed))
			leaps = p.skipsRemoved
			return false
		case item.Cause == wire.CauseTrimmed && view.Stream == "" && (p.needsLosses || losses.MayBeSuperseded(item)):
			var found []packs.Loss
			if found, obstacle = losses.In(item); obstacle != nil {
				return false
			}
			gaps, open = gaps+len(found), -1
			if p.noteLosses(found, from); p.end <= from {
				obstacle = errInDoubt
				return false
			}
		case item.IsGap():
			gaps++
			note(item)
		default:
			if open = -1; !visit(item) {
				return false
			}
		}
		if gaps > lookGaps || p.hasReadEnough(walker) || item.End.Index >= min(p.until, p.end) {
			p.end = min(p.end, item.End.Index)
			return false
		}
		return true
	}
	err = walker.Walk(view, func(end index.Place) bool { return from < end.Index }, step)
	if trimmed := open; leaps {
		p.removed[trimmed].Until, p.removed[trimmed].Next = view.Tree.End.Index, 0
		err = walker.Walk(view, func(end index.Place) bool { return end.Offset > view.Start }, func(item packs.Item) bool {
			p.removed[trimmed].Until = min(p.removed[trimmed].Until, item.First)
			return step(item)
		})
	}
	if gap, isPassed := p.gapFor(err); isPassed {
		open = -1
		note(gap)
		p.end, err = min(p.end, gap.End.Index), nil
	}
	p.work += gaps
	return cmp.Or(obstacle, err)
}

// gapFor turns a walk's error into a gap, if it is a hole that the read may pass.
func (p *pull) gapFor(err error) (gap packs.Item, isPassed bool) {
	hole, isHole := err.(*index.Hole)
	if isPassed = isHole && !hole.MayMend && p.passes(wire.CauseLost); isPassed {
		gap.Cause, gap.First, gap.End.Index = wire.CauseLost, hole.From, hole.To
	}
	return gap, isPassed
}

// noteLosses takes those of a gap in the whole log that are the read's own.
func (p *pull) noteLosses(losses []packs.Loss, from wire.Index) {
	superseded, first := wire.Removal{From: wire.Forever, Cause: wire.CauseSuperseded}, len(p.removed)
	for _, loss := range losses {
		removal := wire.Removal{From: max(from, loss.From), Until: loss.Until, Cause: wire.CauseTrimmed}
		switch {
		case loss.Until <= from || !loss.Concerns(p.filter):
		case loss.StopsNoRead():
			superseded.From, superseded.Until = min(superseded.From, removal.From), max(superseded.Until, removal.Until)
		default:
			p.removed = append(p.removed, p.judgeLoss(loss, removal)...)
		}
	}
	// Losses overlap, and a range that every read passes must hide none that may stop one.
	slices.SortStableFunc(p.removed[first:], func(a, b wire.Removal) int { return cmp.Compare(a.From, b.From) })
	for _, other := range p.removed[first:] {
		p.removed = append(p.removed, wire.Removals{superseded}.Within(0, other.From)...)
		superseded.From = max(superseded.From, other.Until)
	}
	p.removed = append(p.removed, wire.Removals{superseded}.Within(0, wire.Forever)...)
}

// judgeLoss completes the removal that a read is told of for a loss, which is not superseded and which its filter may take.
func (p *pull) judgeLoss(loss packs.Loss, removal wire.Removal) wire.Removals {
	if !loss.IsPrefix {
		removal.Stream, removal.Offsets = loss.Stream, loss.Offsets
	}
	if loss.IsVague {
		removal.LostBy = p.views[0].Base.End.Index
	} else if loss.From < removal.From {
		removal.LostBy = loss.Until
	}
	removal.IsOld = p.since >= p.lastRemoval
	// With a name and offsets, the state can tell whether the loss has overtaken a read that skips.
	mayStop := !p.skipsRemoved || p.since != 0 && !removal.IsOld && loss.IsPrefix
	if loss.IsVague && mayStop && p.filter != (wire.Filter{}) {
		return p.judgeVague(loss, removal)
	}
	return wire.Removals{removal}
}

func (p *pull) hasReadEnough(walker *packs.Walker) bool {
	if p.isLate != nil {
		return p.isLate()
	}
	return walker.Directories > 2+lookDirectories/len(p.views)
}

// scoutPacks reads the next directories of the pull's bases together, and keeps the look to those. It leaves errors to the look.
// Unless a forwarder sees to them, that includes the whole log's base for streams that lead there.
func (p *pull) scoutPacks(source *tracker, mostEach int, isForwarded bool) {
	const looksAhead = 8
	from := wire.Index(p.from)
	var bases []index.Tree
	for _, view := range p.views {
		if view.Base.End.Index > from {
			bases = append(bases, view.Base)
		} else if view.Whole.End.Index > from && !isForwarded {
			bases, isForwarded = append(bases, view.Whole), true
		}
	}
	each := min(max(1, index.PrefetchBlocks/max(1, len(bases))), mostEach)
	_, _ = index.Prefetch{
		Memo: source, From: from, Until: p.until, Floor: p.floor, Batches: func(index.Pointer) int { return looksAhead * each },
	}.Step(bases)
	var directories []index.Pointer
	for _, base := range bases {
		count, reached := 0, p.end
		_ = base.Walk(index.Walk{
			Source: oneTrip{source, -1}, Floor: p.floor, Gone: refuseGone, Wanted: func(pack index.Place) bool { return pack.Index > from },
			Visit: func(directory index.Pointer) bool {
				directory.Count = 0 // See packs.ReadDirectory.
				directories, count, reached = append(directories, directory), count+1, directory.End.Index
				return count < each && reached < p.until
			},
		})
		p.end = min(p.end, reached)
	}
	if len(directories) > 0 {
		_, _ = index.FetchUnordered(source, directories, index.IsBlock)
	}
}

// gatherCollected is gather for the collected part of the whole log. That has no frames, so the pull goes on as one of named streams.
func (p *pull) gatherCollected(source index.Source, from wire.Index) (matches []found, next wire.Index, err error) {
	p.end, p.wholeLog, p.streams = min(p.end, p.views[0].Base.End.Index), false, nil
	size := 0
	err = p.walkView(source, &p.views[0], from, func(item packs.Item) bool {
		if p.stopsShort && item.First >= p.stop {
			return false
		}
		if !p.filter.Takes(item.Stream) { // So a rare prefix reads only the directories.
			return true
		}
		p.streams = append(p.streams, item.Stream)
		matches = append(matches, found{item.Pointer, len(matches)})
		if size += p.cost(matches[len(matches)-1]); p.hasEnough(size, p.budget) {
			p.end = item.End.Index
			return false
		}
		return true
	})
	if hole, isHole := err.(*index.Hole); isHole && hole.From > from {
		p.end, err = min(p.end, hole.From), nil
	}
	if p.work += len(matches); p.stopsShort {
		p.end = min(p.end, p.stop)
	}
	return matches, min(p.until, p.end), err
}

// prefetchViews is prefetchIndex for a pull that goes by views. It tries the look with the blocks that are at hand, and reads together the
// first that each stream lacks. After a few rounds it keeps the look to what it has.
func (p *pull) prefetchViews(source *tracker) bool {
	const patientRounds = 6
	if p.origin == wire.FromIndex && p.rounds == 0 {
		directories := p.budget / usualPackBytes
		if p.followsEmptyTurn { // Its streams are rare in these packs, so the budget says nothing.
			directories = max(directories, lookDirectories)
		}
		p.scoutPacks(source, max(directories/len(p.views), 2), false)
	}
	trial, lacking := *p, &wants{tracker: source}
	trial.workspace, trial.removed, trial.before, trial.rehearsal = workspace{}, nil, nil, &rehearsal{reached: wire.Forever}
	whole, _ := trial.look(lacking) // The look itself meets any error again.
	if p.rounds++; len(lacking.blocks) == 0 {
		return false
	}
	if reached := trial.rehearsal.reached; p.rounds > patientRounds && reached > whole.from && reached != wire.Forever {
		p.end = min(p.end, reached)
		return false
	}
	return lacking.fetchAll() == nil && !source.isFull()
}

// rehearsal has a look go on with its other streams when one lacks a block.
type rehearsal struct {
	reached wire.Index // Every stream is known up to here.
}

// passes reports whether a stream's walk has only paused, after some of its matches.
func (r *rehearsal) passes(err error, own []found) bool {
	if r == nil || !errors.Is(err, errPaused) {
		return false
	}
	if len(own) == 0 {
		r.reached = 0
	} else {
		r.reached = min(r.reached, own[len(own)-1].End.Index)
	}
	return true
}

// wants is a tracker that reads nothing, and lists the blocks that it was asked for in vain.
type wants struct {
	*tracker
	blocks []index.Pointer
}

func (w *wants) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	switch block := pointers[0]; {
	case !block.LeadsToBlock():
		return nil, errNoBlock
	case w.Recall(block) != nil:
		return w.tracker.Fetch(pointers, check)
	}
	w.blocks = append(w.blocks, pointers[0])
	return nil, errPaused
}
