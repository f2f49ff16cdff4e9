package raft

import (
	"time"

	"tideline/internal/core/base/notice"
)

// slowDiskPatience is how long a leader's disk must stay far slower than a majority's. A sound one stalls now and then, and for
// longer if it is of a slow kind. So it gets the time of 50 syncs. The baseline is that of three: a flush and its seal.
func (l *leader) slowDiskPatience() time.Duration {
	return 200*time.Millisecond + 50*l.judge.baseline.Sync/3
}

// yieldForOwnDisk hands over before this leader's slow disk holds up writes. A majority commits without that disk, but only until
// the frames that wait for it have filled their memory. The followers would depose the leader a second later, with a backlog to
// work off. Disks that are all slow, as in an overload, start no handover.
func (l *leader) yieldForOwnDisk() {
	if !l.judge.baseline.IsFarSlowerDisk(min(l.Conditions.SyncTime, l.diskLag.latest)) {
		l.diskTimelyAt = l.now
	}
	if !l.Conditions.DiskBacksUp || !l.Accepting() || l.now-l.diskTimelyAt < l.slowDiskPatience() {
		return
	}
	if successor := l.chooseSuccessor(); successor != nil && l.keepsUp(successor) && l.now >= l.nextOfferAt {
		l.board.Trace(notice.HandoverForDisk)
		l.offerHandover("its disk is far slower than a majority's, and is about to hold up writes")
	}
}

// diskHoldsItBack reports whether this replica will soon stop taking frames, though a majority will not.
func (f *follower) diskHoldsItBack() bool {
	return f.Conditions.DiskBacksUp && f.judge.baseline.IsFarSlowerDisk(f.Conditions.SyncTime)
}
