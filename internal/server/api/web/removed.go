package web

import (
	"slices"

	"tideline/internal/core/wire"
)

// removedTrailer takes the place of "removed" in a response that is not one JSON object. It is also a header, if the response is short.
const removedTrailer = "Tideline-Removed"

// removal is a range of indexes in which a read has passed over removed entries.
type removal struct {
	Stream string     `json:"stream,omitempty"`
	From   wire.Index `json:"from"`
	Until  wire.Index `json:"until"`
}

// toTell leaves out the audit trail's indexes without skip_removed, since such a client may take any removal for a loss. It changes its argument.
func (v *visit) toTell(removals wire.Removals) wire.Removals {
	if v.skipsRemoved {
		return removals
	}
	return slices.DeleteFunc(removals, wire.Removal.IsOfTrail)
}

// span widens the range to take in some more. One range for a whole listing keeps its memory bounded.
func (r *removal) span(more wire.Removals) {
	for _, one := range more {
		if r.Until == 0 {
			r.From = one.From
		}
		r.From, r.Until = min(r.From, one.From), max(r.Until, one.Until)
	}
}

// untilOvertaken ends a read that has a Since at the first entry that it has lost since then.
func untilOvertaken(add func(*wire.Entries) error) func(*wire.Entries) error {
	return func(entries *wire.Entries) error {
		part, overtaking := entries.BeforeOvertaking()
		if err := add(part); err != nil || overtaking == nil {
			return err
		}
		return refuseOvertaken(overtaking)
	}
}

func refuseOvertaken(by *wire.Removal) error {
	return refusalOf(&wire.Result{Code: wire.Gone, Detail: by.Overtaking(), Unsure: by.Unsure})
}
