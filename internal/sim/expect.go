package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// patience is how long an expectation waits.
const patience = audit.ResumeWithin

func (w *world) expect(a action) {
	met, deadline := true, w.now()+patience
	switch a.Verb {
	case plan.ExpectAppends:
		for made := 0; made < a.N && met; made++ {
			met = w.probe(w.now()+patience) || w.answersForgottenFrames() && w.probe(w.now()+patience)
		}
	case plan.ExpectAppendsOrWait:
		met = w.appendsOrSaysWhy(a.N)
	case plan.ExpectSlowAppend:
		met = w.probe(w.now() + a.Time)
	case plan.ExpectRecovery:
		w.expectRecovery()
	case plan.ExpectResumption:
		w.expectResumption()
	case plan.ExpectSteadiness:
		w.expectSteadiness(a.Time)
	case plan.ExpectNoElection:
		met = w.holdsNoElection(a.Time)
	case plan.ExpectNewLeader:
		met = w.replacesLeader(a.Time)
	case plan.ExpectNoAppend:
		began := w.now()
		met = !w.probe(began+a.Time) && w.traffic.LatestSaved < began
	case plan.ExpectNotice:
		wasPosted := func(name string) bool { return w.outcome.Notices[notice.Name(name)] > 0 }
		met = w.runUntil(deadline, func() bool { return slices.ContainsFunc(strings.Split(a.What, ","), wasPosted) })
	case plan.ExpectState:
		met = a.who != 0 && w.runUntil(deadline, func() bool { return w.areAll(a.who, a.What) })
	case plan.ExpectUnconfirmed:
		met = w.ledger.Unconfirmed() > 0
	case plan.ExpectLoss:
		met = w.runUntil(deadline, w.ledger.Forked)
	case plan.ExpectConvergence:
		if !w.isContested {
			w.expectConvergence(place.Everywhere)
		}
	case plan.ExpectConvergenceAt:
		w.expectConvergence(a.who)
	case plan.ExpectDisposal:
		w.expectDisposal()
	case plan.ExpectRate:
		w.expectRate(a)
	case plan.ExpectPrompt:
		w.expectPrompt(a)
	case plan.ExpectSettled:
		w.expectSettled(a)
	case plan.ExpectLate:
		w.expectLate(a)
	case plan.ExpectUncommitted, plan.ExpectUnacknowledged, plan.ExpectUnsynced, plan.ExpectBehind, plan.ExpectConflict:
		w.expectAtLeast(a, w.measure(a))
	case plan.ExpectRestore, plan.ExpectForce, plan.ExpectMended, plan.ExpectSetAside, plan.ExpectRescue:
		if err := w.rehearseDisaster(a); err != nil {
			failure.Raise(failure.Expected, "%v: %v\n%s", a.Step, err, w.describe())
		}
	}
	if !met {
		failure.Raise(failure.Expected, "%v\n%s", a.Step, w.describe())
	}
}

// is reports whether the word is the replica's standing, its role, why it stopped for good, or "fed-by-" and its source.
func (n *node) is(state string) bool {
	if source, named := strings.CutPrefix(state, "fed-by-"); named {
		return n.Status != nil && fmt.Sprint(n.Status.Source) == source
	}
	return n.fate == state || n.Status != nil && (n.Status.Standing.String() == state || n.Status.Role.String() == state)
}

func (w *world) areAll(machines place.Set, state string) bool {
	return w.those(machines, func(n *node) bool { return n.is(state) }) == machines
}

// probe reports whether a fresh append is saved by the deadline.
func (w *world) probe(deadline time.Duration) (saved bool) {
	w.traffic.Probe(func() bool { return w.now() < deadline }, func() { saved = true })
	return w.runUntil(deadline, func() bool { return saved })
}

