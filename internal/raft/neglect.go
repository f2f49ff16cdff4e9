package raft

import (
	"time"

	"tideline/internal/wire"
)

// busyPatience is how many times longer forwarded writes may wait for a leader that has an excuse.
const busyPatience = 3

// neglect is a follower's verdict on how its leader treats the writes that it passes on. The leader may serve everyone
// else, and be of no use to the clients that cannot reach it. Only this follower can know, so its word is enough.
type neglect struct {
	// There has been no good answer since neglectedSince, unless that is 0.
	neglectedSince time.Duration
	answered       bool
	forwardedAt    time.Duration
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
	if f.answered && (f.excused() || f.sound(f.enrol(f.leader))) {
		f.neglectedSince, f.answered = 0, false
	}
}

func (f *follower) neglected() bool {
	patience := f.config.Patience
	if f.excused() {
		patience *= busyPatience
	}
	if f.answered && f.forwardedAt <= f.neglectedSince {
		return false // One late answer proves little, if the client has not come back.
	}
	return f.neglectedSince != 0 && f.now-f.forwardedAt < 2*patience &&
		f.now-f.neglectedSince >= patience+f.Conditions.CatchUpTime && f.couldDoBetter()
}
