package health

import "time"

// slowArrival is how long one message must take before the speed of its link is in question.
const slowArrival = 150 * time.Millisecond

// Arrival is how far a long message has come.
type Arrival struct {
	MessageBytes int // Of the whole message.
	Bytes        int // That have come so far.
	Elapsed      time.Duration
}

// SlowRate is the bytes a second at which the message is coming, or 0 if it has not been coming for long.
func (a Arrival) SlowRate() uint64 {
	if a.Elapsed < slowArrival {
		return 0
	}
	return max(uint64(a.Bytes)*1000/uint64(a.Elapsed.Milliseconds()), 1)
}
