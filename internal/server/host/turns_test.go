package host

import (
	"testing"

	"tideline/internal/net/queue"
	"tideline/internal/server/peer"
)

func TestEveryEventGetsATurnAndOnlyABacklogWakesTheLoop(t *testing.T) {
	for name, example := range map[string]struct{ eventDuringTurn, workLeft, wantsLoop bool }{
		"quiet":                    {},
		"an event during the turn": {eventDuringTurn: true, wantsLoop: true},
		"work that was put off":    {workLeft: true, wantsLoop: true},
	} {
		taken := 0
		subject := &turns{bell: queue.NewBell()}
		subject.turn = func() (peer.Unflushed, bool) {
			taken++
			if example.eventDuringTurn {
				subject.attend() // It must neither wait nor run a second turn at once.
			}
			return nil, example.workLeft
		}
		subject.attend()
		wokeLoop := len(subject.bell) > 0
		if taken != 1 || wokeLoop != example.wantsLoop {
			t.Errorf("%s: the caller took %d turns, and that the loop was woken is %v", name, taken, wokeLoop)
		}
		subject.stop()
		subject.attend()
		if taken != 1 {
			t.Errorf("%s: a turn ran after the loop had stopped", name)
		}
	}
}
