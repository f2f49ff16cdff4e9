package cleaner

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

const awaitsRoom = "room on the disks for a copy of the live entries"

// sighting is when a replica first saw that the log had so many erasures.
type sighting struct {
	count uint64
	at    time.Duration
}

func (c *Cleaner) noteErasures() {
	erasures := &c.State.Cleaning.Erasures
	if last := len(c.sightings) - 1; last < 0 && erasures.Count() > erasures.Ended() || last >= 0 && c.sightings[last].count < erasures.Count() {
		c.sightings = append(c.sightings, sighting{erasures.Count(), c.now})
	}
	if len(c.sightings) > 0 && c.sightings[0].count <= erasures.Ended() {
		c.sightings = slices.DeleteFunc(c.sightings, func(s sighting) bool { return s.count <= erasures.Ended() })
	}
}

// Status is zero unless the replica leads.
func (c *Cleaner) Status() (status wire.RemovalStatus) {
	l := c.leading
	if l == nil {
		return status
	}
	if status.Collection = l.reported; c.now-l.reportedAt > leasePeriods*c.config.period() {
		status.Collection = wire.CollectionStatus{Wait: "a replica that can read all of the log, and is not filling any in"}
	}
	if len(c.sightings) > 0 {
		status.ErasureSeconds = uint64((c.now - c.sightings[0].at) / time.Second)
	}
	if status.OverdueBytes = uint64(l.cover.overdueBytes(c)); status.OverdueBytes > 0 && c.now-l.cover.levelAt > leasePeriods*c.config.period() {
		status.RetentionWait = "the topics that outlive the archive's retention to be copied out of its way"
	}
	return status
}

func (k *cover) overdueBytes(c *Cleaner) int64 {
	from := max(k.allowed, c.State.Deleted)
	return c.State.BytesIn(from, max(from, k.wanted), c.config.SegmentBytes)
}

// watch names the partition in the way only in the log, since any user may ask for a status.
func (k *cover) watch(c *Cleaner) {
	if k.overdueBytes(c) == 0 {
		k.levelAt = c.now
	} else if c.now-k.levelAt > c.config.Pause && c.now >= k.complainAt && k.found.stream != "" {
		k.complainAt = c.now + time.Minute
		c.Board.Warn(notice.DeletionRefused, "the archive is %d MiB over its limit until %q, which outlives that, has been copied",
			k.overdueBytes(c)>>20, k.found.stream)
	}
}

// status is the worker's account.
func (k *collection) status(c *Cleaner) (status wire.CollectionStatus) {
	switch {
	case k.stage == resting:
	case k.stage < opening:
		status.Wait = "a sample of the log"
	case k.stage == opening || c.State.LogID.End < k.pass.head.Began:
		status.Wait = "the leader to seal the segments up to its cut"
	case k.stage == movingBases:
		status.Wait = "the compacted topics, and those that outlive the archive's retention, to be copied"
	case len(k.pass.queue) == 1 && k.pass.queue[0].Rebase != nil:
		status.Wait = "the archive to hold the log up to its cut, and a state from after that"
	default:
		passed, left := k.job.shown.passed, k.job.shown.left
		if status.PassedBytes, status.LeftBytes = uint64(passed), uint64(left); passed > 0 {
			status.LeftSeconds = uint64(left*1000/passed) * uint64((c.now - k.copyingAt).Milliseconds()) / 1e6
		}
	}
	if c.now < c.troubleUntil {
		status.Wait = c.trouble
	}
	return status
}

// headway is how many bytes of the log a collector has been through, and how many are left.
type headway struct{ passed, left int64 }

func (c *collector) headway(cleaner *Cleaner) headway {
	left := cleaner.State.BytesIn(min(c.at, c.cut).Segment(), c.cut.Segment(), cleaner.config.SegmentBytes) - c.at.Within()
	if c.isInOldBase() {
		left += max(int64(cleaner.State.Cleaning.Whole.Bytes)-c.passedBytes, 0)
	}
	return headway{c.passedBytes, max(left, 0)}
}
