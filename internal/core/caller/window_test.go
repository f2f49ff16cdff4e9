package caller

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// A slow disk or a starved machine makes every answer slow, however little the client sends, and so holds its window at the
// least. A new append must still get past a modest backlog within the 5 seconds of promise 5.
func TestSmallBacklogDrainsWhileEveryAnswerIsSlow(t *testing.T) {
	requireBacklogDrains(t, 64, "", "900ms", "at-leader=900ms")
}

// On starved machines most of a write's time is in waits for a processor that no result reports, and every idle node looks faster.
func TestSmallBacklogDrainsThoughLittleOfEachWaitIsExplained(t *testing.T) {
	const timing = "at-leader=250ms committing=250ms"
	for _, latency := range []string{"900ms", "250ms"} {
		requireBacklogDrains(t, 150, timing, latency, timing)
	}
}

// requireBacklogDrains takes the latency that the nodes report, and what the first answer and the later ones say of their time.
func requireBacklogDrains(t *testing.T, backlog int, firstTiming, latency, timing string) {
	t.Helper()
	const roundTrip, promised = 900 * time.Millisecond, 5 * time.Second
	story := "> client\n> append first\n> answer id ok client=~1\n> wait 10ms\n> answer first ok " + firstTiming + "\n"
	story += fmt.Sprintf("> view 1,2,3,4,5 latency=%v\n", latency)
	for i := range backlog + 1 {
		story += fmt.Sprintf("> append a%d bytes=1000\n", i)
	}
	sent := regexp.MustCompile(`to \d: (a\d+) as`)
	answered := map[string]bool{}
	for range promised / roundTrip {
		tries := sent.FindAllStringSubmatch(play(story), -1)
		story += fmt.Sprintf("> wait %v\n", roundTrip)
		for _, try := range tries {
			name := try[1]
			if !answered[name] {
				answered[name] = true
				story += fmt.Sprintf("> answer %s ok %s\n", name, timing)
			}
		}
	}
	if !strings.Contains(play(story), fmt.Sprintf("a%d is SUCCEEDED", backlog)) {
		t.Errorf("only %d of %d appends were saved in %v", len(answered), backlog+1, promised)
	}
}

func TestAWriterStaysOnARouteThatIsNoSlowerThanItsCommitsExplain(t *testing.T) {
	story := "> client\n> append first\n> answer id ok client=~1\n> wait 10ms\n> answer first ok at-leader=130ms committing=130ms\n> append next\n"
	for wait, want := range map[string]int{"500ms": 1, "800ms": 2} {
		if tries := strings.Count(play(story+"> wait "+wait+"\n"), ": next as"); tries != want {
			t.Errorf("it was sent %d times in %s", tries, wait)
		}
	}
}
