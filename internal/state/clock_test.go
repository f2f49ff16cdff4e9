package state

import (
	"testing"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

func TestALeapOfTheWallClockExpiresNobody(t *testing.T) {
	const minute, year = 60_000, 365 * 24 * 60 * 60_000
	s := New(wire.Membership{})
	planner := NewPlanner(s, 1, PlanLimits{IssuedClients: 10, ClientIdleMillis: minute}, new(notice.Board))
	apply := func(date int64, commands ...wire.Command) {
		s.Apply(wire.SealFrame(wire.FrameHeader{Term: 1, After: s.Mark, Time: date}, commands), func(string) {})
	}
	apply(year, new(wire.OpenClient))
	for _, date := range []int64{2 * year, 0, year} {
		if apply(date); len(planner.Expiries()) > 0 {
			t.Fatalf("the client expired when the clock leapt to %d", date)
		}
	}
	for date := int64(year); date <= year+minute; date += longestTick {
		apply(date)
	}
	if len(planner.Expiries()) != 1 {
		t.Error("the client has not expired after an idle minute")
	}
}
