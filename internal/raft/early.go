package raft

import "tideline/internal/wire"

// A rationed disk takes frames only for files that it has allocated, and a backlog can arrive faster than that. If the follower
// dropped those messages, each few segments would cost it a resend and a round trip, and a majority that needs it would wait.
// So it holds them until the file is there. To the protocol that is only a delay in the network.

// earlyFrames are messages from the present leader that came before their files were allocated, oldest first.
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

func (f *follower) awaitsFile() bool {
	return f.Conditions.Rationed && !f.storage.HasRoom(f.log.Last().End)
}

func (f *follower) receiveOrHold(leader *peer, message *wire.Replicate) {
	f.takeEarlyFrames()
	if len(f.early.messages) == 0 || len(message.Frames) == 0 {
		if f.receiveFrames(leader, message); !f.mustWait(message) {
			return
		}
	}
	// The leader sends no more than a window without an acknowledgement, unless it starts over.
	if f.early.bytes < 2*f.config.WindowBytes {
		f.early.messages = append(f.early.messages, message)
		f.early.bytes += slotBytes(message.Frames)
	}
}

// mustWait reports whether a message that has just been looked at has frames that may fit once a file is allocated.
func (f *follower) mustWait(message *wire.Replicate) bool {
	return len(message.Frames) > 0 && f.awaitsFile() && !f.log.Passes(message.Frames[len(message.Frames)-1].Mark())
}

// takeEarlyFrames also empties the queue if the disk turns out to be full, since the frames are then refused like any others.
func (f *follower) takeEarlyFrames() {
	early := &f.early
	if len(early.messages) == 0 {
		return
	}
	leader := f.find(f.leader)
	if leader == nil || f.Leader() == 0 || leader.boot != f.leaderBoot || leader.isDoubtedIn(f.hard.Term) {
		*early = earlyFrames{} // They might not be accepted if they arrived now.
	}
	for len(early.messages) > 0 && !f.awaitsFile() {
		message := early.messages[0]
		if f.receiveFrames(leader, message); f.mustWait(message) {
			return
		}
		early.messages[0] = nil
		early.messages = early.messages[1:]
		early.bytes -= slotBytes(message.Frames)
	}
}
