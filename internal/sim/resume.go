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
func (w *world) clusterWait() wire.Wait {
	var waits []wire.Wait
	w.each(w.machines, func(n *node) {
		if n.Status != nil && n.Status.Wait.Cause != wire.NotWaiting {
			waits = append(waits, n.Status.Wait)
		}
	})
	return wire.ClusterWait(waits)
}

// restoredAmong is the machines that the operator cannot vouch for.
func (w *world) restoredAmong(runs wire.Runs) place.Set {
	return w.those((w.ledger.RolledBack|w.doubled)&w.machines, func(n *node) bool {
		return slices.ContainsFunc(runs, func(run wire.Run) bool { return run.Node == n.ID() })
	})
}

// resume reports whether there was a wait to end, and the word could honestly be given.
func (w *world) resume() bool {
	wait := w.clusterWait()
	if !wait.Cause.Resumable() || w.restoredAmong(wait.Runs) != 0 {
		return false
	}
	w.recorder.Say(trace.Step, 0, "the operator resumes without "+wire.NameReplicas(wait.For))
	w.ledger.Words = append(w.ledger.Words, wait.Runs)
	w.traffic.Resume(wait.Runs)
	return true
}

// overrulesLostDisk does what the runbook says when a Lost replica has held more than any other: it empties the machines that
// were restored, and resumes. It reports whether the cluster was in that wait.
func (w *world) overrulesLostDisk() bool {
	wait := w.clusterWait()
	if wait.Cause != wire.LostDiskHeldMore {
		return false
	}
	w.each(w.restoredAmong(wait.Runs), func(n *node) { w.replaceDirectory(n, action{Step: plan.Step{Verb: plan.Wipe}}) })
	w.mend(w.machines)
	w.resumeWhenPossible(w.machines, func() bool { return w.leader() != 0 })
	w.mend(w.machines)
	return true
}

// resumeWhenPossible resumes once the replicas report a wait among some machines alone, unless it ends first.
func (w *world) resumeWhenPossible(among place.Set, hasEnded func() bool) bool {
	isPossible := func() bool {
		wait := w.clusterWait()
		isOutside := func(run wire.Run) bool { return !among.Has(place.Of(run.Node)) }
		return wait.Cause.Resumable() && w.restoredAmong(wait.Runs) == 0 && !slices.ContainsFunc(wait.Runs, isOutside)
	}
	w.runUntil(w.now()+patience, func() bool { return hasEnded() || isPossible() })
	return hasEnded() || isPossible() && w.resume()
}

// expectResumeToEndWait stops the outsiders, since any that is in touch would have to vote. The rescued majority must then say
// why it waits, and resume on the operator's word in the time of promise 5.
func (w *world) expectResumeToEndWait() {
	w.each(w.machines&^w.rescued, func(n *node) { n.wanted = false; n.Crash() })
	saved, wanted := false, true
	defer func() { wanted = false }()
	w.traffic.Probe(func() bool { return wanted }, func() { saved = true })
	isSaved := func() bool { return saved }
	if !w.resumeWhenPossible(w.rescued, isSaved) {
		failure.Raise(failure.SaysWhy, "{%v} wait, and report %q\n%s", w.rescued, w.clusterWait(), w.describe())
	}
	if began := w.now(); !w.runUntil(began+audit.ResumeWithin, isSaved) {
		failure.Raise(failure.Check(audit.Resumes), "{%v} have had the operator's word since %v\n%s", w.rescued, began, w.describe())
	}
}

// appendsOrSaysWhy is for a story that was written for a cluster which resumes by itself.
func (w *world) appendsOrSaysWhy(appends int) bool {
	for range appends {
		if w.probe(w.now() + patience) {
			continue
		}
		if !w.resume() || !w.probe(w.now()+patience) {
			return w.runUntil(w.now()+patience, func() bool { return w.clusterWait().Cause.HasMajority() })
		}
	}
	return true
}
