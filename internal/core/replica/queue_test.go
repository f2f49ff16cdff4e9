package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// queued is a write whose time of arrival is its place among those of its origin.
func queued(from origin, size, place int) stretch { return queuedBy("", from.connection, size, place) }

var wideOpen = admitsUpTo(math.MaxInt)

func (q *queue) popNext() stretch { return q.pop(q.next(wideOpen), 1) }

func TestAConnectionKeepsItsOrderAcrossTheFrontLine(t *testing.T) {
	t.Parallel()
	q, pushed, popped := newQueue(10), 0, 0
	for round := range 50 {
		for range round * 7 % 30 {
			q.push(queued(origin{connection: 1}, 50, pushed))
			pushed++
		}
		for range min(q.count, 15) {
			if w := q.popNext(); w.arrivedAt != time.Duration(popped) {
				t.Fatalf("write %d came out in place %d", w.arrivedAt, popped)
			}
			popped++
		}
	}
}

func TestAFloodDelaysAnotherClientByOneTurn(t *testing.T) {
	t.Parallel()
	// The huge write waits for the flood's part of the shared lines, and then for as many bytes as its own.
	const shared = 1 + backlogTurns*10
	if huge, small := waitsBehindAFlood(t); small != 1 || huge != shared+50 {
		t.Errorf("the huge write was served after %d of the flood, and the small one after %d", huge, small)
	}
}

func waitsBehindAFlood(t *testing.T) (ofHuge, ofSmall int) {
	q, flood, huge, small := newQueue(1000), origin{connection: 1}, origin{connection: 2}, origin{connection: 3}
	for i := range 1000 {
		q.push(queued(flood, 100, i))
		q.watch(0)
	}
	q.push(queued(huge, 5000, 0))
	q.push(queued(small, 100, 0))

	servedAfter, flooded := map[origin]int{}, 0
	for !q.empty() {
		switch w := q.popNext(); {
		case w.origin() != flood:
			servedAfter[w.origin()] = flooded
		case w.arrivedAt != time.Duration(flooded):
			t.Fatalf("the flood's write %d came out in place %d", w.arrivedAt, flooded)
		default:
			flooded++
		}
	}
	if flooded != 1000 || q.bytes != 0 || len(q.users) != 0 {
		t.Errorf("%d of the flood served; the others after %v; %d bytes left", flooded, servedAfter, q.bytes)
	}
	return servedAfter[huge], servedAfter[small]
}

func TestASparseWriteOvertakesBacklogsButCannotStarveThem(t *testing.T) {
	t.Parallel()
	q, importer := newQueue(1000), origin{connection: 1}
	for i := range 10 {
		q.push(queued(importer, 50_000, i))
	}
	imported, sparse := 0, 0
	for connection := Connection(2); imported < 10; connection++ {
		if q.bytesAdmittedBy(admitsUpTo(1000)) == 0 {
			q.push(queued(origin{connection: connection}, 1000, 0))
		}
		if originOf(q.popNext()) != importer {
			sparse++
		} else if imported++; sparse < stretchTurns {
			t.Fatalf("an import went ahead of a sparse write, after only %d of those", sparse)
		}
		if sparse > stretchTurns+10*50 {
			t.Fatalf("%d sparse writes were served, and only %d imports", sparse, imported)
		}
	}
}

func TestEveryConnectionKeepsItsOrderWhateverTheSizes(t *testing.T) {
	t.Parallel()
	q, random := newQueue(100), rand.New(rand.NewPCG(1, 1))
	var pushed, popped [8]int
	for step := range 200_000 {
		filling := step/500%2 == 0
		if random.IntN(50) == 0 {
			q.watch(never)
		}
		if q.empty() || random.IntN(3) > 0 == filling {
			c := random.IntN(len(pushed))
			q.push(queued(origin{connection: Connection(c)}, 1+random.IntN(410), pushed[c]))
			pushed[c]++
			continue
		}
		w := q.popNext()
		if c := w.origin().connection; w.arrivedAt != time.Duration(popped[c]) {
			t.Fatalf("write %d of connection %d came out in place %d", w.arrivedAt, c, popped[c])
		}
		popped[w.origin().connection]++
	}
}

func TestALightWriterOvertakesBacklogsThatStandInTheFrontLine(t *testing.T) {
	t.Parallel()
	if !overtakesTheFrontLine() {
		t.Error("the light writer waits for more than one write of each of the others")
	}
}

