package upkeep

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// erasing sees erasures through, once a collection has deleted the segments with their bytes. Each node wipes its disk, and tells the
// leader. When every member has, none can upload those segments again. Only then is the archive purged for the last time.
type erasing struct {
	wanted          collected // What this node is to wipe next.
	wiped           uint64
	retryAt, tellAt time.Duration
	hasBegun        bool
	quietAt         time.Duration // It tells the leader nothing before this.
	// A write that the disk misdirected can have left erased bytes in the log that stays. So a wipe ends by reading that back.
	readBack     diskCheck
	endedAtStart uint64 // These need no reading back at every start.

	// The rest is the leader's, for one term.
	term     wire.Term
	told     map[wire.NodeID]uint64
	purging  collected
	recorded uint64
}

// collected is a number of erasures, and a segment that their bytes all lie before.
type collected struct {
	count  uint64
	before wire.Segment
}

// ErasureStatus describes a replica's erasures.
func ErasureStatus(u *Upkeep) wire.ErasureStatus {
	log := &u.State.Cleaning.Erasures
	return wire.ErasureStatus{Hidden: log.Count(), Collected: max(log.Collected, log.Blanking.Done), Wiped: wipedErasures(u), Erased: log.Ended()}
}

func wipedErasures(u *Upkeep) uint64 {
	return max(u.erasing.wiped, min(u.blanking.done, u.State.Cleaning.Erasures.Blanking.Done))
}

func (e *erasing) advance(u *Upkeep) {
	log := &u.State.Cleaning.Erasures
	if !e.hasBegun { // The last run may have left an upload on its way, which nobody would take back.
		e.hasBegun, e.quietAt = true, u.now+u.config.LateUpload
		e.endedAtStart = log.Erased
	}
	if log.Count() > max(e.wiped, e.endedAtStart, u.blanking.done) {
		u.Store.Taint(u.Store.Manifest().First) // What is dropped meanwhile is not read back.
	}
	if log.Collected == 0 {
		return
	}
	if e.wanted.count <= e.wiped {
		e.wanted = collected{log.Collected, u.State.Deleted}
	}
	if e.readBack.rest != nil {
		if e.wanted.count <= e.endedAtStart || e.readBack.readsBack(u) {
			e.wiped, e.readBack.rest = e.wanted.count, nil
		}
	} else if e.isDue() && u.now >= e.retryAt && mayWipe(u, e.wanted.before) {
		e.wipe(u)
	}
	if leader := u.Node.Leader(); e.wiped > log.Erased && u.now >= max(e.tellAt, e.quietAt) && leader != 0 && !u.config.Node.IsRelay() {
		e.tellAt = u.now + u.config.Retry
		u.tell(leader, &wire.Wiped{Count: e.wiped})
	}
}

func (e *erasing) isDue() bool { return e.wanted.count > e.wiped && e.readBack.rest == nil }

// mayWipe reports whether the segments are dropped for good, and no job is left that could write one.
func mayWipe(u *Upkeep, before wire.Segment) bool {
	return !u.blanking.busy && u.Store.Saved().First >= before && u.spareFileFree() && u.Store.Manifest().Checkpoint.IsWhole() &&
		!slices.ContainsFunc(u.archiving.uploading, func(segment wire.Segment) bool { return segment < before }) &&
		!slices.ContainsFunc(u.repairer.fillers, func(w *filler) bool { return w.busy && w.rest.From.Segment() < before })
}

func (e *erasing) wipe(u *Upkeep) {
	wanted, checkpoint := e.wanted, u.Store.Manifest().Checkpoint
	u.checkpoints.writing = true
	store.Start(u.Jobs, store.JobRemove, func(devices store.Devices) (struct{}, error) {
		return struct{}{}, store.Wipe(devices.Disk, wanted.before, checkpoint)
	}, func(_ struct{}, err error) {
		u.checkpoints.writing, e.retryAt = false, u.now+u.config.Retry
		if errors.Is(err, store.ErrSetAside) {
			if e.retryAt = u.now + complaintPause*u.config.Retry; wanted.count > u.State.Cleaning.Erasures.Erased {
				u.Board.Warn(notice.DeletionRefused, "erasure %d cannot end: %v", wanted.count, err)
			}
		} else if u.Store.Check(err) {
			e.readBack.rest = &store.Range{To: u.State.LogID.End}
		}
	})
}

// readsBack goes on reading, and reports whether the range is sound. It waits for any damage to be repaired, which writes over it.
func (c *diskCheck) readsBack(u *Upkeep) bool {
	rest := c.rest
	rest.From = max(rest.From, u.Store.Manifest().First.Start())
	isSound := rest.From >= rest.To && !u.missing().Overlaps(store.Range{To: rest.To})
	if !isSound && !c.busy && u.now >= c.retryAt {
		c.readOn(u)
	}
	return isSound
}

func (e *erasing) receive(u *Upkeep, from wire.NodeID, count uint64) {
	if e.term != u.Node.Term() || e.told == nil {
		e.term, e.told, e.purging, e.recorded = u.Node.Term(), make(map[wire.NodeID]uint64), collected{}, 0
	}
	e.told[from] = max(e.told[from], count)
}

// record is what the leader should propose.
func (e *erasing) record(u *Upkeep) []wire.Command {
	log := &u.State.Cleaning.Erasures
	if log.Collected <= max(log.Erased, e.recorded) || e.term != u.Node.Term() || !u.leadsExpiry() {
		return nil
	}
	if e.purging.count <= e.recorded {
		wiped := log.Collected // To wait for all of those would starve the earlier ones, while a member is always a collection behind.
		for _, member := range slices.Concat(u.State.Membership.Members, u.Node.Log().Membership().Members) {
			wiped = min(wiped, e.told[member.ID])
		}
		if u.expiry.purging || wiped <= max(log.Erased, e.recorded) {
			return nil
		}
		e.purging = collected{wiped, u.State.Deleted}
		u.purgeAgain()
	}
	if u.expectsArchive() && u.expiry.purgedBefore < e.purging.before {
		return nil
	}
	e.recorded = e.purging.count
	u.Board.Info(notice.ErasureFinished, "the bytes of the erasures up to number %d have left every replica and the archive", e.recorded)
	return []wire.Command{&wire.Erased{Count: e.recorded}}
}

// purgeAgain has all that is deleted purged once more, with its old versions. No purge may be running.
func (u *Upkeep) purgeAgain() {
	u.expiry.purgedBefore, u.expiry.purge = 0, purge{u.State.Deleted, restorePoint{at: u.State.LogID.End}, u.State.Cleaning.Erasures.Cut}
}
