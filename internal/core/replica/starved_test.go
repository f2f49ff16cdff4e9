package replica

import (
	"testing"
	"time"
)

func TestAConnectionThatIsAlwaysRefusedGetsRoomInTheEnd(t *testing.T) {
	t.Parallel()
	const turnBytes, limit, size, retryEvery = 1000, 100_000, 100, 100 * time.Millisecond
	q := newQueue(turnBytes)
	try := func(user string, connection Connection, now time.Duration) bool {
		w := queuedBy(user, connection, size, 0)
		w.arrivedAt = now
		admitted := q.admits(w, limit)
		if admitted {
			q.push(w)
		}
		return admitted
	}
	for try("", 1, 0) {
	}
	for now := time.Duration(0); now < starvedAfter; now += retryEvery {
		if try("", 2, now) {
			t.Fatalf("a full queue took a write after only %v", now)
		}
	}
	if !try("", 2, starvedAfter) {
		t.Fatal("the starved connection was refused again")
	}
	if try("", 2, starvedAfter) {
		t.Fatal("one wait earned two places")
	}

	for _, now := range []time.Duration{starvedAfter, 2 * starvedAfter} {
		for connection := range Connection(maxTurnedAway / 2) {
			try("", connection, now)
		}
	}
	if !try("alice", 3*maxTurnedAway, 2*starvedAfter) {
		t.Error("one user's starved connections have shut another user out")
	}
	for connection := range Connection(2 * maxTurnedAway) {
		try("", connection, 2*starvedAfter)
	}
	if len(q.turnedAway) > maxTurnedAway {
		t.Errorf("%d refused connections are remembered", len(q.turnedAway))
	}
}

// The queue serves 100 writes a second, and each eager connection tries again before every one of them.
func TestAConnectionThatBacksOffIsNotStarvedByTheStarved(t *testing.T) {
	t.Parallel()
	const turnBytes, limit, size, step, begins = 1000, 100_000, 100, 10 * time.Millisecond, 10 * time.Second
	for _, load := range []struct {
		eager   int
		backoff time.Duration
	}{{eager: 200, backoff: 100 * time.Millisecond}, {eager: 20, backoff: 1200 * time.Millisecond}} {
		q := newQueue(turnBytes)
		try := func(connection int, now time.Duration) bool {
			w := queuedBy("", Connection(connection), size, 0)
			w.arrivedAt = now
			admitted := q.admits(w, limit)
			if admitted {
				q.push(w)
			}
			return admitted
		}
		for try(0, 0) {
		}
		admitted := false
		for now := time.Duration(0); now < begins+5*time.Second && !admitted; now += step {
			q.pop(q.next(admitsUpTo(limit)), 1)
			for i := range load.eager {
				try(1+(i+int(now/step))%load.eager, now)
			}
			admitted = now >= begins && now%load.backoff == 0 && try(1+load.eager, now)
		}
		if !admitted {
			t.Errorf("with %+v it found no room in 5 s", load)
		}
	}
}
