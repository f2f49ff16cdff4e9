package rescue

import (
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// mayHideFork reports whether two sources' frame in common is of version 1, and either survivor lacks some frame before it. Such a
// frame says nothing of the earlier ones, so they must be compared one by one, back to what both have archived.
func (s *Salvage) mayHideFork(common link, survivors []survivor) bool {
	isLinked := func(tip wire.Tip) bool { return tip.End <= common.end && tip.Digest.IsLinked() }
	if common.end == 0 || isLinked(s.origins.start) || isLinked(s.origins.archived) {
		return false
	}
	sharers := slices.DeleteFunc(slices.Clone(survivors), func(from survivor) bool { return from.Survey != common.one && from.Survey != common.other })
	for _, from := range sharers {
		last, _ := from.lastFrame(s.State, common.end, func(frame wire.Frame) bool { return frame.End() <= common.end })
		if last != nil && last.IsLinked() {
			return false
		}
	}
	return slices.ContainsFunc(sharers, func(from survivor) bool { return !from.hasEveryFrame(s.State, common.end) })
}

// hasEveryFrame looks at the log before a position, less what the survivor has recorded as archived. A disk that cannot be read has none.
func (s survivor) hasEveryFrame(log *state.State, end wire.Position) bool {
	saved, err := checkpointed(s.Survey)
	if err != nil {
		return false
	}
	for next := max(min(unarchived(log), unarchived(saved)), s.Manifest.First.Start()); next < end; {
		frames, _ := s.ownFrames(log, next.Segment())
		before := next
		for _, frame := range frames {
			if frame.Start() == next {
				next = frame.End()
			}
		}
		if next == before {
			return false
		}
	}
	return true
}
