package index

import (
	"testing"

	"tideline/internal/core/wire"
)

// standInOf has an entry for each character. A run of dashes is a hole, and a run of one letter is a piece.
func standInOf(layout string) (s StandIn) {
	for i := range layout {
		if i+1 < len(layout) && layout[i+1] == layout[i] {
			continue
		}
		p := piece{Pointer: Pointer{End: Place{Offset: wire.Offset(i + 1)}}}
		if layout[i] == '-' {
			p.hole = new(Hole)
		}
		s = append(s, p)
	}
	return s
}

func TestAStandInMendsAnotherJustIfItHasAnEntryThatWasInAHole(t *testing.T) {
	layouts := []string{""}
	for range 5 {
		var longer []string
		for _, layout := range layouts {
			longer = append(longer, layout+"-", layout+"a", layout+"b")
		}
		layouts = longer
	}
	for _, old := range layouts {
		for _, anew := range layouts {
			want := false
			for i := range old {
				want = want || old[i] == '-' && anew[i] != '-'
			}
			if got := standInOf(anew).Mends(standInOf(old)); got != want {
				t.Fatalf("%s mends %s: %t", anew, old, got)
			}
		}
	}
}
