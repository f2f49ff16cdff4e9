package sim

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/blob"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// harms is what has been done to the contents of one disk.
type harms struct {
	backup       *disk.Image
	backupAnchor store.Anchor // As it was then.
	foreign      bool         // It holds another replica's directory.
	damage       []damage     // Not yet written over.
	scattered    []damage     // The same, of frames that no other disk has lost in this way. It does not impair the disk.
	savedProven  bool         // The disk knows that this run was admitted.

	overwritten map[block]overwritten

	droppedBefore wire.Segment // The furthest that any run has dropped.

	// Where the latest write to the log ends, and the latest that was synced.
	batchEnd, syncedEnd wire.Position
	// written is the term and the durable position, as of the last round. A fault does not free the replica from it, as from its promises.
	written     wire.LogID
	afterFrames bool // The manifest has not been synced since the log was.
}

// block is a place on a disk.
type block struct {
	name   string
	offset int64
}

func (b block) isFloorRecord() bool { return b.name == "manifest" && b.offset >= 4*wire.BlockBytes }

type damage struct {
	block
	content    blob.Blob
	unreadable bool // So it cannot go unnoticed.
	passing    bool
}

func (n *node) contentOf(b block) []byte { return n.Disk.Durable(b.name, b.offset, wire.BlockBytes) }

func (in *injector) harmDisks(a action) (done bool) {
	if in.ledger.Frames() == 0 {
		return false // A founder that loses its disk before the first commit must be founded again by hand.
	}
	var harm func(*node) bool
	switch a.Verb {
	case plan.Wipe, plan.CopyBack, plan.CopyOver, plan.RollBack, plan.RollBackDisk, plan.RollBackVolumes, plan.SwapDisk, plan.AlienDisk:
		harm = func(n *node) bool { return in.replaceDirectory(n, a) }
	case plan.FlipBit, plan.Stale, plan.Misdirect, plan.Spoil:
		harm = func(n *node) bool { return in.damageBlock(n, a) }
	case plan.LoseAnchor:
		harm = func(n *node) bool { return in.loseAnchor(n, a) }
	case plan.DamageIndex:
		harm = func(n *node) bool { return in.damageIndex(n, a) }
	case plan.Scatter:
		harm = func(n *node) bool { return in.damageOldFrame(n, a) }
	default:
		return false
	}
	in.each(a.who, func(n *node) {
		if in.plan.MayHalt || in.operator.survives(in.ledger.Impaired|place.SetOf(n.Place), in.operator.leaving()) {
			done = harm(n) || done
		}
	})
	return done
}

func (in *injector) replaceDirectory(n *node, a action) bool {
	needsBackup := slices.Contains([]plan.Verb{plan.CopyBack, plan.CopyOver, plan.RollBack, plan.RollBackDisk, plan.RollBackVolumes}, a.Verb)
	if needsBackup && n.backup == nil {
		return false
	}
	if a.Verb == plan.RollBackVolumes && (n.HasRebooted() || n.MemoryMark().AnchorID != n.backupAnchor.ID) {
		a.Verb = plan.RollBackDisk
	}
	switch a.Verb {
	case plan.RollBackVolumes:
		n.wanted = false
		n.Crash()
	case plan.CopyOver:
		// A power loss might take the generation file's name back to the backup's, which is then a rollback.
		n.wanted = false
		n.Crash()
		n.DropMark()
	default:
		in.cutPower(n)
	}
	in.ledger.Copies.Harm(n.Place, func() {
		switch a.Verb {
		case plan.Wipe:
			n.Disk.Wipe()
		case plan.CopyBack:
			image := *n.backup
			if !in.plan.WholeCopies {
				image = image.Incomplete(chance.Mix(in.plan.Seed + uint64(in.now())))
			}
			n.Disk.CopyFrom(image)
		case plan.CopyOver:
			if n.hasSealedSinceBackup() {
				n.SetAnchor(n.backupAnchor) // The directory alone must show it.
			}
			n.Disk.CopyOver(*n.backup, a.N%2 == 1)
		case plan.RollBack:
			n.Disk.RollBack(*n.backup)
			n.SetAnchor(n.backupAnchor)
			in.ledger.RolledBack |= place.SetOf(n.Place)
		case plan.RollBackDisk:
			n.Disk.RollBack(*n.backup) // With its anchor left as it is, this excuses nothing.
		case plan.RollBackVolumes:
			n.Disk.RollBack(*n.backup) // Nor does this, with its memory mark.
			n.SetAnchor(n.backupAnchor)
		case plan.SwapDisk:
			in.each(a.whom, func(source *node) { n.Disk.RollBack(source.Disk.Image()) })
		case plan.AlienDisk:
			n.Disk.Wipe()
			in.foundOn(n, cluster+1)
		}
	})
	n.past.wasReplaced = false
	if a.Verb == plan.CopyOver { // As after damage, it must know that it is Lost, or keep its promises all the same.
		n.scarred, n.rolledBackTo = true, nil
	} else {
		in.replaced(n, a.Verb)
	}
	n.foreign, n.fate = a.Verb == plan.SwapDisk || a.Verb == plan.AlienDisk, ""
	in.taking.Stops = true
	in.lasts(a.For, func() { in.start(n) })
	return true
}

