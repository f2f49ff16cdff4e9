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
	claimants []*state // One for each claim, without a synced copy if there is such a one.
	verdicts  map[*claim]verdict
}

func summarize(states []*state) (s summary) {
	for _, one := range states {
		if s.led |= one.led; one.broken != "" && s.broken == nil {
			s.broken = one
		}
		if at := slices.IndexFunc(s.claimants, func(other *state) bool { return other.claim == one.claim }); at < 0 {
			s.claimants = append(s.claimants, one)
		} else if !one.synced.startsWith(one.claim.log) {
			s.claimants[at] = one
		}
	}
	s.claimants = slices.DeleteFunc(s.claimants, func(one *state) bool { return one.claim.end == 0 })
	return s
}

// verdict is how a group stands to a claim.
type verdict struct {
	lacking *state // One whose disk does not hold it.
	breach  *breach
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

func (k *situations) checkClaim(c *cluster, claimant *state, copies int) *breach {
	witnesses := append(make([]*state, 0, replicas), claimant)
	if claimant.synced.startsWith(claimant.claim.log) {
		copies++
	}
	for _, s := range c.replicas {
		if s.states[0].id == claimant.id {
			continue
		}
		switch v := k.judge(s.group, claimant); {
		case v.breach != nil:
			return &breach{v.breach.rule, append(v.breach.witnesses, claimant)}
		case v.lacking != nil:
			witnesses = append(witnesses, v.lacking)
		default:
			copies++
		}
	}
	if copies <= replicas/2 {
		return breaks(slices.Clone(witnesses), "a frame that replica %d committed is not synced on a majority of disks",
			claimant.id)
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
		if !s.synced.startsWith(claimed.log) && v.lacking == nil {
			v.lacking = s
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
