package fair

import "slices"

// Turns is those who have work waiting, in the order in which they are served by deficit round robin. A member is served while its
// credit covers its next piece of work. It then goes to the back, and gets a quantum more.
//
// Whoever serves a member takes the cost off its credit. Where that is known only afterwards, any credit at all will do, and a member
// that overdraws misses turns.
type Turns[T Member] []T

// Member points to a type that embeds a Share.
type Member interface {
	comparable
	share() *Share
}

// Share is what is left of a member's turn, in bytes, time or any other unit.
type Share struct{ Credit int }

func (s *Share) share() *Share { return s }

// Join puts a member last. It keeps any debt, but no credit from before.
func (t *Turns[T]) Join(member T, quantum int) {
	s := member.share()
	s.Credit = min(s.Credit, 0) + quantum
	*t = append(*t, member)
}

// Leave takes out a member that is there.
func (t *Turns[T]) Leave(member T) { t.removeAt(slices.Index(*t, member)) }

// removeAt moves those in front, since they are usually none.
func (t *Turns[T]) removeAt(at int) {
	const fewMembers = 16 // These keep their memory.
	if len(*t) <= fewMembers {
		*t = slices.Delete(*t, at, at+1)
		return
	}
	copy((*t)[1:], (*t)[:at])
	clear((*t)[:1])
	*t = (*t)[1:]
}

// Next returns the member whose turn it is, or the zero T if none is ready. One that is not ready keeps its place and its credit.
// One that has no rival needs no credit.
func (t *Turns[T]) Next(quantum int, needs func(T) (credit int, isReady bool)) (next T) {
	for {
		at, credit := t.firstReady(0, needs)
		if at == len(*t) {
			return next
		}
		member := (*t)[at]
		s := member.share()
		if s.Credit >= credit {
			return member
		}
		if rival, _ := t.firstReady(at+1, needs); rival == len(*t) {
			s.Credit = credit
			return member
		}
		s.Credit += quantum
		t.removeAt(at)
		*t = append(*t, member)
	}
}

// NextInCredit is Next for work whose cost is not known beforehand. There must be a member.
func (t *Turns[T]) NextInCredit(quantum int) T {
	if first := (*t)[0]; first.share().Credit > 0 {
		return first
	}
	return t.Next(quantum, func(T) (int, bool) { return 1, true })
}

func (t *Turns[T]) firstReady(from int, needs func(T) (int, bool)) (at int, credit int) {
	for at = from; at < len(*t); at++ {
		if credit, isReady := needs((*t)[at]); isReady {
			return at, credit
		}
	}
	return at, 0
}