// expectResumption checks promise 5. Under strict recovery a majority that rests on a rebooted machine is meant to wait,
// and the outsiders choose when that ends, which may be a moment before the deadline. So an append is then due half of
// the promised time after the wait, if that is later. A wait that lasts is not excused: all is healed, and it must end.
func (w *world) expectResumption() {
	deadline, saved := w.rescuedAt+audit.ResumeWithin, false
	w.traffic.Probe(func() bool { return w.now() < deadline }, func() { saved = true })
	waitedAt := w.rescuedAt // A wait can begin late, if one of the majority was shutting down.
	resumed := w.runUntil(deadline, func() bool {
		if w.mayWait() {
			waitedAt = w.now()
		}
		return saved
	})
	if !resumed && w.mayWait() {
		if !w.isBehindRelay && (w.plan.Seed+uint64(w.outcome.Step))%2 == 0 && w.ledger.Frames() > 0 {
			w.expectResumeToEndWait()
			w.heal()
			return
		}
		w.heal()
		deadline = w.rescuedAt + audit.ResumeWithin
	}
	deadline = max(deadline, waitedAt+audit.ResumeWithin/2)
	switch resumed = resumed || w.runUntil(deadline, func() bool { return saved }); {
	case w.ledger.Forked():
	case resumed:
		w.outcome.Resumptions = append(w.outcome.Resumptions, w.now()-w.rescuedAt)
	case w.answersForgottenFrames():
		w.expectResumption()
	default:
		failure.Raise(failure.Check(audit.Resumes), "{%v} have been connected since %v\n%s", w.rescued, w.rescuedAt,
			w.describe())
	}
}

// expectConvergence leaves damage for the scrub to find, and only then reads the servers' copies.
func (w *world) expectConvergence(servers place.Set) {
	const lookEvery, scrubRounds = 50 * time.Millisecond, 4
	w.traffic.Pause(true)
	defer w.traffic.Pause(false)
	w.awaitKafka(lookEvery)
	w.awaitWriters(lookEvery)
	perFrame := w.plan.Replica.Timing.ScrubPause + w.plan.Speeds.Sync + w.plan.Speeds.Archive + 2*(w.plan.Latency+w.plan.Distance) +
		w.plan.Speeds.Backlog/4
	scrubTime := scrubRounds * time.Duration(w.ledger.Frames()) * perFrame
	deadline := w.now() + 4*patience + scrubTime

	var whole [place.Limit]wire.Position
	level := func(n *node) bool {
		whole[n.Place] = w.ledger.FirstMissing(n.Place, whole[n.Place])
		return n.is(wire.Proven.String()) && n.Status.MissingBytes == 0 && n.Status.Commit == w.ledger.End() &&
			whole[n.Place] == w.ledger.End()
	}
	copies := w.relays &^ w.traffic.Gateways
	for w.ledger.Learners() != 0 || w.those(w.ledger.Voters()|copies, level) != w.ledger.Voters()|copies {
		if w.runFor(lookEvery); w.ledger.Forked() {
			return
		}
		if w.now() > deadline {
			failure.Raise(failure.Converges, "not by %v\n%s", deadline, w.describe())
		}
	}

	const archiveScrubPauses = 10 // For each of the disk's.
	if !w.plan.Uneven {
		w.expectUpkeep(w.now()+4*patience+archiveScrubPauses*scrubTime, lookEvery)
	}
	deadline = max(deadline, w.now()+scrubTime)

	var served place.Set
	voters := (w.ledger.Voters() | copies) & servers
	for where := range voters.All() {
		w.readCopy(where, func() { served |= place.SetOf(where) })
	}
	if !w.runUntil(deadline+patience, func() bool { return voters&^served&^w.ledger.Removed() == 0 || w.ledger.Forked() }) {
		failure.Raise(failure.Converges, "{%v} did not serve the whole log\n%s", voters&^served, w.describe())
	}
	w.expectDelivery()
	w.each(voters|w.traffic.Gateways&servers, w.checkAllAnswered)
}

