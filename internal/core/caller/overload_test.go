package caller

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// overload plays a client whose tries are answered in rounds.
type overload struct {
	story    string
	appends  int
	answered map[string]bool
	way      time.Duration // The part of each answer's time that is no queue.
}

var triesSent = regexp.MustCompile(`to \d: (a\d+) as`)

// newOverload begins with one quick answer. After that every node is slow.
func newOverload(latency time.Duration) *overload {
	story := "> client\n> append first\n> answer id ok client=~1\n> wait 10ms\n> answer first ok\n"
	return &overload{story: story + fmt.Sprintf("> view 1,2,3,4,5 latency=%v\n", latency), answered: map[string]bool{}}
}

func (o *overload) submit(count int, timeout time.Duration) {
	for range count {
		o.story += fmt.Sprintf("> append a%d bytes=1000 timeout=%v\n", o.appends, timeout)
		o.appends++
	}
}

// round answers the tries in flight after a while, and returns how many they were.
func (o *overload) round(took time.Duration) (count int) {
	tries := triesSent.FindAllStringSubmatch(play(o.story), -1)
	o.story += fmt.Sprintf("> wait %v\n", took)
	for _, try := range tries {
		if name := try[1]; !o.answered[name] {
			o.answered[name] = true
			o.story += fmt.Sprintf("> answer %s ok at-leader=%v replicating=%v\n", name, took, o.way)
			count++
		}
	}
	return count
}

// The appends of a standing backlog once left with time for only two answers, so a short setback made the whole window unknown.
func TestAStandingBacklogOutlastsASetback(t *testing.T) {
	const latency = 500 * time.Millisecond
	o := newOverload(latency)
	for range 30 {
		o.submit(100, 6*time.Second)
		o.round(latency)
	}
	o.round(4 * latency)
	if unknown := strings.Count(play(o.story), "UNKNOWN"); unknown > 0 {
		t.Errorf("%d appends ended as unknown", unknown)
	}
}

func TestTheEndOfABurstIsNotRefusedWhileItHasTimeForATry(t *testing.T) {
	const latency = 500 * time.Millisecond
	o := newOverload(latency)
	o.submit(200, 6*time.Second)
	for o.round(latency) > 0 {
	}
	if len(o.answered) != o.appends {
		t.Errorf("%d of %d appends were saved", len(o.answered), o.appends)
	}
}

// All that is in flight at a setback must be sent again through the least window, before any new append.
func TestAStandingQueueIsNotTakenForALongerWay(t *testing.T) {
	const latency, least = 500 * time.Millisecond, 4 * DefaultFlightBytes / 1000
	for name, event := range map[string]string{"on one node": "", "after a move": "> cut 1\n> wait 100ms\n"} {
		o := newOverload(latency)
		o.submit(2000, time.Minute)
		o.story += event
		for round := range 12 {
			if inFlight := o.round(latency); inFlight > least {
				t.Errorf("%s, %d appends were in flight in round %d", name, inFlight, round)
				break
			}
		}
	}
}

func TestAWayThatStaysLongGetsALargerWindowInTheEnd(t *testing.T) {
	const latency, least = 450 * time.Millisecond, 4 * DefaultFlightBytes / 1000
	o := newOverload(latency)
	o.way = latency
	o.submit(2000, time.Minute)
	for range 20 * time.Second / latency {
		if o.round(latency) > least {
			return
		}
	}
	t.Error("the window did not grow in 20 s")
}

// heavyWriter is a client that always has a backlog, and whose first answer took this long.
func heavyWriter(first time.Duration) *Caller {
	c := New(Config{Seeds: []string{addrOf(1)}}, [2]uint64{1, 1})
	c.route.window.pressed = true
	c.now = queueMemory
	c.route.timeSuccess(1000, first, new(wire.Result))
	return c
}

func (c *Caller) windowBytes() int { return DefaultFlightBytes + c.route.window.earned }

// answerNext lets one append's share of a round trip pass, and answers it.
func (c *Caller) answerNext(took time.Duration) {
	c.now += took / time.Duration(c.windowBytes()/1000)
	c.route.timeSuccess(1000, took, new(wire.Result))
}

// growsWithin reports whether the window reaches 1 MiB in time, on a way of 450 ms that varies a little.
func (c *Caller) growsWithin(limit time.Duration) bool {
	for end, answers := c.now+limit, 0; c.now < end && c.windowBytes() < 1<<20; answers++ {
		c.answerNext(450*time.Millisecond + time.Duration(answers%40)*time.Millisecond)
	}
	return c.windowBytes() >= 1<<20
}

// The client's quickest answer once rose only until the answers were just tolerated. Any jitter then kept its window small.
func TestAWayThatStaysLongGetsItsWholeWindowInTheEnd(t *testing.T) {
	if c := heavyWriter(10 * time.Millisecond); !c.growsWithin(queueMemory + 5*time.Second) {
		t.Errorf("the window is %d bytes", c.windowBytes())
	}
}

