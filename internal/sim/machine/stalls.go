package machine

import "time"

// stall is a write of the log that took far longer than the disk usually does. Latencies have a long tail, so that needs no fault.
type stall struct{ from, to time.Duration }

func (m *Machine) noteFlush(began time.Duration) {
	const shortest, timesUsual, kept = 50 * time.Millisecond, 5, 64
	if now := m.site.Timeline.Now(); now-began > max(shortest, timesUsual*m.site.Speeds.Sync) {
		for len(m.stalls) > 0 && m.stalls[len(m.stalls)-1].to > began { // Writes overlap.
			began, m.stalls = min(began, m.stalls[len(m.stalls)-1].from), m.stalls[:len(m.stalls)-1]
		}
		m.stalls = append(m.stalls[max(len(m.stalls)-kept, 0):], stall{began, now})
	}
}

// StalledSince is for how long the log's writes have been stalled since a recent time.
func (m *Machine) StalledSince(since time.Duration) (total time.Duration) {
	for _, s := range m.stalls {
		total += max(s.to-max(s.from, since), 0)
	}
	return total
}