func overtakesTheFrontLine() bool {
	const heavy, each = 4, 100
	q, light := newQueue(1000), origin{connection: heavy}
	for i := range heavy * each {
		q.push(queued(origin{connection: Connection(i % heavy)}, 1000, i/heavy))
	}
	q.watch(0)
	q.push(queued(light, 1000, 0))
	for served := 0; originOf(q.popNext()) != light; served++ {
		if served > heavy {
			return false
		}
	}
	return true
}

func originOf(w stretch) origin { return w.origin() }

func TestABundleIsServedWholeUnlessOthersWait(t *testing.T) {
	t.Parallel()
	q := newQueue(1000)
	q.push(bundled("", 0, 500, 1, 2, 3, 1, 2, 3))
	if l := q.next(wideOpen); l.first().len() != 6 || q.turnOf(l) < 3000 {
		t.Errorf("alone, it is cut to %d writes and %d bytes", l.first().len(), q.turnOf(l))
	}
	q.push(queuedBy("alice", 4, 100, 0))
	if most := q.turnOf(q.next(wideOpen)); most > 1000 {
		t.Errorf("it may keep another user waiting for %d bytes", most)
	}
}

func TestBundlesOfManyConnectionsKeepEachOnesOrder(t *testing.T) {
	t.Parallel()
	q, random := newQueue(100), rand.New(rand.NewPCG(2, 2))
	var pushed, popped [8]wire.RequestID
	for step := range 50_000 {
		if random.IntN(50) == 0 {
			q.watch(never)
		} else if random.IntN(10) == 0 {
			q.watch(-1)
		}
		if filling := step/500%2 == 0; q.empty() || random.IntN(3) > 0 == filling {
			connections := make([]Connection, 1+random.IntN(6))
			for i := range connections {
				connections[i] = Connection(random.IntN(len(pushed)))
			}
			s := bundled("", 0, 1+random.IntN(410), connections...)
			for i, c := range connections {
				s.bundle.Senders[i].ID = pushed[c]
				pushed[c]++
			}
			q.push(s)
			continue
		}
		l := q.next(wideOpen)
		s := q.pop(l, 1+random.IntN(l.first().len()))
		for _, sender := range s.bundle.Senders[s.from:s.to] {
			if sender.ID != popped[sender.Connection] {
				t.Fatalf("write %d of connection %d came out in place %d", sender.ID, sender.Connection, popped[sender.Connection])
			}
			popped[sender.Connection]++
		}
	}
	for !q.empty() {
		q.popNext()
	}
	if q.bytes != 0 || len(q.users) != 0 {
		t.Errorf("%d bytes are left", q.bytes)
	}
}

func TestALightWriterIsPickedOutOfABacklogThatStaysInBundles(t *testing.T) {
	t.Parallel()
	const bundles, light = 100, 9
	q := newQueue(1000)
	for range bundles {
		q.push(bundled("", 0, 1000, 1, 2, 3, 4))
	}
	q.push(bundled("", 1, 1000, 1, light, 2))
	q.watch(0)
	// Only the first bundle and the last are split, into four and three.
	if stretches := len(q.turns[0].front.waiting()) + len(q.turns[0].backlog.waiting()); stretches > bundles-1+4+3 {
		t.Errorf("%d bundles have become %d stretches", bundles+1, stretches)
	}
	for range 4 {
		q.popNext()
	}
	// From now on the others have backlogs, and it waits for none of their writes.
	for range 10 {
		if first := originOf(q.popNext()); first.connection != light {
			t.Fatalf("connection %d goes first", first.connection)
		}
		q.popNext()
		q.push(bundled("", 2, 1000, 1, light, 2))
	}
}

// What the shared lines cost. TestAFloodDelaysAnotherClientByOneTurn is its outer bound.
func TestANewcomerWaitsForOneTurnOfAFlood(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "E17")
	if huge, _ := waitsBehindAFlood(t); huge > 50 {
		bug.Errorf("a huge write waited for %d of the flood", huge)
	}
}

// jam is a queue whose front line is slow, with a long backlog of many connections.
func jam() (q queue, connections int) {
	q, connections = newQueue(1000), 20
	for i := range 50 * connections {
		q.push(queued(origin{connection: Connection(100 + i%connections)}, 1000, 0))
	}
	q.watch(never)
	return q, connections
}

func TestALightWritersNextWriteDoesNotJoinTheBacklog(t *testing.T) {
	t.Parallel()
	q, others := jam()
	light := origin{connection: 1}
	for i := range lightWrites {
		q.push(queued(light, 1000, i))
	}
	for served, own := 0, 0; own < lightWrites; served++ {
		if originOf(q.popNext()) == light {
			own++
		} else if served > others+lightWrites {
			t.Fatalf("its write %d waits behind the backlog", own)
		}
	}
}

