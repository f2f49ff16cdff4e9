package raft

import "tideline/internal/core/wire"

// A rationed disk takes frames only for files that it has allocated, and a backlog can arrive faster than that. If the node
// dropped those messages, each few segments would cost it a resend and a round trip, and a majority that needs it would wait.
// So it holds them until the file is there. To the protocol that is only a delay in the network.

// earlyFrames are messages from the present leader or source that came before their files were allocated, oldest first.
type earlyFrames struct {
	messages []*wire.Replicate
	bytes    int
}

func slotBytes(frames []wire.Frame) (total int) {
	for _, frame := range frames {
		total += frame.SlotBytes()
	}
	return total
}

func (n *Node) awaitsFile() bool {
	return n.Conditions.Rationed && !n.storage.HasRoom(n.log.Last().End)
}

// mustWait reports whether a message that has just been looked at has frames that may fit once a file is allocated.
func (n *Node) mustWait(message *wire.Replicate) bool {
	return len(message.Frames) > 0 && n.awaitsFile() && !n.log.Passes(message.Frames[len(message.Frames)-1].LogID())
}

// receiveOrHold gives a message to receive, unless earlier ones wait. It holds it if any of its frames must wait. Call release first.
func (e *earlyFrames) receiveOrHold(n *Node, message *wire.Replicate, receive func(*wire.Replicate)) {
	if len(e.messages) == 0 || len(message.Frames) == 0 {
		if receive(message); !n.mustWait(message) {
			return
		}
	}
	// The sender has no more than a window in flight, unless it starts over.
	if e.bytes < 2*n.config.WindowBytes {
		e.messages = append(e.messages, message)
		e.bytes += slotBytes(message.Frames)
	}
}

// release also empties the queue if the disk turns out to be full, since the frames are then refused like any others.
func (e *earlyFrames) release(n *Node, receive func(*wire.Replicate)) {
	for len(e.messages) > 0 && !n.awaitsFile() {
		message := e.messages[0]
		if receive(message); n.mustWait(message) {
			return
		}
		e.messages[0] = nil
		e.messages = e.messages[1:]
		e.bytes -= slotBytes(message.Frames)
	}
}

func (f *follower) receiveOrHold(leader *peer, message *wire.Replicate) {
	f.takeEarlyFrames()
	f.early.receiveOrHold(f.Node, message, func(message *wire.Replicate) { f.receiveFrames(leader, message) })
}

func (f *follower) takeEarlyFrames() {
	if len(f.early.messages) == 0 {
		return
	}
	leader := f.Roster.find(f.leader)
	if leader == nil || f.Leader() == 0 || leader.incarnation != f.leaderRun || leader.isDoubtedIn(f.hard.Term) {
		f.early = earlyFrames{} // They might not be accepted if they arrived now.
	}
	f.early.release(f.Node, func(message *wire.Replicate) { f.receiveFrames(leader, message) })
}
