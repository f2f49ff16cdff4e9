package removals

import (
	"cmp"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// These bound what recent keeps.
const recentTrims, recentErasures = 1 << 16, 1 << 12

// mostCompared bounds the work of one command, in ranges.
const mostCompared = 1 << 16

// recent is where in the log the latest trims and erasures lie. A node's own begins with the first that it applies. See also lasting.
type recent struct {
	trims, olderTrims map[string]recentTrim // Each stream's last.
	turnedAt          wire.Position         // None of the older is later.
	erasures          []recentErasure
	// Of those up to these positions it may know nothing.
	trimsAfter, erasuresAfter wire.Position
}

type recentTrim struct {
	at     wire.Position // All before the offset was gone by then.
	before wire.Offset
}

type recentErasure struct {
	at     wire.Position
	stream string
	ranges wire.OffsetRanges
	isHull bool // It is from an older snapshot, and its one range only encloses the real ones.
	// trim is the stream's last before it. What that had taken was gone already.
	trim recentTrim
}

func (e *recentErasure) mayHaveTaken(offsets wire.OffsetRange, since wire.Position) bool {
	if e.trim.at <= since {
		offsets.From = max(offsets.From, e.trim.before)
	}
	return offsets.From < offsets.Until && len(e.ranges.Within(offsets.From, offsets.Until)) > 0
}

func newRecent(last wire.Position) *recent {
	return &recent{trims: make(map[string]recentTrim), trimsAfter: last, erasuresAfter: last}
}

// Note takes the position of a command that removes entries.
func (h *History) Note(at wire.Position) *recent {
	if h.recent == nil {
		h.recent = newRecent(h.cleaning.LastRemoval)
	}
	h.cleaning.LastRemoval = at
	return h.recent
}

func (h *History) NoteTrim(stream string, offsets wire.OffsetRange, at wire.Position) {
	stream = strings.Clone(stream)
	for _, r := range [...]*recent{h.Note(at), h.Lasting.removals} {
		if r != nil {
			r.addTrim(stream, recentTrim{r.dateTrim(stream, offsets, at), offsets.Until}, at)
		}
	}
}

// dateTrim is when the last entry before a trim's end went. That is before the trim if erasures had left it nothing to take.
func (r *recent) dateTrim(stream string, offsets wire.OffsetRange, at wire.Position) wire.Position {
	left, last := wire.OffsetRanges{offsets}, wire.Position(0)
	if offsets.From > 0 {
		last = r.trimmedBy(stream)
	}
	for i, compared := len(r.erasures)-1, 0; i >= 0 && compared < mostCompared; i-- {
		if one := &r.erasures[i]; one.stream == stream && !one.isHull && len(one.ranges.Within(offsets.From, offsets.Until)) > 0 {
			compared += len(left) + len(one.ranges)
			if left, last = left.Without(one.ranges), max(last, one.at); len(left) == 0 {
				return last
			}
		}
	}
	return at
}

func (r *recent) addTrim(stream string, trim recentTrim, now wire.Position) {
	if len(r.trims) == recentTrims {
		r.trimsAfter, r.turnedAt = max(r.trimsAfter, r.turnedAt), now
		r.trims, r.olderTrims = make(map[string]recentTrim), r.trims
	}
	r.trims[stream] = trim
}

// trimmedBy is a position by which all before the stream's start was gone.
func (r *recent) trimmedBy(stream string) wire.Position {
	return cmp.Or(r.lastTrim(stream).at, r.trimsAfter)
}

func (r *recent) lastTrim(stream string) recentTrim {
	return cmp.Or(r.trims[stream], r.olderTrims[stream])
}

func (h *History) NoteErasure(command *wire.Erase, at wire.Position) {
	if h.Note(at).addErasure(command, at); h.Lasting.removals != nil {
		h.Lasting.removals.addErasure(command, at)
	}
}

// addErasure leaves out what an earlier one is known to have taken. A read that is older than that is told of it by that one.
func (r *recent) addErasure(command *wire.Erase, at wire.Position) {
	erasure := recentErasure{
		at: at, stream: strings.Clone(command.Stream), ranges: slices.Clone(command.Ranges),
		trim: recentTrim{r.trimmedBy(command.Stream), command.Start},
	}
	for i, compared := len(r.erasures)-1, 0; i >= 0 && len(erasure.ranges) > 0 && compared < mostCompared; i-- {
		if earlier := &r.erasures[i]; earlier.stream == erasure.stream && !earlier.isHull {
			compared += len(erasure.ranges) + len(earlier.ranges)
			if rest := erasure.ranges.Without(earlier.ranges); len(rest) <= wire.MaxErasedRanges {
				erasure.ranges = rest
			}
		}
	}
	if len(erasure.ranges) == 0 {
		return
	}
	if len(r.erasures) == recentErasures {
		r.erasuresAfter, r.erasures = r.erasures[0].at, r.erasures[1:]
	}
	r.erasures = append(r.erasures, erasure)
}

// MayBeSince reports whether a trim or an erasure beyond a position may have taken any of a removal's entries. If this node cannot
// tell, or the removal names no stream, it may.
func (h *History) MayBeSince(removal *wire.Removal, since wire.Position) bool {
	if h.cleaning.LastRemoval <= since || removal.Cause == wire.CauseSuperseded {
		return false
	}
	return h.recent.mayBeSince(removal, since) && h.Lasting.removals.mayBeSince(removal, since)
}

// IsKnownSince reports whether MayBeSince goes by a trim or an erasure that this node remembers, and not by its having forgotten some.
func (h *History) IsKnownSince(removal *wire.Removal, since wire.Position) bool {
	return h.recent.isKnownSince(removal, since) || h.Lasting.removals.isKnownSince(removal, since)
}

func (r *recent) mayBeSince(removal *wire.Removal, since wire.Position) bool {
	if r == nil || removal.Stream == "" || r.erasuresAfter > since || r.isKnownSince(removal, since) {
		return true
	}
	return removal.Cause != wire.CauseErased && r.lastTrim(removal.Stream).at == 0 && r.trimsAfter > since
}

func (r *recent) isKnownSince(removal *wire.Removal, since wire.Position) bool {
	if r == nil {
		return false
	}
	for i := len(r.erasures) - 1; i >= 0 && r.erasures[i].at > since; i-- {
		if one := &r.erasures[i]; one.stream == removal.Stream && one.mayHaveTaken(removal.Offsets, since) {
			return true
		}
	}
	// An earlier trim may have taken these very entries. But then the last has taken some that come after them.
	last := r.lastTrim(removal.Stream)
	return removal.Cause != wire.CauseErased && last.at > since && removal.Offsets.From < last.before
}