func TestALargeWriteDoesNotWaitForTheWholeBacklog(t *testing.T) {
	t.Parallel()
	q, others := jam()
	large := origin{connection: 1}
	q.push(queued(large, 5000, 0))
	for served := 0; originOf(q.popNext()) != large; served++ {
		if served > others+stretchTurns {
			t.Fatal("it waits for more than one stretch of the backlog")
		}
	}
}

// Every write leaves once, and in its connection's order, however the overloads, sidings, expiries and sheddings fall.
func TestHeldWritesKeepTheirOrderAndAreNeverStranded(t *testing.T) {
	t.Parallel()
	q, random := newQueue(100), rand.New(rand.NewPCG(3, 3))
	var waiting [24][]time.Duration
	leaves := func(w stretch) {
		own := &waiting[w.origin().connection]
		if (*own)[0] != w.arrivedAt {
			t.Fatalf("write %d passed write %d", w.arrivedAt, (*own)[0])
		}
		*own = (*own)[1:]
	}
	for step := range 400_000 {
		switch draw := random.IntN(100); {
		case draw < 6:
			q.watch([]time.Duration{never, never, time.Duration(step), -1}[random.IntN(4)])
		case draw == 6:
			by := time.Duration(step - random.IntN(300))
			q.expire(by, leaves)
			for _, own := range waiting {
				if len(own) > 0 && own[0] <= by {
					t.Fatalf("write %d did not expire", own[0])
				}
			}
		case draw == 7:
			q.shed(2000+random.IntN(20_000), func(w stretch) {
				own := &waiting[w.origin().connection]
				at := slices.Index(*own, w.arrivedAt)
				*own = slices.Delete(*own, at, at+1)
			})
		case q.empty() || draw < 45+step/300%2*20:
			c := random.IntN(len(waiting))
			q.push(queued(origin{connection: Connection(c)}, 1+random.IntN(410), step))
			waiting[c] = append(waiting[c], time.Duration(step))
		case draw < 95:
			leaves(q.popNext())
		default:
			q.pushFront(q.popNext())
		}
	}
	for !q.empty() {
		leaves(q.popNext())
	}
	if q.bytes != 0 || len(q.users) != 0 {
		t.Errorf("%d bytes are left", q.bytes)
	}
}

func TestABacklogIsRefusedOnlyOnceLightWritesAreLate(t *testing.T) {
	t.Parallel()
	q, connections := jam()
	q.shedLate(-1, func(stretch) { t.Fatal("a write was refused though none is late") })
	refused := 0
	if q.shedLate(0, func(s stretch) { refused += s.len() }); q.count != connections || refused != 49*connections {
		t.Errorf("%d writes were refused and %d are left, of %d connections", refused, q.count, connections)
	}
}

// bursts is a bundle with ten appends from each of so many connections.
func bursts(first, connections int) stretch {
	var senders []Connection
	for c := range connections {
		senders = append(senders, slices.Repeat([]Connection{Connection(first + c)}, 10)...)
	}
	return bundled("", 0, 1000, senders...)
}

func TestABundleOfBurstsStaysWholeInAnOverload(t *testing.T) {
	t.Parallel()
	q, _ := jam()
	user, early := q.turns[0], origin{connection: 1}
	q.push(queued(early, 1000, -1))
	before := len(user.front.waiting()) + len(user.backlog.waiting())
	q.push(bursts(1, 8))
	if stretches := len(user.front.waiting()) + len(user.backlog.waiting()) - before; stretches != 1 {
		t.Errorf("it has become %d stretches", stretches)
	}
	for {
		if w := q.popNext(); w.origin() == early {
			if w.arrivedAt != -1 {
				t.Error("a burst has passed its connection's earlier write")
			}
			return
		}
	}
}

func BenchmarkQueueInAFlood(b *testing.B) {
	const connections, perBundle = 2000, 8
	q, _ := jam()
	var bundles []stretch
	for first := 0; first < connections; first += perBundle {
		bundles = append(bundles, bursts(1000+first, perBundle))
	}
	served := 0
	for i := 0; b.Loop(); i++ {
		for q.push(bundles[i%len(bundles)]); q.bytes > 10<<20; served++ {
			l := q.next(wideOpen)
			q.pop(l, l.first().len())
		}
	}
	b.ReportMetric(float64(served)/float64(b.N), "stretches/bundle")
}