func TestALateSuccessDoesNotMakeTheWaySeemShort(t *testing.T) {
	c := heavyWriter(450 * time.Millisecond)
	call := &Call{Request: new(wire.HandoverRequest)}
	c.route.givenUp = []try{{id: 1, call: call}}
	c.route.tries.push(try{id: 2, call: call, sentAt: c.now})
	if !c.writeAnswered(c.peers[0], &wire.Result{ID: 1, Code: wire.OK}) {
		t.Fatal("the late success was ignored")
	}
	if !c.growsWithin(5*time.Second) || c.route.window.way.grewAt != 0 {
		t.Errorf("the window is %d bytes, and the way is %+v", c.windowBytes(), c.route.window.way)
	}
}

// A bulk load keeps a queue of its own on a slow link. If that were taken for the way, the next would be added to it.
func TestAClientsOwnQueueIsNotTakenForALongerWay(t *testing.T) {
	const way, timePerByte = 10 * time.Millisecond, time.Microsecond
	for c := heavyWriter(way); c.now < 10*queueMemory; {
		took := way + time.Duration(c.windowBytes())*timePerByte
		if took > 2*toleratedQueue {
			t.Fatalf("after %v an answer takes %v", c.now, took)
		}
		c.answerNext(took)
	}
}

// answerFor answers a full window for a while, and returns the largest that it became.
func (c *Caller) answerFor(span time.Duration, took func() time.Duration) (largest int) {
	for end := c.now + span; c.now < end && largest < 1<<20; {
		c.route.window.inFlight = c.windowBytes()
		c.answerNext(took())
		largest = max(largest, c.windowBytes())
	}
	return largest
}

func always(took time.Duration) func() time.Duration { return func() time.Duration { return took } }

func TestASteadyDelayIsSoonTakenForALongerWay(t *testing.T) {
	c := heavyWriter(10 * time.Millisecond)
	for _, way := range []time.Duration{300 * time.Millisecond, 550 * time.Millisecond} {
		if largest := c.answerFor(12*way, always(way)); largest < 1<<20 {
			t.Errorf("on a way of %v the window reached only %d bytes", way, largest)
		}
		c.route.window.earned = 64 << 10
	}
}

func TestAQueueThatComesAndGoesIsNotTakenForALongerWay(t *testing.T) {
	c := heavyWriter(10 * time.Millisecond)
	wavering := func() time.Duration { return 600*time.Millisecond + c.now%time.Second/5 }
	if largest := c.answerFor(queueMemory/2, wavering); largest > 8*DefaultFlightBytes {
		t.Errorf("the window reached %d bytes", largest)
	}
}

// Its link has slowed, and it had not been using all of its window. So for a while it sends as much as before.
func TestAClientsOwnSteadyQueueIsNotTakenForALongerWay(t *testing.T) {
	c := heavyWriter(10 * time.Millisecond)
	w := &c.route.window
	w.earned = 8 << 20
	for end := c.now + queueMemory/2; c.now < end; {
		w.inFlight = min(400_000, c.windowBytes())
		c.now += time.Millisecond
		c.route.timeSuccess(1000, time.Duration(w.inFlight)*time.Microsecond, new(wire.Result))
		if w.way.length > 100*time.Millisecond {
			t.Fatalf("the way is taken to be %v long", w.way.length)
		}
	}
}

// Other writers make the same mistake, and fill whatever room this one leaves, so each time the queue is longer and steady again.
func TestASharedQueueIsNotTakenForALongerWayTwice(t *testing.T) {
	const first = 400 * time.Millisecond
	c := heavyWriter(10 * time.Millisecond)
	w := &c.route.window
	c.answerFor(queueMemory/2, func() time.Duration { return first + w.way.length/first*first })
	if w.way.length > first+toleratedQueue {
		t.Errorf("the way is taken to be %v long", w.way.length)
	}
}

// The delay has nothing to do with what the client sends. If it stood still, the window would be 1 MiB within 4 s.
func TestALongerWayWhoseDelayVariesIsSoonNoticed(t *testing.T) {
	c := heavyWriter(10 * time.Millisecond)
	varying := func() time.Duration { return 300*time.Millisecond + c.now%time.Second/10 }
	c.answerFor(8*time.Second, varying)
	if window := c.windowBytes(); window <= 8*DefaultFlightBytes {
		t.Errorf("after 8 s on a way of 300 to 400 ms, the window is %d bytes", window)
	}
	if largest := c.answerFor(2*queueMemory, varying); largest < 1<<20 {
		t.Errorf("in the end the window reached only %d bytes", largest)
	}
}
