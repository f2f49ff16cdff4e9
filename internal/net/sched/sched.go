// Package sched tells the kernel which threads an append is waiting for.
//
// On a busy machine Linux stops looking for an idle core when a thread wakes, so each of an append's dozen hops waits behind
// whatever is running, for up to that thread's slice of 3 ms. A thread that asks for a shorter slice gets an earlier deadline, and
// goes first. So all threads do, except those that serve readers or the archive.
//
// A busy poller that serves only readers yields further: see [Yield]. None of that takes privilege. Kernels before 6.12 ignore the slices,
// and other systems all of it. See journal/measurements/the-slowest-percent.md and journal/measurements/headroom.md.
package sched

import (
	"runtime"
	"sync/atomic"
	"time"
)

const promptSlice, patientSlice = 300 * time.Microsecond, 3 * time.Millisecond

var isPrompt atomic.Bool

// BePrompt applies to the whole process, unless the operator has given it another policy than the usual one. Without it
// the rest of the package does nothing.
func BePrompt() { isPrompt.Store(makeAllPrompt()) }

// Patiently does some work that no append is waiting for, and leaves half of a large machine's cores to others.
func Patiently(work func()) {
	if isPrompt.Load() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setThread(0, true)
		defer setThread(0, false)
		defer leaveHalfOfTheCores()()
	}
	work()
}

// Go starts a goroutine that is as patient as its caller.
func Go(work func()) {
	if isPrompt.Load() && threadIsPatient() {
		go Patiently(work)
	} else {
		go work()
	}
}

// Precedence gives one goroutine most of any core that it shares. It is for a stage that has one thread, whose fair half of a
// core would halve the rate of the whole process. The kernel allows it only with CAP_SYS_NICE or RLIMIT_NICE.
type Precedence struct{ wanted, granted bool }

// Set is cheap unless it changes something.
func (p *Precedence) Set(wanted bool) {
	const niceSteps = 8 // Six times the usual weight.
	if wanted == p.wanted || !isPrompt.Load() {
		return
	}
	if p.wanted = wanted; wanted {
		runtime.LockOSThread()
		p.granted = addNice(-niceSteps)
		return
	}
	if p.granted {
		addNice(niceSteps)
	}
	runtime.UnlockOSThread()
}
