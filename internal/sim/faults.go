package sim

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// inject begins a fault. Each family reports whether the step was one of its own, and made sense.
func (w *world) inject(a action) {
	families := []func(action) bool{w.upsetMachines, w.upsetNetwork, w.upsetArchive, w.harmDisks, w.operate, w.blunder}
	if slices.ContainsFunc(families, func(family func(action) bool) bool { return family(a) }) {
		w.outcome.Faults[a.Verb]++
	} else {
		w.skip(a, "it cannot be done now")
	}
}

func (w *world) upsetMachines(a action) bool {
	var do, undo func(*node)
	switch a.Verb {
	case plan.Crash:
		do, undo = func(n *node) { n.wanted = false; n.Crash() }, w.start
	case plan.CutPower:
		do, undo = w.cutPower, w.start
	case plan.Shutdown:
		do, undo = func(n *node) { n.wanted = false; n.Shutdown() }, w.start
	case plan.Start:
		do = func(n *node) {
			if n.fate == removed { // Its machine boots all the same.
				n.fate = ""
			}
			w.start(n)
		}
	case plan.Freeze:
		do, undo = func(n *node) { n.Freeze(true) }, func(n *node) { n.Freeze(false) }
	case plan.Drift:
		do, undo = func(n *node) { n.Clock.Drift(a.N) }, func(n *node) { n.Clock.Drift(0) }
	case plan.Leap:
		do = func(n *node) { n.Clock.Leap(a.Time) }
	case plan.Skew:
		do = func(n *node) { n.Clock.Skew(a.Time); w.ledger.Skewed(n.Place, a.Time) }
		undo = func(n *node) { n.Clock.Skew(0) }
	case plan.SlowDisk:
		do, undo = func(n *node) { n.SlowDisk(a.Time) }, func(n *node) { n.SlowDisk(0) }
	case plan.HangDisk:
		do, undo = func(n *node) { n.HangDisk(true) }, func(n *node) { n.HangDisk(false) }
	case plan.FailDisk:
		do, undo = func(n *node) { n.FailNext(a.What) }, func(n *node) { n.FailNext("") }
	case plan.Cramp:
		do, undo = func(n *node) { n.Cramp(a.What) }, func(n *node) { n.Cramp("") }
	case plan.FillDisk:
		do, undo = func(n *node) { n.FillDisk(true) }, func(n *node) { n.FillDisk(false) }
	case plan.BackUp:
		do = func(n *node) {
			if !n.hasScatteredDamage() { // It would come back after it had been struck off as repaired.
				n.backup, n.backupAnchor = new(n.Disk.Image()), n.Anchor()
			}
		}
	default:
		return false
	}
	if w.each(a.who, do); undo != nil {
		w.lasts(a.For, func() { w.each(a.who, undo) })
	}
	return true
}

func (w *world) cutPower(n *node) {
	n.wanted = false
	if n.onlyMarkTells { // Without the mark it is a machine that was rolled back whole.
		n.forgetful, n.onlyMarkTells = false, false
		w.ledger.RolledBack |= place.SetOf(n.Place)
	}
	w.ledger.LosePower(n.Place, n.CutPower)
	w.ledger.CacheLost(n.Place)
}

