package host

import (
	"context"
	"runtime"
	"testing"
)

func TestAHelpersWorkIsDoneOnceWhoeverTakesIt(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	h, done := startHelper(ctx), 0
	begun := make(chan struct{})
	h.runBoth(func() { <-begun }, func() { close(begun) }) // Only another goroutine can end this.
	for round := 1; round <= 2000; round++ {
		if round == 1900 {
			stop()
		}
		h.runBoth(func() {
			for range round % 4 {
				runtime.Gosched()
			}
		}, func() {
			runtime.Gosched()
			done++
		})
		if done != round {
			t.Fatalf("after %d rounds it has been done %d times", round, done)
		}
	}
	stop()
}
