package disk

import (
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
)

// stride sizes the steps of a long transfer, since the log's next write may have to wait behind one. They are as small
// as will keep up a rate. So they grow when the device is busy, and the archive does not fall behind the log. They do not
// grow while the device is too slow for the log itself.
type stride struct {
	leastBytes  int
	bytesPerSec int64
	held        bool // It goes no faster than that rate either.
	lane        Lane // Each step waits its turn there.

	began time.Time // The last step.
}

var fullSpeed = stride{leastBytes: largeBytes}

// leastWriteBytes is half of turnBytes, because a write to new blocks is the slowest kind of step.
const leastWriteBytes = turnBytes / 2

// reads never grow. Several run at once, so one that had waited at the turnstile would come back with megabytes, and the
// log's p99 would rise from 6 ms to 35. See journal/the-archive-in-the-tail.md.
func (l Lane) reads() stride { return stride{leastBytes: turnBytes, lane: l} }

// uploads keeps up a rate at which three together are well ahead of Harrowgate's load.
func (l Lane) uploads() stride {
	return stride{leastBytes: leastWriteBytes, bytesPerSec: 150e6, lane: l}
}

// next is the size of the next step, in whole blocks.
func (s *stride) next() int {
	earned := 0
	if !s.began.IsZero() {
		earned = int(int64(min(time.Since(s.began), time.Second)) * s.bytesPerSec / int64(time.Second))
		if s.held && earned < s.leastBytes {
			poll.Nap(time.Duration(int64(s.leastBytes-earned) * int64(time.Second) / s.bytesPerSec))
		}
	}
	s.began = time.Now()
	if s.lane.deviceIsShort() {
		return s.leastBytes
	}
	return min(max(wire.WholeBlocks(earned), s.leastBytes), largeBytes)
}
