package state

import (
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// These bound what recentRemovals keeps.
const recentTrims, recentErasures = 1 << 16, 1 << 12

// recentRemovals is where in the log the latest trims and erasures lie. It is in no snapshot, so it begins with the first that is applied here.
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

// noteRemoval takes the position of a command that removes entries.
func noteRemoval(s *State, at wire.Position) *recentRemovals {
	if last := s.Cleaning.LastRemoval; s.recent == nil {
		s.recent = &recentRemovals{trims: make(map[string]recentTrim), trimsAfter: last, erasuresAfter: last}
	}
	s.Cleaning.LastRemoval = at
	return s.recent
}

func noteTrim(s *State, command *wire.Trim, at wire.Position) {
	r := noteRemoval(s, at)
	if len(r.trims) == recentTrims {
		r.trimsAfter, r.turnedAt = max(r.trimsAfter, r.turnedAt), at
		r.trims, r.olderTrims = make(map[string]recentTrim), r.trims
	}
	r.trims[strings.Clone(command.Stream)] = recentTrim{at, command.Before}
}

func noteErasure(s *State, command *wire.Erase, at wire.Position) {
	r := noteRemoval(s, at)
	if len(r.erasures) == recentErasures {
		r.erasuresAfter, r.erasures = r.erasures[0].at, r.erasures[1:]
	}
	r.erasures = append(r.erasures, recentErasure{at, strings.Clone(command.Stream), slices.Clone(command.Ranges)})
}

// MayBeSince reports whether a trim or an erasure beyond a position may have taken any of a removal's entries. If this node cannot
// tell, or the removal names no stream, it may.
func MayBeSince(s *State, removal *wire.Removal, since wire.Position) bool {
	r := s.recent
	switch {
	case s.Cleaning.LastRemoval <= since || removal.Cause == wire.CauseSuperseded:
		return false
	case r == nil || removal.Stream == "" || r.erasuresAfter > since:
		return true
	}
	for i := len(r.erasures) - 1; i >= 0 && r.erasures[i].at > since; i-- {
		if one := &r.erasures[i]; one.stream == removal.Stream && len(one.ranges.Within(removal.Offsets.From, removal.Offsets.Until)) > 0 {
			return true
		}
	}
	// An earlier trim may have taken these very entries. But then the last has taken some that come after them.
	last, found := r.trims[removal.Stream]
	if !found {
		last = r.olderTrims[removal.Stream]
	}
	return removal.Cause != wire.CauseErased && (last.at > since && removal.Offsets.From < last.before || last.at == 0 && r.trimsAfter > since)
}

// MayBeTrimmedSince is MayBeSince for all that a stream has before its start.
func MayBeTrimmedSince(s *State, stream string, since wire.Position) bool {
	start := s.Start(stream)
	return start > 0 && MayBeSince(s, &wire.Removal{Stream: stream, Cause: wire.CauseTrimmed, Offsets: wire.OffsetRange{Until: start}}, since)
}

// MayHaveExpiredSince reports whether the operator's rule may have deleted anything after the log ended at a position.
func MayHaveExpiredSince(s *State, since wire.Position) bool { return s.expiredBy > since }
