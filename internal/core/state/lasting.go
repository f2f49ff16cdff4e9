package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

const recentOutsets = 1 << 12

// lasting is what snapshots keep so that a read's Since can be judged after a restart. It begins with the log's first wire.Outset.
// No earlier release wrote one, so replicas agree on it whichever checkpoints they were upgraded from.
type lasting struct {
	outsets  []wire.Outset // Never changed in place.
	removals *recentRemovals
	// collapses has, as a trim, the log's floor when each stream's index was last collapsed. The index no longer says where its entries lay.
	collapses *recentRemovals
}

func presentOutset(s *State) wire.Outset {
	now, c := max(s.LogID.End, 1), &s.Cleaning
	return wire.Outset{At: now, Expired: c.Expired, HasPacks: max(c.Whole.Began, c.Collection.Began, c.Compaction.Began) > 0 || s.bases.Count() > 0}
}

// FirstOutset is the command that gives a log an outset once it has had a removal, for reads with no cursor, or just before an erasure, so that
// snapshots keep what that took. It is nil if none is due.
func FirstOutset(p *Planner) wire.Command {
	s := p.state
	if p.hasOutset || s.Cleaning.LastRemoval == 0 && !p.erasures.areComing || len(s.lasting.outsets) > 0 {
		return nil
	}
	p.hasOutset = true
	return &wire.ChangeCursors{Outset: presentOutset(s)}
}

func noteOutset(s *State, outset wire.Outset) {
	l := &s.lasting
	if outset.At == 0 {
		return
	} else if l.removals == nil {
		l.removals, l.collapses = newRecentRemovals(s.Cleaning.LastRemoval), newRecentRemovals(s.Cleaning.Expired.Start())
	} else if last := l.outsets[len(l.outsets)-1]; last.Expired == outset.Expired && (outset.HasPacks || !last.HasPacks) {
		return // It says no more than the last.
	}
	l.outsets = append(l.outsets[max(0, len(l.outsets)+1-recentOutsets):], outset)
}

// MayHaveExpiredSince reports whether the operator's rule may have deleted anything after the log ended at a position.
// If so, every entry that was appended before goneBefore was gone by then.
func MayHaveExpiredSince(s *State, since wire.Position) (goneBefore wire.Position, may bool) {
	if s.expiredBy <= since {
		return 0, false
	}
	for _, outset := range slices.Backward(s.lasting.outsets) {
		switch {
		case outset.At > since:
		case outset.Expired == s.Cleaning.Expired:
			return 0, false
		case !outset.HasPacks:
			return outset.Expired.Start(), true
		}
	}
	return 0, true
}

func (l *lasting) noteCollapse(stream string, floor wire.Position) {
	if l.collapses != nil {
		l.collapses.addTrim(strings.Clone(stream), recentTrim{at: floor}, floor)
	}
}

// MayHaveCollapsedBeyond reports whether a stream's index may have forgotten entries that lay at a position or later.
func MayHaveCollapsedBeyond(s *State, stream string, floor wire.Position) bool {
	r := s.lasting.collapses
	return r == nil || cmp.Or(r.lastTrim(stream).at, r.trimsAfter) > floor
}

func (l *lasting) freeze() lasting {
	if len(l.outsets) == 0 {
		return lasting{}
	}
	return lasting{l.outsets, l.removals.freeze(), l.collapses.freeze()}
}

func (r *recentRemovals) freeze() *recentRemovals {
	frozen := *r
	frozen.trims = maps.Clone(r.trims) // Nothing else changes in place.
	return &frozen
}

func (l *lasting) Fields(c *wire.Codec) {
	if wire.List(c, &l.outsets); len(l.outsets) == 0 {
		return
	}
	if c.Decoding() {
		l.removals, l.collapses = newRecentRemovals(0), newRecentRemovals(0)
	}
	l.removals.Fields(c)
	l.collapses.Fields(c)
}

func (r *recentRemovals) Fields(c *wire.Codec) {
	if c.Decoding() {
		r.olderTrims = make(map[string]recentTrim)
	}
	codeTrims(c, r.trims)
	codeTrims(c, r.olderTrims)
	wire.Uint(c, &r.turnedAt)
	wire.Uint(c, &r.trimsAfter)
	wire.Uint(c, &r.erasuresAfter)
	wire.Each(c, &r.erasures, func(c *wire.Codec, erasure *recentErasure) {
		wire.Uint(c, &erasure.at)
		c.Text(&erasure.stream)
		c.Bool(&erasure.isHull)
		wire.Uint(c, &erasure.trim.at)
		wire.Uint(c, &erasure.trim.before)
		wire.Each(c, (*[]wire.OffsetRange)(&erasure.ranges), func(c *wire.Codec, one *wire.OffsetRange) {
			wire.Uint(c, &one.From)
			wire.Uint(c, &one.Until)
		})
	})
}

func codeTrims(c *wire.Codec, trims map[string]recentTrim) {
	streams := slices.Sorted(maps.Keys(trims))
	wire.Each(c, &streams, func(c *wire.Codec, stream *string) {
		c.Text(stream)
		trim := trims[*stream]
		wire.Uint(c, &trim.at)
		if wire.Uint(c, &trim.before); c.Decoding() {
			trims[*stream] = trim
		}
	})
}
