package raft

import (
	"time"

	"tideline/internal/assert"
	"tideline/internal/notice"
	"tideline/internal/wire"
)

// follower copies one leader's log, or waits for a leader.
type follower struct {
	*Node
	leader  wire.NodeID // 0 until one is heard in this term.
	heardAt time.Duration
	loyalty
	neglect

	matched      wire.Position // The log is known to equal the leader's up to here.
	leaderCommit wire.Position
	acked        wire.Position
	ackOwed      bool
	// chased is a commit position of the leader's that this log has yet to reach, and since when.
	chased debt
	tailed debt // The same for the end of the leader's log.
	early  early
}

func (n *Node) becomeFollower() {
	n.role, n.trial = &follower{Node: n}, nil
	n.postpone()
}

// becomeFollowerKeepingDeadline is for a new term that brings no leader. A candidate that cannot win must not keep
// putting off those that can.
func (n *Node) becomeFollowerKeepingDeadline() {
	standAt, led := n.standAt, n.Role() == wire.Leader
	if n.becomeFollower(); !led {
		n.standAt = standAt
	}
}

func (f *follower) receive(from *peer, envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Heartbeat:
		f.hear(from)
		f.receiveHeartbeat(from, body)
	case *wire.Replicate:
		f.hear(from)
		f.passOn(body)
		f.receiveFrames(from, body)
		f.takeEarly()
	case *wire.Passed:
		f.receivePassed(from, body)
		f.takeEarly()
	case *wire.ReadAnswer:
		f.reads.answer(*body)
		f.learnCommit(body.Commit)
	case *wire.TakeOver:
		if f.mayStand() {
			f.standForElection(f.hard.Term+1, true)
		}
	}
}

func (f *follower) hear(leader *peer) {
	if f.leader != leader.id {
		f.board.Info(notice.LeaderFound, "following replica %d in term %d", leader.id, f.hard.Term)
		// Two leaders can share a term only if a rolled-back disk voted twice, so trust nothing from the other.
		*f = follower{Node: f.Node, leader: leader.id, loyalty: loyalty{servedAt: f.now, judgedAt: f.now}}
		f.trial, f.standAt = nil, f.soon()
		leader.awaitedAt = f.firstInStall(leader.awaitedAt)
		f.reads.askAgain()
		if f.hard.Vote == 0 {
			// This disk may have forgotten a vote in this term. The next run starts Unproven, so this need not be saved.
			f.hard.Vote = leader.id
		}
	}
	f.heardAt, f.gone = f.now, false
}

func (f *follower) receiveHeartbeat(leader *peer, heartbeat *wire.Heartbeat) {
	f.recordSighting(wire.Sighting{Node: f.config.ID, Reached: heartbeat.Reached})
	f.learnCommit(heartbeat.Commit)
	if f.log.Last().End >= f.tailed.end {
		f.tailed = debt{end: heartbeat.Last, at: f.now}
	}
	if f.noteService(heartbeat); f.loyal() && !f.neglected() {
		f.trial = nil
	}
	if heartbeat.Admit {
		f.admit()
	}
	if heartbeat.Round != 0 {
		f.send(leader, &wire.HeartbeatReply{Round: heartbeat.Round})
	}
}

func (f *follower) receiveFrames(leader *peer, message *wire.Replicate) {
	if !message.Early && !f.log.Passes(message.After) {
		// Without room, asking for the frames again would only have them sent and dropped without pause.
		if f.storage.HasRoom(f.log.Last().End) {
			f.send(leader, &wire.Reject{Attempt: message.Attempt, Last: f.log.Last(), Commit: f.log.Commit()})
		}
		return
	}
	f.takeInTurn(message.After, message.Frames)
	f.learnCommit(message.Commit)
}

// extend takes the leader's frames after a mark that the log passes through.
func (f *follower) extend(matched wire.Mark, frames []wire.Frame) {
	for _, frame := range frames {
		if frame.After() != matched || !f.log.Passes(frame.Mark()) && !f.take(frame) {
			break
		}
		matched = frame.Mark()
	}
	f.ackOwed = f.ackOwed || matched.End <= f.acked // The leader is asking again, so an Ack was lost.
	f.matched = max(f.matched, matched.End)
}

