package bench

import "testing"

func TestMissingEntriesWeighNoMoreThanDeliveredOnes(t *testing.T) {
	for _, c := range []struct {
		missing, timed, seen uint64
		parts                int
		want                 int64
	}{
		{missing: 700, timed: 9300, seen: 9300, parts: 1, want: 700},
		{missing: 700, parts: 1, want: 700},
		{missing: 1120, timed: 930, seen: 14880, parts: 16, want: 70},
		{missing: 1120, parts: 16, want: 70},
		{missing: 1, seen: 14880, parts: 16, want: 1},
	} {
		if got := timedShare(c.missing, c.timed, c.seen, c.parts); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
