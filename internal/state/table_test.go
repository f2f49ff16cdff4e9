package state

import (
	"maps"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/wire"
)

// coded is a table of numbers on its way to or from bytes.
type coded struct {
	from frozen[int]
	to   table[int]
}

func (t *coded) Fields(c *wire.Codec) {
	number := func(value *int, c *wire.Codec) { wire.Int(c, value) }
	if c.Decoding() {
		t.to.decode(c, number, func([]byte, *int) {})
	} else {
		t.from.encode(c, number)
	}
}

func recode(f frozen[int]) (table[int], error) {
	t := &coded{from: f}
	err := wire.Unmarshal(wire.Marshal(nil, t), t)
	return t.to, err
}

func contents(f frozen[int]) map[string]int {
	found := map[string]int{}
	t, _ := recode(f)
	for slot := range t.used {
		found[t.at(slot).name] = t.at(slot).value
	}
	return found
}

func TestATableThatNamesARowTwiceIsRefused(t *testing.T) {
	for _, twin := range []int{1, 3 * pageRows} {
		var live table[int]
		for i := range 4 * pageRows {
			live.edit(strconv.Itoa(i))
		}
		live.at(twin).name = "0"
		if _, err := recode(live.freeze()); err == nil {
			t.Errorf("rows 0 and %d may share a name", twin)
		}
	}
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
			"recode": func(t *rapid.T) {
				var err error
				if live, err = recode(live.freeze()); err != nil {
					t.Fatal(err)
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
