//go:build !linux && !darwin

package socket

import "time"

// limitSilence only lets the client, which shares this package's framing, build where no replica runs.
func limitSilence(int, time.Duration) error { return nil }
