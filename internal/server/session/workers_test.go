package session

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"tideline/internal/server/security"
)

// A poller wakes hundreds of one user's connections at once. The goroutine that then gets a peer's message must not wait for them all.
func TestAUsersCrowdDoesNotFillTheQueueForTheProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const connections = 500
	for kind, work := range map[string]func(*Session, func()){
		"a request": func(s *Session, step func()) { s.Work(1, step) },
		"a reply":   func(s *Session, step func()) { s.Compute(step) },
		"a body":    func(s *Session, step func()) { s.hub.Work(security.Anyone, step) },
	} {
		var steps atomic.Int64
		var parked, crowd sync.WaitGroup
		hub, wake := newHub(), make(chan struct{})
		parked.Add(connections)
		for range connections {
			session := openAs(hub, "mallory")
			crowd.Go(func() {
				parked.Done()
				<-wake
				work(session, func() { steps.Add(1) })
			})
		}
		parked.Wait()
		close(wake)
		longestWait := int64(0)
		for seen := int64(0); seen < connections; runtime.Gosched() {
			before := seen
			seen = steps.Load()
			longestWait = max(longestWait, seen-before)
		}
		if crowd.Wait(); longestWait > connections/10 {
			t.Errorf("another goroutine waited for %d steps, each on %s", longestWait, kind)
		}
	}
}
