package explore

import (
	"cmp"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// letter is one distinct envelope.
type letter struct {
	*wire.Envelope
	hash   uint64
	number int
}

// eventSet has a bit for each kind of event, and after those, for each letter's arrival.
type eventSet []uint64

func (e event) bit() (word int, mask uint64) {
	number := int(e.kind)
	if e.kind == arrive {
		number = int(eventKinds) + e.envelope.number
	}
	return number / 64, 1 << (number % 64)
}

func (s eventSet) has(e event) bool {
	word, mask := e.bit()
	return word < len(s) && s[word]&mask != 0
}

func (s *eventSet) add(e event) {
	word, mask := e.bit()
	*s = append(*s, make([]uint64, max(word+1-len(*s), 0))...)
	(*s)[word] |= mask
}

func (s eventSet) includes(other eventSet) bool {
	for i, word := range other {
		if i >= len(s) || word&^s[i] != 0 {
			return false
		}
	}
	return true
}

// state is one distinct state of one replica.
type state struct {
	view
	hash  uint64
	claim *claim
	tried eventSet
	moves []move // Of the events tried, those few that do anything.
	// The replica is not kept. It is rebuilt when needed, by replaying the events that first led here.
	parent *state
	cause  event
	said   []*letter
	broken string // A rule that the replica broke by itself, or an assertion.
	visit  int    // The last walk that came here.
}

// move is what an event does to a state.
type move struct {
	event
	to   *state
	news *mail // Nil if it sends nothing that it has not sent before.
}

// mail is a set of letters, in order of their hashes.
type mail struct {
	letters []*letter
	hash    uint64
	// free are the events that an inbox of these allows and that the bounds do not count: arrivals, a sync, and a write to the anchor.
	free eventSet
}

// catalog runs the real code, once for each state and event. It keeps one copy of each distinct thing, so that they
// can be compared as pointers.
type catalog struct {
	hasher
	states  map[uint64]*state
	letters map[uint64]*letter
	mails   map[uint64]*mail
	claims  map[uint64]*claim

	anchorsLag bool

	// Most events change nothing, so the replica that one was tried on can serve for the next.
	spare      *replica
	spareState *state
}

func intern[K comparable, T any](known map[K]*T, hash K, create func() *T) *T {
	if known[hash] == nil {
		known[hash] = create()
	}
	return known[hash]
}

func (c *catalog) letter(envelope *wire.Envelope) *letter {
	hash := c.hash(envelope)
	return intern(c.letters, hash, func() *letter { return &letter{envelope, hash, len(c.letters)} })
}

func sumOf(letters []*letter) (sum uint64) {
	for _, l := range letters {
		sum += l.hash
	}
	return sum
}

func (c *catalog) mail(letters []*letter) *mail {
	hash := sumOf(letters)
	return intern(c.mails, hash, func() *mail {
		byHash := func(a, b *letter) int { return cmp.Compare(a.hash, b.hash) }
		m := &mail{letters: slices.SortedFunc(slices.Values(letters), byHash), hash: hash}
		m.free.add(event{kind: sync})
		m.free.add(event{kind: anchor})
		for _, l := range letters {
			m.free.add(event{arrive, l})
		}
		return m
	})
}

func (c *catalog) state(r *replica, parent *state, cause event) *state {
	claimed := c.hash(r.claim)
	hash := c.hash(r.node, r.id, r.disk, r.runs, r.led, claimed, sumOf(r.said))
	return intern(c.states, hash, func() *state {
		return &state{
			view: r.view(), hash: hash, claim: intern(c.claims, claimed, func() *claim { return new(r.claim) }),
			parent: parent, cause: cause, said: slices.Clip(r.said),
		}
	})
}

func (c *catalog) rebuild(s *state) *replica {
	if s.parent == nil {
		return newReplica(s.id, c.anchorsLag)
	}
	r := c.rebuild(s.parent)
	r.apply(s.cause)
	r.said = s.said
	return r
}

func (c *catalog) try(from *state, e event) {
	if from.tried.has(e) {
		return
	}
	if from.tried.add(e); from.broken == "" && from.allows(e) {
		if m := c.run(from, e); m.to != from || m.news != nil {
			m.event = e
			from.moves = append(from.moves, m)
		}
	}
}

func (c *catalog) move(from *state, e event) move {
	c.try(from, e)
	for _, m := range from.moves {
		if m.event == e {
			return m
		}
	}
	return move{event: e, to: from}
}

// eachFreeMove calls do for each of an inbox's free events that does anything to a state.
func (c *catalog) eachFreeMove(from *state, inbox *mail, do func(move)) {
	if !from.tried.includes(inbox.free) {
		c.try(from, event{kind: sync})
		c.try(from, event{kind: anchor})
		for _, l := range inbox.letters {
			c.try(from, event{arrive, l})
		}
	}
	for _, m := range from.moves {
		if inbox.free.has(m.event) {
			do(m)
		}
	}
}

func (c *catalog) run(from *state, e event) (m move) {
	r := c.spare
	if c.spareState != from {
		r = c.rebuild(from)
	}
	defer func() {
		if cause := recover(); cause != nil {
			hash := mix(from.hash, 1)
			c.spareState, m = nil, move{to: intern(c.states, hash, func() *state {
				return &state{view: from.view, hash: hash, claim: from.claim, broken: fmt.Sprint(cause)}
			})}
		}
	}()
	var news []*letter
	for _, envelope := range r.offers(r.apply(e), e.kind >= losePower, c.hasProofs) {
		if l := c.letter(envelope); !slices.Contains(r.said, l) {
			r.said, news = append(r.said, l), append(news, l)
		}
	}
	if m.to = c.state(r, from, e); news != nil {
		m.news = c.mail(news)
	}
	c.spare, c.spareState = r, m.to
	r.said = m.to.said
	return m
}
