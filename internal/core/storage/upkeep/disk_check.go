package upkeep

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// diskCheck reads all of the log that rests on the replicas' disks alone. The scrub may need a day to find damage there, and by
// then the replica with the last good copy may have been removed.
type diskCheck struct {
	rest    *store.Range // What is left to read, or nil if nobody has asked. Each check has its own.
	busy    bool
	listed  *store.Range // The check whose files have been found in the directory.
	retryAt time.Duration
	// removals is how many had been committed when the latest check began, and passed the same for the latest that has passed.
	removals, passed int
}

// BeginDiskCheck starts afresh, so that the outcome rests on no read from before the request.
func BeginDiskCheck(u *Upkeep) {
	u.checking.rest, u.checking.removals = &store.Range{To: u.State.LogID.End}, len(u.State.Membership.Removed)
	u.Rows.BeginCheck()
}

// DiskCheck says how the latest check stands.
func DiskCheck(u *Upkeep) wire.DiskCheck {
	switch rest := u.checking.rest; {
	case rest == nil:
		return wire.DiskUnchecked
	case u.checking.listed != rest || u.LacksUnarchived():
		return wire.DiskChecking
	}
	return wire.DiskSound
}

func (c *diskCheck) advance(u *Upkeep) {
	// No removed replica's disk may go until the leader has vouched for its own.
	if c.removals < len(u.State.Membership.Removed) && u.Node.Accepting() && u.scrubber.KeepsADisk() {
		BeginDiskCheck(u)
	}
	if c.passed < c.removals && DiskCheck(u) == wire.DiskSound {
		c.passed = c.removals
	}
	rest := c.rest
	if rest == c.listed || c.busy || u.now < c.retryAt {
		return
	}
	rest.From = max(rest.From, u.Store.Manifest().First.Start(), u.State.Archived.Start())
	if rest.From >= rest.To && !u.Rows.IsChecking() {
		c.findNames(u, rest)
		return
	}
	c.readOn(u)
}

func (c *diskCheck) readOn(u *Upkeep) {
	rest := c.rest
	readable := store.Range{From: rest.From, To: min(rest.To, u.settled())}
	if readable.From >= readable.To {
		return
	}
	c.busy = true
	checkChunk(u, readable, u.config.ChunkBytes, func(next wire.Position, isBad bool) {
		if rest.From, c.busy = next, false; isBad {
			c.retryAt = u.now + u.config.Retry // It goes on from here, so the repair is read back too.
		}
	})
}

// findNames ends a check. A file that somebody has removed reads as sound while it is open, and is gone at the next start. Writes to it
// are lost too, so it cannot be repaired in place. The replica stops, and that start has it repaired while there is another copy.
func (c *diskCheck) findNames(u *Upkeep, checked *store.Range) {
	c.busy = true
	store.Start(u.Jobs, store.JobScrub, func(devices store.Devices) ([]string, error) {
		names, err := devices.Disk.List()
		return slices.Sorted(slices.Values(names)), err
	}, func(names []string, err error) {
		wanted := u.Rows.CheckedNames()
		for segment := max(u.Store.Manifest().First, u.State.Archived); segment.Start() < checked.To; segment++ {
			if u.held(segment).Overlaps(store.Range{To: checked.To}) {
				wanted = append(wanted, store.SegmentName(segment))
			}
		}
		for _, name := range wanted {
			if _, isThere := slices.BinarySearch(names, name); !isThere && err == nil {
				err = fmt.Errorf("%s was removed from the data directory while it was in use; the next start will repair it", name)
			}
		}
		if c.busy = false; u.Store.Check(err) {
			c.listed = checked
		}
	})
}
