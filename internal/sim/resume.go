package sim

import (
	"slices"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
)

// The simulated operator never gives a false word, so a resume excuses no loss.

// clusterWait is what `tideline status` would show.
func (op *operator) clusterWait() wire.Wait {
	var waits []wire.Wait
	op.each(op.machines, func(n *node) {
		if n.Status != nil && n.Status.Wait.Cause != wire.NotWaiting {
			waits = append(waits, n.Status.Wait)
		}
	})
	return wire.ClusterWait(waits)
}

// restoredAmong is the machines that the operator cannot vouch for.
func (op *operator) restoredAmong(runs wire.Runs) place.Set {
	return op.those((op.ledger.RolledBack|op.doubled)&op.machines, func(n *node) bool {
		return slices.ContainsFunc(runs, func(run wire.Run) bool { return run.Node == n.ID() })
	})
}

// resume reports whether there was a wait to end, and the word could honestly be given.
func (op *operator) resume() bool {
	wait := op.clusterWait()
	if !wait.Cause.Resumable() || op.restoredAmong(wait.Runs) != 0 {
		return false
	}
	op.recorder.Say(trace.Step, 0, "the operator resumes without "+wire.NameReplicas(wait.For))
	op.ledger.Words = append(op.ledger.Words, wait.Runs)
	op.traffic.Resume(wait.Runs)
	return true
}

// resumeWith reports whether the word could honestly be given.
func (op *operator) resumeWith(named place.Set) bool {
	var runs wire.Runs
	op.each(named&op.machines, func(n *node) {
		if n.Status != nil {
			runs = append(runs, op.conduct.RunOf(n.Place))
		}
	})
	if len(runs) == 0 || op.restoredAmong(runs) != 0 {
		return false
	}
	op.ledger.Words = append(op.ledger.Words, runs)
	op.traffic.Resume(runs)
	return true
}

// overrulesLostDisk does what the runbook says when a Lost replica has held more than any other: it empties the machines that
// were restored, and resumes. It reports whether the cluster was in that wait.
func (op *operator) overrulesLostDisk() bool {
	wait := op.clusterWait()
	if wait.Cause != wire.LostDiskHeldMore {
		return false
	}
	op.each(op.restoredAmong(wait.Runs), func(n *node) { op.injector.replaceDirectory(n, action{Step: plan.Step{Verb: plan.Wipe}}) })
	op.mend(op.machines)
	op.resumeWhenPossible(op.machines, func() bool { return op.leader() != 0 })
	op.mend(op.machines)
	return true
}

// resumeWhenPossible resumes once the replicas report a wait among some machines alone, unless it ends first.
func (op *operator) resumeWhenPossible(among place.Set, hasEnded func() bool) bool {
	isPossible := func() bool {
		wait := op.clusterWait()
		isOutside := func(run wire.Run) bool { return !among.Has(place.Of(run.Node)) }
		return wait.Cause.Resumable() && op.restoredAmong(wait.Runs) == 0 && !slices.ContainsFunc(wait.Runs, isOutside)
	}
	op.runUntil(op.now()+patience, func() bool { return hasEnded() || isPossible() })
	return hasEnded() || isPossible() && op.resume()
}

// expectResumeToEndWait stops the outsiders, since any that is in touch would have to vote. The rescued majority must then say
// why it waits, and resume on the operator's word in the time of promise 5.
func (op *operator) expectResumeToEndWait() {
	op.each(op.machines&^op.rescued, func(n *node) { n.wanted = false; n.Crash() })
	saved, wanted := false, true
	defer func() { wanted = false }()
	op.traffic.Probe(func() bool { return wanted }, func() { saved = true })
	isSaved := func() bool { return saved }
	if !op.resumeWhenPossible(op.rescued, isSaved) {
		failure.Raise(failure.SaysWhy, "{%v} wait, and report %q\n%s", op.rescued, op.clusterWait(), op.describe())
	}
	if began := op.now(); !op.runUntil(began+audit.ResumeWithin, isSaved) {
		failure.Raise(failure.Check(audit.Resumes), "{%v} have had the operator's word since %v\n%s", op.rescued, began, op.describe())
	}
}

// appendsOrSaysWhy is for a story that was written for a cluster which resumes by itself.
func (op *operator) appendsOrSaysWhy(appends int) bool {
	for range appends {
		if op.expect.probe(op.now() + patience) {
			continue
		}
		if !op.resume() || !op.expect.probe(op.now()+patience) {
			return op.runUntil(op.now()+patience, func() bool { return op.clusterWait().Cause.HasMajority() })
		}
	}
	return true
}
