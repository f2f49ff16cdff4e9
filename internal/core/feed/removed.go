package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// A removal leaves the bytes in the log for a time, so every message passes through withholdRemoved as it is sent, on the replica's thread. That
// one check covers the cache, the disk, the archive and convoys, and a trim that was applied while a job was reading.
// A pull of named streams also leaps over what is removed, in the index, so that it need not fetch it.

// withholdRemoved takes the removed entries out of a message, and reports them in it. If the read may not pass over them, it ends the
// message before the first instead, and returns the refusal that must follow.
func (f *Feed) withholdRemoved(r *read, entries *wire.Entries) *wire.Result {
	if f.state.Cleaning.LastRemoval == 0 && len(entries.Removed) == 0 && !slices.ContainsFunc(entries.Lent(), isBlanked) {
		return nil
	}
	f.erasures.withhold(entries)
	kept := entries.Lent()[:0]
	var stream string
	var start wire.Offset
	for _, delivery := range entries.Lent() {
		if delivery.Stream != stream {
			stream, start = delivery.Stream, f.state.Start(delivery.Stream)
		}
		if start > 0 && delivery.Batch.Offset() < start {
			delivery.Removed = uint32(min(start-delivery.Batch.Offset(), wire.Offset(delivery.Batch.Count())))
			report(entries, delivery)
			if int(delivery.Removed) == delivery.Batch.Count() {
				continue
			}
		}
		kept = append(kept, delivery)
	}
	if len(kept) < entries.LentBatches() {
		entries.Lend(kept)
	}
	isSure := slices.ContainsFunc(entries.Removed, func(removal wire.Removal) bool { return r.isSureToEndAt(&removal, f.state) })
	for i := range entries.Removed {
		r.label(&entries.Removed[i], f.state)
	}
	entries.Removed = joinByStream(entries.Removed)
	for i := range entries.Removed {
		entries.Removed[i].Unsure = entries.Removed[i].Overtook && !isSure
	}
	if !slices.ContainsFunc(entries.Removed, r.stopsAt) {
		return nil
	}
	endBeforeRemoved(r, entries)
	detail := "the entry at index %d has been deleted or has expired"
	if !isSure {
		detail = "entries from index %d on have been removed, and this node cannot tell whether the read asks for any of them"
	}
	detail = fmt.Sprintf(detail+": read from the oldest, or ask to skip removed entries", entries.Next)
	return &wire.Result{Code: wire.Gone, Index: entries.Next, Unsure: !isSure, Detail: detail}
}

// skips is what a read has asked to pass over. See wire.ReadRequest.
type skips struct{ skipsRemoved, skipsErased, skipsDeleted, skipsGivenUp bool }

// passes is the one judge of whether a read goes on at a gap in its own streams.
func (s skips) passes(cause wire.Cause) bool {
	switch cause {
	case wire.CauseSuperseded:
		return true
	case wire.CauseTrimmed:
		return s.skipsRemoved
	case wire.CauseErased:
		return s.skipsRemoved || s.skipsErased
	case wire.CauseDeleted:
		return s.skipsRemoved && s.skipsDeleted
	case wire.CauseLost:
		return s.skipsRemoved && s.skipsGivenUp
	}
	return false
}

func (r *read) stopsAt(removal wire.Removal) bool {
	return !r.passes(removal.Cause) && !(removal.Cause == wire.CauseDeleted && removal.IsOld)
}

// goneAtOutset is the floor at which a read from the oldest began, or 0. It is needed only if one of its streams has outlived that floor, so
// that the read begins where the others have nothing left.
func (r *read) goneAtOutset(log *state.State) wire.Position {
	floor := log.Cleaning.Expired.Start()
	isCarried := func(s subscription) bool { return log.FloorOf(s.stream) < floor }
	switch {
	case floor == 0 || !r.skipsRemoved || !log.HasBases() || !slices.ContainsFunc(r.subscriptions, isCarried):
		return 0
	case r.since != 0 && r.since < log.LogID.End:
		if before, may := log.Removals.MayHaveExpiredSince(r.since); may {
			return before
		}
	case r.origin != wire.FromOldest:
		return 0
	}
	return floor
}

func (r *read) isOvertakenBy(removal *wire.Removal, log *state.State) bool {
	return r.since != 0 && !removal.IsOld && log.Removals.MayBeSince(removal, r.since)
}

// isSureToEndAt reports whether a removal is known to have taken an entry that the read asks for, and may not pass.
func (r *read) isSureToEndAt(removal *wire.Removal, log *state.State) bool {
	isWanted := max(removal.LostBy, removal.From+1) <= min(r.until, r.enough) && !r.isBefore1970
	return isWanted && (r.stopsAt(*removal) || r.isOvertakenBy(removal, log) && log.Removals.IsKnownSince(removal, r.since))
}

