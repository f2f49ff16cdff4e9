package caller

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// overload plays a client whose tries are answered in rounds.
type overload struct {
	story    string
	appends  int
	answered map[string]bool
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
			o.story += fmt.Sprintf("> answer %s ok at-leader=%v\n", name, took)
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
	o.submit(2000, time.Minute)
	for range 20 * time.Second / latency {
		if o.round(latency) > least {
			return
		}
	}
	t.Error("the window did not grow in 20 s")
}
