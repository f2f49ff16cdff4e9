package raft

import (
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// A leader that sends every frame to four followers runs out of network long before anything else. So as frames pile
// up it sends fewer copies, and has followers pass them on:
//
//	few bytes uncommitted    L → A   L → B   L → C   L → D     the quickest, and no follower depends on another
//	more                     L → A → B       L → C → D         a majority is still one hop away
//	many                     L → A → B, C, D                   every machine sends about what it receives
//
// Each message goes first to whichever follower of a team has the fewest still to pass on. That spreads the bytes over
// all the links, and spares a slow machine. Only the way changes: the frames are the leader's own, each follower
// acknowledges them to the leader, and one that passes frames on keeps no record of it. Frames that come by different
// ways can overtake each other, and then wait in [early].

// detours is what a leader knows of the frames that one follower gets through others, or passes on.
type detours struct {
	passedUntil wire.Position   // The end of the latest that it was to get that way.
	passing     []wire.Position // The ends of the messages that it was asked to pass on, and that have had no Receipt.

	// At each check the leader looks at what it had sent, and had committed, by the one before.
	checkAt time.Duration
	checked wire.Mark
	owed    wire.Position
	lags    bool // It is too far behind the majority to be asked to pass frames on.

	// After a frame has gone astray the follower is fed directly, for longer each time.
	directUntil time.Duration
	directFor   time.Duration
}

func (p *progress) awaitsPassed() bool { return p.passedUntil > p.match }

// share sends a frame to the followers that have been sent all before it, in fewer copies than there are of them.
func (l *leader) share(frame wire.Frame) {
	copies := 2
	if _, bytes := l.log.Uncommitted(); bytes < l.config.TwoCopiesBytes {
		return
	} else if bytes >= l.config.OneCopyBytes {
		copies = 1
	}
	var buffer [wire.MaxMembers]*progress
	level := buffer[:0]
	for _, p := range l.members {
		if p.id != l.config.ID && p.next == frame.After() && p.match >= p.windowStart && l.now >= p.directUntil && l.maySend(p) {
			level = append(level, p)
		}
	}
	if len(level) <= copies {
		return
	}
	if l.turn++; len(level)%copies != 0 {
		// Otherwise the same follower would always be in the smaller team, and one link would carry all of its frames.
		alone := l.turn % len(level)
		level[0], level[alone] = level[alone], level[0]
	}
	for team := range copies {
		l.sendToTeam(level[team*len(level)/copies:(team+1)*len(level)/copies], []wire.Frame{frame})
	}
}

func (l *leader) sendToTeam(team []*progress, frames []wire.Frame) {
	first := l.chooseFirst(team)
	var others []wire.Recipient
	for _, p := range team {
		if first == nil {
			l.SendTo(p.id, p.boot, l.advanceBy(p, frames))
		} else if p != first {
			l.advanceBy(p, frames)
			p.passedUntil, others = p.next.End, append(others, wire.Recipient{Node: p.id, Boot: p.boot})
		}
	}
	if first != nil {
		message := l.advanceBy(first, frames)
		if message.PassTo = others; len(others) > 0 {
			first.passing = append(first.passing, first.next.End)
		}
		l.SendTo(first.id, first.boot, message)
	}
}

// chooseFirst returns nil if no follower of the team is fit to pass frames on. Equals take turns.
func (l *leader) chooseFirst(team []*progress) (first *progress) {
	for i := range team {
		p := team[(l.turn+i)%len(team)]
		if !p.lags && l.answering(p) && (first == nil || len(p.passing) < len(first.passing)) {
			first = p
		}
	}
	return first
}

// answering is stricter than being in touch.
func (l *leader) answering(p *progress) bool {
	return l.now-p.repliedAt < 5*l.config.Heartbeat/2 && l.inTouch(l.enrol(p.id))
}

func (d *detours) passedOn(until wire.Position) {
	d.passing = slices.DeleteFunc(d.passing, func(end wire.Position) bool { return end <= until })
}

// checkDetours asks a follower whether it has what was sent by the last check. The question goes directly, so it draws a
// Reject if some other way is dead or slow. It does not ask what is synced, so a slow disk is not taken for a slow way.
func (l *leader) checkDetours(p *progress) {
	if l.now < p.checkAt {
		return
	}
	if p.lags = p.match < p.owed; p.match < p.checked.End && p.awaitsPassed() {
		l.SendTo(p.id, p.boot, l.replicateAfter(p, p.checked))
	}
	p.passedOn(p.owed) // Receipts can be lost.
	p.checked, p.owed, p.checkAt = p.next, l.log.Commit().End, l.now+l.probeInterval()
}

// forwarderGone brings the next check forward, if a follower has died with frames still to pass on.
func (l *leader) forwarderGone(id wire.NodeID) {
	if dead := l.progressOf(id); dead != nil && len(dead.passing) > 0 {
		dead.passing = nil
		for _, p := range l.members {
			p.checked, p.checkAt = p.next, l.now
		}
	}
}

// abandonDetours is called when a follower lacks frames, whoever was to bring them.
func (l *leader) abandonDetours(p *progress) {
	const longestHeartbeats = 256
	if !p.awaitsPassed() {
		return
	}
	if l.now-p.directUntil > 8*p.directFor {
		p.directFor = l.config.Heartbeat
	}
	p.directFor = min(2*p.directFor, longestHeartbeats*l.config.Heartbeat)
	p.passedUntil, p.directUntil = 0, l.now+p.directFor
	l.board.Info(notice.DetourAbandoned, "replica %d lacks frames that others were to pass on; feeding it directly for %v",
		p.id, p.directFor)
}

// passOn does not wait for this replica's own log or disk.
func (f *follower) passOn(message *wire.Replicate) {
	for _, to := range message.PassTo {
		f.board.Trace(notice.FramesPassedOn)
		f.SendTo(to.Node, to.Boot, &wire.Passed{
			Leader: f.leader, After: message.After, Commit: message.Commit, Frames: message.Frames,
		})
	}
}

// receivePassed takes frames only in the name of the leader that it follows. They are no sign that it can hear that leader.
func (f *follower) receivePassed(via *peer, passed *wire.Passed) {
	if f.leader != 0 && passed.Leader == f.leader && len(passed.Frames) > 0 {
		f.Send(f.leader, &wire.Receipt{Via: via.id, End: passed.Frames[len(passed.Frames)-1].End()})
		f.takeInTurn(passed.After, passed.Frames)
		f.learnCommit(passed.Commit)
	}
}

// early is the frames that have come before those that they follow, in the log's order.
type early struct {
	runs  [][]wire.Frame
	bytes int
}

// takeInTurn takes frames as soon as the log reaches them. It drops those that do not fit, and the leader finds out.
func (f *follower) takeInTurn(after wire.Mark, frames []wire.Frame) {
	if f.log.Passes(after) {
		f.extend(after, frames)
		return
	}
	e := &f.early
	at, known := slices.BinarySearchFunc(e.runs, after, func(run []wire.Frame, after wire.Mark) int {
		return run[0].After().Compare(after)
	})
	if !known && len(frames) > 0 && after.End > f.log.Last().End && e.bytes < f.config.WindowBytes {
		f.board.Trace(notice.FramesCameEarly)
		e.runs, e.bytes = slices.Insert(e.runs, at, frames), e.bytes+slotBytes(frames)
	}
}

// takeEarly takes the frames whose turn has come.
func (f *follower) takeEarly() {
	for e := &f.early; len(e.runs) > 0 && e.runs[0][0].Start() <= f.log.Last().End; {
		run := e.runs[0]
		e.runs, e.bytes = slices.Delete(e.runs, 0, 1), e.bytes-slotBytes(run)
		if f.log.Passes(run[0].After()) {
			f.extend(run[0].After(), run)
			f.learnCommit(f.leaderCommit)
		}
	}
}

func slotBytes(frames []wire.Frame) (total int) {
	for _, frame := range frames {
		total += frame.SlotBytes()
	}
	return total
}
