package sched

import (
	"runtime"
	"sync"
	"time"
)

// Patience decides when a loop lets others go first: while it is busy and nothing hurries it. A quiet one delays nobody, and would be
// slower to wake on a thread of its own.
type Patience struct {
	patient, hurried bool
	handled          int
	reviewAt         time.Duration
}

// LongestYield is how far a loop may fall behind before it should be hurried, so that readers are delayed but never starved.
const LongestYield = 25 * time.Millisecond

// EndRound takes how many things a round handled, and whether an append was waiting for any or the loop is far behind.
func (p *Patience) EndRound(now time.Duration, handled int, hurried bool) (reviewed bool) {
	const reviewEvery, busyCount = 100 * time.Millisecond, 100
	p.handled, p.hurried = p.handled+handled, p.hurried || hurried
	if p.patient = p.patient && !hurried; now < p.reviewAt {
		return false
	}
	*p = Patience{patient: p.handled >= busyCount && !p.hurried && isPrompt.Load(), reviewAt: now + reviewEvery}
	return true
}

// IsPatient reports whether the next round should be.
func (p *Patience) IsPatient() bool { return p.patient }

// Loop runs a goroutine's rounds, with long slices while it is patient.
type Loop struct{ Patience }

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

func takePatientThread() {
	runtime.LockOSThread()
	setThread(0, true)
}

// yieldingNice halves a thread's weight. Its rounds then grow longer when cores are short, which also makes them cheaper.
const yieldingNice = 3

// Yield gives the goroutine a patient thread that has half the weight, and leaves half of a large machine's cores to others.
// That is for the rest of its life, since to undo it takes privilege. A stage that has only one thread could not keep up that way.
func Yield() {
	takePatientThread()
	addNice(yieldingNice)
	leaveHalfOfTheCores()
}

func (l *Loop) runWhilePatient(round func() bool) (more bool) {
	for more = true; more && l.patient; {
		more = round()
	}
	return more
}