// refuseDeleted takes an errGone. The index of some streams then shows only that one of them had an entry there, and not where.
func (r *read) refuseDeleted(err error) *wire.Result {
	hasOwnEnd, hasOwnStreams := min(r.until, r.enough) < r.endAtStart, !r.wholeLog || r.filter != (wire.Filter{})
	if r.isBefore1970 || hasOwnEnd && hasOwnStreams {
		err = errMayBeGone
	}
	return &wire.Result{Code: wire.Gone, Unsure: errors.Is(err, errMayBeGone), Detail: err.Error()}
}

// label turns a removal as it was found into what the reader is told.
func (r *read) label(removal *wire.Removal, log *state.State) {
	removal.Overtook = r.isOvertakenBy(removal, log)
	if removal.Offsets = (wire.OffsetRange{}); r.wholeLog && removal.Stream != "" {
		removal.Stream, removal.Next = "", 0
	}
}

func report(entries *wire.Entries, delivery wire.Delivery) {
	removal := wire.Removal{
		Stream: delivery.Stream, From: max(delivery.Index, entries.From), Until: min(delivery.FirstKept(), entries.Next), Cause: wire.CauseTrimmed,
		Offsets: wire.OffsetRange{From: delivery.Batch.Offset(), Until: delivery.Batch.Offset() + wire.Offset(delivery.Removed)},
	}
	if removal.From < removal.Until {
		entries.Removed = append(entries.Removed, removal)
	}
}

// joinByStream sorts removals, and leaves one trim for each stream. That takes its oldest entries, so none is left before its end.
func joinByStream(removals wire.Removals) wire.Removals {
	slices.SortFunc(removals, func(a, b wire.Removal) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.From, b.From))
	})
	joined := removals[:0]
	for _, removal := range removals {
		for removal.Cause == wire.CauseTrimmed && removal.Stream != "" && len(joined) > 0 && joined[len(joined)-1].Stream == removal.Stream {
			earlier := joined[len(joined)-1]
			removal.From, removal.Until, joined = earlier.From, max(earlier.Until, removal.Until), joined[:len(joined)-1]
			removal.Overtook = removal.Overtook || earlier.Overtook
		}
		if last := len(joined) - 1; last >= 0 && joined[last].Stream == removal.Stream {
			earlier := &joined[last]
			if removal.Stream == "" && removal.Cause == earlier.Cause && removal.From <= earlier.Until {
				earlier.Until, earlier.Next = max(earlier.Until, removal.Until), 0
			}
			if removal.From < earlier.Until { // An entry can be both trimmed and erased.
				removal.From, earlier.Overtook = earlier.Until, earlier.Overtook || removal.Overtook
			}
		}
		if removal.From < removal.Until {
			joined = append(joined, removal)
		}
	}
	return joined
}

func endBeforeRemoved(r *read, entries *wire.Entries) {
	if r.stripe {
		// The entry may lie in its last batch, beyond its end. If it reached that end it would count as complete, and the next stripe
		// leaves that batch out.
		entries.Next = entries.From
	}
	for _, removal := range entries.Removed {
		if r.stopsAt(removal) {
			entries.Next = min(entries.Next, removal.From)
		}
	}
	entries.Removed = entries.Removed.Within(entries.From, entries.Next)
	entries.Lend(slices.DeleteFunc(entries.Lent(), func(delivery wire.Delivery) bool { return delivery.FirstKept() >= entries.Next }))
}

// indexOf is the index of the entry with an offset, if a pointer's batch has that, and otherwise of the batch's first.
func indexOf(pointer index.Pointer, offset wire.Offset) wire.Index {
	return pointer.End.Index - min(wire.Index(pointer.End.Offset-offset), wire.Index(pointer.Count))
}

// walkKept makes a walk of one of the pull's streams, from an index on, leave out the batches that are removed, and notes those.
// The first pointer shows whether there are any, so a reader that is past the stream's start does no more work.
func (p *pull) walkKept(stream int, from wire.Index, walk index.Walk) error {
	if len(p.views) > 0 {
		return p.walkView(walk.Source, &p.views[stream], from, func(item packs.Item) bool { return walk.Visit(item.Pointer) })
	}
	tree, start := &p.trees[stream], p.startOf(stream)
	if start == 0 || p.stripe { // A stripe must account for the whole of its last batch, which the next leaves out.
		return tree.Walk(walk)
	}
	removal := wire.Removal{Stream: p.streams[stream], From: wire.Forever, Until: tree.End.Index, Cause: wire.CauseTrimmed}
	removal.Offsets = wire.OffsetRange{From: start - 1, Until: start}
	probe := walk
	probe.Visit = func(pointer index.Pointer) bool {
		first := max(from, pointer.First())
		if pointer.End.Offset-wire.Offset(pointer.End.Index-first) >= start {
			return walk.Visit(pointer)
		}
		removal.From = first
		return false
	}
	err := tree.Walk(probe)
	if removal.From == wire.Forever {
		return err
	}
	if p.skipsRemoved {
		leap := walk
		leap.Wanted = func(end index.Place) bool { return end.Offset > start }
		leap.Visit = func(pointer index.Pointer) bool {
			removal.Until = min(removal.Until, indexOf(pointer, start))
			return walk.Visit(pointer)
		}
		err = tree.Walk(leap)
	}
	p.removed = append(p.removed, removal)
	return err
}