// hasSealedSinceBackup reports whether the directory has a name that its backup lacks. If not, then to put back the anchor too would
// be a RollBack, and would have that fault's excuses.
func (n *node) hasSealedSinceBackup() bool {
	backup := disk.New(0)
	backup.RollBack(*n.backup)
	survey, err := store.TakeSurvey(backup)
	if err != nil || survey == nil || survey.Manifest.Unnamed {
		return true
	}
	return !slices.ContainsFunc(n.Disk.Names(), func(name string) bool {
		generation, isNamed := strings.CutPrefix(name, "generation-")
		number, _ := strconv.ParseUint(generation, 10, 64)
		return isNamed && number <= survey.Manifest.Generation
	})
}

func (in *injector) damageBlock(n *node, a action) bool {
	random, blocks := chance.New(in.plan.Seed, "damage", a.N), n.blocksOf(a.What)
	if len(blocks) == 0 {
		return false
	}
	victim := chance.Pick(random, blocks...)
	if n.forgetRepairs(); n.wouldHideManifest(victim, a.Verb == plan.Spoil) {
		return false
	}
	harm := func() {
		switch a.Verb {
		case plan.FlipBit:
			used := len(bytes.TrimRight(n.contentOf(victim), "\x00"))
			within := random.Below(chance.Pick(random, max(used, 1), max(used, 1), wire.BlockBytes))
			n.Disk.FlipBit(victim.name, victim.offset+int64(within), random.Below(8))
		case plan.Stale:
			n.Disk.Stale(victim.name, victim.offset)
		case plan.Misdirect:
			source := chance.Pick(random, slices.Concat(blocks, n.blocksOf("log"))...)
			n.Disk.Misdirect(victim.name, victim.offset, source.name, source.offset)
		case plan.Spoil:
			in.spoil(n, victim, a.For)
		}
	}
	in.ledger.Copies.Harm(n.Place, func() { n.rememberThrough(victim, harm) })
	n.scarred, n.rolledBackTo = true, nil
	n.damage = append(n.damage, damage{victim, n.Disk.Pool.Pack(n.contentOf(victim)), a.Verb == plan.Spoil, a.For != 0})
	return true
}

// wouldHideManifest reports whether no block of the manifest would be whole, and some unreadable. That looks like a dead
// device, and is left to the operator.
func (n *node) wouldHideManifest(victim block, unreadable bool) bool {
	harmed := map[block]bool{victim: true}
	for _, d := range n.damage {
		if d.name == victim.name && !d.isFloorRecord() {
			harmed[d.block], unreadable = true, unreadable || d.unreadable
		}
	}
	return victim.name == "manifest" && !victim.isFloorRecord() && unreadable && len(harmed) >= len(n.blocksOf("manifest"))
}

func (in *injector) spoil(n *node, victim block, length time.Duration) {
	mend := n.Disk.Spoil(victim.name, victim.offset)
	if length == 0 { // So that the ledger sees the copy gone. Every block of a slot has some of the frame at one of these.
		n.Disk.FlipBit(victim.name, victim.offset, 0)
		n.Disk.FlipBit(victim.name, victim.offset+wire.StampBytes, 0)
		return
	}
	in.lasts(length, func() {
		mend()
		n.damage = slices.DeleteFunc(n.damage, func(d damage) bool { return d.passing && d.block == victim })
	})
}

// damageOldFrame picks a frame that a restart will not need, and whose other copies have been spared.
func (in *injector) damageOldFrame(n *node, a action) bool {
	found, err := in.rehearsals.recoverFrom(n.synced(), n) // A power loss might keep a later checkpoint, but need not.
	if err != nil || in.ledger.Impaired.Has(n.Place) {
		return false
	}
	random := chance.New(in.plan.Seed, "scatter", a.N*int(place.Limit)+int(n.Place))
	slots := in.ledger.Copies.HeldBy(n.Place, found.Manifest.Checkpoint.LogID.End)
	slots = slices.DeleteFunc(slots, func(slot wire.Position) bool {
		return in.those(in.machines, func(other *node) bool {
			return slices.ContainsFunc(other.scattered, func(d damage) bool { return d.block == blockAt(slot) })
		}) != 0
	})
	if len(slots) == 0 {
		return false
	}
	victim := blockAt(chance.Pick(random, slots[max(0, len(slots)-chance.Pick(random, 8, len(slots))):]...))
	in.ledger.Copies.Harm(n.Place, func() {
		if n.Disk.FlipBit(victim.name, victim.offset+wire.StampBytes+int64(random.Below(wire.FrameHeaderBytes)), 0); random.OneIn(2) {
			n.Disk.Spoil(victim.name, victim.offset)
		}
	})
	in.ledger.Impaired &^= place.SetOf(n.Place)
	n.scarred, n.rolledBackTo = true, nil
	n.scattered = append(n.scattered, damage{block: victim, content: n.Disk.Pool.Pack(n.contentOf(victim))})
	return true
}

