//go:build !race

package heap

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The race detector is left out, since it writes records of its own for each allocation.
func TestAskingForHugePagesTouchesNoMemory(t *testing.T) {
	peakMiB := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss >> 10
	}
	PreferHugePages(16 << 20) // This leaves used pages free at the end of the heap, as a program's start can.
	before := peakMiB()
	PreferHugePages(512 << 20)
	if grown := peakMiB() - before; grown > 64 {
		t.Errorf("the process grew by %d MiB", grown)
	}
}
