package store

import "time"

// pace is how long the disk has lately kept acknowledgements waiting.
type pace struct {
	flush, seal stopwatch // The latest flush, and the latest seal if it was awaited.
	busyAt      time.Duration
}

// stopwatch times a job. A job ends between two calls that tell the time, so it is read at the next.
type stopwatch struct {
	began, took time.Duration
	hasEnded    bool
}

func (w *stopwatch) end(began time.Duration) { w.began, w.hasEnded = began, true }

func (w *stopwatch) read(now time.Duration) (hadEnded bool) {
	if hadEnded, w.hasEnded = w.hasEnded, false; hadEnded {
		w.took = now - w.began
	}
	return hadEnded
}

// Waited is how long the oldest write that holds up an acknowledgement has been under way.
func (s *Store) Waited(now time.Duration) (waited time.Duration) {
	if len(s.flushes) > 0 {
		waited = now - s.flushes[0].began
	}
	if s.sealing.isBehind && s.sealIsAwaited() {
		waited = max(waited, now-s.sealing.began)
	}
	return waited
}

// SyncTime is how long the disk is taking to make a frame durable. It is 0 once the disk has been idle for a while, since an old
// measurement says nothing about the next write.
func (s *Store) SyncTime(now time.Duration) time.Duration {
	return max(s.pace.flush.took+s.pace.seal.took, s.Waited(now))
}

func (s *Store) takeTimes(now time.Duration) {
	const remembered = 500 * time.Millisecond
	p := &s.pace
	flushed, sealed := p.flush.read(now), p.seal.read(now)
	if flushed || sealed || s.Waited(now) > 0 {
		p.busyAt = now
	} else if now-p.busyAt > remembered {
		p.flush.took, p.seal.took = 0, 0
	}
}
