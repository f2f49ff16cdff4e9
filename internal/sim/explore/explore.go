package explore

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"tideline/internal/core/wire"
)

// mostOfAKind is far more than any search could finish, and keeps terms and counts within their few bits.
const mostOfAKind = 16

// Bounds say how often each kind of event may happen, after a first leader has been elected and has settled.
type Bounds struct {
	Elections   int `json:"elections"`
	Entries     int `json:"entries"`
	PowerLosses int `json:"power_losses"`
	Rollbacks   int `json:"rollbacks"`
	// Proofs has leaders hand out proofs of their commits. That multiplies the states, so it suits smaller bounds.
	Proofs bool `json:"proofs"`
	// Anchors makes a write to the anchor an event of its own, so that frames can commit in both ways. It multiplies the states too.
	Anchors bool `json:"anchors"`
}

// Check says what is wrong with the bounds, if anything.
func (b Bounds) Check() error {
	if min(b.Elections, b.Entries, b.PowerLosses, b.Rollbacks) < 0 || b.Rollbacks > replicas/2 ||
		max(b.Elections, b.Entries, b.PowerLosses) > mostOfAKind {
		return fmt.Errorf("the search allows 0 to %d events of each kind, and at most %d rollback", mostOfAKind, replicas/2)
	}
	return nil
}

// Report is what a search covered and found.
type Report struct {
	Bounds Bounds `json:"bounds"`
	// Products is how many sets of the cluster's states were checked, and States is the sum of their sizes. They
	// overlap, so fewer states than that are distinct.
	Products      uint64 `json:"products"`
	States        uint64 `json:"states"`
	ReplicaStates int    `json:"replica_states"`
	Envelopes     int    `json:"envelopes"`
	// Complete says that every state within the bounds was reached.
	Complete bool `json:"complete"`
	// Broken is the rule that was broken, and Story the events that led to it.
	Broken string   `json:"broken,omitempty"`
	Story  []string `json:"story,omitempty"`
}

// cluster is a product: it stands for every choice of one state from each replica's situation.
type cluster struct {
	replicas [replicas]*situation
	left     [eventKinds]int8
	// rank counts the letters sent and the bounds used. Visiting in its order finds most products that cover others
	// before those others are visited.
	rank    uint16
	covered bool

	// The act that led here.
	parent *cluster
	actor  uint8
	kind   eventKind
	news   *mail
}

// setting is what all the states of a product have in common.
type setting struct {
	inboxes [replicas]*mail
	left    [eventKinds]int8
}

type search struct {
	situations
	report Report
	seen   map[setting][]*cluster // Those that are not part of another.
	queue  [][]*cluster           // By rank.
}

// Run searches until it has covered the bounds, a rule is broken, or the context ends. It calls progress often.
func Run(ctx context.Context, bounds Bounds, progress func(Report)) Report {
	s := newSearch(bounds)
	start, err := s.settle()
	if err != nil {
		s.report.Broken = "while electing the first leader: " + err.Error()
		return s.report
	}
	return s.cover(ctx, start, progress)
}

func newSearch(bounds Bounds) *search {
	return &search{report: Report{Bounds: bounds}, seen: map[setting][]*cluster{}, situations: situations{
		groups: map[uint64]*group{}, closed: map[[2]uint64]*situation{},
		catalog: catalog{
			hasher:     hasher{fields: map[reflect.Type][]int{}, hasProofs: bounds.Proofs},
			anchorsLag: bounds.Anchors,
			states:     map[uint64]*state{}, letters: map[uint64]*letter{}, mails: map[uint64]*mail{}, claims: map[uint64]*claim{},
		},
	}}
}

func (s *search) cover(ctx context.Context, start *cluster, progress func(Report)) Report {
	s.add(start)
	for rank := 0; rank < len(s.queue); rank++ {
		for _, c := range s.queue[rank] {
			if !c.covered && !s.visit(c) || ctx.Err() != nil {
				return s.report
			}
			progress(s.report)
		}
		s.queue[rank] = nil
	}
	s.report.Complete = true
	return s.report
}

