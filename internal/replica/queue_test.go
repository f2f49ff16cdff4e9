package replica

import (
	"testing"
	"time"
)

func TestAConnectionKeepsItsOrderAcrossTheFrontLine(t *testing.T) {
	q, pushed, popped := newQueue(10), 0, 0
	for round := range 50 {
		for range round * 7 % 30 {
			q.push(write{origin: origin{connection: 1}, size: 50, arrivedAt: time.Duration(pushed)})
			pushed++
		}
		for range min(q.count, 15) {
			if w := q.pop(); w.arrivedAt != time.Duration(popped) {
				t.Fatalf("write %d came out in place %d", w.arrivedAt, popped)
			}
			popped++
		}
	}
}

func TestAFloodDelaysAnotherClientByOneTurn(t *testing.T) {
	q, flood, huge, small := newQueue(1000), origin{connection: 1}, origin{connection: 2}, origin{connection: 3}
	q.push(write{origin: origin{connection: 4}, size: frontTurns * 1000}) // This fills the front line.
	for i := range 100 {
		q.push(write{origin: flood, size: 100, arrivedAt: time.Duration(i)})
	}
	q.push(write{origin: huge, size: 5000})
	q.push(write{origin: small, size: 100})

	servedAfter, flooded := map[origin]int{}, 0
	for !q.empty() {
		switch w := q.pop(); {
		case w.origin != flood:
			servedAfter[w.origin] = flooded
		case w.arrivedAt != time.Duration(flooded):
			t.Fatalf("the flood's write %d came out in place %d", w.arrivedAt, flooded)
		default:
			flooded++
		}
	}
	if flooded != 100 || servedAfter[small] != 10 || servedAfter[huge] != 50 || q.bytes != 0 || len(q.lines) != 0 {
		t.Errorf("%d of the flood served; the others after %v; %d bytes left", flooded, servedAfter, q.bytes)
	}
}
