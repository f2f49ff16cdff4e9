package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
)

// A real power loss seldom lands in the instant that would show a missing sync, and it ends that process's story.
// A rehearsal recovers from a copy of the disk instead, so that one run can try a hundred such instants.

// rehearsals recover copies of the disks as a fault would leave them now, without disturbing the run.
type rehearsals struct {
	*world
	random  *chance.Stream
	scratch disk.Scratch // What each reads into.
}

// sometimes favours the rare operations over the stream of appends.
func (re *rehearsals) sometimes(n *node, job string, operation disk.Operation) {
	const rareOneIn, appendOneIn, floorOneIn, recoveryOneIn = 48, 600, 300, 8
	const checkpointsPerDamage = 32
	if job == "found" || operation.Verb != disk.Write && operation.Verb != disk.Sync && operation.Verb != disk.Remove {
		return
	}
	if job == store.JobCheckpoint.String() && operation.Verb == disk.Sync {
		if n.checkpointSyncs++; n.checkpointSyncs%checkpointsPerDamage == 3 {
			re.damageCheckpoint(n)
		}
	}
	oneIn := rareOneIn
	if _, isSegment := ledger.SegmentOf(operation.Name); isSegment && job == store.JobFlush.String() || job == store.JobAnchor.String() {
		oneIn = appendOneIn
	} else if n.afterFrames && job == store.JobSeal.String() {
		oneIn = floorOneIn
	} else if job == "open" && operation.Verb == disk.Write {
		oneIn = recoveryOneIn
	}
	if re.random.OneIn(oneIn) {
		re.rehearse(n)
	} else if re.random.OneIn(2 * oneIn) {
		synced := operation.Verb == disk.Sync && !n.WriteFailed()
		re.damage(n, synced && job == store.JobSeal.String() && operation.Name == "manifest")
	} else if operation.Verb == disk.Write && re.random.OneIn(2*oneIn) {
		re.restart(n)
	}
}

// restart kills the process, and then cuts the power as the next one's recovery writes.
func (re *rehearsals) restart(n *node) {
	if !re.mayRehearse(n) {
		return
	}
	var cut []*disk.Disk
	restarted := n.Disk.AfterCrash(re.random.Uint64())
	restarted.After = func(operation disk.Operation) {
		if operation.Verb == disk.Write {
			cut = append(cut, restarted.AfterPowerLoss(re.random.Uint64()))
		}
	}
	re.rehearseOn(restarted, n)
	for _, copied := range cut {
		re.rehearseOn(copied, n)
	}
}

// damage also flips a bit in something that recovery reads, often in the last synced write. The replica must
// then know that it is Lost, or keep its promises all the same.
func (re *rehearsals) damage(n *node, manifestJustSynced bool) {
	if !re.mayRehearse(n) {
		return
	}
	powerLoss := re.random.Uint64()
	copied, victim := n.Disk.AfterPowerLoss(powerLoss), block{name: "manifest"}
	back := wire.Position(chance.Scale(re.random, 1, 8) * wire.BlockBytes)
	if re.random.OneIn(3) || n.syncedEnd < back {
		victim.offset = int64(re.random.Below(4) * wire.BlockBytes)
	} else {
		victim = blockAt(re.ledger.SlotHolding(n.syncedEnd - back))
	}
	if victim.offset >= copied.Size(victim.name) {
		return
	}
	copied.FlipBit(victim.name, victim.offset+int64(chance.Scale(re.random, 1, wire.BlockBytes-1)), re.random.Below(8))
	anchor := n.Anchor()
	if victim.name != "manifest" && !n.forgetful {
		anchor = store.Anchor{ID: anchor.ID} // It may be old as well, so the directory alone must show damage to the log.
	}
	lacksRecords := victim.name != "manifest" && powerLoss%2 == 0 && destroyFloorRecords(copied)
	found, err := re.recoverBeside(anchor, copied, n)
	if err == nil && found.Manifest.Hard.Standing != wire.Lost && !(lacksRecords && found.Manifest.MayBeOld) {
		err = n.keptBy(&found.Manifest, n.acked)
	}
	if err == nil && manifestJustSynced && victim.name == "manifest" {
		err = re.judgeSecondCopy(n, found.Manifest.Generation, n.Disk.AfterPowerLoss(powerLoss))
	}
	if err != nil {
		failure.Raise(failure.LossNoticed, "replica %v, after a power loss and damage at %v: %v", n.Place, victim, err)
	}
}

// destroyFloorRecords zeroes all that lies behind the manifest's four blocks. A disk that then loses a frame need not know, but it
// must not count for a resume.
func destroyFloorRecords(d *disk.Disk) bool {
	const first = 4 * wire.BlockBytes
	size := d.Size("manifest")
	return size > first && d.WriteSynced("manifest", first, make([]byte, size-first)) == nil
}