func (w *world) upsetNetwork(a action) bool {
	trouble := &network.Trouble{From: a.who, To: place.Everywhere, BothWays: true}
	switch a.Verb {
	case plan.Cut, plan.Flap:
		trouble.To, trouble.Cut = a.whom, true
	case plan.Mute:
		trouble.To, trouble.Cut, trouble.BothWays = a.whom, true, false
	case plan.Stall:
		trouble.To, trouble.Stalled, trouble.BothWays = a.whom, true, false
	case plan.Filter:
		trouble.Filter, trouble.BothWays = a.What, false
	case plan.Hold:
		trouble.Held = a.What
		trouble.HeldFor = a.Time
		trouble.BothWays = false
	case plan.Forge:
		trouble.Forge = a.N
		trouble.BothWays = false
	case plan.Lose:
		trouble.Lose = a.N
	case plan.Garble:
		trouble.Garble = a.N
	case plan.Duplicate:
		trouble.Duplicate = a.N
	case plan.Echo:
		trouble.Echo = a.N
	case plan.Reorder:
		trouble.Reorder = a.N
	case plan.Delay:
		trouble.Delay = a.Time
	case plan.Throttle:
		trouble.BytesPerSecond = a.N
	case plan.BreakConnections:
		w.network.BreakConnections(a.who)
		return true
	default:
		return false
	}
	over := false
	var flap func()
	flap = func() {
		if w.network.End(trouble); !over {
			trouble.Cut = !trouble.Cut
			w.network.Begin(trouble)
			w.timeline.After(a.Time, flap)
		}
	}
	w.network.Begin(trouble)
	if a.Verb == plan.Flap && a.Time > 0 {
		w.timeline.After(a.Time, flap)
	}
	w.lasts(a.For, func() {
		over = true
		w.network.End(trouble)
	})
	return true
}

func (w *world) upsetArchive(a action) bool {
	archive := w.site.Archive
	if archive == nil {
		return false
	}
	switch a.Verb {
	case plan.FailArchive:
		archive.FailPercent = a.N
		w.lasts(a.For, func() { archive.FailPercent = 0 })
	case plan.SlowArchive:
		archive.Slowness = a.Time
		w.lasts(a.For, func() { archive.Slowness = 0 })
	case plan.WrongArchive:
		archive.WrongPercent = a.N
		w.lasts(a.For, func() { archive.WrongPercent = 0 })
	case plan.Unmount:
		w.each(a.who, func(n *node) { n.UnmountArchive(true) })
		w.lasts(a.For, func() { w.each(a.who, func(n *node) { n.UnmountArchive(false) }) })
	case plan.Rot, plan.RotStates:
		return w.rotArchive(a)
	case plan.DamageArchive, plan.SpoilArchive:
		return w.damageArchive(a)
	default:
		return false
	}
	return true
}

// damageArchive flips or spoils a bit in a verified segment. That may be the only copy, so the fault's end flips it back, as an
// operator would from the archive's own backup, unless a replica has replaced the object by then. Replicas that keep
// everything are left to mend it themselves.
func (w *world) damageArchive(a action) bool {
	const headBytes = 100 // About the least that a segment's first stamp and frame cover.
	archive, random := w.site.Archive, chance.New(w.plan.Seed, "damage", a.N)
	names := slices.DeleteFunc(archive.Names(), func(name string) bool {
		segment, isSegment := ledger.SegmentOf(name)
		return !isSegment || segment >= w.ledger.Archived() || slices.Contains(w.damagedObjects, name)
	})
	if len(names) == 0 {
		return false
	}
	name, offset, bit := chance.Pick(random, names...), int64(random.Below(headBytes)), random.Below(8)
	frameBytes := wire.FrameLength(archive.Stored(name, wire.StampBytes, wire.FrameHeaderBytes))
	inFrame := offset >= wire.StampBytes && offset < int64(wire.StampBytes+frameBytes)
	original := slices.Clone(archive.Stored(name, offset, 1))
	w.damagedObjects = append(w.damagedObjects, name)
	segment, _ := ledger.SegmentOf(name)
	mended := func() bool {
		now := archive.Stored(name, offset, 1)
		return slices.Equal(now, original) && !archive.Spoilt(name) || len(now) == 0 && segment < w.ledger.Deleted()
	}
	undo := func() { archive.FlipBit(name, offset, bit) }
	if a.Verb == plan.SpoilArchive {
		undo, inFrame = archive.Spoil(name, offset), true
	} else {
		archive.FlipBit(name, offset, bit)
	}
	if w.plan.Replica.RetainBytes == 0 && inFrame { // Nobody looks at an archived stamp, or at padding.
		w.unmended = append(w.unmended, func() bool { return mended() || segment < w.ledger.Deleted() })
		return true
	}
	w.lasts(a.For, func() {
		if !mended() {
			undo()
		}
	})
	return true
}
