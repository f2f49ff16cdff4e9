package host

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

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

func TestAFailedAssertionEndsTheProcessWhoeverHasTheTurn(t *testing.T) {
	const variable = "TIDELINE_TEST_TURN_TAKER"
	subject := &turns{turn: func() (peer.Unflushed, bool) { panic("an invariant is broken") }}
	deferredBy := map[string]func(){"the loop": subject.stop, "a handler that recovers": func() { _ = recover() }}
	if deferred := deferredBy[os.Getenv(variable)]; deferred != nil {
		defer deferred()
		subject.attend()
		return
	}
	for taker := range deferredBy {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		child := exec.CommandContext(ctx, os.Args[0], "-test.timeout=1m", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+taker)
		output, err := child.CombinedOutput()
		cancel()
		if child.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "panic: an invariant is broken") {
			t.Errorf("%s: the process ended with %v:\n%s", taker, err, output)
		}
	}
}
