package explore

import (
	"fmt"
	"math/bits"
	"slices"

	"tideline/internal/core/wire"
)

// summary is what the checks need to know of a group, so that they seldom look at its states.
type summary struct {
	broken    *state
	led       uint64
	claimants []*state // One for each claim: that with the worst copy of it.
	verdicts  map[*claim]verdict
}

func summarize(states []*state) (s summary) {
	for _, one := range states {
		if s.led |= one.led; one.broken != "" && s.broken == nil {
			s.broken = one
		}
		if at := slices.IndexFunc(s.claimants, func(other *state) bool { return other.claim == one.claim }); at < 0 {
			s.claimants = append(s.claimants, one)
		} else if one.copyOf(one.claim) < s.claimants[at].copyOf(one.claim) {
			s.claimants[at] = one
		}
	}
	s.claimants = slices.DeleteFunc(s.claimants, func(one *state) bool { return one.claim.end == 0 })
	return s
}

// holding is how well a disk holds a log.
type holding int

const (
	lacked holding = iota
	written
	anchored
)

func (s *state) copyOf(claimed *claim) holding {
	switch {
	case s.anchored.startsWith(claimed.log):
		return anchored
	case s.synced.startsWith(claimed.log):
		return written
	}
	return lacked
}

// verdict is how a group stands to a claim.
type verdict struct {
	worst  *state // One with the worst copy of it.
	breach *breach
}

// breach is a broken rule, and a state for each replica that has a part in it.
type breach struct {
	rule      string
	witnesses []*state
}

func breaks(witnesses []*state, format string, arguments ...any) *breach {
	return &breach{fmt.Sprintf(format, arguments...), witnesses}
}

// check looks for a choice of one state from each group that breaks a rule.
func (k *situations) check(c *cluster, rolledBack int) *breach {
	for i, s := range c.replicas {
		if s.broken != nil {
			return breaks([]*state{s.broken}, "replica %d: %s", i+1, s.broken.broken)
		}
		for _, other := range c.replicas[:i] {
			// An election that is won is never silent, so every state of a group has led the same terms.
			if both := s.led & other.led; both != 0 {
				return breaks([]*state{s.states[0], other.states[0]}, "term %d has had two leaders", bits.TrailingZeros64(both))
			}
		}
		for _, claimant := range s.claimants {
			if found := k.checkClaim(c, claimant, rolledBack); found != nil {
				return found
			}
		}
	}
	return nil
}

// checkClaim counts a disk that was rolled back as having had the best copy.
func (k *situations) checkClaim(c *cluster, claimant *state, rolledBack int) *breach {
	witnesses := append(make([]*state, 0, replicas), claimant)
	for _, s := range c.replicas {
		if s.states[0].id == claimant.id {
			continue
		}
		v := k.judge(s.group, claimant)
		if v.breach != nil {
			return &breach{v.breach.rule, append(v.breach.witnesses, claimant)}
		}
		witnesses = append(witnesses, v.worst)
	}
	copies := [...]int{anchored: rolledBack}
	for _, s := range witnesses {
		copies[s.copyOf(claimant.claim)]++
	}
	switch {
	case copies[written]+copies[anchored] <= replicas/2:
		return breaks(slices.Clone(witnesses), "a frame that replica %d committed is not synced on a majority of disks", claimant.id)
	case copies[anchored] <= replicas/2 && copies[written]+copies[anchored] < replicas:
		// A copy that is only written could be damaged unnoticed, and its disk resume beside the one that never had it.
		return breaks(slices.Clone(witnesses), "a frame that replica %d committed is neither anchored on a majority, nor written on all", claimant.id)
	}
	return nil
}

func (k *situations) judge(g *group, claimant *state) verdict {
	claimed := claimant.claim
	v, known := g.verdicts[claimed]
	if known {
		return v
	}
	for _, s := range g.states {
		if v.worst == nil || s.copyOf(claimed) < v.worst.copyOf(claimed) {
			v.worst = s
		}
		switch {
		case v.breach != nil:
		case !s.claim.log.startsWith(claimed.log) && !claimed.log.startsWith(s.claim.log):
			v.breach = breaks([]*state{s}, "replica %d has committed a frame where another was committed", s.id)
		case !s.committed.startsWith(claimed.log) && !claimed.log.startsWith(s.committed):
			v.breach = breaks([]*state{s}, "replica %d takes a frame for committed where another was", s.id)
		case s.role == wire.Leader && s.term >= claimed.term && !s.log.startsWith(claimed.log):
			v.breach = breaks([]*state{s}, "replica %d leads term %d without a committed frame", s.id, s.term)
		case s.role == wire.Follower && s.term == claimed.term && !k.learnsRightly(s, claimant):
			v.breach = breaks([]*state{s}, "replica %d would commit a wrong frame on hearing its leader's commit position", s.id)
		}
	}
	if g.verdicts == nil {
		g.verdicts = map[*claim]verdict{}
	}
	g.verdicts[claimed] = v
	return v
}

// learnsRightly tells a follower of its leader's claim. The search goes on from the state that has not been told.
func (k *situations) learnsRightly(follower, leader *state) bool {
	heartbeat := k.letter(&wire.Envelope{
		From: leader.id, FromIncarnation: follower.runs[leader.id], To: follower.id, ToIncarnation: follower.runs[follower.id],
		Term: leader.claim.term, Standing: wire.Unproven, Body: &wire.Heartbeat{Commit: leader.claim.end},
	})
	told := k.move(follower, event{arrive, heartbeat}).to
	return told.broken == "" && (len(told.committed) == len(follower.committed) || leader.claim.log.startsWith(told.committed))
}
