package sim

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/check/audit/opinion"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/kafka"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
	"tideline/internal/sim/traffic"
)

// Outcome is what came of a run.
type Outcome struct {
	// Failure is nil if every check passed. Step is the number of the step, from 0, during which one failed.
	Failure *failure.Failure
	Step    int

	Hash    uint64
	Events  uint64
	Elapsed time.Duration // Virtual.

	Saved         int // Appends that clients were told are saved.
	SecondOpinion bool
	Notices       map[notice.Name]int
	Faults        map[plan.Verb]int // Those that were not skipped.
	// Resumptions are how long appends took to resume, each time that promise 5 applied.
	Resumptions []time.Duration
	Unconfirmed int          // Elections that could not rule out a rollback.
	Excused     ledger.Cause // Why entries were lost, if that was excused.
}

// Run carries out a plan. The observer may be nil.
func Run(p *plan.Plan, observer trace.Observer) *Outcome { return RunWith(p, observer, UsualLeeway()) }

// Leeway is what the checks of timing allow.
type Leeway struct {
	// Slack is how much longer the last step waits for the appends, leader or notice that it expects.
	// It tells a deadline that was missed from a wait that does not end.
	Slack time.Duration
	// Aftermath is how long after an election or a handover a steady cluster may have another.
	Aftermath time.Duration
	// ArchiveTrips is how many round trips to the archive a read may wait for, if only that has its entries.
	ArchiveTrips int
	// Stalls lets a steady cluster replace a leader whose disk is slow by chance.
	Stalls bool
}

// UsualLeeway is Run's.
func UsualLeeway() Leeway {
	return Leeway{Aftermath: longestAftermath, ArchiveTrips: archiveTripsPerTurn, Stalls: true}
}

// RunWith is Run with more or less leeway.
func RunWith(p *plan.Plan, observer trace.Observer, leeway Leeway) (outcome *Outcome) {
	w := newWorld(p, observer)
	w.original, w.leeway = *p, leeway
	outcome = &w.outcome
	defer func() {
		if value := recover(); value != nil {
			outcome.Failure = failureOf(value, debug.Stack())
			w.recorder.Say(trace.Broken, w.recorder.Acting, string(outcome.Failure.Check))
		}
		w.close()
		outcome.Hash, outcome.Elapsed, outcome.Saved = w.recorder.Hash(), w.now(), w.traffic.Saved+w.kafka.Saved()
		outcome.Unconfirmed, outcome.Excused = w.ledger.Unconfirmed(), w.ledger.Excused()
	}()
	w.found()
	for number, step := range p.Steps {
		outcome.Step = number
		w.take(step)
	}
	if !w.ledger.Forked() {
		w.audit()
		if p.Rehearse {
			ledger.RehearseSnapshots(w.ledger, w.rehearsals.random)
		}
	}
	return outcome
}

func (w *world) close() {
	w.site.Coroutines.Close()
	for _, replayed := range w.replays {
		replayed.close()
	}
}

func failureOf(value any, stack []byte) *failure.Failure {
	if inner, ok := value.(*timeline.Panic); ok {
		value, stack = inner.Value, inner.Stack
	}
	err, _ := value.(error)
	if failed, ok := errors.AsType[*failure.Failure](err); ok {
		return failed
	}
	if broken, ok := errors.AsType[*audit.Violation](err); ok {
		return &failure.Failure{Check: failure.Check(broken.Promise), Evidence: broken.Evidence}
	}
	return &failure.Failure{Check: failure.NoPanic, Evidence: fmt.Sprintf("%v\n%s", value, stack)}
}

// audit judges the clients' history against the log that the ledger saw committed.
func (w *world) audit() {
	const smallHistory, longestSearch = 500, 500_000
	history := w.traffic.History
	w.kafka.Audit()
	w.topicUser.Audit()
	w.workers.Audit()
	w.transactions.Audit()
	isForeign := func(stream string) bool {
		return stream == wire.AuditStream || kafka.Writes(stream) || kafka.Transacts(stream) || traffic.IsOfTopic(stream) || ledger.IsTrimmable(stream) || stream == traffic.WorkedStream
	}
	checker := audit.NewChecker(audit.Scope{Foreign: isForeign}, history)
	w.ledger.Entries(checker.Next)
	verdict := checker.Finish()
	if !verdict.OK() {
		panic(verdict.Err())
	}
	if int(verdict.Saved+verdict.Unknown)+len(history.Sightings) <= smallHistory && w.plan.KafkaClients == 0 && !w.plan.Trims && !w.plan.Traffic.Shipments && !w.plan.Workers {
		var log []audit.Entry
		w.ledger.Entries(func(entry *audit.Entry) { log = append(log, *entry) })
		linearizable, decided := opinion.Within(longestSearch, history, log)
		if w.outcome.SecondOpinion = decided; decided && !linearizable {
			failure.Raise(failure.SecondOpinion, "it disagrees with the audit")
		}
	}
}
