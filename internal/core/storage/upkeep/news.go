package upkeep

import (
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// newsPause is how long a follower is full before it asks what it may drop, in retries. It waits as long
// again for each newsPauseBytes of state, since all of that is sent.
const newsPause, newsPauseBytes = 100, 32 << 20

// news is how a full follower that is still within the leader's cache learns what has been archived or deleted. It reads that
// in a snapshot, which it does not install: the backlog comes as soon as there is room, and the snapshot would queue behind it.
//
// That backlog can be more than the room that was freed. Frames that found none would hold up the checkpoint that frees more,
// so until the follower has caught up it takes only those for which it has a file.
type news struct {
	waitingSince time.Duration
	rationed     bool
}

func (u *Upkeep) askForNews() {
	n, leaderCommit := &u.news, u.Node.LeaderCommit()
	isOutOfRoom := u.Store.WaitsForRoom() || !u.Store.HasRoom(u.Node.Log().Last().End)
	if !u.Store.Full() {
		n.waitingSince = u.now
	}
	pause := newsPause * u.config.Retry * time.Duration(1+u.Store.Manifest().Checkpoint.Length/newsPauseBytes)
	switch known := u.dropper.furthestKnown().LogID.End; {
	case u.config.RetainBytes == 0 || leaderCommit <= known || u.now-n.waitingSince < pause:
		u.Node.Snapshots.AskForNews(0)
	case isOutOfRoom:
		u.Node.Snapshots.AskForNews(known + 1)
	}

	hasCaughtUp := u.Node.Role() == wire.Leader || leaderCommit != 0 && u.State.LogID.End >= leaderCommit
	n.rationed = n.rationed && !hasCaughtUp
	u.Store.Ration(n.rationed || u.couldOutrunDrops())
}

// couldOutrunDrops reports whether a follower must not take frames on the chance that there is room. If there were none, only
// a drop could overtake them, and it would free too little. A leader seals nothing without room anyway.
func (u *Upkeep) couldOutrunDrops() bool {
	if !u.config.dropsSegments() || u.Node.Role() == wire.Leader {
		return false
	}
	return !u.Store.DropsCouldClearQueue(func(from, to wire.Segment) int64 {
		if u.config.SealAfter == 0 {
			return int64(to - from)
		}
		return min(int64(to-from), u.State.BytesIn(from, to, u.config.SegmentBytes)/int64(u.config.SegmentBytes))
	})
}

// readNews takes only the summary from a whole snapshot.
func (u *Upkeep) readNews(r *receiving) {
	r.installing = true
	data, mark := r.data, r.mark
	store.Start(u.Jobs, store.JobSnapshot, func(store.Devices) (state.Summary, error) {
		snapshot, err := state.Decode(data)
		if err != nil || snapshot.LogID != mark {
			return state.Summary{}, wire.ErrMalformed
		}
		return snapshot.Summary, nil
	}, func(summary state.Summary, err error) {
		u.receiving, u.news.waitingSince = nil, u.now
		if err == nil {
			u.dropper.unsaved, u.news.rationed = summary, true
		}
	})
}
