package sched

import (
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

func threadIsPatient() bool {
	settings, err := unix.SchedGetAttr(0, 0)
	return err == nil && settings.Policy == unix.SCHED_BATCH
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

// leaveHalfOfTheCores confines the calling thread. Every process chooses alike, so an append's threads find the other half quiet.
func leaveHalfOfTheCores() (undo func()) {
	const manyCores = 16
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() < manyCores {
		return func() {}
	}
	before := allowed
	for core, kept := 0, allowed.Count()/2; allowed.Count() > kept; core++ {
		allowed.Clear(core)
	}
	_ = unix.SchedSetaffinity(0, &allowed)
	return func() { _ = unix.SchedSetaffinity(0, &before) }
}
