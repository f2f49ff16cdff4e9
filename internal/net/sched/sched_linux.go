package sched

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"tideline/internal/net/knob"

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

func (l *Loop) IsPatient() bool { return l.patient }

var all unix.CPUSet
var baseNice int32

func init() { unix.SchedGetaffinity(0, &all); a, _ := unix.SchedGetAttr(0, 0); baseNice = a.Nice }
func (l *Loop) knobs(busy bool) {
	pin := busy && !l.patient && knob.V[knob.Pin] > 0
	if pin && !l.pinned {
		runtime.LockOSThread()
	}
	if l.patient || pin || l.pinned {
		applyKnobs(l.patient, pin)
	}
	if !pin && l.pinned {
		runtime.UnlockOSThread()
	}
	l.pinned = pin
}
func applyKnobs(patient, pinned bool) {
	a := &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Runtime: uint64(promptSlice), Nice: baseNice}
	set := all
	if patient {
		a.Policy, a.Runtime = unix.SCHED_BATCH, uint64(patientSlice)
		switch knob.V[knob.Pat] {
		case 1:
			a.Nice += 10
		case 2:
			a.Policy = unix.SCHED_IDLE
		}
	}
	if pinned {
		switch knob.V[knob.Pin] {
		case 2:
			a.Nice -= 8
		case 3:
			a = &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}
		}
	}
	if n := knob.V[knob.Cpus]; n > 0 && (patient || pinned && knob.V[knob.Apart] > 0) {
		for c := 63; c >= 0; c-- {
			if all.IsSet(c) {
				if n--; (n < 0) == patient {
					set.Clear(c)
				}
			}
		}
	}
	unix.SchedSetAttr(0, a, 0)
	unix.SchedSetaffinity(0, &set)
}
