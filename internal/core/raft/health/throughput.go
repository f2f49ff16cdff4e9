package health

import "time"

const (
	// Throughput is counted over a window of this many slots.
	slotTime    = 100 * time.Millisecond
	windowSlots = 6
	// The peak loses this fraction with each slot, and so halves in about half a minute.
	peakDecay = 400
	// Fewer bytes than this in a window cannot be why a link loses packets, however small the replica's limits are.
	leastCongestingBytes = 1 << 20
)

// throughput compares what a leader replicates with the most that any leader has lately kept up. An overloaded leader and
// one behind a throttled link are equally late, and only this tells them apart.
type throughput struct {
	total   uint64 // By the present leader's count.
	movedAt time.Duration

	slots   [2 * windowSlots]uint64 // Bytes in each slot of two windows, the newest first.
	slotEnd time.Duration
	peak    uint64 // The most bytes that each of two windows in a row has had. So a short burst does not count.
}

// changeLeader halves the peak. If it is the whole cluster that has slowed down, an election or two will then show that.
func (t *throughput) changeLeader(now time.Duration) {
	*t = throughput{peak: t.peak / 2, movedAt: now, slotEnd: now + slotTime}
}

func (t *throughput) observe(now time.Duration, total uint64) {
	if now >= t.slotEnd {
		t.peak -= t.peak / peakDecay
		t.peak = max(t.peak, min(sum(t.slots[:windowSlots]), sum(t.slots[windowSlots:])))
		copy(t.slots[1:], t.slots[:])
		t.slots[0] = 0
		t.slotEnd = now + slotTime
	}
	if total <= t.total {
		return
	}
	// The first count may cover a long time before this replica was following.
	if t.total != 0 {
		t.slots[0] += total - t.total
	}
	t.total = total
	t.movedAt = now
}

// nearPeak reports whether the latest window, and the slot that is filling, have at least half of the peak. Throughput
// varies that much under overload. More is asked of a leader whose own link is seen to lose packets.
func (t *throughput) nearPeak(floor uint64, lossy bool) bool {
	least := t.peak / 2
	if lossy {
		least = max(t.peak*3/4, leastCongestingBytes)
	}
	return sum(t.slots[:windowSlots+1]) >= max(floor, least)
}

func sum(slots []uint64) (total uint64) {
	for _, bytes := range slots {
		total += bytes
	}
	return total
}
