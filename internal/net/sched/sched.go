// Package sched tells the kernel which threads an append is waiting for.
//
// On a busy machine Linux stops looking for an idle core when a thread wakes, so each of an append's dozen hops waits behind
// whatever is running, for up to that thread's slice of 3 ms. A thread that asks for a shorter slice gets an earlier deadline, and
// goes first. So all threads do, except those that serve readers or the archive.
//
// The slices take no privilege, and change no thread's share of the processors. Kernels before 6.12 ignore the slices, and other
// systems all of it. See journal/the-slowest-percent.md.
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

// setPatient changes the calling goroutine, which has a thread to itself while it is patient.
func setPatient(patient bool) {
	if patient {
		runtime.LockOSThread()
	} else {
		defer runtime.UnlockOSThread()
	}
	setThread(0, patient)
	applyKnobs(patient, false)
}

// Patiently does some work that no append is waiting for.
func Patiently(work func()) {
	if isPrompt.Load() {
		setPatient(true)
		defer setPatient(false)
	}
	work()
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

// Loop makes one goroutine patient while it is busy and nothing hurries it. A quiet one delays nobody, and would be slower to
// wake on a thread of its own.
type Loop struct {
	patient, hurried, pinned bool
	handled                  int
	reviewAt                 time.Duration

	total, lately usage // Its thread's, while it is patient.
}

// usage is how long a thread has run, and how long it has waited for a core.
type usage struct{ ran, waited time.Duration }

// WaitedPercent is how long a patient loop has lately waited for a core, beside the time that it has had one. Otherwise it is 0.
func (l *Loop) WaitedPercent() int { return int(100 * l.lately.waited / max(l.lately.ran, 1)) }

func (l *Loop) measure() {
	total := threadUsage()
	l.lately = usage{l.lately.ran*3/4 + total.ran - l.total.ran, l.lately.waited*3/4 + total.waited - l.total.waited}
	l.total = total
}

// EndRound takes how many things a round handled, and whether an append was waiting for any.
func (l *Loop) EndRound(now time.Duration, handled int, hurried bool) {
	const reviewEvery, busyCount = 100 * time.Millisecond, 200
	l.handled, l.hurried = l.handled+handled, l.hurried || hurried
	patient := l.patient && !hurried
	if now >= l.reviewAt {
		if l.patient {
			l.measure()
		}
		patient = l.handled >= busyCount && !l.hurried && isPrompt.Load()
		defer l.knobs(l.handled >= busyCount)
		l.handled, l.hurried, l.reviewAt = 0, false, now+reviewEvery
	}
	if patient != l.patient {
		l.patient = patient
		setPatient(patient)
		l.total, l.lately = threadUsage(), usage{}
	}
}