// settle elects replica 1, and lets everything happen that then can, until all know one another to be Proven.
func (s *search) settle() (*cluster, error) {
	var states [replicas]*state
	for i := range states {
		states[i] = s.state(newReplica(wire.NodeID(i+1), s.anchorsLag), nil, event{})
	}
	var network []*letter
	take := func(at int, e event) {
		m := s.move(states[at], e)
		if states[at] = m.to; m.news != nil {
			network = append(network, m.news.letters...)
		}
	}
	take(0, event{kind: stand})
	for {
		if i := slices.IndexFunc(states[:], func(s *state) bool { return s.writing && s.broken == "" }); i >= 0 {
			take(i, event{kind: sync})
		} else if i := slices.IndexFunc(states[:], func(s *state) bool { return s.allows(event{kind: anchor}) && s.broken == "" }); i >= 0 {
			take(i, event{kind: anchor})
		} else if len(network) > 0 {
			take(int(network[0].To-1), event{arrive, network[0]})
			network = network[1:]
		} else {
			break
		}
	}
	c, bounds := new(cluster), s.report.Bounds
	c.left = [...]int8{
		stand: int8(bounds.Elections), propose: int8(bounds.Entries),
		losePower: int8(bounds.PowerLosses), rollBack: int8(bounds.Rollbacks),
	}
	for i := range states {
		for _, peer := range states {
			take(i, event{arrive, s.letter(greeting(peer.id, 1, states[i].id, wire.Proven))})
		}
		settled := states[i]
		if settled.broken != "" {
			return nil, errors.New(settled.broken)
		}
		c.replicas[i] = s.close([]*state{settled}, settled.hash, s.mail(nil))
	}
	if !states[0].accepting {
		return nil, errors.New("it never takes office")
	}
	return c, nil
}

// visit checks a product and adds those that follow it. It reports whether the rules held.
func (s *search) visit(c *cluster) bool {
	size := uint64(1)
	for _, r := range c.replicas {
		size *= uint64(len(r.states))
	}
	s.report.Products, s.report.States = s.report.Products+1, s.report.States+size
	s.report.ReplicaStates, s.report.Envelopes = len(s.states), len(s.letters)
	if found := s.check(c, s.report.Bounds.Rollbacks-int(c.left[rollBack])); found != nil {
		s.report.Broken, s.report.Story = found.rule, s.story(c, found)
		return false
	}
	for actor, r := range c.replicas {
		for kind, left := range c.left {
			if kind := eventKind(kind); kind == arrive || left > 0 {
				for _, a := range s.acts(r, kind) {
					if kind != arrive || !s.unheard(c, r, &a) {
						s.add(s.after(c, actor, kind, a))
					}
				}
			}
		}
	}
	return true
}

func (s *search) after(c *cluster, actor int, kind eventKind, a act) *cluster {
	next := &cluster{
		replicas: c.replicas, left: c.left, rank: c.rank + uint16(len(a.news.letters)),
		parent: c, actor: uint8(actor), kind: kind, news: a.news,
	}
	if kind != arrive {
		next.left[kind]--
		next.rank++
	}
	next.replicas[actor] = a.to
	for i, r := range next.replicas {
		next.replicas[i] = s.hear(r, a.news)
	}
	for i := range next.replicas {
		for s.absorb(next, i) {
		}
	}
	return next
}

// unheard reports whether an act is as good as silent, because nobody is left to heed its news.
func (s *search) unheard(c *cluster, actor *situation, a *act) bool {
	return a.to.led == actor.led &&
		!slices.ContainsFunc(a.news.letters, func(l *letter) bool { return !s.isSpent(l, c.replicas[l.To-1].group) })
}

// absorb widens a replica's situation by one unheard act, and reports whether there was any to add.
func (s *search) absorb(c *cluster, actor int) bool {
	r := c.replicas[actor]
	for i, acts := 0, s.acts(r, arrive); i < len(acts); i++ {
		if a := &acts[i]; a.either != r && s.unheard(c, r, a) && s.either(r, a) != r {
			c.replicas[actor] = a.either
			return true
		}
	}
	return false
}

// add queues a product, unless it is part of another.
func (s *search) add(c *cluster) {
	shared := setting{left: c.left}
	for i, r := range c.replicas {
		shared.inboxes[i] = r.inbox
	}
	others := s.seen[shared]
	if slices.ContainsFunc(others, func(other *cluster) bool { return other.includes(c) }) {
		return
	}
	s.seen[shared] = append(slices.DeleteFunc(others, func(other *cluster) bool {
		other.covered = c.includes(other)
		return other.covered
	}), c)
	for len(s.queue) <= int(c.rank) {
		s.queue = append(s.queue, nil)
	}
	s.queue[c.rank] = append(s.queue[c.rank], c)
}

func (c *cluster) includes(other *cluster) bool {
	for i, r := range c.replicas {
		if !r.includes(other.replicas[i].group) {
			return false
		}
	}
	return true
}
