package segments

import (
	"testing"

	"tideline/internal/core/wire"
)

func at(time int64) wire.Moment { return wire.Moment{Time: time, Uptime: time} }

func TestMilestonesAreFewAndNeverMakeAnEntryOlder(t *testing.T) {
	const seconds = 100_000
	var milestones Milestones
	for second := range int64(seconds + 1) {
		milestones = milestones.With(wire.Milestone{Moment: at(1000 * second), Entries: wire.Index(second)})
	}
	for age := int64(1); age < seconds; age += age/7 + 1 {
		if missed := seconds - age - int64(milestones.Ago(at(1000*seconds), 1000*age).Entries); missed < 0 || missed > age/milestonePrecision {
			t.Errorf("at an age of %d s, %d s of entries are left out", age, missed)
		}
	}
	if len(milestones) > 450 {
		t.Errorf("there are %d milestones", len(milestones))
	}
}

func TestAMilestoneFromTheFuturePinsNothing(t *testing.T) {
	milestones := Milestones{}.With(wire.Milestone{Moment: wire.Moment{Time: 1 << 50}, Entries: 5}).With(wire.Milestone{Moment: at(10), Entries: 5})
	if got := milestones.Ago(at(10), 0).Entries; got != 5 {
		t.Errorf("%d entries are dated", got)
	}
}

func TestClocksThatAreBehindForOverADayAgeNothing(t *testing.T) {
	const hour, week, today = 3600_000, 7 * 24 * 3600_000, 1000 * 24 * 3600_000
	for _, behindFor := range []int64{23 * hour, 26 * hour, 6 * 24 * hour} {
		milestones := Milestones{}.With(wire.Milestone{Moment: wire.Moment{Time: today}, Entries: 3})
		for now := int64(hour); now <= behindFor; now += hour {
			milestones = milestones.With(wire.Milestone{Moment: wire.Moment{Time: today + now - 2*week, Uptime: now}, Entries: 3})
		}
		agedAt := func(now int64) wire.Index {
			return milestones.Ago(wire.Moment{Time: today + now, Uptime: now}, week).Entries
		}
		if early, due := agedAt(week-1), agedAt(week); early != 0 || due != 3 {
			t.Errorf("after %d hours behind, %d entries expire early, and %d of 3 on time", behindFor/hour, early, due)
		}
	}
}

// An upgrade must not make the entries young again, which would keep twice as many.
func TestMilestonesWithoutAnUptimeKeepTheirAges(t *testing.T) {
	var saved, milestones Milestones
	for _, time := range []int64{1000, 5000} {
		saved = append(saved, wire.Milestone{Moment: wire.Moment{Time: time}, Entries: wire.Index(time)})
	}
	for _, old := range saved {
		var c wire.Codec
		var read wire.Milestone
		c.StartEncoding(nil)
		old.CodeAs(&c, true)
		c.StartDecoding(c.Encoded())
		read.CodeAs(&c, true)
		milestones = milestones.With(read)
	}
	if got := milestones.Ago(wire.Moment{Time: 6000, Uptime: milestones.Last().Uptime + 1000}, 4500).Entries; got != 1000 {
		t.Errorf("%d entries have aged", got)
	}
}
