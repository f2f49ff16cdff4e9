package state

import (
	"maps"
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

func contents(f frozen[int]) map[string]int {
	found := map[string]int{}
	for _, page := range f.pages {
		for _, r := range page {
			if r.name != "" {
				found[r.name] = r.value
			}
		}
	}
	return found
}

func TestATableIsAMapWhoseFrozenCopiesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			live   table[int]
			model  = map[string]int{}
			copies []frozen[int]
			models []map[string]int
		)
		names := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 4*pageRows), strconv.Itoa), 1, pageRows)
		t.Repeat(map[string]func(*rapid.T){
			"edit": func(t *rapid.T) {
				for _, name := range names.Draw(t, "names") {
					*live.edit(name)++
					model[name]++
				}
			},
			"remove": func(t *rapid.T) {
				for _, name := range names.Draw(t, "names") {
					if value := live.get(name); (value != nil) != (model[name] != 0) {
						t.Fatalf("row %s: got %v, want %d", name, value, model[name])
					} else if value != nil {
						live.remove(name)
						delete(model, name)
					}
				}
			},
			"freeze": func(*rapid.T) { copies, models = append(copies, live.freeze()), append(models, maps.Clone(model)) },
		})
		copies, models = append(copies, live.freeze()), append(models, model)
		for i, f := range copies {
			if !maps.Equal(contents(f), models[i]) || f.count != len(models[i]) {
				t.Fatalf("copy %d is %v, want %v", i, contents(f), models[i])
			}
		}
	})
}
