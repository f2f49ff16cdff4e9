package score

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// Milliseconds is a time in a report. It may be None or Infinite.
type Milliseconds float64

var (
	// None stands where nothing was measured.
	None = Milliseconds(math.NaN())
	// Infinite is the wait for something that never came.
	Infinite = Milliseconds(math.Inf(1))
)

// InMilliseconds converts a time.
func InMilliseconds(d time.Duration) Milliseconds { return Milliseconds(d.Microseconds()) / 1000 }

// Known reports whether m is anything but None.
func (m Milliseconds) Known() bool { return !math.IsNaN(float64(m)) }

// Longest is the greater of two times, ignoring None.
func Longest(a, b Milliseconds) Milliseconds {
	if !a.Known() || b > a {
		return b
	}
	return a
}

// MarshalJSON writes None as null. JSON has no infinity, so Infinite becomes a number that fails any threshold and
// that every parser can still read.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	switch {
	case !m.Known():
		return []byte("null"), nil
	case m == Infinite:
		return []byte("1e308"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

func (m Milliseconds) String() string {
	switch {
	case !m.Known():
		return "-"
	case m == Infinite:
		return "never"
	case m < 10:
		return fmt.Sprintf("%.2f ms", float64(m))
	case m < 1000:
		return fmt.Sprintf("%.1f ms", float64(m))
	}
	return fmt.Sprintf("%.2f s", float64(m)/1000)
}
