package state

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
)

func newNumberTable(cacheRows int) *table[int] {
	t := newTable(func(value *int, c *wire.Codec) { wire.Int(c, value) })
	t.cacheRows = cacheRows
	return &t
}

func encodeTable(f frozen[int]) []byte {
	var c wire.Codec
	f.encode(&c)
	return c.Encoded()
}

func decodeTable(data []byte, cacheRows int) (t *table[int], ok bool) {
	var c wire.Codec
	c.StartDecoding(data)
	t = newNumberTable(cacheRows)
	t.decode(&c, func(*int) {})
	return t, !c.Failed() && len(c.Rest()) == 0
}

func contents(t *table[int]) map[string]int {
	found := map[string]int{}
	for slot := range t.used {
		if row := t.at(slot); row.name != "" {
			found[row.name] = row.value
		}
	}
	return found
}

func TestATableThatNamesARowTwiceIsRefused(t *testing.T) {
	for _, twin := range []int{1, 3 * pageRows} {
		live := newNumberTable(1)
		for i := range 4 * pageRows {
			live.edit(fmt.Sprintf("row-%02d", i))
		}
		data := bytes.Replace(encodeTable(live.freeze()), fmt.Appendf(nil, "row-%02d", twin), []byte("row-00"), 1)
		if _, ok := decodeTable(data, 1); ok {
			t.Errorf("rows 0 and %d may share a name", twin)
		}
	}
}

// The collector's work is in proportion to the objects that it finds.
func TestATableHasFewObjects(t *testing.T) {
	const rows = 200_000
	liveObjects := func() uint64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return memory.HeapObjects
	}
	before, s := liveObjects(), New(wire.Membership{})
	for i := range rows {
		s.streams.edit(strconv.Itoa(i)).Add(wire.Index(i), 1, 0, 0, 0, 0)
	}
	if objects := liveObjects() - before; objects > rows/4 {
		t.Errorf("%d streams take %d objects", rows, objects)
	}
	if copied := allocatedBy(func() { s.Freeze() }); copied > rows {
		t.Errorf("a snapshot of %d streams copies %d bytes", rows, copied)
	}
}

func TestATableIsAMapWhoseFrozenCopiesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			cacheRows = rapid.SampledFrom([]int{1, 7, defaultCacheRows}).Draw(t, "cacheRows")
			live      = newNumberTable(cacheRows)
			model     = map[string]int{}
			copies    []frozen[int]
			models    []map[string]int
		)
		for i := range rapid.SampledFrom([]int{0, shelfRows - pageRows}).Draw(t, "rows to begin with") {
			*live.edit(strconv.Itoa(-1 - i)) = 1
			model[strconv.Itoa(-1-i)] = 1
		}
		names := rapid.SliceOfN(rapid.Map(rapid.IntRange(-pageRows, 4*pageRows), strconv.Itoa), 1, 4*pageRows)
		t.Repeat(map[string]func(*rapid.T){
			"edit": func(t *rapid.T) {
				for _, name := range names.Draw(t, "names") {
					model[name] = 1 + model[name]*997%1_000_003 // So that rows grow and shrink.
					*live.edit(name) = 1 + *live.edit(name)*997%1_000_003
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
				var ok bool
				if live, ok = decodeTable(encodeTable(live.freeze()), cacheRows); !ok {
					t.Fatal("the table does not decode")
				}
			},
			"freeze": func(*rapid.T) { copies, models = append(copies, live.freeze()), append(models, maps.Clone(model)) },
		})
		copies, models = append(copies, live.freeze()), append(models, model)
		if !maps.Equal(contents(live), model) {
			t.Fatalf("the table is %v, want %v", contents(live), model)
		}
		for i, f := range copies {
			if thawed, _ := decodeTable(encodeTable(f), 1); !maps.Equal(contents(thawed), models[i]) || f.count != len(models[i]) {
				t.Fatalf("copy %d is %v, want %v", i, contents(thawed), models[i])
			}
		}
	})
}

func TestALargeRowIsNotMovedForItsNeighbours(t *testing.T) {
	newTextTable := func() table[string] { return newTable(func(value *string, c *wire.Codec) { c.Text(value) }) }
	large := strings.Repeat("x", 1<<20)
	written := newTextTable()
	written.cacheRows = 1
	*written.edit("small") = "a"
	*written.edit("large") = large
	written.get("small") // This evicts the large one to its page.
	before := written.freeze()

	var c wire.Codec
	before.encode(&c)
	encoded := c.Encoded()
	c.StartDecoding(encoded)
	loaded := newTextTable()
	loaded.decode(&c, func(*string) {})

	for name, rows := range map[string]*table[string]{"written": &written, "loaded": &loaded} {
		address := &rows.pages.row(1)[0]
		rows.remove("small")
		if &rows.pages.row(1)[0] != address || *rows.get("large") != large {
			t.Errorf("in the %s table, the large row was moved or changed", name)
		}
		rows.remove("large")
		if rows.pages.bytes != 0 {
			t.Errorf("the %s table is empty, but counts %d bytes", name, rows.pages.bytes)
		}
	}
	c.StartEncoding(nil)
	before.encode(&c)
	if !bytes.Equal(c.Encoded(), encoded) {
		t.Error("the snapshot has changed")
	}
}
