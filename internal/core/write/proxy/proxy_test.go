package proxy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

const (
	timeout = 600 * time.Millisecond
	grace   = 80 * time.Millisecond
)

var leader, successor = Run{Node: 1, Incarnation: 10}, Run{Node: 2, Incarnation: 20}

// bench is a proxy whose tickets are the numbers 0, 1, 2 and so on.
type bench struct {
	*Proxy[int]
	now     time.Duration
	results [][]wire.Code // Those of each ticket.
	ids     []wire.RequestID
}

func newBench() *bench {
	b := &bench{now: time.Second}
	config := Config{BundleBytes: 1000, UsualWindowBytes: 4000, MaxWindowBytes: 64000, Timeout: timeout, HandoverGrace: grace}
	b.Proxy = New(config, func(ticket int, result wire.Result) { b.results[ticket] = append(b.results[ticket], result.Code) })
	b.Redirect(b.now, leader, false)
	return b
}

func (b *bench) add(request wire.Write, size int) {
	writes := wire.BundleOf(0, request)
	writes.Senders[0].Weight = size
	b.results, b.ids = append(b.results, nil), append(b.ids, b.nextID(b.now))
	b.Add(b.now, len(b.results)-1, writes, 0)
}

// send forwards one bundle, with writes of these sizes.
func (b *bench) send(sizes ...int) *wire.Forward {
	for _, size := range sizes {
		b.add(new(wire.ClientRequest), size)
	}
	return b.Seal(b.now)
}

func (b *bench) answer(from Run, code wire.Code, tickets ...int) {
	var results []wire.Result
	for _, ticket := range tickets {
		id := wire.RequestID(ticket+1)<<nonceBits | 1 // For a write that was never sent.
		if ticket < len(b.ids) {
			id = b.ids[ticket]
		}
		results = append(results, wire.Result{ID: id, Code: code})
	}
	b.Receive(b.now, from, results)
}

func (b *bench) wait(span time.Duration) {
	b.now += span
	b.Expire(b.now)
}

func (b *bench) expect(t *testing.T, want string) {
	t.Helper()
	if got := fmt.Sprint(b.results); got != want {
		t.Fatalf("the writes were answered %s, not %s", got, want)
	}
}

func TestResultsMayComeInAnyOrderAndTwice(t *testing.T) {
	b := newBench()
	b.send(10, 10, 10)
	b.answer(leader, wire.Busy, 2, 2, 7)
	b.answer(leader, wire.OK, 0, 2)
	b.answer(leader, wire.Busy, 0)
	b.expect(t, "[[ok] [] [busy]]")
}

func TestResultsAreMatchedWhileNumbersWithNoncesWrapRound(t *testing.T) {
	b := newBench()
	b.firstID = 1<<40 - 2
	writes := b.send(10, 10, 10, 10).Open(1).Parts
	for _, at := range []int{3, 0, 2} {
		id := writes[at].Senders[0].ID
		b.Receive(b.now, leader, []wire.Result{{ID: id + 2, Code: wire.Busy}, {ID: id}})
	}
	b.expect(t, "[[ok] [] [ok] [ok]]")
}

func TestAWriteWithNoResultIsUnknownAndStaysSo(t *testing.T) {
	b := newBench()
	b.send(10)
	b.wait(timeout - time.Millisecond)
	b.expect(t, "[[]]")
	b.wait(2 * time.Millisecond)
	b.answer(leader, wire.NotLeader, 0)
	b.expect(t, "[[unknown]]")
}

func TestOnlyTheUpstreamsOwnRunIsBelieved(t *testing.T) {
	b := newBench()
	b.send(10)
	b.answer(successor, wire.NotLeader, 0)
	b.answer(Run{Node: leader.Node, Incarnation: 11}, wire.NotLeader, 0)
	b.expect(t, "[[]]")
}

func TestAFormerLeaderHasAMomentToAnswer(t *testing.T) {
	b := newBench()
	b.send(10, 10)
	if b.Redirect(b.now, successor, true) {
		t.Fatal("it moved while results were on their way")
	}
	b.answer(leader, wire.OK, 0)
	b.wait(grace)
	if !b.Redirect(b.now, successor, true) {
		t.Fatal("it is still waiting")
	}
	b.expect(t, "[[ok] [unknown]]")

	b.send(10)
	b.Redirect(b.now, leader, false) // A dead one is not waited for.
	b.expect(t, "[[ok] [unknown] [unknown]]")
}

func TestALateResultLengthensTheTimeoutUpToALimit(t *testing.T) {
	b := newBench()
	b.send(10)
	b.wait(time.Hour)
	b.answer(leader, wire.OK, 0)

	b.send(10, 10)
	b.wait(3 * timeout)
	b.answer(leader, wire.OK, 1)
	b.wait(timeout + time.Millisecond)
	b.expect(t, "[[unknown] [ok] [unknown]]")
}

