package removals

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

const recentOutsets = 1 << 12

// Lasting is what snapshots keep so that a read's Since can be judged after a restart. It begins with the log's first wire.Outset.
// No earlier release wrote one, so replicas agree on it whichever checkpoints they were upgraded from.
type Lasting struct {
	outsets  []wire.Outset // Never changed in place.
	removals *recent
	// collapses has, as a trim, the log's floor when each stream's index was last collapsed. The index no longer says where its entries lay.
	collapses *recent
}

func (h *History) NoteOutset(outset wire.Outset) {
	l := &h.Lasting
	if outset.At == 0 {
		return
	} else if l.removals == nil {
		l.removals, l.collapses = newRecent(h.cleaning.LastRemoval), newRecent(h.cleaning.Expired.Start())
	} else if last := l.outsets[len(l.outsets)-1]; last.Expired == outset.Expired && (outset.HasPacks || !last.HasPacks) {
		return // It says no more than the last.
	}
	l.outsets = append(l.outsets[max(0, len(l.outsets)+1-recentOutsets):], outset)
}

// MayHaveExpiredSince reports whether the operator's rule may have deleted anything after the log ended at a position.
// If so, every entry that was appended before goneBefore was gone by then.
func (h *History) MayHaveExpiredSince(since wire.Position) (goneBefore wire.Position, may bool) {
	if h.expiredBy <= since {
		return 0, false
	}
	for _, outset := range slices.Backward(h.Lasting.outsets) {
		switch {
		case outset.At > since:
		case outset.Expired == h.cleaning.Expired:
			return 0, false
		case !outset.HasPacks:
			return outset.Expired.Start(), true
		}
	}
	return 0, true
}

// HasOutset reports whether the log has had one.
func (h *History) HasOutset() bool { return len(h.Lasting.outsets) > 0 }

// NoteExpiry takes a position by which the operator's rule had made its latest deletion.
func (h *History) NoteExpiry(by wire.Position) { h.expiredBy = by }

// NoteCollapse takes the log's floor as a stream's index is collapsed.
func (h *History) NoteCollapse(stream string, floor wire.Position) {
	if l := &h.Lasting; l.collapses != nil {
		l.collapses.addTrim(strings.Clone(stream), recentTrim{at: floor}, floor)
	}
}

// MayHaveCollapsedBeyond reports whether a stream's index may have forgotten entries that lay at a position or later.
func (h *History) MayHaveCollapsedBeyond(stream string, floor wire.Position) bool {
	r := h.Lasting.collapses
	return r == nil || cmp.Or(r.lastTrim(stream).at, r.trimsAfter) > floor
}

func (l *Lasting) Freeze() Lasting {
	if len(l.outsets) == 0 {
		return Lasting{}
	}
	return Lasting{l.outsets, l.removals.freeze(), l.collapses.freeze()}
}

func (r *recent) freeze() *recent {
	frozen := *r
	frozen.trims = maps.Clone(r.trims) // Nothing else changes in place.
	return &frozen
}

func (l *Lasting) Fields(c *wire.Codec) {
	if wire.List(c, &l.outsets); len(l.outsets) == 0 {
		return
	}
	if c.Decoding() {
		l.removals, l.collapses = newRecent(0), newRecent(0)
	}
	l.removals.Fields(c)
	l.collapses.Fields(c)
}

func (r *recent) Fields(c *wire.Codec) {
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
