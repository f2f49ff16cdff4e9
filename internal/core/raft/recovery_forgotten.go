package raft

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// An election by all counts on an intact holder of each committed frame. If the holders that are not Lost were rolled back
// unnoticed, there is none. But a Lost replica often knows that its disk once went further than the candidate's log. It then
// refuses its vote, since that frame may have been committed.
//
// More often the frame was only a leader's last, which had reached nobody else. No replica can tell which. So the others
// treat it like a holder that is down: they resume unconfirmed, or under strict recovery they wait for the operator.

// furthestHeld is the furthest that this replica's log is known to have reached, on this disk or an earlier one.
func (d *ownDisk) furthestHeld() wire.LogID {
	marks := []wire.LogID{d.log.Last(), d.hard.Held, d.config.Anchored, d.sightingOf(d.config.ID)}
	return slices.MaxFunc(marks, wire.LogID.Compare)
}

// heldMoreThan reports whether this replica is Lost, and has held a better log than one which ends here. It does not matter if
// what is left of its log calls it a learner: its promotion may be among the frames that it has lost.
func (d *ownDisk) heldMoreThan(last wire.LogID) bool {
	return d.hard.Standing == wire.Lost && d.furthestHeld().Compare(last) > 0
}

// reportForgottenFrames tells the operator why strict recovery elects nobody, although every voter is there.
func (d *ownDisk) reportForgottenFrames() {
	patience := d.timers.Grace
	if !d.config.StrictRecovery {
		// It cannot see whether the others have the setting. Without it they would have resumed unconfirmed by then.
		patience += d.timers.Grace + d.timers.BetterLogWait + d.timers.ExtraLogWait
	}
	stalled := d.Leader() == 0 && d.now-d.stalledSince > patience
	if !stalled || d.config.ID.IsRelay() || d.now < d.nextAlarmAt || !d.heldMoreThan(wire.LogID{}) {
		return
	}
	mayYetWin := func(p *peer) bool {
		isGoodEnough := p.standing != wire.Lost && !d.heldMoreThan(p.peerStatus.Last)
		// What is left of this log may list voters that have since been removed.
		isRemoved := slices.ContainsFunc(d.Roster.peers, func(other *peer) bool { return slices.Contains(other.peerStatus.Removed, p.id) })
		return d.log.Membership().IsVoter(p.id) && !isRemoved && (!d.Roster.inTouch(p) || isGoodEnough)
	}
	if slices.ContainsFunc(d.Roster.peers, mayYetWin) {
		return
	}
	// An empty log lists no voters to wait for. And without the setting, a stall shows nothing unless the others could have ended it.
	if (len(d.log.seats) == 0 || !d.config.StrictRecovery) && !d.refusesIntactMajority() {
		return
	}
	d.nextAlarmAt = d.now + alarmInterval
	d.board.Warn(notice.FramesForgotten, "this replica once held the log to %v, and no intact replica has that much. If another "+
		"machine was rolled back, those entries may have been acknowledged. See 'Entries that only a lost disk had' in the runbook",
		d.furthestHeld())
}

// refusesIntactMajority reports whether the intact replicas in touch are a majority, by their own logs, and this one has held more than each.
func (d *ownDisk) refusesIntactMajority() bool {
	refused, seats := 0, 0
	for _, p := range d.Roster.peers {
		if !d.Roster.inTouch(p) || p.standing == wire.Lost {
			continue
		}
		if !d.heldMoreThan(p.peerStatus.Last) {
			return false
		}
		refused++
		seats = max(seats, int(p.peerStatus.Seats))
	}
	return refused >= majority(seats)
}
