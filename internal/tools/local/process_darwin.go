package local

import (
	"errors"
	"syscall"
)

// ChildAttributes leaves the child in its parent's process group. On macOS nothing else ties their lives together.
func ChildAttributes() *syscall.SysProcAttr { return nil }

func measure(int) (Usage, bool) { return Usage{}, false }

// isStillRunning cannot tell on macOS, so nothing waits for a stop there.
func isStillRunning(int) bool { return false }

// Confine needs Linux.
func Confine(int, int) (release func(), err error) {
	return nil, errors.New("macOS cannot keep a process to some cores")
}
