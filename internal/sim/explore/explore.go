package explore

import (
	"context"
	"fmt"
	"slices"

	"tideline/internal/wire"
)

// Bounds say how often each kind of event may happen, after a first leader has been elected and has settled.
type Bounds struct {
	Elections   int `json:"elections"`
	Entries     int `json:"entries"`
	PowerLosses int `json:"power_losses"`
	Rollbacks   int `json:"rollbacks"`
}

// Check says what is wrong with the bounds, if anything.
func (b Bounds) Check() error {
	if min(b.Elections, b.Entries, b.PowerLosses, b.Rollbacks) < 0 || b.Elections > maxTerms-2 || b.Rollbacks > replicas/2 {
		return fmt.Errorf("the search allows 0 to %d elections and at most %d rollback", maxTerms-2, replicas/2)
	}
	return nil
}

// Report is what a search covered and found.
type Report struct {
	Bounds        Bounds `json:"bounds"`
	States        uint64 `json:"states"`
	Steps         uint64 `json:"steps"`
	ReplicaStates int    `json:"replica_states"`
	Deepest       int    `json:"deepest"`
	// Complete says that every state within the bounds was reached.
	Complete bool `json:"complete"`
	// Broken is the rule that was broken, and Story the events that led to it.
	Broken string   `json:"broken,omitempty"`
	Story  []string `json:"story,omitempty"`
}

// progressSteps is how often the search reports progress and looks at its context.
const progressSteps = 1 << 18

type search struct {
	ctx      context.Context
	progress func(Report)
	known    catalog
	seen     seen
	report   Report
	levels   []*level
}

// level is the memory that one depth of the search reuses.
type level struct {
	steps   []step
	network []uint32
}

// Run searches until it has covered the bounds, a rule is broken, or the context ends.
func Run(ctx context.Context, bounds Bounds, progress func(Report)) Report {
	s := &search{
		ctx: ctx, progress: progress, seen: seen{}, report: Report{Bounds: bounds},
		known: catalog{states: map[uint64]*state{}, numbers: map[string]uint32{}},
	}
	start, err := s.settle()
	if err != nil {
		s.report.Broken = "while electing the first leader: " + err.Error()
		return s.report
	}
	start.left = bounds
	s.report.Complete = s.visit(&start, 0)
	s.report.ReplicaStates = len(s.known.states)
	return s.report
}

// settle elects replica 1 and lets everything happen that then can.
func (s *search) settle() (c cluster, err error) {
	for i := range c.replicas {
		c.replicas[i] = s.known.intern(newReplica(wire.NodeID(i+1)), nil, event{})
	}
	for steps := []step{{c.replicas[0], event{kind: stand}}}; len(steps) > 0 && err == nil; {
		next := steps[0]
		steps = steps[1:]
		if m := s.known.move(next.at, next.event); m.to != next.at || m.crash != "" {
			c, err = c.after(&s.known, next, m, nil)
			steps = c.steps(&s.known, nil)
		}
	}
	if c.network = nil; err == nil && !c.replicas[0].accepting {
		err = fmt.Errorf("it never takes office")
	}
	return c, err
}

// visit reports whether it covered everything that can follow.
func (s *search) visit(c *cluster, depth int) bool {
	s.report.States++
	s.report.Deepest = max(s.report.Deepest, depth)
	if depth == len(s.levels) {
		s.levels = append(s.levels, new(level))
	}
	here := s.levels[depth]
	here.steps = c.steps(&s.known, here.steps[:0])
	for _, next := range here.steps {
		if s.report.Steps++; s.report.Steps%progressSteps == 0 {
			if s.progress(s.report); s.ctx.Err() != nil {
				return false
			}
		}
		m := s.known.move(next.at, next.event)
		if m.to == next.at && m.crash == "" {
			continue
		}
		following, err := c.after(&s.known, next, m, here.network)
		if here.network = following.network; err != nil {
			s.report.Broken = err.Error()
		}
		if err != nil || s.seen.add(&following) && !s.visit(&following, depth+1) {
			if s.report.Broken != "" {
				s.report.Story = append([]string{s.known.describe(next.at, next.event)}, s.report.Story...)
			}
			return false
		}
	}
	return true
}

// seen has, for each state of the replicas, the largest networks that it was reached with. Since an envelope need
// never arrive, nothing can follow from a smaller network that does not follow from those.
type seen map[uint64][][]uint32

// add reports whether the cluster can lead anywhere new.
func (s seen) add(c *cluster) bool {
	hash := c.hash()
	networks := s[hash]
	if slices.ContainsFunc(networks, func(old []uint32) bool { return includes(old, c.network) }) {
		return false
	}
	networks = slices.DeleteFunc(networks, func(old []uint32) bool { return includes(c.network, old) })
	s[hash] = append(networks, slices.Clone(c.network))
	return true
}

// includes reports whether one sorted set has all of another.
func includes(all, some []uint32) bool {
	for len(some) > 0 && len(all) >= len(some) && all[0] <= some[0] {
		if all[0] == some[0] {
			some = some[1:]
		}
		all = all[1:]
	}
	return len(some) == 0
}
