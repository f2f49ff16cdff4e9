package state

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestMilestonesAreFewAndNeverMakeAnEntryOlder(t *testing.T) {
	const seconds = 100_000
	var milestones Milestones
	for second := range int64(seconds + 1) {
		milestones = milestones.With(wire.Milestone{Time: 1000 * second, Entries: wire.Index(second)})
	}
	for age := int64(1); age < seconds; age += age/7 + 1 {
		if missed := seconds - age - int64(milestones.At(1000*(seconds-age)).Entries); missed < 0 || missed > age/milestonePrecision {
			t.Errorf("at an age of %d s, %d s of entries are left out", age, missed)
		}
	}
	if len(milestones) > 450 {
		t.Errorf("there are %d milestones", len(milestones))
	}
}

func TestAMilestoneFromTheFuturePinsNothing(t *testing.T) {
	milestones := Milestones{}.With(wire.Milestone{Time: 1 << 50, Entries: 5}).With(wire.Milestone{Time: 10, Entries: 5})
	if got := milestones.At(10).Entries; got != 5 {
		t.Errorf("%d entries are dated", got)
	}
}
