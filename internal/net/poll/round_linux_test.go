package poll

import (
	"testing"
	"time"
)

// The second task is posted while the first is being done, so its ring is taken with the writes that follow.
func TestATaskPostedDuringARoundIsDoneThoughNothingElseHappens(t *testing.T) {
	round, done := &NewGroup(1).choose().round, make(chan struct{})
	round.Post(func() { round.Post(func() { close(done) }) })
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		t.Fatal("the poller slept with a task waiting")
	}
}