func blockAt(at wire.Position) block { return block{store.SegmentName(at.Segment()), at.Within()} }

// blocksOf lists the written blocks of a part of the directory: log, tail, manifest, floor or checkpoint.
func (n *node) blocksOf(part string) (blocks []block) {
	const tailBlocks = 3
	for _, name := range n.Disk.Names() {
		segment, isSegment := ledger.SegmentOf(name)
		wanted := isSegment && (part == "log" || part == "tail") || strings.HasPrefix(name, part) || part == "floor" && name == "manifest"
		if !wanted || n.contentOf(block{name: name}) == nil { // Damage is followed by name, so that must be durable.
			continue
		}
		for _, offset := range n.Disk.Written(name) {
			if (block{name, offset}).isFloorRecord() != (part == "floor") {
				continue
			}
			if part != "tail" || segment.Start()+wire.Position(offset) < n.batchEnd { // A reused file has leftovers.
				blocks = append(blocks, block{name, offset})
			}
		}
	}
	if part == "tail" {
		return blocks[max(len(blocks)-tailBlocks, 0):]
	}
	return blocks
}

func (n *node) forgetRepairs() {
	repaired := func(d damage) bool {
		remains, _ := n.Disk.Holds(d.name, d.offset, wire.BlockBytes, d.content)
		return !remains
	}
	n.damage, n.scattered = slices.DeleteFunc(n.damage, repaired), slices.DeleteFunc(n.scattered, repaired)
}

func (n *node) hasScatteredDamage() bool {
	n.forgetRepairs()
	return len(n.scattered) > 0
}

// followWrites keeps track of the end of the log on the disk, so that damage can be aimed there.
func (n *node) followWrites(job string, operation disk.Operation) {
	switch segment, isSegment := ledger.SegmentOf(operation.Name); {
	case job == store.JobSeal.String():
		n.afterFrames = n.afterFrames && operation.Verb != disk.Sync
	case job != store.JobFlush.String() || !isSegment:
	case operation.Verb == disk.Write:
		n.batchEnd = segment.Start() + wire.Position(operation.Offset) + wire.Position(operation.Length)
	case operation.Verb == disk.Sync && !n.WriteFailed():
		n.syncedEnd, n.afterFrames = n.batchEnd, true
	}
}

// checkStanding sees that only a harmed disk is Lost, and notes when one is whole again. That needs its admission to
// be on the disk. An acknowledgement shows that, but a leader may have only just admitted itself.
func (w *world) checkStanding(n *node, acknowledges, leads bool) {
	self := place.SetOf(n.Place)
	n.savedProven = n.savedProven && n.Status.Standing == wire.Proven
	switch suspect := (w.ledger.Impaired|w.newborn)&self != 0; {
	case n.foreign:
		failure.Raise(failure.Expected, "replica %v started with a directory that is not its own", n.Place)
	case !suspect && n.Status.Standing == wire.Lost && !w.ledger.Forked():
		failure.Raise(failure.NotAccused, "replica %v", n.Place)
	case suspect && n.Status.Standing == wire.Proven && w.archivist.holdsItsShare(n) &&
		(acknowledges || leads && n.admissionSaved()):
		w.newborn &^= self
		w.ledger.RolledBack &^= self
		if n.forgetRepairs(); len(n.damage) == 0 {
			w.ledger.Impaired &^= self
		}
	}
}

// admissionSaved is asked only of a Proven run. A disk that cannot be surveyed is still damaged, and so not whole anyway.
func (n *node) admissionSaved() bool {
	if !n.savedProven {
		survey, err := store.TakeSurvey(n.synced())
		n.savedProven = err == nil && survey != nil && survey.Manifest.Hard.Standing == wire.Proven
	}
	return n.savedProven
}

// synced is a copy of just what the disk has made durable.
func (n *node) synced() *disk.Disk {
	copied := disk.New(0)
	copied.RollBack(n.Disk.Image())
	return copied
}