// expectDelivery waits for the followers of the log, for as long as they are moving.
func (w *world) expectDelivery() {
	for name, reached := w.traffic.Behind(); name != "" && !w.ledger.Forked(); name, reached = w.traffic.Behind() {
		const lookEvery = 100 * time.Millisecond
		for deadline := w.now() + patience; !w.ledger.Forked(); w.runFor(lookEvery) {
			if still, at := w.traffic.Behind(); still != name || at != reached {
				break
			} else if w.now() > deadline {
				failure.Raise(failure.Delivered, "%s is stuck at index %d\n%s", name, reached, w.describe())
			}
		}
	}
}

// awaitWriters gives every writer the time of promise 5.
func (w *world) awaitWriters(lookEvery time.Duration) {
	for deadline := w.now() + patience; !w.ledger.Forked(); w.runFor(lookEvery) {
		if name := w.traffic.Unserved(w.rescuedAt); name == "" {
			return
		} else if w.now() > deadline {
			failure.Raise(failure.Converges, "%s has saved nothing since %v\n%s", name, w.rescuedAt, w.describe())
		}
	}
}

// awaitKafka shows that Kafka's clients are neither stuck nor crawling. Producers have the time of promise 5. The group
// has longer, since it may have to sit out the sessions of several members. The hopper need only keep moving.
func (w *world) awaitKafka(lookEvery time.Duration) {
	const inAll = time.Minute
	w.kafka.StartHopper()
	defer w.kafka.StopHopper()
	var others, hopper progress
	for began := w.now(); !w.ledger.Forked(); w.runFor(lookEvery) {
		waiting, limit := cmp.Or(w.kafka.Unanswered(), w.transactions.HalfPublished()), patience
		if waiting == "" {
			waiting, limit = w.kafka.Unread(), inAll
		}
		switch hopping := w.kafka.UnreadByHopper(); {
		case waiting == "" && hopping == "":
			return
		case hopper.stalled(hopping, w.now()):
			waiting = hopping
		case !others.stalled(waiting, w.now()) && (waiting == "" || w.now()-began <= limit):
			continue
		}
		failure.Raise(failure.Converges, "through the Kafka door, after %v %s\n%s", w.now()-began, waiting, w.describe())
	}
}

// progress follows the description of what a client waits for, which changes as it moves and is "" once it is done.
type progress struct {
	last    string
	movedAt time.Duration
}

func (p *progress) stalled(waiting string, now time.Duration) bool {
	const longestStall = 30 * time.Second
	if waiting != p.last {
		p.last, p.movedAt = waiting, now
	}
	return waiting != "" && now-p.movedAt > longestStall
}

// readCopy begins again if the retention rule overtakes it.
func (w *world) readCopy(where place.Place, then func()) {
	w.traffic.ReadCopy(where, func(whole bool) {
		if whole {
			then()
		} else {
			w.readCopy(where, then)
		}
	})
}

// describe is the state of the cluster, for a failure's evidence.
func (w *world) describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "at %v the log ends at %v, the voters are {%v}, the learners {%v} and the impaired disks {%v}",
		w.now(), w.ledger.End(), w.ledger.Voters(), w.ledger.Learners(), w.ledger.Impaired)
	w.each(w.machines|w.relays, func(n *node) {
		fmt.Fprintf(&text, "\n  replica %v: ", n.Place)
		if s := n.Status; s != nil {
			fmt.Fprintf(&text, "%v %v in term %d, leader %d, commit %v, durable %v, missing %d bytes, disk full %t, ",
				s.Standing, s.Role, s.Term, s.Leader, s.Commit, s.Durable, s.MissingBytes, s.DiskFull)
			if s.Wait.Cause != wire.NotWaiting {
				fmt.Fprintf(&text, "%v %v, ", s.Wait.Cause, s.Wait.For)
			}
		} else {
			fmt.Fprintf(&text, "not open %s, ", n.fate)
		}
		fmt.Fprintf(&text, "whole to %v", w.ledger.FirstMissing(n.Place, 0))
	})
	return text.String()
}
