package explore

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/wire"
)

// maxTerms bounds the terms that the checks can follow.
const maxTerms = 8

// cluster is one state of the whole search.
type cluster struct {
	replicas [replicas]*state
	network  []uint32 // The envelopes that can still arrive, in order of their numbers.
	left     Bounds

	// What the checks remember.
	committed     history
	committedTerm wire.Term      // No earlier than the term in which that was committed.
	won           [maxTerms]bool // The terms that have had a leader.
	forgetful     int            // How many disks have been rolled back.
}

// hash covers all but the network.
func (c *cluster) hash() uint64 {
	var sum uint64
	for _, r := range c.replicas {
		sum = mix(sum, r.hash)
	}
	for _, count := range [...]int{c.left.Elections, c.left.Entries, c.left.PowerLosses, c.left.Rollbacks} {
		sum = mix(sum, uint64(count))
	}
	for _, digest := range c.committed {
		sum = mix(sum, uint64(digest))
	}
	for term, won := range c.won {
		if won {
			sum = mix(sum, uint64(term))
		}
	}
	return mix(sum, uint64(c.committedTerm))
}

// step is an event and the replica that it happens to.
type step struct {
	at *state
	event
}

// steps lists everything that can happen next.
func (c *cluster) steps(known *catalog, steps []step) []step {
	for _, number := range c.network {
		steps = append(steps, step{c.replicas[known.envelopes[number].To-1], event{arrive, number}})
	}
	for _, r := range c.replicas {
		if r.pending > 0 {
			steps = append(steps, step{r, event{kind: sync}})
		}
		if c.left.Entries > 0 && r.accepting {
			steps = append(steps, step{r, event{kind: propose}})
		}
		if c.left.Elections > 0 && r.role == wire.Follower {
			steps = append(steps, step{r, event{kind: stand}})
		}
		for kept := 0; c.left.PowerLosses > 0 && kept <= r.pending; kept++ {
			steps = append(steps, step{r, event{losePower, uint32(kept)}})
		}
		if c.left.Rollbacks > 0 {
			steps = append(steps, step{r, event{kind: rollBack}})
		}
	}
	return steps
}

// after returns the cluster that a step leads to, and the rule that it breaks, if any.
func (c cluster) after(known *catalog, s step, m *move, network []uint32) (cluster, error) {
	switch s.kind {
	case propose:
		c.left.Entries--
	case stand:
		c.left.Elections--
	case losePower:
		c.left.PowerLosses--
	case rollBack:
		c.left.Rollbacks--
		c.forgetful++
	}
	c.replicas[s.at.id-1] = m.to
	c.network = append(network[:0], c.network...)
	for _, number := range m.sent {
		c.send(known, number)
	}
	for _, number := range slices.Clone(c.network) {
		if known.envelopes[number].To == m.to.id {
			c.provoke(known, number)
		}
	}
	c.network = slices.DeleteFunc(c.network, func(number uint32) bool { return c.spent(known, number) })
	if m.crash != "" {
		return c, errors.New(m.crash)
	}
	err := c.check(s.at, m.to)
	return c, err
}

func (c *cluster) send(known *catalog, number uint32) {
	if at, present := slices.BinarySearch(c.network, number); !present && !c.spent(known, number) {
		c.network = slices.Insert(c.network, at, number)
		c.provoke(known, number)
	}
}

// provoke delivers an envelope at once if all that comes of it is more envelopes. Those need never arrive, so no
// order of events is lost, and the search is spared every subset of them.
func (c *cluster) provoke(known *catalog, number uint32) {
	to := c.replicas[known.envelopes[number].To-1]
	if m := known.move(to, event{arrive, number}); m.to == to {
		for _, reply := range m.sent {
			c.send(known, reply)
		}
	}
}

// spent reports whether an envelope can no longer matter: it is between runs that have parted, or it is from a past
// term and its receiver now ignores it.
func (c *cluster) spent(known *catalog, number uint32) bool {
	envelope := known.envelopes[number]
	to := c.replicas[envelope.To-1]
	if envelope.ToBoot == 0 { // A greeting.
		return envelope.FromBoot <= to.runs[envelope.From]
	}
	return envelope.ToBoot != to.runs[to.id] || envelope.FromBoot < to.runs[envelope.From] ||
		envelope.Term < to.term && known.move(to, event{arrive, number}).to == to
}

func (c *cluster) check(before, r *state) error {
	if r.expelled {
		return fmt.Errorf("replica %d finds that the cluster has lost what it had committed", r.id)
	}
	if r.role == wire.Leader && (before.role != wire.Leader || before.term != r.term) {
		if c.won[r.term] {
			return fmt.Errorf("term %d has had two leaders", r.term)
		}
		c.won[r.term] = true
	}
	switch {
	case c.committed.startsWith(r.committed):
	case r.committed.startsWith(c.committed):
		c.committed, c.committedTerm = r.committed, r.term
	default:
		return fmt.Errorf("replica %d has committed a frame where another was committed", r.id)
	}
	copies := c.forgetful
	for _, other := range c.replicas {
		if other.synced.startsWith(c.committed) {
			copies++
		}
		if other.role == wire.Leader && other.term >= c.committedTerm && !other.log.startsWith(c.committed) {
			return fmt.Errorf("replica %d leads term %d without a committed frame", other.id, other.term)
		}
	}
	if copies <= replicas/2 {
		return errors.New("a committed frame is not synced on a majority of disks")
	}
	return nil
}
