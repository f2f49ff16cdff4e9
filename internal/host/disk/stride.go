package disk

import (
	"time"

	"tideline/internal/transport/poll"
	"tideline/internal/wire"
)

// stride sizes the steps of a long transfer, since the log's next write may have to wait behind one. They are as small
// as will keep up a rate. So they grow when the device is busy, and the archive does not fall behind the log.
type stride struct {
	leastBytes  int
	bytesPerSec int64
	held        bool       // It goes no faster than that rate either.
	turnstile   *Turnstile // Each step waits its turn there, unless it is nil.

	began time.Time // The last step.
}

var (
	fullSpeed   = stride{leastBytes: largeBytes}
	gentleReads = stride{leastBytes: 256 << 10, bytesPerSec: 500e6}
	// A write to new blocks is the slowest kind. Three uploads at this rate are well ahead of Harrowgate's load.
	gentleWrites = stride{leastBytes: 128 << 10, bytesPerSec: 150e6, held: true}
)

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
	return min(max(wire.WholeBlocks(earned), s.leastBytes), largeBytes)
}
