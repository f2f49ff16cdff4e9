package replica

import (
	"testing"
	"time"
)

func TestAFullQueueShedsTheNewestOfItsHeaviestConnection(t *testing.T) {
	t.Parallel()
	const limit, size = 100_000, 100
	q := newQueue(1000)
	for place := range limit / size {
		q.push(bundled("", place, size/2, 1, 1))
	}
	q.push(queuedBy("", 2, size, 0))
	q.push(queuedBy("", 2, size, 1))
	q.push(queuedBy("alice", 3, limit/4, 0))
	newest := time.Duration(limit)
	q.shed(limit, func(w stretch) {
		if w.origin().connection != 1 || w.arrivedAt > newest {
			t.Fatalf("it shed write %d of connection %d", w.arrivedAt, w.origin().connection)
		}
		newest = w.arrivedAt
	})
	if q.bytes > limit || q.bytes < limit*7/8 {
		t.Errorf("%d bytes are left", q.bytes)
	}
	for !q.empty() {
		q.popNext()
	}
	if q.bytes != 0 || len(q.users) != 0 {
		t.Errorf("%d bytes are unaccounted for", q.bytes)
	}
}

func TestAWriteBeyondTheLimitPassesByItself(t *testing.T) {
	t.Parallel()
	q, refused := newQueue(1000), 0
	for connection := range Connection(3) {
		q.push(queuedBy("", connection, 50_000, 0))
		q.shed(10_000, func(stretch) { refused++ })
	}
	if refused != 2 || q.count != 1 {
		t.Errorf("%d were refused, and %d are left", refused, q.count)
	}
}

// The queue serves 100 writes a second, and each eager connection tries again before every one of them.
func TestAWriterThatBacksOffIsNotStarvedByEagerOnes(t *testing.T) {
	t.Parallel()
	const turnBytes, limit, size, step, begins = 1000, 100_000, 100, 10 * time.Millisecond, 10 * time.Second
	for _, eager := range []int{1, 20, 200} {
		q, light := newQueue(turnBytes), Connection(1+eager)
		for now := time.Duration(0); ; now += step {
			for i := range max(eager, 20) {
				q.push(queuedBy("", Connection((i+int(now/step))%eager), size, 0))
			}
			if now == begins {
				q.push(queuedBy("", light, size, 0))
			}
			q.shed(limit, func(w stretch) {
				if w.origin().connection == light {
					t.Fatalf("beside %d eager connections it was refused", eager)
				}
			})
			if originOf(q.popNext()).connection == light {
				break
			}
			if now > begins+5*time.Second {
				t.Fatalf("beside %d eager connections it was not served in 5 s", eager)
			}
		}
	}
}
