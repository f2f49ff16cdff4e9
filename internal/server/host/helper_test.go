package host

import (
	"context"
	"runtime"
	"testing"

	"tideline/internal/net/queue"
)

func TestAHelpersWorkIsDoneOnceWhoeverTakesIt(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	finished := queue.NewBell()
	h, done := startHelper(ctx, "test", finished), 0
	h.Start(func() {})
	if <-finished; !h.IsDone() { // Only another goroutine can have done it.
		t.Fatal("the bell rang before the work was done")
	}
	h.Finish()
	for round := 1; round <= 2000; round++ {
		if round == 1900 {
			stop()
		}
		h.Start(func() {
			runtime.Gosched()
			done++
		})
		for range round % 4 {
			runtime.Gosched()
		}
		if h.Finish(); done != round || h.IsDone() {
			t.Fatalf("after %d rounds it has been done %d times", round, done)
		}
	}
}
