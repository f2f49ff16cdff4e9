//go:build !linux

package socket

// segmentsOf counts nothing here, so a leader that loses packets is judged by its delay alone.
func segmentsOf(int) Segments { return Segments{} }