// noteEarlier records that a read from the oldest has begun one of its streams after some entries. To find out exactly where those
// lay would take the oldest part of the index, which is the slowest to read, if it is still there.
func (p *pull) noteEarlier(stream int, areTrimmed, haveExpired bool) {
	if p.origin != wire.FromOldest || !areTrimmed && !haveExpired {
		return
	}
	removal := wire.Removal{Stream: p.streams[stream], Until: p.trees[stream].End.Index, Cause: wire.CauseTrimmed}
	if haveExpired {
		removal.Cause = wire.CauseDeleted
	}
	p.before = append(p.before, removal)
}

// noteStart gives the stream that was included last its start. While none has one, that allocates nothing.
func (p *pull) noteStart(start wire.Offset) {
	if start > 0 {
		p.starts = append(p.starts, make([]wire.Offset, len(p.trees)-len(p.starts))...)
		p.starts[len(p.trees)-1] = start
	}
}

func (p *pull) startOf(stream int) wire.Offset {
	if stream < len(p.starts) {
		return p.starts[stream]
	}
	return 0
}

// ownStream is one that a read takes, whether or not its pull goes by that stream's index.
type ownStream struct {
	name string
	tree index.Tree
	from wire.Offset // What lies before was trimmed by the read's Since.
	// formerFloor is the log's at the read's Since, or 0 if the index may have forgotten where later entries lay.
	formerFloor wire.Position
	knowsFloor  bool
}

// reachBack has a read from the oldest meet what has been removed since its Since, which a cursor's can be long before the read.
func (p *pull) reachBack(log *state.State, since wire.Position) {
	if p.origin != wire.FromOldest {
		return
	}
	p.meetsTrims = slices.ContainsFunc(p.streams, func(stream string) bool { return state.MayBeTrimmedSince(log, stream, since) })
	formerFloor, may := log.Removals.MayHaveExpiredSince(since)
	if !may {
		return
	}
	for _, name := range p.streams {
		own := ownStream{name: name, tree: log.Stream(name)}
		if !state.MayBeTrimmedSince(log, name, since) {
			own.from = log.Start(name)
		}
		if !log.Removals.MayHaveCollapsedBeyond(name, formerFloor) {
			own.formerFloor, own.knowsFloor = formerFloor, true
		}
		p.mayHaveExpired = append(p.mayHaveExpired, own)
	}
}

// mayHaveLostToExpiry reports whether any of the read's streams has a batch, or a block of its index, between the former floor and this one.
func (p *pull) mayHaveLostToExpiry(source index.Source) (may bool, err error) {
	walk := index.Walk{
		Source: aboveFloor{source, p.floor}, Blocks: p.blocks, StandIns: p.standIns,
		Gone: func() error { return nil },
		Visit: func(first index.Pointer) bool {
			may = first.At < p.floor
			return false
		},
	}
	for i := 0; i < len(p.mayHaveExpired) && !may && err == nil; i++ {
		own := &p.mayHaveExpired[i]
		walk.Stream, walk.Floor, walk.Wanted = own.name, own.formerFloor, func(end index.Place) bool { return end.Offset > own.from }
		err = own.tree.Walk(walk)
		p.doubtsExpiry = may && (!own.knowsFloor || len(p.views) > 0)
	}
	_, isLost := err.(*index.LostBlock)
	if errors.Is(err, errGone) || isLost && p.wholeLog && walk.Stream != "" { // A read rebuilds only an index that it goes by.
		p.doubtsExpiry = true
		return true, nil
	}
	return may, err
}

// aboveFloor is an index.Source that does not look for what is deleted.
type aboveFloor struct {
	index.Source
	floor wire.Position
}

func (a aboveFloor) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	if slices.ContainsFunc(pointers, func(pointer index.Pointer) bool { return pointer.At < a.floor }) {
		return nil, errGone
	}
	return a.Source.Fetch(pointers, check)
}
