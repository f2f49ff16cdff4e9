package replica

import (
	"testing"
	"time"
)

func TestAConnectionThatIsAlwaysRefusedGetsRoomInTheEnd(t *testing.T) {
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
