package proxy

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

const megabyte, segmentBytes = 1 << 20, 64 << 20

// offloadRun drives one node's Offload, in steps of 50 ms.
type offloadRun struct {
	Offload
	now                      time.Duration
	logEnd                   uint64
	leads                    bool
	turnIsFull, disksAreFull bool
}

func newOffloadRun() *offloadRun {
	return &offloadRun{Offload: NewOffload(4*megabyte, segmentBytes), logEnd: 1, leads: true}
}

// load commits so many megabytes a second for a while. Each write takes this long, on a path that needs 2 ms.
func (r *offloadRun) load(span time.Duration, rate int, took time.Duration) {
	const step = 50 * time.Millisecond
	bytes := rate * megabyte / int(time.Second/step)
	for end := r.now + span; r.now < end; {
		r.now += step
		r.logEnd += uint64(bytes)
		if r.SetTransit(took); r.disksAreFull {
			r.SetTransit(time.Millisecond)
		}
		if r.leads && !r.On() {
			r.Saved(bytes, took, time.Millisecond, time.Millisecond)
		} else if r.leads {
			r.SavedForProxy(bytes, took, time.Millisecond, time.Millisecond)
		}
		commit := wire.Segment(r.logEnd/segmentBytes).Start() + wire.Position(r.logEnd%segmentBytes)
		r.Advance(r.now, commit, r.leads)
		if r.turnIsFull {
			r.TurnIsFull(r.now)
		}
	}
}

func (r *offloadRun) expect(t *testing.T, on bool, when string) {
	t.Helper()
	if r.On() != on {
		t.Fatalf("%s: offloading is %t", when, r.On())
	}
}

const timely, late = 5 * time.Millisecond, 100 * time.Millisecond

func TestALeaderOffloadsOnlyWhileItsLoadIsBeyondIt(t *testing.T) {
	r := newOffloadRun()
	r.load(5*time.Second, 1, late)
	r.expect(t, false, "a light load is late for some other reason")
	r.load(5*time.Second, 50, timely)
	r.load(250*time.Millisecond, 50, late)
	r.load(time.Second, 50, timely)
	r.expect(t, false, "after one stall")

	r.load(500*time.Millisecond, 50, late)
	r.expect(t, true, "backed up for half a second")
	r.load(time.Minute, 100, timely)
	r.expect(t, true, "proxies carry more than the leader could")
	r.load(4*time.Second, 30, timely)
	r.expect(t, false, "the load has fallen")
}

func TestALoadThatIsOnlyJustWithinReachSeldomMovesClients(t *testing.T) {
	r := newOffloadRun()
	r.load(5*time.Second, 52, timely)
	changes := 0
	for range 10 * time.Minute / offloadPeriod {
		before := r.On()
		took := late
		if before {
			took = timely // Only the leader alone falls behind with this load. The proxies carry it.
		}
		r.load(offloadPeriod, 50, took)
		if r.On() != before {
			changes++
		}
	}
	if changes < 3 || changes > 10 {
		t.Errorf("%d changes in ten minutes", changes)
	}
}

func TestANewLeaderCarriesOnOffloading(t *testing.T) {
	r := newOffloadRun()
	r.leads = false
	r.Follow(true)
	r.load(time.Minute, 100, timely)
	r.load(time.Second, 0, timely) // The election.
	r.leads = true
	r.load(time.Minute, 100, timely)
	r.expect(t, true, "the load is as before")
	r.load(10*time.Second, 1, timely)
	r.expect(t, false, "the load is light")
}

// On full links the log grows no faster than the leader alone once made it, however much more is offered.
func TestALeaderThatIsStillBackedUpDoesNotTakeItsClientsBack(t *testing.T) {
	r := newOffloadRun()
	r.load(5*time.Second, 50, timely)
	r.load(time.Second, 50, late)
	for range 240 {
		r.load(250*time.Millisecond, 30, late)
		r.expect(t, true, "the proxies' writes are late too")
	}
	r.load(4*time.Second, 30, timely)
	r.expect(t, false, "they are timely again")
}

func TestALeaderWhoseTurnOrDisksAreFullKeepsItsClients(t *testing.T) {
	r := newOffloadRun()
	r.turnIsFull = true
	r.load(10*time.Second, 100, late)
	r.expect(t, false, "proxies cannot help")
	r.turnIsFull, r.disksAreFull = false, true
	r.load(10*time.Second, 100, late)
	r.expect(t, false, "nor can they help the disks")
	r.disksAreFull = false
	r.load(time.Second, 100, late)
	r.expect(t, true, "the writes now wait for the links")
}
