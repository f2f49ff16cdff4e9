package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// waiting is what a replica tells operators and clients about a stall. It is revised at each peer status, and no election depends on it.
type waiting struct {
	wait     wire.Wait
	absent   []wire.NodeID
	servedAt time.Duration // When it or a peer last had a leader that had committed.
	toldAt   time.Duration
}

// Wait is why the cluster saves nothing, if this replica knows, and which of those that an election by all needs it is not in
// touch with. The caller must change neither.
func (n *Node) Wait() (wait wire.Wait, absent []wire.NodeID) { return n.waiting.wait, n.waiting.absent }

// diagnosis works those out from the latest peer statuses.
type diagnosis struct{ *Node }

// census sorts the replicas that an election by all needs.
type census struct {
	absent       []wire.NodeID
	lost, intact []wire.NodeID // Those in touch.
	unsound      []wire.NodeID // The same: those whose votes may never arrive.
	able         []wire.NodeID // Among the intact: those that count already, and can write.
	anyUnproven  bool
	runs         wire.Runs  // Of the intact.
	best         wire.LogID // The end of their best log.
}

func (d diagnosis) isServed() bool { return d.Leader() != 0 && d.log.Commit().Term == d.hard.Term }

// isVouched reports whether this run counts on the operator's word.
func (d diagnosis) isVouched() bool {
	return d.word.isGiven() && !d.bet.isUseless() && !d.bet.isUnsafe()
}

func (d diagnosis) revise() {
	// A replica that is far behind, or cut off from the leader alone, must not take its own trouble for the cluster's.
	if d.isServed() || slices.ContainsFunc(d.Roster.peers, func(p *peer) bool { return d.Roster.inTouch(p) && p.peerStatus.Served }) {
		d.waiting.servedAt = d.now
	}
	if d.isServed() && d.log.Commit().End > d.word.commit {
		d.word = operatorsWord{}
	}
	c := d.takeCensus()
	var wait wire.Wait
	if wait.Cause, wait.For = d.explain(&c); wait.Cause != wire.NotWaiting {
		wait.Runs, wait.Vouched = c.runs, d.isVouched()
	}
	interval := alarmInterval
	if wait.Cause != d.waiting.wait.Cause || !slices.Equal(wait.For, d.waiting.wait.For) {
		interval = d.timers.Grace
	}
	// The other causes have alarms of their own, from the replica that knows the details.
	if (wait.Cause.Resumable() || wait.Cause == wire.MajorityLost) && d.now-d.waiting.toldAt >= interval {
		d.waiting.toldAt = d.now
		d.board.Warn(notice.Waiting, "%v", wait)
	}
	d.waiting.wait = wait
	d.waiting.absent = c.absent
}

func (d diagnosis) takeCensus() (c census) {
	membership := d.log.Membership()
	for _, id := range slices.Sorted(slices.Values(append(membership.Voters(), d.decisiveLearners()...))) {
		incarnation, standing, last, isFull := d.config.Incarnation, d.standingOf(d.claim()), d.log.Last(), d.Conditions.DiskFull
		isSound := !d.judge.diskIsHung()
		if id != d.config.ID {
			p := d.Roster.find(id)
			if p == nil || !d.Roster.inTouch(p) {
				c.absent = append(c.absent, id)
				continue
			}
			incarnation, standing, last, isFull = p.incarnation, d.standingOf(p.claim()), p.peerStatus.Last, p.peerStatus.DiskFull
			isSound = d.judge.sound(p)
		}
		if !isSound {
			c.unsound = append(c.unsound, id)
		}
		switch {
		case standing == wire.Lost:
			c.lost = append(c.lost, id)
			continue
		case standing == wire.Unproven:
			c.anyUnproven = true
		case !isFull:
			c.able = append(c.able, id)
		}
		c.intact, c.runs = append(c.intact, id), append(c.runs, wire.Run{Node: id, Incarnation: incarnation})
		if last.Compare(c.best) > 0 {
			c.best = last
		}
	}
	return c
}

// standingOf believes a run that says that it is Proven, since this log may only be behind the one that names it.
func (d diagnosis) standingOf(run claim) wire.Standing {
	if run.standing == wire.Proven {
		return wire.Proven
	}
	return run.standingIn(d.log)
}

func (d diagnosis) explain(c *census) (wire.WaitCause, []wire.NodeID) {
	seats, t := d.log.seats, &d.timers
	switch {
	case len(seats) == 0 || d.now-d.waiting.servedAt < t.Grace:
		return wire.NotWaiting, nil
	case !fillMajority(slices.Concat(c.intact, c.absent), seats):
		return wire.MajorityLost, c.lost
	case !fillMajority(c.intact, seats):
		return wire.NoMajority, c.absent
	}

	// Witnesses and lenders get a grace period to come forward before the operator is asked to act.
	stalled, patience := d.now-max(d.waiting.servedAt, d.quorateSince), t.Grace
	longestElection := 2*t.Grace + t.BetterLogWait + t.ExtraLogWait
	if !d.config.StrictRecovery {
		patience = longestElection
	}
	needsAll := !fillMajority(c.able, seats)
	objectors := slices.DeleteFunc(slices.Clone(c.lost), func(id wire.NodeID) bool { return d.onceHeld(id).Compare(c.best) <= 0 })
	switch {
	case stalled < t.Grace:
	case isBlank(d.log.history) && len(c.absent) > 0:
		return wire.FounderAway, c.absent
	case d.lacksHolder():
		return wire.HolderAway, c.absent
	case stalled < patience:
	case needsAll && len(c.absent) > 0:
		return wire.VoterAway, c.absent
	case needsAll && len(objectors) > 0:
		return wire.LostDiskHeldMore, objectors
	case c.anyUnproven && stalled >= longestElection: // Some voter sends peer statuses, and is of no other use.
		return wire.VoterAway, slices.Concat(c.absent, c.unsound)
	}
	return wire.NotWaiting, nil
}

func (d diagnosis) onceHeld(lost wire.NodeID) wire.LogID {
	if lost == d.config.ID {
		return d.disk.furthestHeld()
	}
	return d.Roster.find(lost).peerStatus.OnceHeld
}

// lacksHolder reports whether some frames are known to be committed, and no replica in touch has them.
func (d diagnosis) lacksHolder() bool {
	commit, wanted := d.Evidence.wantedCommit()
	return wanted && !slices.ContainsFunc(d.Roster.peers, func(p *peer) bool { return d.Roster.inTouch(p) && holds(p, commit) })
}
