package explore

import (
	"fmt"
	"slices"

	"tideline/internal/sim/trace"
)

// step is an event and the state that it happens to.
type step struct {
	at *state
	event
}

// story finds one order of events that ends in a breach, working back from the states that witness it.
func (k *situations) story(c *cluster, found *breach) (lines []string) {
	var wanted [replicas]*state // Nil for a replica that does nothing more.
	for _, witness := range found.witnesses {
		wanted[witness.id-1] = witness
	}
	tell := func(s step) {
		wanted[s.at.id-1], lines = s.at, append(lines, s.String())
	}
	for ; c.parent != nil; c = c.parent {
		for i, before := range c.parent.replicas {
			if i != int(c.actor) {
				k.retrace(before.states, c.replicas[i], wanted[i], tell)
			}
		}
		var seeds []*state
		acts := map[*state]step{}
		k.eachLoudMove(c.parent.replicas[c.actor], c.kind, func(from *state, m move) {
			if _, known := acts[m.to]; m.news == c.news && !known {
				seeds, acts[m.to] = append(seeds, m.to), step{from, m.event}
			}
		})
		if wanted[c.actor] == nil {
			wanted[c.actor] = seeds[0]
		}
		k.retrace(seeds, c.replicas[c.actor], wanted[c.actor], tell)
		tell(acts[wanted[c.actor]])
	}
	slices.Reverse(lines)
	return lines
}

// retrace tells, last first, the steps within a situation that lead from one of the seeds to a state.
func (k *situations) retrace(seeds []*state, within *situation, to *state, tell func(step)) {
	ways := map[*state]step{}
	k.walk(seeds, within.inbox, func(from *state, m move) bool {
		ways[m.to] = step{from, m.event}
		return within.has(m.to)
	})
	for ; ways[to].at != nil; to = ways[to].at {
		tell(ways[to])
	}
}

func (s step) String() string {
	var what string
	switch s.kind {
	case arrive:
		what = fmt.Sprintf("gets from %d: %s", s.envelope.From, trace.DescribeMessage(s.envelope.Envelope))
	case anchor:
		what = "raises its anchor over a frame"
	case sync:
		what = "finishes a write"
	case propose:
		what = "proposes an entry"
	case stand:
		what = fmt.Sprintf("stands for term %d", s.at.term+1)
	case losePower:
		what = "loses power, and any unfinished writes"
	case rollBack:
		what = "restarts with the disk that it was founded with"
	}
	return fmt.Sprintf("replica %d %s", s.at.id, what)
}
