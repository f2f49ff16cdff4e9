package rowfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// runOf gives each of some sorted names itself and some padding as its value.
func runOf(names []string, usualBytes, padding int) (Runs, *Reader) {
	w := NewWriter(usualBytes, 0)
	for _, name := range names {
		w.Add([]byte(name), append([]byte(name), make([]byte, padding)...))
	}
	file, data := w.Finish()
	return Runs{{Files: []File{{RowFile: file}}}}, &Reader{Source: func(_ *File, at, length int) []byte { return data[at:][:length] }}
}

func TestFindTellsApartNamesThatBeginAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := []string{"a", "b", "c"}
	for i := 0; len(all) < 1000; i++ {
		all = append(all, all[i]+"a", all[i]+"b", all[i]+"c")
	}
	slices.Sort(all)
	for oneIn := 1; oneIn < 20; oneIn++ {
		kept := slices.DeleteFunc(slices.Clone(all), func(string) bool { return random.IntN(oneIn) > 0 })
		runs, reader := runOf(kept, oneIn<<20, 0)
		for _, name := range all {
			_, isKept := slices.BinarySearch(kept, name)
			if value, isKnown := reader.Find(runs, name); !isKnown || isKept != (value != nil) || isKept && string(value) != name {
				t.Fatalf("with one name in %d, %q gave %q, %t", oneIn, name, value, isKnown)
			}
		}
	}
}

func BenchmarkFindInAFullFile(b *testing.B) {
	names := make([]string, 600_000)
	for i := range names {
		names[i] = fmt.Sprintf("shipment/%08x", i*7001)
	}
	runs, reader := runOf(names, 32<<20, 25)
	for i := 0; b.Loop(); i++ {
		reader.Find(runs, names[i*104729%len(names)])
	}
}
