package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// patience is how long an expectation waits.
const patience = audit.ResumeWithin

// expectations carry out the plan's steps that demand progress, and fail the run if it does not come in time.
type expectations struct{ *world }

func (ex *expectations) slack() time.Duration {
	if ex.outcome.Step < len(ex.original.Steps)-1 {
		return 0
	}
	return ex.leeway.Slack
}

func (ex *expectations) step(a action) {
	met, deadline := true, ex.now()+patience+ex.slack()
	switch a.Verb {
	case plan.ExpectAppends:
		for made := 0; made < a.N && met; made++ {
			met = ex.probe(ex.now()+patience+ex.slack()) || ex.answersForgottenFrames() && ex.probe(ex.now()+patience)
		}
	case plan.ExpectAppendsOrWait:
		met = ex.operator.appendsOrSaysWhy(a.N)
	case plan.ExpectSlowAppend:
		met = ex.probe(ex.now() + a.Time)
	case plan.ExpectRecovery:
		ex.expectRecovery()
	case plan.ExpectResumption:
		ex.resumption()
	case plan.ExpectSteadiness:
		ex.steadiness(a.Time)
	case plan.ExpectNoElection:
		met = ex.holdsNoElection(a.Time)
	case plan.ExpectNewLeader:
		met = ex.replacesLeader(a.Time + ex.slack())
	case plan.ExpectNoAppend:
		began := ex.now()
		met = !ex.probe(began+a.Time) && ex.traffic.LatestSaved < began
	case plan.ExpectNotice:
		wasPosted := func(name string) bool { return ex.outcome.Notices[notice.Name(name)] > 0 }
		met = ex.runUntil(deadline, func() bool { return slices.ContainsFunc(strings.Split(a.What, ","), wasPosted) })
	case plan.ExpectState:
		met = a.who != 0 && ex.runUntil(deadline, func() bool { return ex.areAll(a.who, a.What) })
	case plan.ExpectUnconfirmed:
		met = ex.ledger.Unconfirmed() > 0
	case plan.ExpectLoss:
		met = ex.runUntil(deadline, ex.ledger.Forked)
	case plan.ExpectConvergence:
		if !ex.isContested {
			ex.convergence(place.Everywhere)
		}
	case plan.ExpectConvergenceAt:
		ex.convergence(a.who)
	case plan.ExpectUnfinalized:
		met = !ex.upgrader.finalizes(ex.now() + 2*time.Second)
	case plan.ExpectFinalized:
		met = ex.upgrader.finalizes(deadline+2*patience) && ex.runUntil(ex.now()+patience, ex.upgrader.allKnow)
	case plan.ExpectBulk, plan.ExpectDeletion:
		met = ex.usesTrimmedTopic(a)
	case plan.ExpectDisposal:
		ex.archivist.expectDisposal()
	case plan.ExpectRemoval:
		ex.expectRemovalToKeepUp(a.Time)
	case plan.ExpectRate:
		ex.rate(a)
	case plan.ExpectPrompt:
		ex.prompt(a)
	case plan.ExpectSettled:
		ex.settled(a)
	case plan.ExpectLate:
		ex.late(a)
	case plan.ExpectUncommitted, plan.ExpectUnacknowledged, plan.ExpectUnsynced, plan.ExpectBehind, plan.ExpectConflict:
		ex.atLeast(a, ex.measure(a))
	case plan.ExpectRestore, plan.ExpectForce, plan.ExpectMended, plan.ExpectSetAside, plan.ExpectRescue:
		if err := ex.rehearsals.disaster(a); err != nil {
			failure.Raise(failure.Expected, "%v: %v\n%s", a.Step, err, ex.describe())
		}
	}
	if !met {
		failure.Raise(failure.Expected, "%v\n%s", a.Step, ex.describe())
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

func (ex *expectations) usesTrimmedTopic(a action) (isDone bool) {
	switch done := func() { isDone = true }; {
	case !ex.plan.Trims:
		return false
	case a.Verb == plan.ExpectBulk:
		ex.traffic.StockTrimmedTopic(a.N, done)
	default:
		ex.traffic.DeleteTrimmedTopic(done)
	}
	return ex.runUntil(ex.now()+patience*time.Duration(1+a.N), func() bool { return isDone })
}

// probe reports whether a fresh append is saved by the deadline.
func (ex *expectations) probe(deadline time.Duration) (saved bool) {
	ex.traffic.Probe(func() bool { return ex.now() < deadline }, func() { saved = true })
	return ex.runUntil(deadline, func() bool { return saved })
}

// resumption checks promise 5. Under strict recovery a majority that rests on a rebooted machine is meant to wait,
// and the outsiders choose when that ends, which may be a moment before the deadline. So an append is then due half of
// the promised time after the wait, if that is later. A wait that lasts is not excused: all is healed, and it must end.
func (ex *expectations) resumption() {
	deadline, saved := ex.rescuedAt+audit.ResumeWithin, false
	ex.traffic.Probe(func() bool { return ex.now() < deadline }, func() { saved = true })
	waitedAt := ex.rescuedAt // A wait can begin late, if one of the majority was shutting down.
	resumed := ex.runUntil(deadline, func() bool {
		if ex.mayWait() {
			waitedAt = ex.now()
		}
		return saved
	})
	if !resumed && ex.mayWait() {
		if !ex.isBehindRelay && (ex.plan.Seed+uint64(ex.outcome.Step))%2 == 0 && ex.ledger.Frames() > 0 {
			ex.operator.expectResumeToEndWait()
			ex.heal()
			return
		}
		ex.heal()
		deadline = ex.rescuedAt + audit.ResumeWithin
	}
	deadline = max(deadline, waitedAt+audit.ResumeWithin/2) + ex.slack()
	switch resumed = resumed || ex.runUntil(deadline, func() bool { return saved }); {
	case ex.ledger.Forked():
	case resumed:
		ex.outcome.Resumptions = append(ex.outcome.Resumptions, ex.now()-ex.rescuedAt)
	case ex.answersForgottenFrames():
		ex.resumption()
	default:
		failure.Raise(failure.Check(audit.Resumes), "{%v} have been connected since %v\n%s", ex.rescued, ex.rescuedAt,
			ex.describe())
	}
}

// convergence leaves damage for the scrub to find, and only then reads the servers' copies.
func (ex *expectations) convergence(servers place.Set) {
	const lookEvery, scrubRounds = 50 * time.Millisecond, 4
	ex.traffic.Pause(true)
	defer ex.traffic.Pause(false)
	ex.awaitKafka(lookEvery)
	ex.awaitWriters(lookEvery)
	perFrame := ex.plan.Replica.Timing.ScrubPause + ex.plan.Speeds.Sync + ex.plan.Speeds.Archive + 2*(ex.plan.Latency+ex.plan.Distance) +
		ex.plan.Speeds.Backlog/4
	scrubTime := scrubRounds * time.Duration(ex.ledger.Frames()) * perFrame
	deadline := ex.now() + 4*patience + scrubTime

	var whole [place.Limit]wire.Position
	level := func(n *node) bool {
		whole[n.Place] = ex.ledger.Copies.FirstMissing(n.Place, whole[n.Place])
		return n.is(wire.Proven.String()) && n.Status.MissingBytes == 0 && n.Status.Commit == ex.ledger.End() &&
			whole[n.Place] == ex.ledger.End()
	}
	copies := ex.relays &^ ex.traffic.Gateways
	timing := ex.plan.Replica.Timing
	ageingEnd := ex.ledger.Frames() + int((patience+timing.ClientIdle/state.PressedIdleDivisor)/(2*timing.Heartbeat))
	for ex.ledger.Learners() != 0 || ex.those(ex.ledger.Voters()|copies, level) != ex.ledger.Voters()|copies {
		if ex.runFor(lookEvery); ex.ledger.Forked() {
			return
		}
		if ex.now() <= deadline {
			continue
		}
		if !ex.keepUpWhileTheLogAges(ex.ledger.Voters()|copies, ageingEnd) {
			failure.Raise(failure.Converges, "not by %v\n%s", deadline, ex.describe())
		}
		deadline = ex.now() + patience
	}

	const archiveScrubPauses = 10 // For each of the disk's.
	if !ex.plan.Uneven {
		ex.expectUpkeep(ex.now()+4*patience+archiveScrubPauses*scrubTime, lookEvery)
	}
	deadline = max(deadline, ex.now()+scrubTime)

	var served place.Set
	voters := (ex.ledger.Voters() | copies) & servers
	for where := range voters.All() {
		ex.readCopy(where, func() { served |= place.SetOf(where) })
	}
	if !ex.runUntil(deadline+patience, func() bool { return voters&^served&^ex.ledger.Removed() == 0 || ex.ledger.Forked() }) {
		failure.Raise(failure.Converges, "{%v} did not serve the whole log\n%s", voters&^served, ex.describe())
	}
	expectLatestUsers(ex.world, voters|ex.traffic.Gateways&servers)
	ex.delivery()
	ex.each(voters|ex.traffic.Gateways&servers, ex.checkAllAnswered)
}

// keepUpWhileTheLogAges covers a leader that writes empty frames for minutes, so that a refused user's rows can expire. A distant
// copy is then never level at any one instant. It reports whether the log still grows, with no entries and within the most
// that ageing takes, and every copy comes to hold all that is committed now. They must still be level once the frames stop.
func (ex *expectations) keepUpWhileTheLogAges(servers place.Set, mostFrames int) bool {
	frames, entries, end := ex.ledger.Frames(), ex.ledger.Count(), ex.ledger.End()
	ex.runFor(patience)
	holds := func(n *node) bool {
		return n.is(wire.Proven.String()) && n.Status.MissingBytes == 0 && n.Status.Commit >= end && ex.ledger.Copies.FirstMissing(n.Place, 0) >= end
	}
	isAgeing := ex.ledger.Frames() > frames && ex.ledger.Frames() <= mostFrames && ex.ledger.Count() == entries
	return isAgeing && ex.ledger.Learners() == 0 && ex.those(servers, holds) == servers
}

// delivery waits for the followers of the log, for as long as they are moving.
func (ex *expectations) delivery() {
	for name, reached := ex.traffic.Behind(); name != "" && !ex.ledger.Forked(); name, reached = ex.traffic.Behind() {
		const lookEvery = 100 * time.Millisecond
		for deadline := ex.now() + patience; !ex.ledger.Forked(); ex.runFor(lookEvery) {
			if still, at := ex.traffic.Behind(); still != name || at != reached {
				break
			} else if ex.now() > deadline {
				failure.Raise(failure.Delivered, "%s is stuck at index %d\n%s", name, reached, ex.describe())
			}
		}
	}
}

// awaitWriters gives every writer the time of promise 5.
func (ex *expectations) awaitWriters(lookEvery time.Duration) {
	for deadline := ex.now() + patience; !ex.ledger.Forked(); ex.runFor(lookEvery) {
		if name := ex.traffic.Unserved(ex.rescuedAt); name == "" {
			return
		} else if ex.now() > deadline {
			failure.Raise(failure.Converges, "%s has saved nothing since %v\n%s", name, ex.rescuedAt, ex.describe())
		}
	}
}

// awaitKafka shows that Kafka's clients are neither stuck nor crawling. Producers have the time of promise 5. The group
// has longer, since it may have to sit out the sessions of several members. The hopper need only keep moving.
func (ex *expectations) awaitKafka(lookEvery time.Duration) {
	const inAll = time.Minute
	ex.kafka.StartHopper()
	defer ex.kafka.StopHopper()
	var others, hopper progress
	for began := ex.now(); !ex.ledger.Forked(); ex.runFor(lookEvery) {
		waiting, limit := cmp.Or(ex.kafka.Unanswered(), ex.transactions.HalfPublished()), patience
		if waiting == "" {
			waiting, limit = ex.kafka.Unread(), inAll
		}
		switch hopping := ex.kafka.UnreadByHopper(); {
		case waiting == "" && hopping == "":
			return
		case hopper.stalled(hopping, ex.now()):
			waiting = hopping
		case !others.stalled(waiting, ex.now()) && (waiting == "" || ex.now()-began <= limit):
			continue
		}
		failure.Raise(failure.Converges, "through the Kafka door, after %v %s\n%s", ex.now()-began, waiting, ex.describe())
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
func (ex *expectations) readCopy(where place.Place, then func()) {
	ex.traffic.ReadCopy(where, func(whole bool) {
		if whole {
			then()
		} else {
			ex.readCopy(where, then)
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
		fmt.Fprintf(&text, "whole to %v", w.ledger.Copies.FirstMissing(n.Place, 0))
	})
	return text.String()
}
