package upkeep

import (
	"testing"

	"tideline/internal/notice"
	"tideline/internal/state"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// A read can fail in a gap that is filled before the read's result comes back. Nothing is damaged then.
func TestAReadOfAGapIsNotTakenForDamage(t *testing.T) {
	const segment = wire.Segment(3)
	gap := store.Ranges{store.WholeSegment(segment)}
	for name, test := range map[string]struct {
		missingAtStart store.Ranges
		wantRepair     bool
	}{
		"the segment was missing when the read began": {gap, false},
		"the segment was whole":                       {nil, true},
	} {
		end := wire.Mark{End: (segment + 2).Start()}
		u := &Upkeep{}
		u.Board = &notice.Board{}
		u.State = state.New(wire.Membership{})
		u.State.Mark = end
		recovered := &store.Recovered{}
		recovered.Manifest.Floor = end
		u.Store = store.New(recovered, store.Limits{MissingRanges: store.MaxRanges}, nil, u.Board)

		u.Review(&store.Reader{Missing: test.missingAtStart, Damaged: []wire.Segment{segment}})
		if u.HasGap() != test.wantRepair {
			t.Errorf("%s: a repair was started: %v, want %v", name, u.HasGap(), test.wantRepair)
		}
	}
}
