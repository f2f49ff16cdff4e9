package disk

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/check/wiretest"
)

// crowd is steps that have joined a scheduler, by class.
type crowd [Classes][]<-chan struct{}

func joinMany(scheduler *Scheduler, each int) (c crowd) {
	for class := Classes - 1; class >= 0; class-- {
		for range each {
			c[class] = append(c[class], scheduler.join(class, stepBytes))
		}
	}
	return c
}

func (c crowd) admitted() (counts [Classes]int) {
	for class, steps := range c {
		for _, step := range steps {
			select {
			case <-step:
				counts[class]++
			default:
			}
		}
	}
	return counts
}

// besideALog has a write of the log in flight.
func besideALog() *Scheduler { return &Scheduler{logBytes: block} }

func TestClassesGetTheirSharesHoweverLongTheyWereIdle(t *testing.T) {
	scheduler := besideALog()
	for range 1000 {
		must(t, scheduler.Lane(Replay).pass(stepBytes, func() error { return nil }))
	}
	scheduler.inFlight = usualWindow
	steps := joinMany(scheduler, 100)
	for range 90 {
		scheduler.leave(stepBytes)
	}
	for class, got := range steps.admitted() {
		if want := 10 * int(shares[class]); got < want-1 || got > want+1 {
			t.Errorf("class %d had %d steps, want about %d", class, got, want)
		}
	}
}

func TestTheWindowFollowsTheLog(t *testing.T) {
	directory := openDisk(t, t.TempDir(), true)
	must(t, directory.Allocate("log", 0))
	synctest.Test(t, func(t *testing.T) {
		scheduler := new(Scheduler)
		expect := func(when string, want int) {
			if scheduler.leave(0); scheduler.inFlight != want {
				t.Errorf("%s, %d bytes are admitted, want %d", when, scheduler.inFlight, want)
			}
		}
		scheduler.countLog(backlogBytes)
		joinMany(scheduler, 10)
		expect("beside a backlog", stepBytes)
		scheduler.countLog(-backlogBytes)
		time.Sleep(quietAfter)
		must(t, directory.ForLog(scheduler).WriteSynced("log", 0, make([]byte, block)))
		expect("just after a write", usualWindow)
		time.Sleep(quietAfter)
		expect("beside a quiet log", quietWindow)
	})
}

func TestSeveralSmallReadsShareAPlace(t *testing.T) {
	for bytes, want := range map[int]int32{block: usualWindow / leastCost, stepBytes: usualWindow / stepBytes} {
		synctest.Test(t, func(t *testing.T) {
			lane, release := besideALog().Lane(Replay), make(chan struct{})
			var running atomic.Int32
			for range 100 {
				go lane.pass(bytes, func() error {
					running.Add(1)
					<-release
					return nil
				})
			}
			synctest.Wait()
			if got := running.Load(); got != want {
				t.Errorf("%d reads of %d bytes run at once, want %d", got, bytes, want)
			}
			close(release)
		})
	}
}

func TestAReadThatWaitsForItsTurnHoldsNoBuffer(t *testing.T) {
	const reads, length = 30, 1 << 20
	directory, err := Open(t.TempDir(), true)
	must(t, err)
	defer directory.Close()
	must(t, directory.Allocate("log", 0))
	must(t, directory.Write("log", 0, make([]byte, length)))
	synctest.Test(t, func(t *testing.T) {
		scheduler := &Scheduler{inFlight: quietWindow}
		before := wiretest.LiveBytes()
		var readers sync.WaitGroup
		for range reads {
			readers.Go(func() { directory.Yielding(scheduler.Lane(Replay)).Read("log", 0, length) })
		}
		synctest.Wait()
		if grown := wiretest.LiveBytes() - before; grown > 2*reads*length {
			t.Errorf("%d waiting reads of %d bytes hold %d", reads, length, grown)
		}
		scheduler.leave(quietWindow)
		readers.Wait()
	})
}

func TestOnlyALateArchiveHasAsMuchInFlightAsTheLog(t *testing.T) {
	const logBytes = 2 * backlogBytes
	for _, test := range []struct {
		class       Class
		isLate      bool
		least, most int64
	}{
		{Archiving, false, stepBytes, stepBytes},
		{Archiving, true, logBytes, logBytes * 5 / 4},
		{Replay, true, stepBytes, stepBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, release := &Scheduler{logBytes: logBytes}, make(chan struct{})
			scheduler.SetArchiveLate(test.isLate)
			lane := scheduler.Lane(test.class)
			var inFlight atomic.Int64
			for range 100 {
				go lane.pass(lane.stepBytes(), func() error {
					inFlight.Add(int64(lane.stepBytes()))
					<-release
					return nil
				})
			}
			synctest.Wait()
			if got := inFlight.Load(); got < test.least || got > test.most {
				t.Errorf("%+v: %d bytes are in flight", test, got)
			}
			close(release)
		})
	}
}
