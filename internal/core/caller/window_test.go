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
	const backlog, roundTrip, promised = 64, 900 * time.Millisecond, 5 * time.Second
	story := "> client\n> append first\n> answer id ok client=~1\n> wait 10ms\n> answer first ok\n"
	story += fmt.Sprintf("> view 1,2,3,4,5 latency=%v\n", roundTrip)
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
				story += fmt.Sprintf("> answer %s ok at-leader=%v\n", name, roundTrip)
			}
		}
	}
	if !strings.Contains(play(story), fmt.Sprintf("a%d is SUCCEEDED", backlog)) {
		t.Errorf("only %d of %d appends were saved in %v", len(answered), backlog+1, promised)
	}
}
