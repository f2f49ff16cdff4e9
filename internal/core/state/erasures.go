package state

import (
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// plannedErasures are those that a planner has decided, and the state has yet to apply.
type plannedErasures struct {
	count     uint64 // The number of the last.
	weight    int
	areComing bool // One has made its dry run, as each does first.
}

// planErasure decides a request to erase. The result's Sequence is the erasure's number.
func planErasure(p *Planner, request *wire.TopicRequest, hasRoom bool) Decision {
	if err := wire.CheckName(request.Name); err != nil {
		return Decision{Result: wire.Refusal(wire.Invalid, "stream: %v", err)}
	}
	for i, one := range request.Ranges {
		if i >= wire.MaxErasedRanges || one.From >= one.Until || i > 0 && one.From < request.Ranges[i-1].Until {
			return Decision{Result: wire.Refusal(wire.Invalid, "an erasure has up to %d ranges of offsets, which rise and are not empty", wire.MaxErasedRanges)}
		}
	}
	if last, end := len(request.Ranges)-1, p.nextOffset(request.Name); last >= 0 && request.Ranges[last].Until > end {
		return Decision{Result: wire.Refusal(wire.BeyondEnd, "stream %q ends at offset %d", request.Name, end)}
	}
	erase, applied := &wire.Erase{Stream: request.Name, Ranges: request.Ranges, Start: p.start(request.Name)}, &p.state.Cleaning.Erasures
	switch {
	case p.erasures.weight+packs.WeightOf(erase)+applied.Weight() > packs.MostWeight:
		return Decision{Result: wire.Refusal(wire.Busy, "too many erasures are unfinished: ask again when some have ended")}
	case request.DryRun:
		p.erasures.areComing = true
		return Decision{Result: wire.Result{Index: wire.Index(p.Txns().Search(request).Newest())}}
	case request.Staged != nil:
		return p.Txns().Search(request).Step(hasRoom)
	case !hasRoom:
		return RefuseFull()
	}
	p.erasures.count = max(p.erasures.count, applied.Count()) + 1
	p.erasures.weight += packs.WeightOf(erase)
	return Decision{Command: erase, Result: wire.Result{Sequence: wire.Sequence(p.state.ErasureNumbers.Of(p.erasures.count))}}
}

func presentOutset(s *State) wire.Outset {
	now, c := max(s.LogID.End, 1), &s.Cleaning
	return wire.Outset{At: now, Expired: c.Expired, HasPacks: max(c.Whole.Began, c.Collection.Began, c.Compaction.Began) > 0 || s.bases.Count() > 0}
}

// FirstOutset is the command that gives a log an outset once it has had a removal, for reads with no cursor, or just before an erasure, so that
// snapshots keep what that took. It is nil if none is due.
func FirstOutset(p *Planner) wire.Command {
	s := p.state
	if p.hasOutset || s.Cleaning.LastRemoval == 0 && !p.erasures.areComing || s.Removals.HasOutset() {
		return nil
	}
	p.hasOutset = true
	return &wire.ChangeCursors{Outset: presentOutset(s)}
}

func (s *Summary) applyBlanking(command *wire.Blanking) {
	if !s.Cleaning.Erasures.Advance(command) {
		return
	}
	switch command.Stage {
	case wire.BlankingAmended:
		s.Hashes.Amend(command.Amendments, s.Deleted)
		s.Cleaning.Erasures.Blanking.Archived = s.Archived
	case wire.BlankingDone:
		s.Hashes.Settle()
	}
}
