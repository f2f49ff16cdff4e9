package fair

import "testing"

type taker struct {
	Share
	size, served int
	isHeld       bool
}

func TestMembersAreServedAlikeWhateverTheSizeOfTheirWork(t *testing.T) {
	const quantum = 100
	for _, count := range []int{2, 40} {
		var turns Turns[*taker]
		held := &taker{isHeld: true}
		turns.Join(held, quantum)
		for i := range count {
			turns.Join(&taker{size: 1 + i*i%300}, quantum)
		}
		total := 0
		for range 50_000 {
			next := turns.Next(quantum, func(m *taker) (int, bool) { return m.size, !m.isHeld })
			next.Credit, next.served, total = next.Credit-next.size, next.served+next.size, total+next.size
		}
		if turns[0] != held || held.Credit != quantum || held.served != 0 {
			t.Errorf("one that was never ready has lost its place or its credit: %+v", held)
		}
		turns.Leave(held)
		for _, m := range turns {
			if over := m.served - total/count; max(over, -over) > quantum+300 {
				t.Errorf("of %d, one with pieces of %d is %d from the mean", count, m.size, over)
			}
		}
	}
}

func TestADebtOutlastsAnAbsence(t *testing.T) {
	var turns Turns[*taker]
	debtor, other := &taker{Share: Share{Credit: -25}}, new(taker)
	turns.Join(debtor, 10)
	turns.Join(other, 10)
	for ; turns.NextInCredit(10) == other; other.Credit-- {
		other.served++
	}
	if other.served != 20 {
		t.Errorf("the other had %d first, and not two turns", other.served)
	}
}
