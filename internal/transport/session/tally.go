package session

import (
	"math"
	"slices"
	"time"

	"tideline/internal/wire"
)

// WaitBounds are the upper bounds of a Tally's buckets: two to each doubling, from an eighth of a millisecond to 16 s.
var WaitBounds = func() (bounds [35]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(125*math.Pow(2, float64(i)/2)) * time.Microsecond
	}
	return bounds
}()

// Tally counts the appends that this replica has answered itself, through any door. One that it passed on to the
// leader is not counted. It is plain numbers under the hub's lock, which Deliver holds anyway, so that counting every
// append costs the replica's goroutine no further lock and one reading of the clock for each turn.
type Tally struct {
	Sessions                int
	Saved, Refused, Unknown uint64
	// Waits counts saved appends by the time from Submit to their result. The last bucket has no upper bound.
	Waits  [len(WaitBounds) + 1]uint64
	Waited time.Duration
}

// pending is a write that waits for its result.
type pending struct {
	size  int
	since time.Duration // When it was submitted, if it is an append. Otherwise 0.
}

var born = time.Now().Add(-1)

// clock is never 0.
func clock() time.Duration { return time.Since(born) }

func (t *Tally) count(write pending, code wire.Code, now time.Duration) {
	switch {
	case write.since == 0:
	case code.Saved():
		bucket, _ := slices.BinarySearch(WaitBounds[:], now-write.since)
		t.Waits[bucket]++
		t.Saved, t.Waited = t.Saved+1, t.Waited+now-write.since
	case code == wire.Unknown:
		t.Unknown++
	default:
		t.Refused++
	}
}

// Tally is the counts since the replica started.
func (h *Hub) Tally() Tally {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tally := h.tally
	tally.Sessions = len(h.sessions)
	return tally
}
