package disk

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/check/wiretest"
)

// crowd is steps that have joined a turnstile, by priority.
type crowd [priorities][]<-chan struct{}

func joinMany(turnstile *Turnstile, each int) (c crowd) {
	for _, priority := range []Priority{Replay, Archiving, CatchUp} {
		for range each {
			c[priority] = append(c[priority], turnstile.join(priority, slotsPerPlace))
		}
	}
	return c
}

func (c crowd) admitted() (counts [priorities]int) {
	for priority, steps := range c {
		for _, step := range steps {
			select {
			case <-step:
				counts[priority]++
			default:
			}
		}
	}
	return counts
}

func TestCatchUpComesFirstAndNobodyStarves(t *testing.T) {
	turnstile := new(Turnstile)
	steps := joinMany(turnstile, 100)
	for range 60 {
		turnstile.leave(slotsPerPlace)
	}
	want := [priorities]int{CatchUp: 40, Archiving: 10, Replay: 10 + turnstilePlaces} // The replays came first.
	if got := steps.admitted(); got != want {
		t.Errorf("admitted %v, want %v", got, want)
	}
}

func TestABacklogInTheLogHoldsBackAllElse(t *testing.T) {
	directory, err := Open(t.TempDir(), true)
	must(t, err)
	defer directory.Close()
	must(t, directory.Allocate("log", 0))
	synctest.Test(t, func(t *testing.T) {
		turnstile := new(Turnstile)
		upload := turnstile.Lane(Archiving).uploads()
		nextStep := func() int {
			upload.began = time.Now().Add(-time.Second)
			return upload.next()
		}

		must(t, directory.ForLog(turnstile).WriteSynced("log", 0, make([]byte, backlogBytes)))
		steps := joinMany(turnstile, 10)
		if got := steps.admitted(); got != [priorities]int{Replay: 1} {
			t.Errorf("admitted %v beside a backlog, want one step", got)
		}
		if got := nextStep(); got != leastWriteBytes {
			t.Errorf("an upload took a step of %d bytes beside a backlog", got)
		}

		time.Sleep(shortFor)
		must(t, directory.ForLog(turnstile).WriteSynced("log", 0, make([]byte, turnBytes)))
		turnstile.leave(slotsPerPlace)
		if turnstile.inside != turnstilePlaces*slotsPerPlace {
			t.Errorf("%d slots are taken after the backlog, want %d", turnstile.inside, turnstilePlaces*slotsPerPlace)
		}
		if got := nextStep(); got != largeBytes {
			t.Errorf("an upload that was late took a step of only %d bytes", got)
		}
	})
}

func TestSeveralSmallReadsShareAPlace(t *testing.T) {
	for bytes, want := range map[int]int32{smallReadBytes: turnstilePlaces * slotsPerPlace, turnBytes: turnstilePlaces} {
		synctest.Test(t, func(t *testing.T) {
			lane, release := new(Turnstile).Lane(Replay), make(chan struct{})
			var running atomic.Int32
			for range 100 {
				go lane.passRead(bytes, func() error {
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
		turnstile := &Turnstile{inside: turnstilePlaces * slotsPerPlace}
		before := wiretest.LiveBytes()
		var readers sync.WaitGroup
		for range reads {
			readers.Go(func() { directory.Yielding(turnstile.Lane(Replay)).Read("log", 0, length) })
		}
		synctest.Wait()
		if grown := wiretest.LiveBytes() - before; grown > 2*reads*length {
			t.Errorf("%d waiting reads of %d bytes hold %d", reads, length, grown)
		}
		turnstile.leave(turnstilePlaces * slotsPerPlace)
		readers.Wait()
	})
}
