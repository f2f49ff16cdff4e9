package main

// The part of the judge that holds each use of a login to the confirmed changes of its user.

import (
	"slices"
	"time"
)

// A change is promised within about a second at a node that is connected.
const usersLag = 2 * time.Second

// mustKnow reports whether a node had to know of a change when it was used: it has started since, or there was a spell with no fault.
func (j *judge) mustKnow(changed Time, use *Use) bool {
	isCalmFrom := func(from Time) bool {
		return changed <= from && from+usersLag <= use.Begin && !slices.ContainsFunc(j.Spans, func(s *Span) bool {
			return (s.Kind == "unsound" || s.Kind == "stall") && s.From < from+usersLag && from < s.To
		})
	}
	return isCalmFrom(changed) || slices.ContainsFunc(j.Spans, func(s *Span) bool {
		return s.Kind == "life" && s.Node == use.Node && changed < s.From && s.From < use.Begin || isCalmFrom(s.To)
	})
}

func (j *judge) grants() {
	for _, g := range j.Grants {
		for _, use := range g.Uses {
			if use.End < g.Ending && j.mustKnow(g.Given, use) {
				j.hold("P183", use.Allowed, "%s was added at %s, and then denied: %+v", g.User, seconds(g.Given), *use)
			} else if j.mustKnow(g.Ended, use) {
				j.hold("P184", !use.Allowed, "%s was shut out by %s at %s, and then allowed: %+v", g.User, g.EndedBy, seconds(g.Ended), *use)
			}
		}
	}
}
