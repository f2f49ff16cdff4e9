package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"tideline/internal/rescue"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
	"tideline/internal/sim/place"
	"tideline/internal/store"
	"tideline/internal/wire"
)

const successor = cluster + 1

// rehearseDisaster does what an operator would if every disk but the survivors' were lost at this instant, and the
// power too. It works on copies, since the ledger follows one history.
func (w *world) rehearseDisaster(survivors place.Set) error {
	archive := w.copyArchive()
	var devices []store.Devices
	var members []wire.Member
	var salvages []*rescue.Salvage
	var trouble error
	owed := w.ledger.Archived().Start() // All of the log before this is somewhere that survives.
	w.each(w.founders|survivors, func(n *node) {
		copied := disk.New(w.plan.Seed)
		devices, members = append(devices, store.Devices{Disk: copied, Archive: archive}), append(members, memberAt(n.Place))
		if survivors.Has(n.Place) {
			copied.RollBack(n.Disk.Image())
			salvage, err := rescue.FromSurvivor(devices[len(devices)-1], cluster)
			salvages, trouble = append(salvages, salvage), errors.Join(trouble, err)
			owed = max(owed, w.ledger.FirstMissing(n.Place, 0))
		}
	})
	if survivors == 0 {
		salvage, err := rescue.FromArchive(archive, cluster)
		salvages, trouble = append(salvages, salvage), err
	}
	// A survivor that has been harmed may lack what it should have, so long as the operator is told.
	told := trouble != nil || slices.ContainsFunc(salvages, func(s *rescue.Salvage) bool { return s.Damage != nil })
	if told && w.those(survivors, (*node).isDamaged) != 0 {
		return nil
	} else if trouble != nil {
		return trouble
	}
	best := slices.MaxFunc(salvages, func(a, b *rescue.Salvage) int { return a.State.Mark.Compare(b.State.Mark) })
	if best.State.Mark.End < owed || best.Damage != nil {
		return fmt.Errorf("%s has the log to %v, and %v is owed; damage: %q", best.Source, best.State.Mark, owed, best.Damage)
	}

	kept, seed := best.State.Entries(), best.Seed(successor, members)
	var next lockstep.Cluster
	for i, member := range members {
		config := w.plan.Replica
		config.Cluster, config.Node = successor, member.ID
		if err := seed.Plant(devices[i].Disk, store.Owner{Cluster: successor, Node: member.ID}, members); err != nil {
			return err
		}
		if err := next.Start(config, devices[i]); err != nil {
			return err
		}
	}
	return w.checkSuccessor(&next, kept, w.ledger.IndexAt(owed))
}

func (w *world) copyArchive() store.Archive {
	if w.site.Archive == nil {
		return nil
	}
	copied := disk.NewArchive(w.plan.Seed)
	for _, name := range w.site.Archive.Names() {
		_ = copied.Put(name, w.site.Archive.Stored(name, 0, math.MaxInt)) // Without hooks it cannot fail.
	}
	return copied
}

// checkSuccessor requires the new cluster to append right after the entries that were kept, and each replica to come
// to serve them all. Those that are owed must be the committed ones. The rest may never have been committed.
func (w *world) checkSuccessor(next *lockstep.Cluster, kept, owed wire.Index) error {
	results, err := next.Write(lockstep.Append("", 0, "afterwards", nil))
	if err != nil || results[0].Code != wire.OK || results[0].Index != kept {
		return fmt.Errorf("%d entries are kept, and the next append gave %+v: %v", kept, results, err)
	}
	for _, member := range next.Members {
		if err := next.Until(func() bool { return member.Status().MissingBytes == 0 }); err != nil {
			return fmt.Errorf("waiting for %+v to be whole: %w", member.Status(), err)
		}
		batches, err := next.Read(member)
		if err != nil {
			return err
		}
		var lacking error
		w.ledger.Batches(func(want wire.Delivery) {
			if lacking == nil && want.Index < owed && (len(batches) == 0 || !bytes.Equal(batches[0].Batch, want.Batch)) {
				lacking = fmt.Errorf("the new replica %d lacks the batch at index %d", member.Status().Node, want.Index)
			}
			batches = batches[min(1, len(batches)):]
		})
		if lacking != nil {
			return lacking
		}
	}
	return nil
}
