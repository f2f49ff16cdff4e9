package host

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func xp(name string) bool { return os.Getenv("X_"+name) != "" }

var pins, pinned = xp("PIN"), false

var allCores unix.CPUSet

// pin keeps the paced turn's thread on the core where it is.
func pin(wanted bool) {
	if !pins || wanted == pinned {
		return
	}
	if pinned = wanted; !wanted {
		unix.SchedSetaffinity(0, &allCores)
		return
	}
	var core uint32
	var one unix.CPUSet
	unix.SchedGetaffinity(0, &allCores)
	unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	one.Set(int(core))
	unix.SchedSetaffinity(0, &one)
}
