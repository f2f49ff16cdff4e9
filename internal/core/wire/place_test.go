package wire

import (
	"math"
	"testing"
)

func TestAPlaceKeepsItsTimeThroughJSON(t *testing.T) {
	for time, want := range map[int64]int64{0: 0, -5: -5, 1799060574001: 1799060574001, math.MaxInt64: 1<<51 - 1, math.MinInt64: -1 << 51} {
		if origin, from := StartAtPlace(uint64(float64(PlaceOfTime(time)))); origin != FromTime || int64(from) != want {
			t.Errorf("the time %d came back as %d, with origin %d", time, int64(from), origin)
		}
	}
	for _, index := range []uint64{0, 1<<52 - 1, math.MaxUint64} {
		if origin, from := StartAtPlace(index); origin != FromIndex || from != index {
			t.Errorf("the index %d came back as %d, with origin %d", index, from, origin)
		}
	}
}
