package state

import (
	"cmp"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// These bound what recentRemovals keeps.
const recentTrims, recentErasures = 1 << 16, 1 << 12

// recentRemovals is where in the log the latest trims and erasures lie. A node's own begins with the first that it applies. See also lasting.
type recentRemovals struct {
	trims, olderTrims map[string]recentTrim // Each stream's last.
	turnedAt          wire.Position         // None of the older is later.
	erasures          []recentErasure
	// Of those up to these positions it may know nothing.
	trimsAfter, erasuresAfter wire.Position
}

type recentTrim struct {
	at     wire.Position
	before wire.Offset
}

type recentErasure struct {
	at     wire.Position
	stream string
	ranges wire.OffsetRanges
}

func newRecentRemovals(last wire.Position) *recentRemovals {
	return &recentRemovals{trims: make(map[string]recentTrim), trimsAfter: last, erasuresAfter: last}
}

// noteRemoval takes the position of a command that removes entries.
func noteRemoval(s *State, at wire.Position) *recentRemovals {
	if s.recent == nil {
		s.recent = newRecentRemovals(s.Cleaning.LastRemoval)
	}
	s.Cleaning.LastRemoval = at
	return s.recent
}

func noteTrim(s *State, command *wire.Trim, at wire.Position) {
	stream, trim := strings.Clone(command.Stream), recentTrim{at, command.Before}
	if noteRemoval(s, at).addTrim(stream, trim); s.lasting.removals != nil {
		s.lasting.removals.addTrim(stream, trim)
	}
}

func (r *recentRemovals) addTrim(stream string, trim recentTrim) {
	if len(r.trims) == recentTrims {
		r.trimsAfter, r.turnedAt = max(r.trimsAfter, r.turnedAt), trim.at
		r.trims, r.olderTrims = make(map[string]recentTrim), r.trims
	}
	r.trims[stream] = trim
}

func (r *recentRemovals) lastTrim(stream string) recentTrim {
	return cmp.Or(r.trims[stream], r.olderTrims[stream])
}

func noteErasure(s *State, command *wire.Erase, at wire.Position) {
	stream, ranges := strings.Clone(command.Stream), slices.Clone(command.Ranges)
	noteRemoval(s, at).addErasure(recentErasure{at, stream, ranges})
	if s.lasting.removals != nil && len(ranges) > 0 {
		// One range keeps snapshots small. A read that is amid the real ones has the last ahead of it anyway.
		s.lasting.removals.addErasure(recentErasure{at, stream, wire.OffsetRanges{{From: ranges[0].From, Until: ranges[len(ranges)-1].Until}}})
	}
}

func (r *recentRemovals) addErasure(erasure recentErasure) {
	if len(r.erasures) == recentErasures {
		r.erasuresAfter, r.erasures = r.erasures[0].at, r.erasures[1:]
	}
	r.erasures = append(r.erasures, erasure)
}

// MayBeSince reports whether a trim or an erasure beyond a position may have taken any of a removal's entries. If this node cannot
// tell, or the removal names no stream, it may.
func MayBeSince(s *State, removal *wire.Removal, since wire.Position) bool {
	if s.Cleaning.LastRemoval <= since || removal.Cause == wire.CauseSuperseded {
		return false
	}
	return s.recent.mayBeSince(removal, since) && s.lasting.removals.mayBeSince(removal, since)
}

func (r *recentRemovals) mayBeSince(removal *wire.Removal, since wire.Position) bool {
	if r == nil || removal.Stream == "" || r.erasuresAfter > since {
		return true
	}
	for i := len(r.erasures) - 1; i >= 0 && r.erasures[i].at > since; i-- {
		if one := &r.erasures[i]; one.stream == removal.Stream && len(one.ranges.Within(removal.Offsets.From, removal.Offsets.Until)) > 0 {
			return true
		}
	}
	// An earlier trim may have taken these very entries. But then the last has taken some that come after them.
	last := r.lastTrim(removal.Stream)
	return removal.Cause != wire.CauseErased && (last.at > since && removal.Offsets.From < last.before || last.at == 0 && r.trimsAfter > since)
}

// MayBeTrimmedSince is MayBeSince for all that a stream has before its start.
func MayBeTrimmedSince(s *State, stream string, since wire.Position) bool {
	start := s.Start(stream)
	return start > 0 && MayBeSince(s, &wire.Removal{Stream: stream, Cause: wire.CauseTrimmed, Offsets: wire.OffsetRange{Until: start}}, since)
}
