package sched

import (
	"tideline/internal/net/knob"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// makeAllPrompt looks twice. A new thread takes after the one that starts it, which the first look may not have reached.
func makeAllPrompt() bool {
	if own, err := unix.SchedGetAttr(0, 0); err != nil || own.Policy != unix.SCHED_NORMAL {
		return false
	}
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			setThread(id, false)
		}
	}
	return true
}

// setThread takes 0 for the calling thread. It is only advice, so a refusal is no error.
func setThread(id int, patient bool) {
	settings, err := unix.SchedGetAttr(id, 0)
	if err != nil {
		return
	}
	settings.Policy, settings.Runtime = unix.SCHED_NORMAL, uint64(promptSlice)
	if patient {
		settings.Policy, settings.Runtime = unix.SCHED_BATCH, uint64(patientSlice) // Its waking then interrupts nobody.
	}
	_ = unix.SchedSetAttr(id, settings, 0)
}

// addNice changes the calling thread, and reports whether it could.
func addNice(steps int32) bool {
	settings, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return false
	}
	const leastNice = -20
	settings.Nice += steps
	return settings.Nice >= leastNice && unix.SchedSetAttr(0, settings, 0) == nil
}

func threadUsage() (total usage) {
	text, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, _ = fmt.Sscan(string(text), &total.ran, &total.waited)
	return total
}

func applyKnobs() {
 a := &unix.SchedAttr{Policy: unix.SCHED_BATCH, Runtime: uint64(patientSlice), Nice: int32(3+knob.V[knob.Pat])}
 if v := knob.V[knob.C]; v > 0 { a.Runtime = uint64(v)*1000 }
 var set unix.CPUSet
 for c := range 32 { if n := knob.V[knob.Cpus]; n == 0 || c >= 32-n { set.Set(c) } }
 unix.SchedSetAttr(0, a, 0)
 unix.SchedSetaffinity(0, &set)
}
