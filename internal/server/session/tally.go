package session

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// WaitBounds are the upper bounds of a Tally's buckets: two to each doubling, from an eighth of a millisecond to 16 s.
var WaitBounds = func() (bounds [35]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(125*math.Pow(2, float64(i)/2)) * time.Microsecond
	}
	return bounds
}()

// Tally counts the results of appends where they leave for their clients, through any door, so one that was passed on
// to the leader counts once.
type Tally struct {
	Sessions                int
	Saved, Refused, Unknown uint64
	// Waits counts saved appends by the time from Submit to their result. The last bucket has no upper bound.
	Waits  [len(WaitBounds) + 1]uint64
	Waited time.Duration
	// These are parts of Waited, as the results report them.
	InProxyQueues, InLeaderQueue, OnDisks time.Duration
}

var born = time.Now().Add(-1)

// clock is never 0.
func clock() time.Duration { return time.Since(born) }

func (t *Tally) count(write pending, result *wire.Result, now time.Duration) {
	code := result.Code
	if !code.Saved() {
		write.topic.CountError(code.String())
	}
	switch {
	case write.since == 0:
	case code.Saved():
		bucket, _ := slices.BinarySearch(WaitBounds[:], now-write.since)
		t.Waits[bucket]++
		t.Saved, t.Waited = t.Saved+1, t.Waited+now-write.since
		t.InProxyQueues += result.ProxyQueueTime
		t.InLeaderQueue += result.QueueTime
		t.OnDisks += result.CommitTime
	case code == wire.Unknown || code == wire.Unchecked:
		t.Unknown++
	default:
		t.Refused++
	}
}

func (h *Hub) addToTally(more *Tally) {
	h.counting.Lock()
	defer h.counting.Unlock()
	t := &h.tally
	t.Saved += more.Saved
	t.Refused += more.Refused
	t.Unknown += more.Unknown
	t.Waited += more.Waited
	t.InProxyQueues += more.InProxyQueues
	t.InLeaderQueue += more.InLeaderQueue
	t.OnDisks += more.OnDisks
	for bucket, count := range more.Waits {
		if count > 0 {
			t.Waits[bucket] += count
		}
	}
}

// Tally is the counts since the replica started.
func (h *Hub) Tally() Tally {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counting.Lock()
	defer h.counting.Unlock()
	tally := h.tally
	tally.Sessions = len(h.sessions)
	return tally
}
