package state

import (
	"math"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

func TestALeapOfTheWallClockExpiresNobody(t *testing.T) {
	const minute, year = 60_000, 365 * 24 * 60 * 60_000
	s := New(wire.Membership{})
	planner := NewPlanner(s, 1, PlanLimits{IssuedClients: 10, ClientIdleMillis: minute}, new(notice.Board))
	apply := func(date int64, commands ...wire.Command) {
		s.Apply(wire.SealFrame(wire.FrameHeader{Term: 1, After: s.LogID, Time: date}, commands), func(string) {})
	}
	apply(year, new(wire.OpenClient))
	for _, date := range []int64{2 * year, 0, year} {
		apply(date)
		if len(planner.Expiries(1000)) > 0 {
			t.Fatalf("the client expired when the clock leapt to %d", date)
		}
	}
	for date := int64(year); date <= year+minute; date += longestTick {
		apply(date)
	}
	if len(planner.Expiries(1000)) != 1 {
		t.Error("the client has not expired after an idle minute")
	}
}

func TestAFarFutureTimeCountsAsOfItsSaving(t *testing.T) {
	const now, year = 1_800_000_000_000, 365 * 24 * 60 * 60_000
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	for _, step := range []struct {
		story             string
		date, time, index int64
	}{
		{"an ordinary entry", now, now - 5, now - 5},
		{"the greatest time", now + 10, math.MaxInt64, now + 10},
		{"a writer whose clock is a little ahead", now + 20, now + 1000, now + 1000},
		{"a leader whose clock is a year behind", now - year, now + 2000, now + 2000},
		{"microseconds, under that leader", now - year, 1000 * now, now + 2000},
	} {
		l = newLeader(t, reloaded(t, l.state), roomyLimits())
		l.date = step.date
		l.expect(wire.OK, appendTo("s", "", 0, wire.Record{Time: step.time}))
		l.commit()
		if got := l.state.Whole.End.Time; got != step.index {
			t.Errorf("after %s the log's index has reached time %d, want %d", step.story, got, step.index)
		}
	}
}
