package state

import "tideline/internal/core/state/producers"

func (s *State) inherit(settled bool) { s.inherited = s.boundAsOfNow(settled) }

func (s *State) boundAsOfNow(settled bool) producers.Inherited {
	until := max(s.inherited.Until, s.clock.Date, 1)
	return producers.Inherited{Until: until, HighestID: s.Forgotten, Latest: s.Whole.End.Time, Issued: s.Issued, Settled: settled}
}

// owedBound is the one that a new leader must go by until it has logged a wire.BoundForgotten, or nil if none is due.
func (s *State) owedBound() *producers.Inherited {
	if !s.inherited.Settled && (s.inherited.Until != 0 || s.History.MayBeUpgraded()) {
		return new(s.boundAsOfNow(false))
	}
	return nil
}
