package host

import (
	"time"
	_ "unsafe" // For linkname.
)

// nanotime is the runtime's monotonic clock. Package time drops that from its readings while the date is beyond 2157.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64

func steadyNow() time.Duration { return time.Duration(nanotime()) }
