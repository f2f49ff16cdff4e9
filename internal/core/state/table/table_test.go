package table

import (
	"bytes"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
)

func newNumberTable(cacheRows int) *Table[int] {
	t := New(func(value *int, c *wire.Codec) { wire.Int(c, value) })
	t.CacheRows = cacheRows
	return &t
}

func encodeTable(f Frozen[int]) []byte {
	var c wire.Codec
	f.Encode(&c)
	return c.Encoded()
}

func decodeTable(data []byte, cacheRows int) (t *Table[int], ok bool) {
	var c wire.Codec
	c.StartDecoding(data)
	t = newNumberTable(cacheRows)
	t.Decode(&c, func(*int) {})
	return t, !c.Failed() && len(c.Rest()) == 0
}

func contents(t *Table[int]) map[string]int {
	found := map[string]int{}
	for slot := range t.used {
		if row := t.At(slot); row.Name != "" {
			found[row.Name] = row.Value
		}
	}
	return found
}

func TestATableThatNamesARowTwiceIsRefused(t *testing.T) {
	for _, twin := range []int{1, 3 * pageRows} {
		live := newNumberTable(1)
		for i := range 4 * pageRows {
			live.Edit(fmt.Sprintf("row-%02d", i))
		}
		data := bytes.Replace(encodeTable(live.Freeze()), fmt.Appendf(nil, "row-%02d", twin), []byte("row-00"), 1)
		if _, ok := decodeTable(data, 1); ok {
			t.Errorf("rows 0 and %d may share a name", twin)
		}
	}
}

func TestATableIsAMapWhoseFrozenCopiesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			cacheRows = rapid.SampledFrom([]int{1, 7, defaultCacheRows}).Draw(t, "cacheRows")
			live      = newNumberTable(cacheRows)
			model     = map[string]int{}
			copies    []Frozen[int]
			models    []map[string]int
		)
		for i := range rapid.SampledFrom([]int{0, shelfRows - pageRows}).Draw(t, "rows to begin with") {
			*live.Edit(strconv.Itoa(-1 - i)) = 1
			model[strconv.Itoa(-1-i)] = 1
		}
		names := rapid.SliceOfN(rapid.Map(rapid.IntRange(-pageRows, 4*pageRows), strconv.Itoa), 1, 4*pageRows)
		t.Repeat(map[string]func(*rapid.T){
			"edit": func(t *rapid.T) {
				for _, name := range names.Draw(t, "names") {
					model[name] = 1 + model[name]*997%1_000_003 // So that rows grow and shrink.
					*live.Edit(name) = 1 + *live.Edit(name)*997%1_000_003
				}
			},
			"remove": func(t *rapid.T) {
				for _, name := range names.Draw(t, "names") {
					if value := live.Get(name); (value != nil) != (model[name] != 0) {
						t.Fatalf("row %s: got %v, want %d", name, value, model[name])
					} else if value != nil {
						live.Remove(name)
						delete(model, name)
					}
				}
			},
			"recode": func(t *rapid.T) {
				var ok bool
				if live, ok = decodeTable(encodeTable(live.Freeze()), cacheRows); !ok {
					t.Fatal("the table does not decode")
				}
			},
			"freeze": func(*rapid.T) { copies, models = append(copies, live.Freeze()), append(models, maps.Clone(model)) },
		})
		copies, models = append(copies, live.Freeze()), append(models, model)
		if !maps.Equal(contents(live), model) {
			t.Fatalf("the table is %v, want %v", contents(live), model)
		}
		for i, f := range copies {
			if thawed, _ := decodeTable(encodeTable(f), 1); !maps.Equal(contents(thawed), models[i]) || f.Count != len(models[i]) {
				t.Fatalf("copy %d is %v, want %v", i, contents(thawed), models[i])
			}
		}
	})
}

func TestALargeRowIsNotMovedForItsNeighbours(t *testing.T) {
	newTextTable := func() Table[string] { return New(func(value *string, c *wire.Codec) { c.Text(value) }) }
	large := strings.Repeat("x", 1<<20)
	written := newTextTable()
	written.CacheRows = 1
	*written.Edit("small") = "a"
	*written.Edit("large") = large
	written.Get("small") // This evicts the large one to its page.
	before := written.Freeze()

	var c wire.Codec
	before.Encode(&c)
	encoded := c.Encoded()
	c.StartDecoding(encoded)
	loaded := newTextTable()
	loaded.Decode(&c, func(*string) {})

	for name, rows := range map[string]*Table[string]{"written": &written, "loaded": &loaded} {
		address := &rows.pages.row(1)[0]
		rows.Remove("small")
		if &rows.pages.row(1)[0] != address || *rows.Get("large") != large {
			t.Errorf("in the %s table, the large row was moved or changed", name)
		}
		rows.Remove("large")
		if rows.pages.bytes != 0 {
			t.Errorf("the %s table is empty, but counts %d bytes", name, rows.pages.bytes)
		}
	}
	c.StartEncoding(nil)
	before.Encode(&c)
	if !bytes.Equal(c.Encoded(), encoded) {
		t.Error("the snapshot has changed")
	}
}
