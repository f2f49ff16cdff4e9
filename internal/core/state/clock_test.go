package state

import (
	"math"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/logclock"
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
		if len(planner.shelf.Expiries(1000)) > 0 {
			t.Fatalf("the client expired when the clock leapt to %d", date)
		}
	}
	for date := int64(year); date <= year+minute; date += logclock.LongestTick {
		apply(date)
	}
	if len(planner.shelf.Expiries(1000)) != 1 {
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

func TestSheddingPutsOffIdleExpiryButKeepsTheBound(t *testing.T) {
	const idle = 10_000
	s, date := New(wire.Membership{}), int64(0)
	planner := NewPlanner(s, 1, PlanLimits{IssuedClients: 2, ClientIdleMillis: idle}, new(notice.Board))
	apply := func(commands ...wire.Command) {
		s.Apply(wire.SealFrame(wire.FrameHeader{Term: 1, After: s.LogID, Time: date}, commands), func(string) {})
	}
	expiriesAfter := func(millis int64) int {
		for until := date + millis; date < until; {
			date += logclock.LongestTick
			apply()
		}
		return len(planner.shelf.Expiries(1000))
	}
	apply(new(wire.OpenClient), new(wire.OpenClient))
	for range 3 {
		planner.shelf.NoteShedding()
		if got := expiriesAfter(idle); got != 0 {
			t.Fatalf("%d IDs expired within an idle time of shedding", got)
		}
	}
	apply(new(wire.OpenClient))
	if got := expiriesAfter(0); got != 1 {
		t.Fatalf("%d IDs expired with one too many", got)
	}
	if got := expiriesAfter(idle + logclock.LongestTick); got != 2 {
		t.Errorf("%d of the other 2 IDs expired once shedding was long over", got)
	}
}

func TestAProducerDoesNotIdleOutWhileWritesAreShed(t *testing.T) {
	l := producing(t, 2)
	for l.date < 2*testIdle {
		l.date += logclock.LongestTick
		l.commit()
		l.planner.shelf.NoteShedding()
	}
	l.commands = l.planner.shelf.Expiries(64 << 10)
	l.expect(wire.OK, batchOf(0, 2, "new", 100))
}

func TestClocksThatAreSetBackInAQuietLogMakeNoRightDateLookFalse(t *testing.T) {
	const minute, today = 60_000, 1_800_000_000_000
	for _, isDoubted := range []bool{false, true} {
		var c logclock.Clock
		c.Tick(today)
		c.SearchTime(today)
		c.Doubt(isDoubted)
		now := int64(today)
		for range 1000 {
			now += 10 * minute
			c.Tick(min(now, today+500*minute))
			c.Reckon(10 * minute)
		}
		c.Doubt(false)
		c.Tick(today - 10_000*minute)
		if right, wrong := c.SearchTime(now), c.SearchTime(now+120*minute); right != now || wrong > now {
			t.Errorf("at %d, a right date counts as %d, and one that is two hours ahead as %d", now, right, wrong)
		}
	}
}
