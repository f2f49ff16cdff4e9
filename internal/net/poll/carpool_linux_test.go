package poll

import (
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tideline/internal/net/sched"
)

func TestPatientPollersShareAThreadUntilAnAppendComes(t *testing.T) {
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL {
		t.Skip("the process has another policy than the usual one")
	}
	sched.BePrompt()
	type thread struct {
		id     int
		policy uint32
		nice   int32
	}
	// threadOf keeps a poller busy for one round, and reports who ran that.
	threadOf := func(p *poller, hurried bool) thread {
		for range 20 {
			p.schedule(nil)
		}
		found := make(chan thread, 1)
		p.round.Post(func() {
			if hurried {
				p.round.Hurry()
			}
			own, _ := unix.SchedGetAttr(0, 0)
			found <- thread{unix.Gettid(), own.Policy, own.Nice}
		})
		return <-found
	}
	pool := new(carpool)
	all := []*poller{startPoller(pool), startPoller(pool), startPoller(pool)}
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		seen := make(map[thread]bool)
		for _, p := range all {
			seen[threadOf(p, false)] = true
		}
		threads := slices.Collect(maps.Keys(seen))
		if len(threads) == 1 && threads[0].policy == unix.SCHED_BATCH && threads[0].nice == min(usual.Nice+3, 19) {
			break
		}
		if time.Since(began) > 20*time.Second {
			t.Fatalf("three busy pollers ran on %+v", threads)
		}
	}
	threadOf(all[1], true)
	if next := threadOf(all[1], true); next.policy != usual.Policy || next.nice != usual.Nice {
		t.Errorf("the round after an append ran on %+v", next)
	}
}
