package sim

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// injector carries out the plan's faults: those of machines and links here, of disks in harm.go, and people's in mistakes.go.
type injector struct{ *world }

// inject begins a fault. Each family reports whether the step was one of its own, and made sense.
func (in *injector) inject(a action) {
	families := []func(action) bool{in.upsetMachines, in.upsetNetwork, in.upsetArchive, in.harmDisks, in.operator.operate, in.upgrader.operate, in.blunder}
	if slices.ContainsFunc(families, func(family func(action) bool) bool { return family(a) }) {
		in.outcome.Faults[a.Verb]++
	} else {
		in.skip(a, "it cannot be done now")
	}
}

func (in *injector) upsetMachines(a action) bool {
	var do, undo func(*node)
	switch a.Verb {
	case plan.Crash:
		do, undo = func(n *node) { n.wanted = false; n.Crash() }, in.start
	case plan.CutPower:
		do, undo = in.cutPower, in.start
	case plan.Shutdown:
		do, undo = func(n *node) { n.wanted = false; n.Shutdown() }, in.start
	case plan.Start:
		do = func(n *node) {
			if n.fate == removed { // Its machine boots all the same.
				n.fate = ""
			}
			in.start(n)
		}
	case plan.Freeze:
		do, undo = func(n *node) { n.Freeze(true) }, func(n *node) { n.Freeze(false) }
	case plan.Starve:
		do, undo = in.starver(a.Time*time.Duration(a.N)/100, a.Time)
	case plan.Drift:
		do, undo = func(n *node) { n.Clock.Drift(a.N); in.ledger.WasHastened = true }, func(n *node) { n.Clock.Drift(0) }
	case plan.Leap:
		do = func(n *node) { n.Clock.Leap(a.Time); in.ledger.WasHastened = true }
	case plan.Skew:
		do = func(n *node) { n.Clock.Skew(a.Time); in.ledger.Skewed(n.Place, a.Time) }
		undo = func(n *node) { n.Clock.Skew(0) }
	case plan.SlowDisk:
		do, undo = func(n *node) { n.SlowDisk(a.Time) }, func(n *node) { n.SlowDisk(0) }
	case plan.HoldJobs:
		do, undo = func(n *node) { n.HoldJobs(a.What, a.Time) }, func(n *node) { n.HoldJobs("", 0) }
	case plan.HangDisk:
		do, undo = func(n *node) { n.HangDisk(true) }, func(n *node) { n.HangDisk(false) }
	case plan.HangAnchor:
		do, undo = func(n *node) { n.HangAnchor(true) }, func(n *node) { n.HangAnchor(false) }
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
	if in.each(a.who, do); undo != nil {
		in.taking.Stops = a.Verb == plan.Crash || a.Verb == plan.CutPower || a.Verb == plan.Shutdown
		in.lasts(a.For, func() { in.each(a.who, undo) })
	}
	return true
}

// starver lets nodes run for only a part of each period.
func (in *injector) starver(runs, period time.Duration) (do, undo func(*node)) {
	over := false
	var turn func(n *node, frozen bool, wait time.Duration)
	turn = func(n *node, frozen bool, wait time.Duration) {
		in.timeline.After(wait, func() {
			if over {
				return
			}
			if n.Freeze(frozen); frozen {
				turn(n, false, period-runs)
			} else {
				turn(n, true, runs)
			}
		})
	}
	do = func(n *node) {
		turn(n, true, chance.Between(chance.New(in.plan.Seed, "starving", int(n.Place)), 0, period))
	}
	undo = func(n *node) { over = true; n.Freeze(false) }
	return do, undo
}

func (in *injector) cutPower(n *node) {
	n.wanted = false
	if n.onlyMarkTells { // Without the mark it is a machine that was rolled back whole.
		n.forgetful, n.onlyMarkTells = false, false
		in.ledger.RolledBack |= place.SetOf(n.Place)
	}
	in.ledger.Copies.LosePower(n.Place, n.CutPower)
	in.ledger.Copies.CacheLost(n.Place)
}

func (in *injector) upsetNetwork(a action) bool {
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
		in.network.BreakConnections(a.who)
		return true
	default:
		return false
	}
	over := false
	var flap func()
	flap = func() {
		if in.network.End(trouble); !over {
			trouble.Cut = !trouble.Cut
			in.network.Begin(trouble)
			in.timeline.After(a.Time, flap)
		}
	}
	in.network.Begin(trouble)
	if a.Verb == plan.Flap && a.Time > 0 {
		in.timeline.After(a.Time, flap)
	}
	in.lasts(a.For, func() {
		over = true
		in.network.End(trouble)
	})
	return true
}

