package sim

import (
	"encoding/binary"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// The release before is played by this code, held to the older format. So the simulator sees all that waits, or fails to wait, for a
// format. That the older format's bytes have not changed is for test/releases to show.
var (
	oldRelease = wire.Release{Name: "old", Newest: wire.OldestFormat}
	newRelease = wire.Release{Name: "new", Newest: wire.NewestFormat}
)

// upgrader installs releases and finalizes, and checks that until then nothing is stored or sent that the old release cannot read.
type upgrader struct {
	*world
	everNew place.Set // The machines that have started the new release.
	isFinal bool
}

// operate reports whether the step was one of its own, and made sense.
func (u *upgrader) operate(a action) bool {
	switch {
	case !u.plan.OldRelease:
		return false
	case a.Verb == plan.Upgrade:
		u.each(a.who, func(n *node) { n.Install(newRelease) })
	case a.Verb == plan.Downgrade && !u.isFinal:
		u.each(a.who, func(n *node) { n.Install(oldRelease) })
	case a.Verb == plan.Finalize:
		u.traffic.Operate(&wire.FinalizeRequest{Format: wire.NewestFormat}, func(caller.Verdict) {})
	default:
		return false
	}
	return true
}

// beforeStart reads the directory as the old release would.
func (u *upgrader) beforeStart(n *node) {
	if !u.plan.OldRelease || n.Running() {
		return
	}
	if u.isFinal || u.ledger.Forked() { // After a fork the ledger cannot tell.
		n.Install(newRelease)
	} else if found, _ := store.TakeSurvey(n.Disk.AfterCrash(u.plan.Seed)); found != nil && !n.foreign {
		u.requireOld(n, "a manifest", found.Manifest.Format)
		if len(found.State) > 0 {
			u.requireOld(n, "a checkpoint", wire.Format(binary.LittleEndian.Uint32(found.State[4:])))
		}
	}
	if n.Installed() == newRelease {
		u.everNew |= place.SetOf(n.Place)
	}
}

// check follows a round, once the ledger has heard of its commits.
func (u *upgrader) check(n *node, effects *replica.Effects) {
	if !u.plan.OldRelease || u.isFinal || u.ledger.Forked() {
		return
	}
	if u.ledger.Formats.Present() > oldRelease.Newest {
		u.noteFinalized()
		return
	}
	for _, envelope := range effects.ToPeers {
		u.requireOld(n, "an envelope", max(envelope.Format, wire.FormatOf(envelope.Body)))
	}
}

func (u *upgrader) requireOld(n *node, what string, format wire.Format) {
	if format > oldRelease.Newest {
		failure.Raise(failure.Bridged, "node %v has written %s in format %d", n.Place, what, format)
	}
}

func (u *upgrader) noteFinalized() {
	if old := u.ledger.Formats.FinalizedWith() &^ u.everNew; old != 0 {
		failure.Raise(failure.FinalizedByAll, "%v never ran the new release", old)
	}
	u.isFinal = true
	// A node can go back just as the leader decides. It then stops or ignores the others, and says why, until the operator sees to it.
	const operatorDelay = 200 * time.Millisecond
	u.timeline.After(operatorDelay, func() {
		u.each(place.Everywhere, func(n *node) {
			if n.Running() && n.Release() == oldRelease {
				u.noteTrouble(n)
				if n.Crash(); n.wanted {
					u.start(n)
				}
			}
		})
	})
}

// finalizes is an operator who asks again while a refusal may be out of date.
func (u *upgrader) finalizes(deadline time.Duration) bool {
	for !u.isFinal && !u.ledger.Forked() && u.now() < deadline {
		u.operate(action{Step: plan.Step{Verb: plan.Finalize}})
		u.runUntil(u.now()+time.Second/2, func() bool { return u.isFinal })
	}
	return u.isFinal || u.ledger.Forked()
}

// allKnow reports whether every node that follows a leader has taken up the new format. The next release would ignore one that has not.
func (u *upgrader) allKnow() bool {
	return u.ledger.Forked() || u.those(place.Everywhere, func(n *node) bool {
		return n.Status != nil && n.Status.Leader != 0 && n.Status.Format < newRelease.Newest
	}) == 0
}