// take puts a frame in the log, in place of anything that is there.
func (f *follower) take(frame wire.Frame) bool {
	if frame.Start() < f.log.Commit().End {
		return false // The histories have forked. The leader's next probe shows it that.
	}
	if !f.storage.HasRoom(frame.Start()) {
		return false
	}
	if frame.Start() < f.log.Last().End {
		assert.That(frame.Start() >= f.matched, "what matched this leader is not truncated for it")
		f.board.Info(notice.SuffixTruncated, "dropping uncommitted frames from %v to %v", frame.After(), f.log.Last())
		if f.log.membershipEnd > frame.Start() {
			f.board.Trace(notice.MembershipUndone)
		}
		f.log.truncate(frame.After())
		f.storage.Truncate(frame.After())
	}
	f.log.append(frame)
	f.storage.Append(frame)
	f.noteTaken(len(frame))
	return true
}

func (f *follower) learnCommit(commit wire.Position) {
	f.leaderCommit = max(f.leaderCommit, commit)
	f.log.commitTo(min(f.leaderCommit, f.matched))
	if f.log.Commit().End >= f.chased.end {
		f.chased = debt{end: f.leaderCommit, at: f.now}
	}
}

// Strained reports whether the live log is reaching this follower late.
func (n *Node) Strained() bool {
	f, following := n.role.(*follower)
	return following && n.Leader() != 0 && f.log.Last().End < f.tailed.end && n.now-f.tailed.at > n.config.Heartbeat
}

// Behind reports whether this follower has long lacked something that it knows to be committed.
func (n *Node) Behind() bool {
	f, following := n.role.(*follower)
	return following && f.log.Commit().End < f.chased.end && n.now-f.chased.at > n.config.ElectionTimeout
}

func (f *follower) advance() {
	if f.leader != 0 {
		f.judge()
		f.weighAnswer()
	}
	loyal := f.loyal()
	if loyal {
		f.vacantAt = f.now
	}
	if f.Leader() != 0 {
		f.giveTurn(f.leader)
	}
	switch {
	case loyal && !f.neglected():
		f.reported = false
		f.standAt = f.soon()
	case f.ballotUnsent():
		f.vacantAt = f.now + f.config.ElectionTimeout
		f.postpone()
	case f.now < f.standAt || !f.mayStand():
	case loyal || f.neglected() && f.Leader() != 0 && !f.late(): // All see lateness, so an ordinary trial will do.
		f.challenge(true, "neglects the writes that are passed on for clients that cannot reach it")
	default:
		f.challenge(false, "is not getting writes saved")
	}
}

// emit acknowledges from what is durable now, so no acknowledgement is ever queued and then outlived.
func (f *follower) emit() {
	match := min(f.matched, f.storage.Durable())
	if f.leader != 0 && f.storage.StateSaved() && (match > f.acked || f.ackOwed) {
		f.acked, f.ackOwed = match, false
		f.Send(f.leader, &wire.Ack{Match: match})
	}
}

// Join moves the node to a committed base that came from the leader of a term. It reports whether that replaced
// the log, in which case the caller must at once tell Storage. It decides now, not when the base was sent, since the
// log may have moved in between.
func (n *Node) Join(base Base, term wire.Term) (replaced bool) {
	assert.That(term <= n.hard.Term && base.Mark.Term <= term, "a base comes from a leader that this replica followed")
	switch commit := n.log.Commit(); {
	case n.log.Passes(base.Mark):
		n.board.Trace(notice.SnapshotNotNeeded)
	case !base.History.Passes(commit, base.Mark.End) || n.Role() == wire.Leader:
		n.expelled = &wire.Expel{}
		return false
	default:
		if !base.History.Passes(n.log.Last(), base.Mark.End) {
			n.board.Trace(notice.SnapshotOverConflict)
		}
		*n.log, replaced = *NewLog(base, nil, 0), true
		if _, standing := n.role.(*candidate); standing {
			n.becomeFollower()
		}
	}
	if f, following := n.role.(*follower); following && term == n.hard.Term {
		f.matched, f.ackOwed = max(f.matched, base.Mark.End), true
		f.learnCommit(base.Mark.End)
	}
	return replaced
}
