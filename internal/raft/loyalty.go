package raft

import (
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// loyalty is a follower's verdict on its leader. The leader supplies only numbers, and every time is read from the
// follower's own clock, so no fault of the leader's can put the verdict off.
//
// A leader has served as of a heartbeat if it was open for writes then, and has since committed all that it had then
// and had that round confirmed. That is all that any write or read needs of it. Silence, lost messages of any kind,
// slow links, a slow clock, a full disk and an endless handover all look alike by that measure.
type loyalty struct {
	servedAt time.Duration
	debts    []debt // Oldest first.
	round    uint64 // The latest that the leader has begun.
	// backlog and yielding are as of the latest heartbeat.
	backlog, yielding bool
	// wasSound is set once the link to this leader has been seen to be sound.
	wasSound bool

	// strain grows while the leader fails, and fades slowly. So one that fails by fits is found out as surely as one
	// that stops, and followers that see different fits are still of one mind at the same time.
	strain   time.Duration
	judgedAt time.Duration

	reported bool // The operator has been told that this replica stands against the leader.
	gone     bool // The leader is known to have died or stepped down.
}

// debt is what a leader that was open for writes had taken on.
type debt struct {
	end   wire.Position
	round uint64
	at    time.Duration
}

// strainFades is how many times longer strain takes to fade than to grow.
const strainFades = 8

// Patience has two parts: service is late after the first, and a leader may be late for the second.
func (c *Config) lateAfter() time.Duration { return c.Patience - c.tolerance() }
func (c *Config) tolerance() time.Duration { return c.Patience * 4 / 13 }

// noteService reads a heartbeat, unless it is an old one that has come again.
func (f *follower) noteService(heartbeat *wire.Heartbeat) {
	if heartbeat.Round > f.round {
		f.round, f.backlog, f.yielding = heartbeat.Round, heartbeat.Backlog, heartbeat.Yielding
		// Reads can begin thousands of rounds a second.
		if last := len(f.debts) - 1; heartbeat.Open && (last < 0 || f.now-f.debts[last].at >= f.config.Heartbeat/2) {
			f.debts = append(f.debts, debt{heartbeat.Last, heartbeat.Round, f.now})
		}
	}
	paid := func(d debt) bool { return d.end <= f.leaderCommit && d.round <= heartbeat.Confirmed }
	for ; len(f.debts) > 0 && paid(f.debts[0]); f.debts = f.debts[1:] {
		// Only good service ends a stall, or a poor leader would keep restarting the grace periods.
		if f.servedAt = f.debts[0].at; !f.failing() && f.loyal() {
			f.stalledSince = max(f.stalledSince, f.servedAt)
		}
	}
}

// failing reports whether the leader is now doing worse than another replica could. Where every link is poor, or this
// disk is slow or full too, or the load is to blame, an election would cure nothing.
//
// A poor link alone is put up with, for it may pass. But not while writes pile up behind it, nor in a leader that came
// with it, for then the clients have waited already. Such a leader won because it had the best log, and has shared that.
func (f *follower) failing() bool {
	hampered := !f.sound(f.enrol(f.leader)) && (f.backlog || !f.wasSound)
	return (f.late() || hampered) && !f.excused() && f.couldDoBetter()
}

func (f *follower) late() bool {
	return f.now-f.servedAt > f.config.lateAfter()+f.Conditions.CatchUpTime
}

func (n *Node) couldDoBetter() bool { return !n.Conditions.DiskFull && n.majorityAmong(n.sound) }

func (f *follower) judge() {
	span := f.now - f.judgedAt
	f.judgedAt, f.wasSound = f.now, f.wasSound || f.sound(f.enrol(f.leader))
	if f.failing() {
		f.strain = min(f.strain+span, 2*f.config.tolerance())
	} else {
		f.strain = max(f.strain-span/strainFades, 0)
	}
}

// loyal reports whether this replica stands by a leader, and so neither stands nor votes against it.
func (n *Node) loyal() bool {
	switch role := n.role.(type) {
	case *leader: // Its vote may be needed to replace it.
		return n.now-role.movedAt < n.config.Patience+n.Conditions.CatchUpTime
	case *follower:
		return role.leader != 0 && !role.gone && n.now-role.heardAt < n.config.Patience && role.strain < n.config.tolerance()
	}
	return false
}

// defendsLeader keeps a replica that merely cannot hear a live leader from deposing it. But a follower that only excuses a
// late leader takes part in an election that a majority has agreed to. If it has restarted, the winner may need to count it.
func (n *Node) defendsLeader(request *wire.VoteRequest) bool {
	f, following := n.role.(*follower)
	return n.loyal() && !request.Transfer && (request.Trial || !following || !f.late())
}

// challenge stands against a leader that may be alive. It begins with a trial, so it disturbs nobody unless it can win.
func (f *follower) challenge(overLoyalty bool, reason string) {
	if f.Leader() != 0 && !f.reported {
		f.reported = true
		f.board.Warn(notice.LeaderChallenged, "standing against replica %d, which %s", f.leader, reason)
	}
	f.standForTrial(overLoyalty)
}

// leaderGone spares the wait for a leader that is known not to lead.
func (n *Node) leaderGone(id wire.NodeID) {
	if f, following := n.role.(*follower); following && f.leader == id {
		f.gone = true
	}
}
