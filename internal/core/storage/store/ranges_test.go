package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
)

// Ranges is held to a plain set of positions. It may call more missing only once it has been as long as it can be.
func TestRangesNeverForget(t *testing.T) {
	const positions = 400
	rapid.Check(t, func(t *rapid.T) {
		var (
			set     Ranges
			model   [positions + 20]bool
			crowded bool
		)
		change := func(r Range, add bool) {
			old, before := set, slices.Clone(set)
			if set = old.Without(r); add {
				set = old.With(r)
			}
			if !slices.Equal(old, before) {
				t.Fatal("a set was changed in place")
			}
			for at := r.From; at < r.To; at++ {
				model[at] = add
			}
			crowded = crowded || len(set) == MaxRanges
		}
		for i := range wire.Position(rapid.IntRange(0, 2*MaxRanges).Draw(t, "scattered")) {
			change(Range{3 * i, 3*i + 2}, true)
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				from := wire.Position(rapid.IntRange(0, positions).Draw(t, "from"))
				change(Range{from, from + wire.Position(rapid.IntRange(0, 20).Draw(t, "length"))}, rapid.Bool().Draw(t, "add"))
			},
			"": func(t *rapid.T) {
				for i, r := range set {
					if r.From >= r.To || i > 0 && set[i-1].To >= r.From || i >= MaxRanges {
						t.Fatalf("malformed: %v", set)
					}
				}
				for at, want := range model {
					if got := set.Overlaps(Range{wire.Position(at), wire.Position(at + 1)}); got != want && (want || !crowded) {
						t.Fatalf("position %d in %v: %t", at, set, got)
					}
				}
			},
		})
	})
}
