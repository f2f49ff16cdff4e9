package explore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// The two largest searches take minutes each, so each is a test of its own, which the whole check runs as a job.
var withAPowerLoss, withARollback = Bounds{Elections: 1, Entries: 1, PowerLosses: 1}, Bounds{Elections: 1, Entries: 1, Rollbacks: 1}

func TestAPowerLossIsCoveredAndSafe(t *testing.T) { requireCoveredAndSafe(t, withAPowerLoss) }
func TestARollbackIsCoveredAndSafe(t *testing.T)  { requireCoveredAndSafe(t, withARollback) }

func TestSmallBoundsAreCoveredAndSafe(t *testing.T) {
	all := map[Bounds]bool{}
	for _, hunt := range hunts {
		all[hunt.bounds] = true
	}
	delete(all, withARollback)
	requireCoveredAndSafe(t, slices.Collect(maps.Keys(all))...)
}

// With proofs the larger of the bounds above take too long, so these have fewer events of each kind.
func TestSmallerBoundsAreCoveredAndSafeWithProofs(t *testing.T) {
	requireCoveredAndSafe(t,
		Bounds{Elections: 2, Proofs: true}, Bounds{Entries: 1, PowerLosses: 1, Proofs: true}, Bounds{Elections: 1, Rollbacks: 1, Proofs: true})
}

// With three voters and one bad disk, these cover both ways to commit. raft's TestNoCommitIsLostToBadDisksAndAResume has the other sizes.
func TestSmallerBoundsAreCoveredAndSafeWithAnchors(t *testing.T) {
	requireCoveredAndSafe(t,
		Bounds{Elections: 1, Entries: 1, Anchors: true}, Bounds{Entries: 2, Anchors: true},
		Bounds{Entries: 1, PowerLosses: 1, Anchors: true}, Bounds{Entries: 1, Rollbacks: 1, Anchors: true})
}

func requireCoveredAndSafe(t *testing.T, all ...Bounds) {
	t.Parallel()
	for _, bounds := range all {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) {
			t.Parallel()
			if report := Run(t.Context(), bounds, func(Report) {}); !report.Complete || report.Products < 5 {
				t.Errorf("%+v", report)
			}
		})
	}
}

func TestASearchThatIsStoppedIsNotComplete(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	if report := Run(ctx, Bounds{Elections: 1}, func(Report) { stop() }); report.Complete {
		t.Errorf("%+v", report)
	}
}

func TestProductsHoldJustTheStatesThatAPlainSearchReaches(t *testing.T) {
	for _, bounds := range []Bounds{
		{Elections: 1, Entries: 1}, {Entries: 1, PowerLosses: 1}, {Elections: 1, Rollbacks: 1}, {Elections: 1, Entries: 1, Proofs: true},
		{Entries: 2, Anchors: true},
	} {
		s := newSearch(bounds)
		start, err := s.settle()
		if err != nil {
			t.Fatal(err)
		}
		s.cover(t.Context(), start, func(Report) {})
		covered := map[[replicas]*state]bool{}
		for _, products := range s.seen {
			for _, c := range products {
				for _, a := range c.replicas[0].states {
					for _, b := range c.replicas[1].states {
						for _, last := range c.replicas[2].states {
							covered[[...]*state{a, b, last}] = true
						}
					}
				}
			}
		}
		reached := plainSearch(s, start)
		for states := range reached {
			if !covered[states] {
				t.Fatalf("%+v misses %+v, %+v, %+v", bounds, states[0].view, states[1].view, states[2].view)
			}
		}
		if len(reached) != len(covered) {
			t.Errorf("%+v covers %d states, of which only %d can be reached", bounds, len(covered), len(reached))
		}
		t.Logf("%+v: %d states", bounds, len(reached))
	}
}

// plainSearch takes one event at a time from one state of the cluster at a time, and forgets no letter.
func plainSearch(s *search, start *cluster) map[[replicas]*state]bool {
	type point struct {
		states  [replicas]*state
		network *mail
		left    [eventKinds]int8
	}
	first := point{network: s.mail(nil), left: start.left}
	for i, r := range start.replicas {
		first.states[i] = r.states[0]
	}
	seen, reached := map[point]bool{first: true}, map[[replicas]*state]bool{}
	for queue := []point{first}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		reached[at.states] = true
		take := func(i int, e event) {
			m, next := s.move(at.states[i], e), at
			if next.states[i] = m.to; e.kind > sync {
				next.left[e.kind]--
			}
			if m.news != nil {
				next.network = s.mail(slices.Concat(at.network.letters, m.news.letters))
			}
			if m.to != at.states[i] && !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
		for _, l := range at.network.letters {
			take(int(l.To-1), event{arrive, l})
		}
		for i := range replicas {
			for kind := anchor; kind < eventKinds; kind++ {
				if kind <= sync || at.left[kind] > 0 {
					take(i, event{kind: kind})
				}
			}
		}
	}
	return reached
}
