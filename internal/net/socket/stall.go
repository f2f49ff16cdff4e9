package socket

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/wire"
)

// A connection that stops in the middle of a message keeps its part of an Allowance. That costs nobody anything until the
// allowance runs out. Then those that have stalled are evicted, so that a user's dead clients do not hold up its live ones.
const (
	// stallLimit is how long a connection may send nothing of a message that it has begun. A slow link is not a stall.
	stallLimit = 2 * time.Second
	// overdraftStep is how much it must send in that time if it has the overdraft, since its user's other large messages wait for that.
	overdraftStep = 16 << 10
	// stallCheckEvery spaces out the looks at all readers, while an allowance is used up.
	stallCheckEvery = 250 * time.Millisecond
)

// stallWatch wraps a reader's source, for the reads that continue a message.
type stallWatch struct {
	source      io.Reader
	allowance   *Allowance
	evict       func()
	silentSince atomic.Int64 // By stallWatches.now. It is 0 unless more of a message is awaited.
	claim       *claim       // The reader's.
	stepBytes   int          // What has arrived of an overdraftStep.

	onTrickle  func()    // See Reader.OnTrickle.
	trickledAt time.Time // When the message began to arrive, or onTrickle was last called. It is zero between messages.
}

func (w *stallWatch) Read(buffer []byte) (int, error) {
	if w.allowance != nil {
		w.silentSince.CompareAndSwap(0, int64(w.allowance.watches.now()))
	}
	count, err := w.source.Read(buffer)
	if count > 0 {
		if w.stepBytes += count; !w.claim.overdrawn || w.stepBytes >= overdraftStep {
			w.reset()
		}
		w.noteArrival()
	}
	return count, err
}

func (w *stallWatch) noteArrival() {
	switch {
	case w.onTrickle == nil:
	case w.trickledAt.IsZero():
		w.trickledAt = time.Now()
	case time.Since(w.trickledAt) >= wire.TrickleTime:
		w.trickledAt = time.Now()
		w.onTrickle()
	}
}

func (w *stallWatch) endMessage() {
	w.trickledAt = time.Time{}
	w.reset()
}

func (w *stallWatch) reset() {
	if w.stepBytes = 0; w.silentSince.Load() != 0 {
		w.silentSince.Store(0)
	}
}

func (w *stallWatch) hasStalled(now time.Duration) bool {
	since := time.Duration(w.silentSince.Load())
	return since != 0 && now-since > stallLimit
}

// stallWatches are those of all the readers that draw on an allowance or its shares.
type stallWatches struct {
	mutex   sync.Mutex
	all     map[*stallWatch]struct{}
	checkAt time.Duration
	began   time.Time
}

func newStallWatches() *stallWatches {
	return &stallWatches{all: make(map[*stallWatch]struct{}), began: time.Now()}
}

// now is never 0.
func (s *stallWatches) now() time.Duration { return 1 + time.Since(s.began) }

func (s *stallWatches) add(w *stallWatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.all[w] = struct{}{}
}

func (s *stallWatches) remove(w *stallWatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.all, w)
}

// evictStalled is called when some allowance is used up. It spares the readers whose own is still ample.
func (s *stallWatches) evictStalled() {
	for _, w := range s.takeStalled() {
		w.evict()
	}
}

func (s *stallWatches) takeStalled() (stalled []*stallWatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.now()
	if now < s.checkAt {
		return nil
	}
	s.checkAt = now + stallCheckEvery
	for w := range s.all {
		if w.hasStalled(now) && !w.allowance.isAmpleThroughout() {
			stalled = append(stalled, w)
			delete(s.all, w)
		}
	}
	return stalled
}
