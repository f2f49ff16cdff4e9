package raft

import (
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// bulkBytes is enough new log to show that a leader is busy rather than broken, however late it is.
const bulkBytes = 1 << 20

// busyPatience is how many times longer forwarded writes may wait for a busy leader, since they join its queue.
const busyPatience = 3

// loyalty is a follower's verdict on its leader. The leader supplies only positions, and every time is read from the
// follower's own clock, so no fault of the leader's can put the verdict off.
//
// A leader has served as of a moment if it was open for writes then, and has since committed all that it had then.
// Silence, lost frames, slow links, a full disk and an endless handover all look alike by that measure.
type loyalty struct {
	servedAt    time.Duration
	heartbeatAt time.Duration // Frames can stand in for heartbeats only for a while, since reads need those.
	debts       []debt        // Oldest first.
	backlog     bool          // As of the latest heartbeat.
	reported    bool          // The operator has been told that this replica stands against the leader.
	gone        bool          // The leader is known to have died or stepped down.

	taken     int // Bytes of new frames, since they last came to bulkBytes.
	busyUntil time.Duration

	// Writes that were passed on to the leader have had no good answer since neglectedSince, unless that is 0.
	neglectedSince time.Duration
	answered       bool
	forwardedAt    time.Duration

	judgedAt time.Duration
}

func newLoyalty(now time.Duration) loyalty {
	return loyalty{servedAt: now, heartbeatAt: now, judgedAt: now}
}

// debt says that a leader which was open for writes had a log this long.
type debt struct {
	end wire.Position
	at  time.Duration
}

func (f *follower) noteDebt(end wire.Position) {
	if last := len(f.debts) - 1; last >= 0 && f.debts[last].end >= end {
		f.debts[last].at = f.now
	} else {
		f.debts = append(f.debts, debt{end, f.now})
	}
}

func (f *follower) settleDebts() {
	for ; len(f.debts) > 0 && f.debts[0].end <= f.leaderCommit; f.debts = f.debts[1:] {
		servedAt := f.debts[0].at
		if f.backlog { // Only a brisk leader works one off, so a frame then buys no more than a moment.
			servedAt = min(servedAt, f.servedAt+f.config.Heartbeat/2)
		}
		f.served(servedAt)
	}
}

// served ends a stall only with service that is timely, or a slow leader would keep restarting the grace periods.
func (f *follower) served(at time.Duration) {
	if f.servedAt = max(f.servedAt, at); f.now-at < f.config.Patience {
		f.stalledSince = max(f.stalledSince, at)
	}
}

func (f *follower) noteTaken(frame wire.Frame) {
	if f.taken += len(frame); f.taken >= bulkBytes {
		f.taken, f.busyUntil = 0, f.now+f.config.Patience
		f.served(f.now)
	}
}

// excuseOwnDisk stops the leader's clock for as long as this replica's disk is what it waits for.
func (f *follower) excuseOwnDisk() {
	if f.Leader() != 0 && (!f.storage.StateSaved() || f.storage.Durable() < f.matched) {
		span := f.now - f.judgedAt
		f.servedAt = min(f.servedAt+span, f.now)
		if f.neglectedSince != 0 {
			f.neglectedSince = min(f.neglectedSince+span, f.now)
		}
	}
	f.judgedAt = f.now
}

// loyal reports whether this replica stands by a leader, and so neither stands nor votes against it.
func (n *Node) loyal() bool {
	switch role := n.role.(type) {
	case *leader:
		return true
	case *follower:
		return role.leader != 0 && !role.gone && n.now-role.heardAt < n.config.Patience &&
			n.now-role.heartbeatAt < n.config.Patience*3/2 && !n.tooLong(role.servedAt, n.config.Patience)
	}
	return false
}

// neglected reports whether the leader, though it may serve others, is of no use to the clients that cannot reach it.
func (f *follower) neglected() bool {
	patience := f.config.Patience
	if f.now < f.busyUntil {
		patience *= busyPatience
	}
	if f.answered && f.forwardedAt <= f.neglectedSince {
		return false // One late answer proves little, if the client has not come back.
	}
	return f.neglectedSince != 0 && f.now-f.forwardedAt < 2*patience && f.tooLong(f.neglectedSince, patience)
}

// tooLong holds a wait against a leader only if another could do better. Where every link is poor or every disk is
// full, an election would cure nothing.
func (n *Node) tooLong(since, patience time.Duration) bool {
	return n.now-since >= patience+n.Conditions.CatchUpTime && !n.Conditions.DiskFull && n.majorityAmong(n.sound)
}

// challenge stands against a leader that may be alive. It begins with a trial, so it disturbs nobody unless it can win.
func (f *follower) challenge(overLoyalty bool, reason string) {
	if f.Leader() != 0 && !f.reported {
		f.reported = true
		f.board.Warn(notice.LeaderChallenged, "standing against replica %d, which %s", f.leader, reason)
	}
	f.standForTrial(overLoyalty)
	f.role.advance() // A lone voter needs nobody's answer.
}

// takeUpChallenge stands in for a neglected follower whose log is too short to win.
func (n *Node) takeUpChallenge() {
	if f, following := n.role.(*follower); following {
		f.neglectedSince, f.forwardedAt, f.answered = max(1, n.now-n.config.Patience-n.Conditions.CatchUpTime), n.now, false
	}
}

// Forward passes a client's write on to the leader, which must be known.
func (n *Node) Forward(write *wire.Forward) {
	f, following := n.role.(*follower)
	if !following { // A relay, which holds nothing against any leader.
		n.SendTo(n.Leader(), n.leaderBoot(), write)
		return
	}
	if f.neglectedSince == 0 || n.now-f.forwardedAt > busyPatience*n.config.Patience {
		f.neglectedSince, f.answered = n.now, false
	}
	f.forwardedAt = n.now
	n.Send(f.leader, write)
}

// ForwardAnswered tells the node that the leader has decided a write that was passed on.
func (n *Node) ForwardAnswered() {
	if f, following := n.role.(*follower); following && f.leader != 0 {
		f.answered = true
		f.weighAnswer()
	}
}

// weighAnswer does not settle for one over a poor link, unless load is the cause. Clients have had to go round this
// leader already, and would pay for the link several times over.
func (f *follower) weighAnswer() {
	if f.answered && (f.now < f.busyUntil || f.sound(f.enrol(f.leader))) {
		f.neglectedSince, f.answered = 0, false
	}
}

// leaderGone spares the wait for a leader that is known not to lead.
func (n *Node) leaderGone(id wire.NodeID) {
	if f, following := n.role.(*follower); following && f.leader == id {
		f.gone = true
	}
}
