package explore

import (
	"cmp"
	"slices"
)

// group is a set of one replica's states, in order of their hashes.
type group struct {
	states []*state
	hash   uint64
	spent  map[*letter]bool
	summary
}

// situation is all the states that a replica may be in, for all that the others can tell, and the letters to it. No
// silent event leads out of the group.
type situation struct {
	*group
	inbox *mail
	acts  [eventKinds]*[]act // Found when first needed. Those of syncs are with those of arrivals.
}

// act is what the others can tell of an event: that it used up some of the bounds, or what it sent.
type act struct {
	news *mail
	to   *situation
	// either is the situation of a replica that may or may not have done it. It is found when first needed.
	either *situation
}

// situations finds and keeps them.
type situations struct {
	catalog
	groups map[uint64]*group
	closed map[[2]uint64]*situation // By the hashes of some states that it grows from, and of the inbox.
	walks  int
}

func hashOf(states []*state) (sum uint64) {
	for _, s := range states {
		sum += s.hash
	}
	return sum
}

// walk lists the states that free events lead to from these, nearest first. It asks before each move to a new one,
// and stops at a broken one, since the search will end there.
func (k *situations) walk(seeds []*state, inbox *mail, follows func(from *state, m move) bool) []*state {
	k.walks++
	reached := slices.Clone(seeds)
	for _, s := range seeds {
		s.visit = k.walks
	}
	for i := 0; i < len(reached) && reached[i].broken == ""; i++ {
		k.eachFreeMove(reached[i], inbox, func(m move) {
			if m.to.visit != k.walks && follows(reached[i], m) {
				m.to.visit, reached = k.walks, append(reached, m.to)
			}
		})
	}
	return reached
}

// close is the situation of a replica that is in one of these states, whose hashes have this sum.
func (k *situations) close(seeds []*state, hash uint64, inbox *mail) *situation {
	key := [...]uint64{hash, inbox.hash}
	if known := k.closed[key]; known != nil {
		return known
	}
	states := k.walk(seeds, inbox, func(_ *state, m move) bool { return m.news == nil })
	g := intern(k.groups, hashOf(states), func() *group {
		slices.SortFunc(states, func(a, b *state) int { return cmp.Compare(a.hash, b.hash) })
		return &group{states: slices.Clone(states), hash: hashOf(states), summary: summarize(states)}
	})
	inbox = k.mail(slices.DeleteFunc(slices.Clone(inbox.letters), func(l *letter) bool { return k.isSpent(l, g) }))
	k.closed[key] = intern(k.closed, [...]uint64{g.hash, inbox.hash}, func() *situation {
		return &situation{group: g, inbox: inbox}
	})
	return k.closed[key]
}

// isSpent reports whether a letter can no longer matter to its receiver: in each of these states it is between runs
// that have parted, or it is from a past term and the real code ignores it.
func (k *situations) isSpent(l *letter, g *group) bool {
	spent, known := g.spent[l]
	if !known {
		spent = !slices.ContainsFunc(g.states, func(s *state) bool {
			e := event{arrive, l}
			return s.allows(e) && (l.Term >= s.term && l.ToIncarnation != 0 || k.move(s, e) != move{event: e, to: s})
		})
		if g.spent == nil {
			g.spent = map[*letter]bool{}
		}
		g.spent[l] = spent
	}
	return spent
}

// either is the situation of a replica that may or may not have done one of its acts.
func (k *situations) either(s *situation, a *act) *situation {
	if a.either == nil {
		more := slices.DeleteFunc(slices.Clone(a.to.states), s.has)
		a.either = k.close(append(more, s.states...), s.hash+hashOf(more), s.inbox)
	}
	return a.either
}

func (g *group) has(s *state) bool {
	_, found := slices.BinarySearchFunc(g.states, s.hash, func(s *state, hash uint64) int { return cmp.Compare(s.hash, hash) })
	return found
}

// hear is a replica's situation once some news has been sent.
func (k *situations) hear(s *situation, news *mail) *situation {
	letters := slices.Clip(s.inbox.letters)
	for _, l := range news.letters {
		if l.To == s.states[0].id && !slices.Contains(letters, l) && !k.isSpent(l, s.group) {
			letters = append(letters, l)
		}
	}
	if len(letters) == len(s.inbox.letters) {
		return s
	}
	return k.close(s.states, s.hash, k.mail(letters))
}

// eachLoudMove calls do for the moves of one kind that the others can tell of.
func (k *situations) eachLoudMove(s *situation, kind eventKind, do func(from *state, m move)) {
	for _, from := range s.states {
		if kind == arrive {
			k.eachFreeMove(from, s.inbox, func(m move) {
				if m.news != nil {
					do(from, m)
				}
			})
		} else if m := k.move(from, event{kind: kind}); m.to != from {
			m.news = cmp.Or(m.news, k.mail(nil))
			do(from, m)
		}
	}
}

func (k *situations) acts(s *situation, kind eventKind) []act {
	if s.acts[kind] != nil {
		return *s.acts[kind]
	}
	var acts []act
	seeds := map[*mail][]*state{}
	k.eachLoudMove(s, kind, func(_ *state, m move) {
		if seeds[m.news] == nil {
			acts = append(acts, act{news: m.news})
		}
		if !slices.Contains(seeds[m.news], m.to) {
			seeds[m.news] = append(seeds[m.news], m.to)
		}
	})
	for i, a := range acts {
		acts[i].to = k.close(seeds[a.news], hashOf(seeds[a.news]), s.inbox)
	}
	s.acts[kind] = &acts
	return acts
}

func (g *group) includes(other *group) bool {
	all, some := g.states, other.states
	for g != other && len(some) > 0 && len(all) >= len(some) && all[0].hash <= some[0].hash {
		if all[0].hash == some[0].hash {
			some = some[1:]
		}
		all = all[1:]
	}
	return g == other || len(some) == 0
}
