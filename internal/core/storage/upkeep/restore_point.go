package upkeep

import (
	"math"
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// restorePoint is a leader's wait for the archive to have a state from no earlier than some position, and every segment up to that
// state. A restore can start there, and reads no segment that was archived before the position.
type restorePoint struct {
	at       wire.Position
	stateEnd wire.Position // 0 until there is such a state.
	// A quiet log is given a state and a sealed segment for it at dueAt. A busy one has them sooner.
	dueAt time.Duration
}

const never = time.Duration(1<<63 - 1)

// advance reports whether the wait is over.
func (r *restorePoint) advance(u *Upkeep) bool {
	if latest := u.State.Scrub.State.End; r.stateEnd == 0 && latest >= r.at {
		r.stateEnd = latest
	}
	if r.stateEnd == 0 && u.now >= r.dueAt && !cannotSeal(u) { // The record of a later state would hide the one that may yet serve.
		u.scrubber.WantState(r.at)
	}
	return r.stateEnd != 0 && r.stateEnd <= u.State.Archived.Start()
}

// awaitsSeal reports whether only the open segment is in the way, and has been for too long.
func (r *restorePoint) awaitsSeal(u *Upkeep) bool {
	return r.stateEnd > u.Node.Log().Last().End.Segment().Start() && u.now >= r.dueAt && u.expiry.term == u.Node.Term()
}

// clearance holds every deletion behind a restore point, for one term. Nobody checks or can mend a deleted segment, so a restore that
// had to replay one could end there, short of the live log. See journal/decisions/archive/a-restore-through-deleted-segments.md.
type clearance struct {
	before wire.Segment // No restore needs the segments before this.
	next   wire.Segment // Nor before this, once the point is reached.
	point  restorePoint
}

func (c *clearance) advance(u *Upkeep) {
	if c.point.at == 0 || c.point.advance(u) {
		*c = clearance{before: c.next, next: u.State.Archived, point: restorePoint{at: u.State.LogID.End, dueAt: never}}
	}
}

// hasten sees within about a wait that no restore needs the segments before one.
func (c *clearance) hasten(u *Upkeep, before wire.Segment, wait time.Duration) {
	if before > c.before && c.point.dueAt > u.now+wait {
		if c.next < before && (c.point.stateEnd == 0 || wait == 0) {
			c.next, c.point = u.State.Archived, restorePoint{at: u.State.LogID.End}
		}
		c.point.dueAt = u.now + wait
	}
}

// allow is how much of a deletion may be proposed now. The rest is seen to within about a wait.
func (c *clearance) allow(u *Upkeep, before wire.Segment, wait time.Duration) wire.Segment {
	if c.hasten(u, before, wait); u.reach().needs > 0 {
		return min(before, u.State.Deleted) // The point may rest on what is lost, and a restore would then turn to an earlier one.
	}
	return min(before, c.before)
}

// ClearToDelete reports whether the leader may delete the archived segments before one. If not, it has that made possible at once.
func (u *Upkeep) ClearToDelete(before wire.Segment) bool {
	if !u.leadsExpiry() {
		return false
	}
	isClear := u.expiry.clearance.allow(u, before, 0) == before
	if !isClear && cannotSeal(u) {
		u.expiry.lastPoint.recall(u)
	}
	return isClear
}

// cannotSeal reports whether the log has reached the last segment of full disks. There can be no new restore point until that changes.
func cannotSeal(u *Upkeep) bool { return u.Node.Space.IsExhausted() && u.Node.Space.ForWrites() == 0 }

// lastPoint is the restore point that the archive has already, and that an earlier leader may have made. The log names its state,
// but only that says which segments it lists as archived.
type lastPoint struct {
	state   wire.ArchivedState // Once it has been read, for this term.
	busy    bool
	retryAt time.Duration
}

func (l *lastPoint) recall(u *Upkeep) {
	latest, term := u.State.Scrub.State, u.Node.Term()
	if l.busy || u.now < l.retryAt || latest == l.state || latest.End > u.State.Archived.Start() {
		return
	}
	l.busy = true
	name := store.StateNameAt(u.State.History, latest.End)
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (*state.State, error) {
		data, err := devices.Archive.Get(name, 0, math.MaxInt)
		if err != nil {
			return nil, err
		} else if wire.HashOf(data) != latest.Hash {
			return nil, store.ErrDamaged
		}
		return state.Decode(data)
	}, func(found *state.State, err error) {
		if l.busy = false; err != nil {
			l.retryAt = u.now + u.config.Retry // The scrubber reports what is wrong with it.
		} else if e := &u.expiry; e.term == term {
			l.state, e.clearance.before = latest, max(e.clearance.before, found.Archived)
		}
	})
}

// FurthestCut is how far a collection may delete, if that can go no further until one has made room.
func (u *Upkeep) FurthestCut() (before wire.Segment, isFinal bool) {
	e := &u.expiry
	return e.clearance.before, u.leadsExpiry() && cannotSeal(u) && e.lastPoint.state.End > 0 && e.lastPoint.state == u.State.Scrub.State
}

// DeletionAwaitsSeal reports whether only the open segment keeps ClearToDelete false.
func (u *Upkeep) DeletionAwaitsSeal() bool { return u.expiry.clearance.point.awaitsSeal(u) }
