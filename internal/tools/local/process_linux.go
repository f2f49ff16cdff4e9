package local

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

// ChildAttributes makes a child die with its parent, and leaves it to the parent to pass on a Ctrl-C.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// statFields are those of /proc/PID/stat after the program's name, or none if the process has gone.
func statFields(pid int) [][]byte {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// isStillRunning reports whether the first thread is running, asleep or waiting for a disk.
func isStillRunning(pid int) bool {
	fields := statFields(pid)
	return len(fields) > 0 && bytes.ContainsAny(fields[0], "RSD")
}

// measure reads the files that proc(5) describes.
func measure(pid int) (Usage, bool) {
	const (
		tick = 10 * time.Millisecond
		// Fields of stat, counted from the one after the program's name.
		userTicks, systemTicks = 11, 12
	)
	fields := statFields(pid)
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, peak, found := bytes.Cut(status, []byte("VmHWM:"))
	if !found || len(fields) <= systemTicks {
		return Usage{}, false
	}
	number := func(field []byte) int64 {
		value, _ := strconv.ParseInt(string(field), 10, 64)
		return value
	}
	return Usage{
		CPU:       time.Duration(number(fields[userTicks])+number(fields[systemTicks])) * tick,
		PeakBytes: number(bytes.Fields(peak)[0]) << 10,
	}, true
}