// A relay leaves an upstream at the first timeout, and so gets the late result only when it has another.
func TestTheLeadersQueueIsAllowedForByEveryRoute(t *testing.T) {
	const queue = 2 * timeout
	follower := Run{Node: 3, Incarnation: 30}
	for name, test := range map[string]struct {
		meanwhile func(*bench)
		want      string
	}{
		"at once":            {func(*bench) {}, "[[unknown] [ok]]"},
		"with a new leader":  {(*bench).LeaderChanged, "[[unknown] [unknown]]"},
		"after a long while": {func(b *bench) { b.wait(timeout + longestAllowance) }, "[[unknown] [unknown]]"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench()
			b.send(10)
			b.wait(queue)
			b.Redirect(b.now, follower, true)
			b.Receive(b.now, leader, []wire.Result{{ID: b.ids[0], Code: wire.OK, LeaderTime: queue}})
			test.meanwhile(b)
			b.send(10)
			b.wait(queue)
			b.answer(follower, wire.OK, 1)
			b.expect(t, test.want)
		})
	}
}

func TestSlowDisksAreWaitedForWithinFiveSeconds(t *testing.T) {
	for queued, want := range map[time.Duration]string{0: "[[ok]]", 1800 * time.Millisecond: "[[unknown]]"} {
		b := newBench()
		b.SetSyncTime(time.Second)
		b.NoteQueued(b.now, queued)
		b.send(10)
		b.wait(3 * time.Second)
		b.answer(leader, wire.OK, 0)
		b.expect(t, want)
	}
}

func TestTheTimeoutLengthensThoughFurtherWritesTimeOutMeanwhile(t *testing.T) {
	b := newBench()
	b.send(10)
	b.wait(timeout / 4)
	b.send(10)
	b.wait(timeout + timeout/4)
	b.answer(leader, wire.OK, 0)

	b.send(10)
	b.wait(timeout + timeout/2)
	b.answer(leader, wire.OK, 2)
	b.expect(t, "[[unknown] [unknown] [ok]]")
}

func TestALongerTimeoutDoesNotLengthenTheAllowance(t *testing.T) {
	b := newBench()
	b.config.Timeout = time.Second
	b.SetPathTime(time.Hour)
	b.send(10)
	b.wait(3 * time.Second)
	b.expect(t, "[[unknown]]")
}

func TestTheFirstWriteOverALongPathGetsLonger(t *testing.T) {
	b := newBench()
	b.SetPathTime(timeout / 2)
	b.send(10)
	b.wait(timeout + timeout/4)
	b.answer(leader, wire.OK, 0)
	b.expect(t, "[[ok]]")
}

func TestAnUpstreamThatLosesSomeWritesIsFailing(t *testing.T) {
	b := newBench()
	b.send(10)
	b.wait(timeout / 2)
	b.send(10)
	b.answer(leader, wire.OK, 1)
	if b.Failing(b.now) {
		t.Fatal("it is failing before anything is overdue")
	}
	b.wait(timeout/2 + time.Millisecond)
	if !b.Failing(b.now) {
		t.Fatal("it is not failing, though a write was lost")
	}
}

// fillWindow plays round trips in which the window is kept full, and returns how much it then holds.
func (b *bench) fillWindow(latency func(inFlight int) time.Duration) (inFlight int) {
	for range 40 {
		var tickets []int
		for b.Admits(1000) {
			tickets = append(tickets, len(b.results))
			b.send(1000)
		}
		inFlight = 1000 * len(tickets)
		b.wait(latency(inFlight))
		b.answer(leader, wire.OK, tickets...)
	}
	return inFlight
}

func TestTheWindowGrowsOnALongPathAndNotBehindAQueue(t *testing.T) {
	distant := newBench().fillWindow(func(int) time.Duration { return 100 * time.Millisecond })
	queued := newBench().fillWindow(func(inFlight int) time.Duration { return time.Duration(inFlight) * 6 * time.Microsecond })
	if distant != 64000 || queued > 16000 {
		t.Errorf("the window is %d bytes on a long path, and %d behind a queue", distant, queued)
	}
}

func TestABundleIsBoundedUnlessItHasOneWrite(t *testing.T) {
	b := newBench()
	if !b.Fits(1 << 20) {
		t.Error("a large write fits no bundle")
	}
	for b.Fits(0) {
		b.add(new(wire.ClientRequest), 0)
	}
	if writes := b.Seal(b.now).Open(wire.FirstRelay).Parts; len(writes) != wire.MaxBundledWrites {
		t.Errorf("the fullest bundle opens as %d writes", len(writes))
	}
	b.add(new(wire.ClientRequest), 600)
	if b.Fits(600) {
		t.Error("two writes overfill a bundle")
	}
}