func (in *injector) upsetArchive(a action) bool {
	archive := in.site.Archive
	if archive == nil {
		return false
	}
	switch a.Verb {
	case plan.FailArchive:
		archive.FailPercent = a.N
		in.lasts(a.For, func() { archive.FailPercent = 0 })
	case plan.FillArchive:
		archive.HasRoom = func(bytes int) bool { return bytes <= 512 }
		in.lasts(a.For, func() { archive.HasRoom = nil })
	case plan.SlowArchive:
		archive.Slowness = a.Time
		in.lasts(a.For, func() { archive.Slowness = 0 })
	case plan.WrongArchive:
		archive.WrongPercent = a.N
		in.lasts(a.For, func() { archive.WrongPercent = 0 })
	case plan.Unmount:
		in.each(a.who, func(n *node) { n.UnmountArchive(true) })
		in.lasts(a.For, func() { in.each(a.who, func(n *node) { n.UnmountArchive(false) }) })
	case plan.Rot, plan.RotStates:
		return in.archivist.rotArchive(a)
	case plan.DamageArchive, plan.SpoilArchive:
		return in.damageArchive(a)
	default:
		return false
	}
	return true
}

// damageArchive flips or spoils a bit in a verified segment. That may be the only copy, so the fault's end flips it back, as an
// operator would from the archive's own backup, unless a replica has replaced the object by then. Replicas that keep
// everything are left to mend it themselves.
func (in *injector) damageArchive(a action) bool {
	const headBytes = 100 // About the least that a segment's first stamp and frame cover.
	archive, random := in.site.Archive, chance.New(in.plan.Seed, "damage", a.N)
	names := slices.DeleteFunc(archive.Names(), func(name string) bool {
		segment, isSegment := ledger.SegmentOf(name)
		return !isSegment || segment >= in.ledger.Archived() || slices.Contains(in.damagedObjects, name)
	})
	if len(names) == 0 {
		return false
	}
	name, offset, bit := chance.Pick(random, names...), int64(random.Below(headBytes)), random.Below(8)
	frameBytes := wire.FrameLength(archive.Stored(name, wire.StampBytes, wire.FrameHeaderBytes))
	inFrame := offset >= wire.StampBytes && offset < int64(wire.StampBytes+frameBytes)
	original := slices.Clone(archive.Stored(name, offset, 1))
	in.damagedObjects = append(in.damagedObjects, name)
	segment, _ := ledger.SegmentOf(name)
	mended := func() bool {
		now := archive.Stored(name, offset, 1)
		return slices.Equal(now, original) && !archive.Spoilt(name) || len(now) == 0 && segment < in.ledger.Deleted()
	}
	undo := func() { archive.FlipBit(name, offset, bit) }
	if a.Verb == plan.SpoilArchive {
		undo, inFrame = archive.Spoil(name, offset), true
	} else {
		archive.FlipBit(name, offset, bit)
	}
	if in.plan.Replica.RetainBytes == 0 && inFrame { // Nobody looks at an archived stamp, or at padding.
		in.unmended = append(in.unmended, func() bool { return mended() || segment < in.ledger.Deleted() })
		return true
	}
	in.lasts(a.For, func() {
		if !mended() {
			undo()
		}
	})
	return true
}
