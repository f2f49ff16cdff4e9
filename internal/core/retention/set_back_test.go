package retention

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// A whole cluster would take too long to live through a day, so this hands the keeper its polls.
func TestClocksThatAreBehindForOverADayAgeNothing(t *testing.T) {
	const week, today = 7 * 24 * time.Hour, 1000 * 24 * time.Hour
	bug, k := knownbug.Expect(t, "t-commit-2"), new(Keeper)
	agedAfter := func(behindFor time.Duration) wire.Milestone {
		k.State, k.calendar = new(state.State), calendar{}
		pollAt := func(now, skew time.Duration) {
			c := &k.calendar
			c.askedAt, c.datedAt = now, now
			c.poll = &poll{majority: 1, times: []int64{(today + now + skew).Milliseconds()}, reached: wire.Milestone{Entries: 3}}
			if k.closePoll(); c.due != nil {
				k.State.Milestones, c.due = k.State.Milestones.With(*c.due), nil
			}
		}
		pollAt(0, 0)
		for now := time.Hour; now <= behindFor; now += time.Hour {
			pollAt(now, -2*week)
		}
		pollAt(behindFor+time.Hour, 0)
		return k.reached(week.Milliseconds())
	}
	if aged := agedAfter(23 * time.Hour).Entries; aged > 0 {
		t.Errorf("%d entries were aged in under a day", aged)
	}
	if aged := agedAfter(26 * time.Hour).Entries; aged > 0 {
		bug.Errorf("%d entries that are 27 hours old count as a week old", aged)
	}
}
