package slotindex

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestAMapAgreesWithGosAsItGrowsAndShrinks(t *testing.T) {
	var m Map[int]
	model, random := map[string]int{}, rand.New(rand.NewPCG(1, 2))
	for step := range 200_000 {
		name := strconv.Itoa(random.IntN(4000))
		hash := Of(name) &^ (0xfffff << 44) // So that names share hashes.
		want, has := model[name]
		if got := m.Get(hash, name); (got != nil) != has || has && *got != want || m.Len() != len(model) {
			t.Fatalf("step %d: %q has %v among %d, want %d among %d", step, name, got, m.Len(), want, len(model))
		}
		switch {
		case step == 110_000:
			m.Clear()
			clear(model)
		case step/50_000%2 == 0 && random.IntN(4) > 0:
			m.Put(hash, name, step)
			model[name] = step
		default:
			if got, found := m.Remove(hash, name); got != want || found != has {
				t.Fatalf("step %d: removing %q gave %d, want %d", step, name, got, want)
			}
			delete(model, name)
		}
	}
	if len(m.index.entries) > 2048 {
		t.Errorf("%d names keep %d entries", m.Len(), len(m.index.entries))
	}
}
