//go:build !linux

package socket

import "time"

// segmentsOf counts nothing here, so a leader that loses packets is judged by its delay alone.
func segmentsOf(int) Segments { return Segments{} }

func sinceLastData(int) time.Duration { return 0 }
