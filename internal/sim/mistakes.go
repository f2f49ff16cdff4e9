package sim

import (
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// twinPlace is further along than any plan's replicas go.
const twinPlace = place.LastMachine

// mistakes is what an operator's mistakes have left behind.
type mistakes struct {
	doubled place.Set // The replica that has a twin.

	original    plan.Plan // As it was before any step changed its settings.
	snapshotted int       // How many steps came before the last snapshot, or 0.
	replays     []*world  // Those that reverted machines came from.
}

// blunder makes an operator's mistake.
func (w *world) blunder(a action) (done bool) {
	if !w.plan.ByOutcome || w.ledger.Frames() == 0 {
		return false
	}
	var mistake func(*node, action) bool
	switch a.Verb {
	case plan.Snapshot:
		w.snapshotted = w.outcome.Step
		w.each(w.machines, func(n *node) { n.past.since = newAftermath(n.past.boot) })
		return true
	case plan.Route:
		w.each(w.doubled, func(n *node) { w.network.Double(twinPlace, n.Place, a.who) })
		return w.doubled != 0
	case plan.Retire:
		done = w.doubled != 0
		w.each(w.doubled, func(n *node) { w.retireTwin(n, a.N%2 == 1) })
		return done
	case plan.Double:
		mistake = w.double
	case plan.Refound:
		mistake = w.refound
	case plan.Revert:
		mistake = w.revert
	default:
		return false
	}
	w.each(a.who&place.Machines&^place.SetOf(twinPlace), func(n *node) {
		if w.plan.MayHalt || w.survives(w.ledger.Impaired|place.SetOf(n.Place), w.leaving()) {
			done = mistake(n, a) || done
		}
	})
	return done
}

// double leaves the replica impaired for as long as it has two machines, since either may fall behind the other.
func (w *world) double(first *node, a action) bool {
	if w.doubled != 0 || a.What == "founded" && !w.founders.Has(first.Place) {
		return false
	}
	twin := w.addMachineFor(first.ID(), twinPlace)
	switch a.What {
	case "founded":
		w.foundOn(twin, cluster)
	case "clone":
		twin.Disk.RollBack(first.Disk.Image())
	case "image":
		twin.Disk.RollBack(first.Disk.Image())
		twin.SetAnchor(first.SyncedAnchor())
	}
	w.doubled = place.SetOf(first.Place)
	w.ledger.Impaired |= w.doubled
	w.ledger.TwinOf[twinPlace] = w.doubled
	w.network.Double(twinPlace, first.Place, place.Everywhere)
	w.start(twin)
	return true
}

func (w *world) retireTwin(first *node, keepsTwin bool) {
	twin := w.nodes[twinPlace]
	w.cutPower(twin)
	twin.fate = retired
	if keepsTwin {
		w.cutPower(first)
		first.Disk.RollBack(twin.Disk.Image())
		first.SetAnchor(twin.SyncedAnchor())
		first.fate, first.past, first.damage = "", twin.past, twin.damage
		w.start(first)
	}
	w.network.Retire(twinPlace)
	w.machines, w.doubled = w.machines&^place.SetOf(twinPlace), 0
	w.ledger.Impaired &^= place.SetOf(twinPlace)
	w.ledger.RolledBack &^= place.SetOf(twinPlace)
	w.ledger.RolledBack |= place.SetOf(first.Place)
	first.past.owed = w.furthest
}

// refound passes over the refusals of the command, which has the anchor and the archive to go by.
func (w *world) refound(n *node, a action) bool {
	if !w.founders.Has(n.Place) {
		return false
	}
	if err := w.judgeFolderClaim(); err != nil {
		failure.Raise(failure.Recoverable, "%v", err)
	}
	w.cutPower(n)
	w.ledger.Harm(n.Place, func() {
		n.Disk.Wipe()
		w.foundOn(n, cluster)
	})
	if n.fate = ""; a.N%2 == 1 {
		n.SetAnchor(store.Anchor{})
	}
	w.lasts(a.For, func() { w.start(n) })
	return true
}

// revert replays the run as far as the snapshot, and takes the machine from there.
func (w *world) revert(n *node, a action) bool {
	if n.past.since == nil { // It was not there, or has used the snapshot already.
		return false
	}
	again := w.original
	replay := newWorld(&again, nil)
	replay.original = w.original
	w.replays = append(w.replays, replay)
	replay.found()
	for number, step := range again.Steps[:w.snapshotted] {
		replay.outcome.Step = number
		replay.take(step)
	}
	image := replay.nodes[n.Place]
	if !image.Listening() {
		return false
	}
	isSignalled := a.N&plan.Signalled != 0
	n.RevertTo(image.Machine, a.N%2 == 1, isSignalled)
	n.Machine, n.wanted, n.fate, n.damage = image.Machine, true, "", image.damage
	w.ledger.Watch(n.Place, n.Disk)
	w.ledger.Impaired |= place.SetOf(n.Place)
	w.ledger.RolledBack |= place.SetOf(n.Place)
	for _, other := range w.nodes {
		if other != nil {
			other.past.since.dropHearer(image.past.boot)
			other.past.forgotten.dropHearer(image.past.boot)
		}
	}
	n.past = past{boot: image.past.boot, checked: image.past.checked, owed: w.furthest, isReverted: true, forgotten: n.past.since}
	n.past.wasProven, n.past.spokeAt = image.past.wasProven, image.past.spokeAt
	n.past.wasSignalled, n.past.wasTold = isSignalled, isSignalled // So it has no excuse.
	return true
}

// drawOwnSizes never keeps less than the plan says, which is what the ledger holds deletions to.
func drawOwnSizes(config *replica.Config, random *chance.Stream) {
	limits := &config.Limits
	limits.SegmentBytes = wire.WholeBlocks(chance.Scale(random, max(limits.SegmentBytes/4, 4*wire.BlockBytes), 4*limits.SegmentBytes))
	limits.FrameBytes = chance.Scale(random, limits.FrameBytes/2, 2*limits.FrameBytes)
	config.RetainBytes *= chance.Pick[int64](random, 1, 1, 2, 5)
	config.Format = config.Format && random.OneIn(2)
}
