package strain

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

const (
	ms    = time.Millisecond
	chunk = 1 << 20
)

// busyLog drives a gauge with a commit in each 10 ms.
type busyLog struct {
	*Gauge
	Reading
}

func newBusyLog() *busyLog {
	l := &busyLog{NewGauge(chunk, 20*ms), Reading{WriteLatency: 8 * ms, PathTime: 5 * ms}}
	l.run(2 * time.Second)
	return l
}

func (l *busyLog) run(length time.Duration) {
	for until := l.now + length; l.now < until; {
		l.Commit, l.Last, l.Entries = l.Last, l.Last+wire.BlockBytes, l.Entries+100
		l.Observe(l.now+10*ms, l.Reading)
	}
}

func TestReadersAreHeldOnlyWhileWritesQueueAndSoonAfter(t *testing.T) {
	l := newBusyLog()
	if l.Hold() != 0 || l.Pressure() != Calm {
		t.Fatalf("with no queue the hold is %v, and the pressure %d", l.Hold(), l.Pressure())
	}
	l.WriteLatency, l.PathTime = 150*ms, 75*ms // The strain lengthens the syncs too.
	if l.run(time.Second); l.Hold() != longestHold || l.Pressure() != Backlogged {
		t.Errorf("behind a queue the hold is %v, and the pressure %d", l.Hold(), l.Pressure())
	}
	l.WriteLatency, l.PathTime = 8*ms, 5*ms
	if l.run(4 * time.Second); l.Hold() > 8*ms || l.Pressure() != Calm {
		t.Errorf("4 s later the hold is %v, and the pressure %d", l.Hold(), l.Pressure())
	}
}

func TestDisksThatStaySlowComeToCountAsUsual(t *testing.T) {
	l := newBusyLog()
	l.WriteLatency, l.PathTime = 450*ms, 300*ms
	if l.run(time.Minute); l.Pressure() != Calm {
		t.Errorf("after a minute the backlog is still %v", l.Backlog())
	}
}

func TestTheBackgroundOutrunsTheLogBehindAnyBacklog(t *testing.T) {
	l := newBusyLog()
	l.LeadersBacklog = time.Second
	l.run(time.Second)
	for work := range kinds {
		var budget Budget
		budget.Earn(l.Gauge, l.Pace(work), 0)
		l.run(100 * ms)
		l.Grew(100 * chunk)
		if budget.Earn(l.Gauge, l.Pace(work), 1<<40); budget.Bytes <= 100*chunk {
			t.Errorf("work of kind %d may move %d bytes while the log grows by %d", work, budget.Bytes, 100*chunk)
		}
	}
}

func TestATurnThatLostItsProcessorLimitsOnlyTheNextFew(t *testing.T) {
	g := NewGauge(chunk, 20*ms)
	g.TurnEnded(ms)
	g.Decided(1000)
	g.TurnEnded(time.Second)
	for range 5 {
		g.Decided(g.TurnBytes())
		g.TurnEnded(ms)
	}
	if g.TurnBytes() < 512<<10 {
		t.Errorf("five quick turns later, one may decide only %d bytes", g.TurnBytes())
	}
}

// Every frame reaches a relay committed. Without the log's rate, a replay on one that lags would have no least pace.
func TestARelayKnowsTheLogsRate(t *testing.T) {
	g := NewGauge(chunk, 10*ms)
	for step := range 500 {
		end := wire.Position(step + 1)
		g.Observe(time.Duration(step)*10*ms, Reading{Last: end, Commit: end, Entries: wire.Index(100 * step)})
	}
	if rate := g.EntriesPerSecond(); rate < 9000 || rate > 11_000 {
		t.Errorf("it takes 10,000 entries a second for %d", rate)
	}
}
