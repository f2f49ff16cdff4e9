package sim

import (
	"fmt"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// checkRescuedUsers requires a new cluster to have the users of the archive's latest note, if the log that was kept ends before that.
func (d *disaster) checkRescuedUsers(next *lockstep.Cluster, kept wire.LogID) error {
	if d.archive == nil {
		return nil
	}
	names, err := d.archive.List(store.AnchorsFolder + "/")
	latest := kept
	for _, name := range names {
		if !store.IsUsersNote(name, cluster) {
			continue
		}
		if note, _ := store.ReadUsersNote(d.archive, name); note != nil && note.Users.Version.Compare(latest) > 0 {
			latest = note.Users.Version
		}
	}
	for _, member := range next.Members {
		if users := member.State().Users; latest != kept && !d.ledger.Users.At(latest.End).IsCarriedOnBy(users) {
			return fmt.Errorf("the new replica %d does not have the users of %v", member.Status().Node, latest)
		}
	}
	return err
}
