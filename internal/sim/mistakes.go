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
func (in *injector) blunder(a action) (done bool) {
	if !in.plan.ByOutcome || in.ledger.Frames() == 0 {
		return false
	}
	var mistake func(*node, action) bool
	switch a.Verb {
	case plan.Snapshot:
		in.snapshotted = in.outcome.Step
		in.each(in.machines, func(n *node) { n.past.since = newAftermath(n.past.boot) })
		return true
	case plan.Route:
		in.each(in.doubled, func(n *node) { in.network.Double(twinPlace, n.Place, a.who) })
		return in.doubled != 0
	case plan.Retire:
		done = in.doubled != 0
		in.each(in.doubled, func(n *node) { in.retireTwin(n, a.N%2 == 1) })
		return done
	case plan.Double:
		mistake = in.double
	case plan.Refound:
		mistake = in.refound
	case plan.Revert:
		mistake = in.revert
	default:
		return false
	}
	in.each(a.who&place.Machines&^place.SetOf(twinPlace), func(n *node) {
		if in.plan.MayHalt || in.operator.survives(in.ledger.Impaired|place.SetOf(n.Place), in.operator.leaving()) {
			done = mistake(n, a) || done
		}
	})
	return done
}

// double leaves the replica impaired for as long as it has two machines, since either may fall behind the other.
func (in *injector) double(first *node, a action) bool {
	if in.doubled != 0 || a.What == "founded" && !in.founders.Has(first.Place) {
		return false
	}
	twin := in.addMachineFor(first.ID(), twinPlace)
	switch a.What {
	case "founded":
		in.foundOn(twin, cluster)
	case "clone":
		twin.Disk.RollBack(first.Disk.Image())
	case "image":
		twin.Disk.RollBack(first.Disk.Image())
		twin.SetAnchor(first.SyncedAnchor())
	}
	in.doubled = place.SetOf(first.Place)
	in.ledger.Impaired |= in.doubled
	in.ledger.TwinOf[twinPlace] = in.doubled
	in.network.Double(twinPlace, first.Place, place.Everywhere)
	in.start(twin)
	return true
}

func (in *injector) retireTwin(first *node, keepsTwin bool) {
	twin := in.nodes[twinPlace]
	in.cutPower(twin)
	twin.fate = retired
	if keepsTwin {
		in.cutPower(first)
		in.ledger.Copies.Exchanging(first.Place)
		first.Disk.RollBack(twin.Disk.Image())
		first.SetAnchor(twin.SyncedAnchor())
		first.fate, first.past, first.damage = "", twin.past, twin.damage
		in.start(first)
	}
	in.network.Retire(twinPlace)
	in.machines, in.doubled = in.machines&^place.SetOf(twinPlace), 0
	in.ledger.Impaired &^= place.SetOf(twinPlace)
	in.ledger.RolledBack &^= place.SetOf(twinPlace)
	in.ledger.RolledBack |= place.SetOf(first.Place)
	first.past.owed = in.furthest
}

// refound passes over the refusals of the command, which has the anchor and the archive to go by.
func (in *injector) refound(n *node, a action) bool {
	if !in.founders.Has(n.Place) {
		return false
	}
	if err := in.judgeFolderClaim(); err != nil {
		failure.Raise(failure.Recoverable, "%v", err)
	}
	in.cutPower(n)
	in.ledger.Copies.Harm(n.Place, func() {
		n.Disk.Wipe()
		in.foundOn(n, cluster)
	})
	if n.fate = ""; a.N%2 == 1 {
		n.SetAnchor(store.Anchor{})
	}
	in.taking.Stops = true
	in.lasts(a.For, func() { in.start(n) })
	return true
}

// revert replays the run as far as the snapshot, and takes the machine from there.
func (in *injector) revert(n *node, a action) bool {
	if n.past.since == nil { // It was not there, or has used the snapshot already.
		return false
	}
	again := in.original
	replay := newWorld(&again, nil)
	replay.original = in.original
	in.replays = append(in.replays, replay)
	replay.found()
	for number, step := range again.Steps[:in.snapshotted] {
		replay.outcome.Step = number
		replay.take(step)
	}
	image := replay.nodes[n.Place]
	if !image.Listening() {
		return false
	}
	isSignalled := a.N&plan.Signalled != 0
	in.ledger.Copies.Exchanging(n.Place)
	n.RevertTo(image.Machine, a.N%2 == 1, isSignalled)
	n.Machine, n.wanted, n.fate, n.damage = image.Machine, true, "", image.damage
	in.ledger.Copies.Watch(n.Place, n.Disk)
	in.ledger.Impaired |= place.SetOf(n.Place)
	in.ledger.RolledBack |= place.SetOf(n.Place)
	for _, other := range in.nodes {
		if other != nil {
			other.past.since.dropHearer(image.past.boot)
			other.past.forgotten.dropHearer(image.past.boot)
		}
	}
	n.past = past{boot: image.past.boot, checked: image.past.checked, owed: in.furthest, isReverted: true, forgotten: n.past.since}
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