func TestDedupAdmitsABundleOnce(t *testing.T) {
	var d Dedup
	restarted := Run{Node: leader.Node, Incarnation: 5}
	got := []bool{
		d.Admit(leader, 1), d.Admit(leader, 1), d.Admit(leader, 3), d.Admit(leader, 2), d.Admit(leader, 3),
		d.Admit(restarted, 1), d.Admit(leader, 3), d.Admit(restarted, 1),
	}
	if want := []bool{true, false, true, false, false, true, false, false}; !slices.Equal(got, want) {
		t.Errorf("it admitted %v, not %v", got, want)
	}
}

func TestOneNodeCannotMakeDedupForgetAnotherOrGrow(t *testing.T) {
	var d Dedup
	d.Admit(leader, 1)
	for incarnation := range wire.Incarnation(10_000) {
		d.Admit(Run{Node: wire.FirstRelay, Incarnation: incarnation}, 1)
	}
	if d.Admit(leader, 1) || len(d.runs[wire.FirstRelay]) > runsPerNode {
		t.Errorf("it forgot the leader's bundle, or remembers too many runs: %d", len(d.runs[wire.FirstRelay]))
	}
}

// FuzzProxy does anything in any order. Every write must get exactly one result, which is its upstream's or Unknown.
func FuzzProxy(f *testing.F) {
	f.Add([]byte{0, 9, 0, 200, 1, 0, 2, 1, 3, 250, 4, 1, 0, 1, 1, 2, 4, 3, 3, 255, 1, 1})
	f.Fuzz(func(t *testing.T, script []byte) {
		b := newBench()
		var sentTo []Run
		for ; len(script) >= 2; script = script[2:] {
			switch argument := int(script[1]); script[0] % 5 {
			case 0:
				sentTo = append(sentTo, b.Upstream())
				b.send(argument * 10)
			case 1:
				b.answer(leader, wire.OK, argument%16)
			case 2:
				b.answer(successor, wire.Busy, argument%16)
			case 3:
				b.wait(time.Duration(argument*argument) * time.Millisecond)
			case 4:
				b.Redirect(b.now, []Run{leader, successor}[argument%2], argument%4 < 2)
			}
		}
		b.wait(4*timeout + time.Duration(b.window.InFlight()+len(sentTo)*2550)*time.Microsecond)
		for ticket, results := range b.results {
			fromUpstream := map[Run]wire.Code{leader: wire.OK, successor: wire.Busy}[sentTo[ticket]]
			if len(results) != 1 || results[0] != wire.Unknown && results[0] != fromUpstream {
				t.Fatalf("write %d went to %v, and was answered %v", ticket, sentTo[ticket], results)
			}
		}
		if !b.Idle() || b.window.InFlight() != 0 {
			t.Fatalf("%d bytes are still in flight", b.window.InFlight())
		}
	})
}

func TestAWriteWaitsWithEveryOtherCommitButIsAnsweredWithinFiveSeconds(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, c := range []struct {
		transfer, result time.Duration
		want             string
	}{
		{transfer: 3 * time.Second, result: 3*time.Second + step, want: "[[ok]]"},
		{transfer: 3 * time.Second, result: 3*time.Second + timeout + step, want: "[[unknown]]"},
		{transfer: time.Minute, result: answerBy + step, want: "[[unknown]]"},
	} {
		b := newBench()
		b.send(10)
		for waited := time.Duration(0); waited < c.result; waited += step {
			b.SetCommitsWaiting(b.now, waited < c.transfer)
			b.wait(step)
		}
		b.answer(leader, wire.OK, 0)
		b.expect(t, c.want)
	}
}

// passBundle has three writes saved, which take so long by the proxy's clock and by the leader's.
func (b *bench) passBundle(own, leaders time.Duration) {
	b.send(10, 10, 10)
	b.wait(own)
	for _, id := range b.ids[len(b.ids)-3:] {
		b.Receive(b.now, leader, []wire.Result{{ID: id, LeaderTime: leaders}})
	}
	b.wait(time.Millisecond)
}

func TestALostWriteIsGivenUpOnTimeThoughTheClockIsSlow(t *testing.T) {
	const flight = 100 * time.Millisecond
	for _, slowness := range []time.Duration{1, 3, 10, 100} {
		b := newBench()
		b.send(10)
		waited := time.Duration(0)
		for ; len(b.results[0]) == 0; waited += flight {
			b.passBundle(flight/slowness, flight)
		}
		if got := b.results[0][0]; got != wire.Unknown || waited < timeout || waited > timeout+3*flight {
			t.Errorf("with a clock %d times as slow, it was answered %v after %v", slowness, got, waited)
		}
	}
}

func TestALeadersFastClockCostsNoWriteThatIsAnsweredInOrder(t *testing.T) {
	b := newBench()
	b.send(10, 10)
	for _, id := range b.ids {
		b.wait(timeout / 3)
		b.Receive(b.now, leader, []wire.Result{{ID: id, LeaderTime: time.Minute}})
	}
	b.expect(t, "[[ok] [ok]]")
}
