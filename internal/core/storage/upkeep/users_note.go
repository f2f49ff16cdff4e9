package upkeep

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// noting has a leader put each change of the users in the archive at once, so that no rescue undoes a revocation.
// See journal/bugs/archive/K33-a-restore-undoes-removals.md.
type noting struct {
	noted     wire.LogID // The version in this replica's note.
	busy      bool
	isFailing bool
	retryAt   time.Duration
}

func (n *noting) isOwed(u *Upkeep) bool {
	version := u.State.Users.Version
	return u.config.HasArchive && u.Node.Role() == wire.Leader && u.State.ArchiveID != 0 &&
		version != n.noted && version.End > u.nextToArchive().Start()
}

func (n *noting) advance(u *Upkeep) {
	if n.busy || u.now < n.retryAt || !n.isOwed(u) {
		return
	}
	n.busy = true
	id, owner, users := u.State.ArchiveID, store.Owner{Cluster: u.config.Cluster, Node: u.config.Node}, u.State.Users
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (struct{}, error) {
		return struct{}{}, store.PutUsersNote(devices, id, owner, users)
	}, func(_ struct{}, err error) {
		if n.busy, n.isFailing = false, err != nil; err == nil {
			n.noted = users.Version
			return
		}
		n.retryAt = u.now + u.config.Retry
		u.Board.Warn(notice.ArchiveFailed, "could not note the latest change of users in the archive, so a restore would undo it: %v", err)
	})
}

// IsNotingUsers reports whether the users that this leader has applied are on their way to an archive that seems to work.
func (u *Upkeep) IsNotingUsers() bool { return u.noting.isOwed(u) && !u.noting.isFailing }
