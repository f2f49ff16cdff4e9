// Package chance is the simulator's only source of randomness. Each component draws from a stream of its own, so that
// removing one fault from a plan does not redraw everything else. All arithmetic is on integers, because floating
// point may differ between processors.
package chance

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"tideline/internal/core/wire"
)

// Stream is one component's random numbers.
type Stream struct{ source rand.PCG }

// New returns the stream that a seed gives to the component with this name and number.
func New(seed uint64, name string, number int) *Stream {
	var s Stream
	s.source.Seed(Mix(seed), Mix(uint64(wire.Checksum([]byte(name)))<<32|uint64(uint32(number))))
	return &s
}

// Mix scrambles a number, so that close inputs give unrelated outputs.
func Mix(value uint64) uint64 {
	high, low := bits.Mul64(value^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xd1342543de82ef95)
	return high ^ low
}

// Uint64 is 64 random bits.
func (s *Stream) Uint64() uint64 { return s.source.Uint64() }

// Below is uniform in [0, limit).
func (s *Stream) Below(limit int) int { return int(Between(s, 0, int64(limit)-1)) }

// OneIn is true once in n times.
func (s *Stream) OneIn(n int) bool { return s.Below(n) == 0 }

// Percent is true that often in a hundred. It draws nothing for 0.
func (s *Stream) Percent(percent int) bool { return percent > 0 && s.Below(100) < percent }

// Latency is at least half of typical and about typical on average, with a tail that halves as it doubles.
func (s *Stream) Latency(typical time.Duration) time.Duration {
	const longestTail = 7
	doublings := min(bits.TrailingZeros64(s.Uint64()), longestTail)
	return typical/2 + Between(s, 0, typical<<doublings/4)
}

// Between is uniform in [low, high].
func Between[T ~int | ~int64](s *Stream, low, high T) T {
	scaled, _ := bits.Mul64(s.Uint64(), uint64(high-low)+1)
	return low + T(scaled)
}

// Scale is in [low, high], with each doubling as likely as the next. Low must be positive.
func Scale[T ~int | ~int64](s *Stream, low, high T) T {
	from := low << s.Below(max(bits.Len64(uint64((high-1)/low)), 1))
	return Between(s, from, min(2*from, high))
}

// Pick is one of the choices.
func Pick[T any](s *Stream, choices ...T) T { return choices[s.Below(len(choices))] }
