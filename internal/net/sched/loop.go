package sched

import (
	"runtime"
	"sync"
	"time"
)

// Loop runs a goroutine's rounds, patiently while it is busy and nothing hurries it. A quiet one delays nobody, and would be slower to
// wake on a thread of its own.
type Loop struct {
	patient, hurried bool
	handled          int
	reviewAt         time.Duration

	total, lately usage // Its thread's, while it is patient.
}

// usage is how long a thread has run, and how long it has waited for a core.
type usage struct{ ran, waited time.Duration }

// patientNice halves a patient loop's weight. Its rounds then grow longer when cores are short, which also makes them cheaper.
const patientNice = 3

// Run repeats a round, which must call EndRound, until it reports false.
func (l *Loop) Run(round func() (more bool)) {
	spells, ended := make(chan struct{}), make(chan bool)
	defer close(spells)
	go func() {
		var once sync.Once
		for range spells {
			once.Do(takePatientThread)
			ended <- l.runWhilePatient(round)
		}
	}()
	for more := true; more; {
		if more = round(); more && l.patient {
			spells <- struct{}{}
			more = <-ended
		}
	}
}

// takePatientThread is for the rest of the goroutine's life, since to lower a thread's nice value again takes privilege.
func takePatientThread() {
	runtime.LockOSThread()
	setThread(0, true)
	addNice(patientNice)
}

func (l *Loop) runWhilePatient(round func() bool) (more bool) {
	l.total = threadUsage()
	for more = true; more && l.patient; {
		more = round()
	}
	return more
}

// IsPatient reports whether the next round will be.
func (l *Loop) IsPatient() bool { return l.patient }

// WaitedPercent is how long a patient loop has lately waited for a core, beside the time that it has had one. Otherwise it fades.
func (l *Loop) WaitedPercent() int { return int(100 * l.lately.waited / max(l.lately.ran, 1)) }

func (l *Loop) measure() {
	total := threadUsage()
	l.lately = usage{l.lately.ran*3/4 + total.ran - l.total.ran, l.lately.waited*3/4 + total.waited - l.total.waited}
	l.total = total
}

// LongestYield is how far a loop may fall behind before it should be hurried, so that readers are delayed but never starved.
const LongestYield = 25 * time.Millisecond

// EndRound takes how many things a round handled, and whether an append was waiting for any or the loop is far behind.
func (l *Loop) EndRound(now time.Duration, handled int, hurried bool) {
	const reviewEvery, busyCount = 100 * time.Millisecond, 100
	l.handled, l.hurried = l.handled+handled, l.hurried || hurried
	if l.patient = l.patient && !hurried; now < l.reviewAt {
		return
	}
	if l.patient {
		l.measure()
		applyKnobs()
	} else {
		l.lately.waited -= l.lately.waited / 4
	}
	l.patient = l.handled >= busyCount && !l.hurried && isPrompt.Load()
	l.handled, l.hurried, l.reviewAt = 0, false, now+reviewEvery
}
