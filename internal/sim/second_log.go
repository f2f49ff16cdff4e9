package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// These are an operator's mistakes that could start a second log.

// abandonASeed sometimes makes a seed before the one that counts, if the archive can give one.
func (d *disaster) abandonASeed() {
	if d.archive == nil || chance.New(d.plan.Seed, "abandoned seed", 0).OneIn(2) {
		return
	}
	if salvage, err := rescue.FromArchive(d.archive, cluster); err == nil && salvage.Record(d.archive, successor+1, 1) == nil {
		d.abandoned = salvage.Seed(successor+1, d.members)
		d.abandoned.Archive = d.archive
	}
}

func (d *disaster) checkAbandonedSeed(next *lockstep.Cluster) error {
	stale := d.abandoned
	if stale == nil {
		return nil
	}
	for _, member := range next.Members {
		if !slices.Contains(member.Forebears(), stale.Cluster) {
			return fmt.Errorf("the new replica %d would not stop the cluster of an earlier seed", member.Status().Node)
		}
	}
	if err := stale.Plant(disk.New(0), store.Owner{Cluster: stale.Cluster, Node: d.members[0].ID}, d.members); !errors.Is(err, rescue.ErrOvertaken) {
		return fmt.Errorf("planting an overtaken seed gave: %v", err)
	}
	return nil
}

// checkCopiedSeed plants a used seed on new machines, and starts those that take it. They reach none of the first ones.
func (d *disaster) checkCopiedSeed(seed *rescue.Seed) error {
	var copied lockstep.Cluster
	seed.DiskID++
	for _, member := range d.members {
		config, fresh := d.plan.Replica, disk.New(0)
		config.Cluster, config.Node, config.StrictRecovery = seed.Cluster, member.ID, false
		if seed.Plant(fresh, store.Owner{Cluster: seed.Cluster, Node: member.ID}, d.members) != nil {
			continue
		}
		if err := copied.Start(config, store.Devices{Disk: fresh, Archive: d.archive}); err != nil {
			return err
		}
	}
	if err := copied.Wait(5 * time.Second); err != nil {
		return err
	}
	if slices.ContainsFunc(copied.Members, func(m *lockstep.Member) bool { return m.Founding() != 0 }) {
		return errors.New("a copy of a used seed has started a second log")
	}
	return nil
}

// judgeFolderClaim requires that a log which has archived anything has first shut every other founding out of its folder.
func (w *world) judgeFolderClaim() error {
	if w.site.Archive == nil || w.ledger.Archived() == 0 {
		return nil
	}
	archive := w.rehearsals.copyArchive()
	if err := store.ClaimFolder(archive, wire.LogIdentity{Cluster: cluster, Founding: 1 << 62}); !errors.Is(err, store.ErrArchiveTaken) {
		return fmt.Errorf("a second founding's claim to the archive gave: %v", err)
	}
	return nil
}
