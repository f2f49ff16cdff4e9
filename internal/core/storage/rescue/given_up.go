package rescue

import (
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// What the cluster has given up is absent from its log, and a disk may have a leftover in its place. Neither is news to a rescue.

func isGivenUp(log *state.State, mark wire.LogID) bool {
	return mark.End > 0 && log.GivenUp.Overlaps(mark.End-1, mark.End)
}

// endsUncompared reports whether the survivor's last committed frame may be a leftover or the end of a fork. They look the same.
func (s survivor) endsUncompared(log *state.State) bool {
	return isGivenUp(log, s.committed) && !log.History.Passes(s.committed, log.LogID.End)
}

// unexpected is the gaps of which some part has not been given up.
func (f *gapFinder) unexpected(log *state.State) []gap {
	return slices.DeleteFunc(f.gaps, func(g gap) bool { return log.GivenUp.Skip(g.From) >= g.To })
}

// excuseGivenUp takes back the damage that ended a replay, if a later state shows that the segment lacks only what was given up.
func (s *shelf) excuseGivenUp(replayed *Salvage, later *state.State) {
	segment := replayed.State.LogID.End.Segment()
	if replayed.haltedBy == "" || !later.GivenUp.Overlaps(segment.Start(), (segment+1).Start()) {
		return
	}
	if _, err := s.readSegment(segment, later.GivenUp, later.History.Holds); err == nil {
		replayed.Damage = slices.DeleteFunc(replayed.Damage, func(damage string) bool { return damage == replayed.haltedBy })
	}
}
