package replica

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func queuedBy(user string, connection Connection, size, place int) stretch {
	return bundled(user, place, size, connection)
}

// bundled has a write of one size from each connection.
func bundled(user string, place, size int, connections ...Connection) stretch {
	bundle := &wire.UserBundle{}
	bundle.Reset(user)
	for _, connection := range connections {
		bundle.Senders = append(bundle.Senders, wire.Sender{Connection: uint64(connection), Weight: size})
	}
	bundle.Heaviest = size
	return stretch{bundle: bundle, to: len(connections), size: size * len(connections), arrivedAt: time.Duration(place)}
}

func TestAUserWithManyConnectionsGetsOneUsersShare(t *testing.T) {
	t.Parallel()
	const turnBytes, limit = 1000, 10_000_000
	// Alice waits for as many turns as she takes herself.
	const mostTurnsAhead = 11
	q := newQueue(turnBytes)
	for connection := Connection(1); q.bytes < limit; connection++ {
		q.push(queuedBy("mallory", connection, 100, 0))
	}
	for place := range 2 {
		q.push(queuedBy("alice", 0, 5*turnBytes, place))
		q.shed(limit, func(w stretch) {
			if w.user() == "alice" {
				t.Fatal("mallory's flood has shut alice out")
			}
		})
	}
	flooded, served := 0, 0
	for !q.empty() {
		next := *q.next(wideOpen).first()
		w := q.popNext()
		if w != next {
			t.Fatal("pop did not return what peek did")
		}
		if w.user() == "mallory" {
			flooded += w.size
			continue
		}
		if int(w.arrivedAt) != served || flooded > mostTurnsAhead*turnBytes {
			t.Fatalf("alice's write %d came out in place %d, after %d bytes of the flood", w.arrivedAt, served, flooded)
		}
		served++
	}
	if served != 2 || q.bytes != 0 {
		t.Errorf("%d of alice's writes were served, and %d bytes are left", served, q.bytes)
	}
}

// admitsUpTo is a gate that is closed to larger writes.
type admitsUpTo int

func (g admitsUpTo) Admits(bytes int) bool { return bytes <= int(g) }

func TestAWriteThatWaitsForTheWindowHoldsUpNoOtherUser(t *testing.T) {
	t.Parallel()
	q, window := newQueue(1000), admitsUpTo(50_000)
	q.push(queuedBy("mallory", 1, 100_000, 0))
	for range 100 {
		q.push(queuedBy("alice", 2, 20_000, 0))
		served := q.next(window)
		if served == nil {
			t.Fatal("alice's write waits behind mallory's")
		}
		q.push(queuedBy("alice", 2, 20_000, 0))
		q.pop(served, 1)
	}
	for served := 0; q.popNext().bundle.Owner() != "mallory"; served++ {
		if served > 5 { // That is as many bytes as hers.
			t.Fatal("with the window open, mallory gets less than her share")
		}
	}
}

func TestTheOtherUsersTakeTurnsWhileOneWaitsForTheWindow(t *testing.T) {
	t.Parallel()
	q, window := newQueue(1000), admitsUpTo(50_000)
	q.push(queuedBy("mallory", 1, 100_000, 0))
	for place := range 1000 {
		q.push(queuedBy("bob", 2, 1000, place))
	}
	for range 200 { // Mallory's turn comes meanwhile.
		q.pop(q.next(window), 1)
	}
	q.push(queuedBy("alice", 3, 100, 0))
	for served := 0; q.pop(q.next(window), 1).bundle.Owner() != "alice"; served++ {
		if served > 1 {
			t.Fatal("alice waits behind bob's backlog")
		}
	}
}