// damageCheckpoint is damage for the file that holds the state.
func (re *rehearsals) damageCheckpoint(n *node) {
	if !re.mayRehearse(n) {
		return
	}
	random := chance.New(re.plan.Seed, "damaged checkpoints", n.checkpointSyncs)
	powerLoss := random.Uint64()
	sound, err := re.recoverFrom(n.Disk.AfterPowerLoss(powerLoss), n)
	if err != nil || sound.State == nil {
		return
	}
	saved, copied := sound.Manifest.Checkpoint, n.Disk.AfterPowerLoss(powerLoss)
	name := fmt.Sprintf("checkpoint-%d", saved.File)
	copied.FlipBit(name, int64(random.Below(int(min(int64(saved.Length), copied.Size(name))))), random.Below(8))
	found, err := re.recoverFrom(copied, n)
	switch {
	case err != nil:
	case found.State != nil && wire.Checksum(found.State) != saved.Digest:
		err = errors.New("it recovers another state than it saved")
	case found.State == nil && found.Manifest.Hard.Standing != wire.Lost:
		err = n.keptBy(&found.Manifest, n.acked)
	}
	if err != nil {
		failure.Raise(failure.LossNoticed, "replica %v, after a power loss and damage to its checkpoint: %v", n.Place, err)
	}
}

// judgeSecondCopy requires a synced manifest to outlast one damaged block. The anchor would notice an older generation,
// so no promise would break, but the replica would be Lost for nothing.
func (re *rehearsals) judgeSecondCopy(n *node, recovered uint64, undamaged *disk.Disk) error {
	found, err := re.recoverFrom(undamaged, n)
	if err == nil && found.Manifest.Generation != recovered {
		return fmt.Errorf("it recovers generation %d of the manifest, and %d without the damage", recovered, found.Manifest.Generation)
	}
	return err
}

// recoverFrom returns a state and frames that last only until the next call.
func (re *rehearsals) recoverFrom(copied *disk.Disk, n *node) (*store.Recovered, error) {
	return re.recoverBeside(n.Anchor(), copied, n)
}

func (re *rehearsals) recoverBeside(anchor store.Anchor, copied *disk.Disk, n *node) (*store.Recovered, error) {
	re.scratch.Reset()
	copied.Scratch = func() *disk.Scratch { return &re.scratch }
	found, err := store.Recover(copied, store.Owner{Cluster: cluster, Node: n.ID()}, 1, new(notice.Board))
	if err == nil && !n.Place.Node().IsRelay() {
		anchor.Voted = 0 // It would hide a disk that has failed to keep a vote.
		found.CheckAnchor(anchor, 1, new(notice.Board))
		found.Manifest.Hard.Standing = found.Standing()
	}
	return found, err
}

func (re *rehearsals) mayRehearse(n *node) bool {
	return re.plan.Rehearse && !n.scarred && !n.foreign && !re.ledger.Forked()
}

// rehearse returns the manifest that a restart after a power loss might begin with, or nil if it cannot be judged.
func (re *rehearsals) rehearse(n *node) *store.Manifest {
	if !re.mayRehearse(n) {
		return nil
	}
	return re.rehearseOn(n.Disk.AfterPowerLoss(re.random.Uint64()), n)
}

func (re *rehearsals) rehearseOn(copied *disk.Disk, n *node) *store.Manifest {
	found, err := re.recoverFrom(copied, n)
	if err == nil && found.FloorInDoubt && !re.ledger.Impaired.Has(n.Place) {
		err = errors.New("a power cut alone would leave its floor in doubt")
	}
	if err == nil {
		err = cmp.Or(re.judgeRecovery(n, &found.Manifest, copied), n.keptBy(&found.Manifest, n.wrote), re.judgeCheckpoint(n, found))
	}
	if err != nil {
		failure.Raise(failure.Recoverable, "replica %v: %v", n.Place, err)
	}
	return &found.Manifest
}

// judgeCheckpoint reads each checkpoint that it meets once.
func (re *rehearsals) judgeCheckpoint(n *node, found *store.Recovered) error {
	if found.State == nil || found.Manifest.Checkpoint == n.judged {
		return nil
	}
	n.judged = found.Manifest.Checkpoint
	saved, err := state.Decode(found.State)
	if err != nil {
		return err
	}
	return re.ledger.Clients.Implies(saved)
}

// judgeRecovery requires a disk to hold what its manifest claims.
func (re *rehearsals) judgeRecovery(n *node, m *store.Manifest, copied *disk.Disk) error {
	if m.Hard.Standing == wire.Lost && !(re.ledger.Impaired | re.newborn).Has(n.Place) {
		return fmt.Errorf("its intact disk would be Lost, with the log at %v", m.Floor)
	}
	// Not by Ranges.Without, which joins ranges when there are many, and so would claim what lies between them.
	from := m.First.Start()
	for _, missing := range append(slices.Clone(m.Missing), store.Range{From: m.Commit, To: m.Commit}) {
		held := store.Range{From: from, To: min(missing.From, m.Commit)}
		from = max(from, missing.To)
		if frame, found := re.ledger.Copies.Lacks(copied, held.From, max(held.From, held.To)); found {
			return fmt.Errorf("it would lack the frame %v, and not know", frame)
		}
	}
	return nil
}
