package index

import (
	"testing"

	"tideline/internal/core/wire"
)

// A reader is taken as far as a hole's start, on the word that its stream has nothing before that. A rebuild which has stopped
// at the floor has not seen what was deleted, so it cannot give that word, wherever the damage that it met lies.
func TestAHoleThatReachesTheFloorCoversWhatWasDeleted(t *testing.T) {
	floor, after := wire.Segment(58).Start(), Place{Index: 1940, Offset: 40}
	for _, damageAt := range []wire.Index{2100, 2184} {
		r := &Rebuild{
			lost: LostBlock{After: after}, floor: floor, before: floor,
			need: Place{Index: 2180, Offset: 80}, intact: damageAt, damagedSince: true,
		}
		if err := r.Step(nil); err != nil {
			t.Fatal(err)
		}
		if standIn, _ := r.Result(); len(standIn) != 1 || standIn[0].hole == nil || standIn[0].hole.From != after.Index {
			t.Errorf("with damage at %d the stand-in is %+v", damageAt, standIn[0].hole)
		}
	}
}
