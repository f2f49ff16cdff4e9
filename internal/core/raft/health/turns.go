package health

import (
	"cmp"
	"slices"
	"time"
)

// Turns measures how long a leader's load makes its turns. A peer status waits for the turn in progress to end, and its echo
// leaves as another ends. So a leader whose thread is full seems distant or starved, and so would the next one.
//
// A leader that loses its processor has long turns too, but it does its work in the short ones between them.
type Turns struct {
	latest [32]turn // Of those that did some work, in no order.
	count  int
}

type turn struct {
	took  time.Duration
	bytes int
}

// Add takes a turn that sealed and committed so many bytes.
func (t *Turns) Add(took time.Duration, bytes int) {
	if bytes > 0 {
		t.latest[t.count%len(t.latest)] = turn{took, bytes}
		t.count++
	}
}

// Usual is the longest time such that turns of at least that length have done a third of the latest work.
// Each byte counts as it is sealed and again as it is committed, and either may be the costly half.
func (t *Turns) Usual() time.Duration {
	sorted, total, done := t.latest, 0, 0
	slices.SortFunc(sorted[:], func(a, b turn) int { return cmp.Compare(b.took, a.took) })
	for _, one := range sorted {
		total += one.bytes
	}
	for _, one := range sorted {
		if done += one.bytes; 3*done >= total {
			return one.took
		}
	}
	return 0
}
