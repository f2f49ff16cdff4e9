package replica

import (
	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/flow"
)

// round is the writes that were decided together. Their results may rest on anything in the log before mark, so they
// are held until that has committed. A new frame's commit also shows that the decisions were made by the true leader.
// A round that adds no frame gets that assurance as a linearizable read does.
type round struct {
	mark     wire.Mark
	ticket   raft.ReadTicket
	flight   flow.Flight
	commands []wire.Command
	decided  []decided
}

type decided struct {
	write
	state.Decision
	answered bool // Ahead of its round. See repeats.go.
}

func (r *round) hasRetry() bool {
	for i := range r.decided {
		if r.decided[i].Retry {
			return true
		}
	}
	return false
}

// sealRounds decides as many of the waiting writes as should be sent now. It works off a backlog over several Flushes, since
// a leader that is slow to answer pulses is taken for distant.
func (r *Replica) sealRounds() {
	w := &r.writes
	w.sealAt = never
	w.window.SetPathTime(r.node.WriteTime())
	if w.queue.empty() {
		r.node.AskForRoom(0)
	}
	mostInFlight := w.window.InFlight() + r.config.Limits.UsualFlightBytes/4
	// A new leader first hears what became of the writes that it had forwarded, or later ones could overtake them.
	for r.node.Accepting() && r.proxying.Idle() && r.logHasRoom() {
		if w.placing != nil {
			r.placeSlice()
			return
		}
		if !w.queue.empty() && w.queue.next(&w.window) == nil {
			return
		}
		sendAt := w.window.SendAt(w.queue.bytesAdmittedBy(&w.window) >= r.config.Limits.FrameBytes)
		if r.now < sendAt {
			if !w.queue.empty() {
				w.sealAt = sendAt
			}
			return
		}
		sealed := r.sealRound()
		indexing := w.planner.HasIndexBacklog() && !r.node.OutOfRoom() && r.node.RoomForWrites() > 0
		if indexing || w.window.InFlight() >= mostInFlight {
			w.sealAt = r.now
			if w.queue.next(&w.window) != nil {
				w.offload.TurnIsFull(r.now)
			}
			return
		}
		if !sealed {
			return
		}
	}
}

// logHasRoom holds the fixed bounds on what is uncommitted. Within them the window decides.
func (r *Replica) logHasRoom() bool {
	limits, log := r.config.Limits, r.node.Log()
	frames, bytes := log.Uncommitted()
	// Writes never outrun the reserve, which must hold the records that free room. Without room they are decided as refusals.
	diskKeepsUp := r.store.HasRoom(log.Last().End) && r.store.HasReserve() || r.node.OutOfRoom()
	worthAFrame := frames < limits.FramesInFlight || r.writes.queue.bytes >= limits.FrameBytes
	return bytes < limits.UncommittedBytes && len(r.writes.rounds) < maxRounds && diskKeepsUp && worthAFrame
}

const maxRounds = 1024

// leaderGate is the leader's window, but it admits only small writes while the index catches up, and no huge one until the
// last wide append has been applied.
type leaderGate struct{ replica *Replica }

func (g leaderGate) Admits(bytes int) bool {
	w := &g.replica.writes
	// Without room the index cannot catch up, and writes are decided as refusals.
	waitsForIndex := w.planner.IndexIsBehind() && !w.window.IsSmall(bytes) && !g.replica.node.OutOfRoom()
	waitsForState := w.window.IsHuge(bytes) && g.replica.state.Mark.End < w.wideEnd
	return !waitsForIndex && !waitsForState && w.window.Admits(bytes)
}

// maxCommandGrowth is the most by which a command is larger than its request. A topic's command has all of its starts.
const maxCommandGrowth = 16 << 10

// sealRound decides up to a frame's worth of writes. It reports whether there was anything to do.
func (r *Replica) sealRound() bool {
	w, hasRoom := &r.writes, !r.node.OutOfRoom()
	// Only while a whole file is free beyond the reserve, which an early end would otherwise use up.
	if r.upkeep.SealIsDue() && hasRoom && r.store.HasSpareRoom() && r.node.HasRoomForAFile() {
		r.node.EndSegment()
		return true
	}
	reserved := r.node.RoomForWrites()
	chores, entries, size := r.chores(hasRoom && reserved > 0), 0, 0
	admission := leaderGate{r}
	if len(chores) == 0 && !r.hasWriteToDecide(hasRoom, reserved) {
		r.ageLog(hasRoom && reserved > 0)
		return false
	}
	next := w.newRound()
	next.flight = w.window.Begin(r.now)
	next.commands = append(next.commands, chores...)
	room := wire.MaxFrameBytes - wire.FrameHeaderBytes
	for _, command := range chores {
		room -= wire.EstimateSize(command)
	}
	prefetched := 0
	sharedRoom, isShared := r.sharedRoom()
	for size < r.config.Limits.FrameBytes && r.node.Accepting() {
		served := w.queue.next(admission)
		if served == nil || served.first().size+maxCommandGrowth > room {
			break // Any that is waiting goes in a later frame.
		}
		if hasRoom && !r.fitsReserve(served.first(), wire.MaxFrameBytes-room, reserved) {
			break
		}
		if prefetched == 0 {
			prefetched = w.prefetchRows(served.waiting())
		}
		prefetched--
		head := w.queue.pop(served)
		w.decidedAt = r.now
		beyondShare := hasRoom && isShared && r.state.Spending.HasUsedShare(spenderOf(head.request), sharedRoom)
		if hasRoom && !beyondShare && r.isWide(head) {
			r.beginPlacing(head)
			break
		}
		w.window.Add(&next.flight, head.size)
		size += head.size
		decision, hold := r.decide(head, hasRoom, beyondShare, wire.MaxFrameBytes-room)
		if decision.Command != nil {
			next.commands, entries = append(next.commands, decision.Command), entries+decision.Entries
			commandBytes := wire.EstimateSize(decision.Command)
			room -= commandBytes
			size += max(commandBytes-head.size, 0)
		}
		if hold {
			next.decided = append(next.decided, decided{write: head, Decision: decision})
			r.noteRepeat(next)
		}
	}
	r.propose(next, entries)
	return true
}

// hasWriteToDecide asks for room if the next write is waiting for that. Nothing overtakes it meanwhile, or the log would leave
// the segment that is being widened for it. Without room it is decided as a refusal.
func (r *Replica) hasWriteToDecide(hasRoom bool, reserved int) bool {
	served := r.writes.queue.next(leaderGate{r})
	if served == nil {
		return false
	}
	if needed := slotFor(served.first(), wire.FrameHeaderBytes); hasRoom && needed > reserved {
		r.node.AskForRoom(needed)
		return false
	}
	r.node.AskForRoom(0)
	return true
}

// slotFor is the room on disk of a frame that has some bytes already, and then a write.
func slotFor(w *write, frameBytes int) int {
	bytes := w.size // That counts work too, so it may be far more.
	switch request := w.request.(type) {
	case *wire.AppendRequest:
		bytes = wire.EstimateSize(&request.Append)
	case *wire.TopicRequest, *wire.ClientRequest:
		bytes = min(bytes, maxCommandGrowth)
	}
	return wire.WholeBlocks(wire.StampBytes + frameBytes + bytes)
}

// fitsReserve reports whether the disks have reserved room for a write behind what its round has already.
func (r *Replica) fitsReserve(w *write, frameBytes, reserved int) bool {
	if !r.isWide(*w) || frameBytes == wire.FrameHeaderBytes {
		return slotFor(w, frameBytes) <= reserved
	}
	// It gets a frame of its own, and cannot be taken back once it is being decided.
	before := wire.WholeBlocks(wire.StampBytes + frameBytes)
	staysInSegment := int(r.node.Log().Last().End.Within())+before < r.config.Limits.SegmentBytes
	return staysInSegment && before+slotFor(w, wire.FrameHeaderBytes) <= reserved
}

// ageLog writes an empty frame now and then, while a refused user waits for rows to expire in a log that is otherwise silent.
func (r *Replica) ageLog(hasRoom bool) {
	w := &r.writes
	if !w.planner.NeedsTime() || r.now < w.ageAt || !hasRoom || !r.store.HasRoom(r.node.Log().Last().End) {
		return
	}
	if frames, _ := r.node.Log().Uncommitted(); frames == 0 {
		w.ageAt = r.now + 2*r.config.Timing.Heartbeat
		r.node.Propose(nil, 0)
	}
}

// propose sends a round on its way.
func (r *Replica) propose(next *round, entries int) {
	if len(next.commands) > 0 {
		frame := r.node.Propose(next.commands, entries)
		r.compressSealed(frame, next.commands)
	} else {
		next.ticket = r.node.BeginRead()
	}
	next.mark = r.node.Log().Last()
	r.writes.rounds = append(r.writes.rounds, next)
}

// prefetchRows prepares the planner for the next few writes, and returns how many that is.
func (w *writes) prefetchRows(coming []write) int {
	coming = coming[:min(len(coming), state.PrefetchGroup)]
	var memory [state.PrefetchGroup]*wire.AppendRequest
	appends := memory[:0]
	for i := range coming {
		if request, isAppend := coming[i].request.(*wire.AppendRequest); isAppend {
			appends = append(appends, request)
		}
	}
	w.planner.Prefetch(appends)
	return len(coming)
}

func (w *writes) newRound() (fresh *round) {
	last := len(w.spare) - 1
	if last < 0 {
		return new(round)
	}
	fresh, w.spare = w.spare[last], w.spare[:last]
	return fresh
}

// retire gives up the memory of a round, and of its appends, to be used again.
func (w *writes) retire(done *round) {
	const maxSpareRounds = 64
	for _, d := range done.decided {
		w.spend(d.request)
	}
	clear(done.commands)
	clear(done.decided)
	if len(w.spare) < maxSpareRounds {
		*done = round{commands: done.commands[:0], decided: done.decided[:0]}
		w.spare = append(w.spare, done)
	}
}

// chores is the housekeeping that is due. Without room, only what can free some is done.
func (r *Replica) chores(hasRoom bool) (commands []wire.Command) {
	w := &r.writes
	if !r.store.HasRoom(r.node.Log().Last().End) {
		return nil
	}
	commands = append(r.upkeep.Commands(), r.keeper.Commands(w.planner, hasRoom)...)
	if !hasRoom {
		return commands
	}
	if r.now >= w.choresAt {
		r.catchUp()
	}
	if r.now >= w.choresAt && !r.lags() {
		w.choresAt = r.now + 2*r.config.Timing.Heartbeat
		commands = append(commands, w.planner.Expiries(r.config.Limits.FrameBytes/4)...)
	}
	return append(commands, w.planner.IndexBlocks(r.config.Limits.FrameBytes/4)...)
}

// reserveAdmits lets consumer groups go on while the disks are full, in the room that the current segment already has. They
// never end it, so the rest is left for elections and for the records that free room. Offsets stop first, since a group
// that cannot save its roster cannot read at all.
func (r *Replica) reserveAdmits(change *wire.ChangeGroup, frameBytes int) bool {
	limit := r.config.Limits.SegmentBytes * 3 / 4
	if len(change.Roster) > 0 {
		limit = r.config.Limits.SegmentBytes * 7 / 8
	}
	end := r.node.Log().Last().End
	fits := int(end.Within())+frameBytes+wire.EstimateSize(change) <= limit
	return fits && r.store.HasRoom(end) && !r.node.OutgrowsFiles()
}

// decide returns a write's decision, and whether it must be held for its round rather than being answered elsewhere.
// A user that is beyond its share of the disk finds it full.
func (r *Replica) decide(w write, hasRoom, beyondShare bool, frameBytes int) (decision state.Decision, hold bool) {
	hasRoom = hasRoom && !beyondShare
	switch request := w.request.(type) {
	case *wire.AppendRequest:
		decision = r.writes.planner.Append(request, hasRoom)
	case *wire.ClientRequest:
		decision = r.writes.planner.Client(request, hasRoom)
	case *wire.TopicRequest:
		decision = r.writes.planner.Topic(request, hasRoom)
	case *wire.GroupRequest:
		decision = r.writes.planner.Group(request, hasRoom || !beyondShare && r.reserveAdmits(&request.ChangeGroup, frameBytes))
	case *wire.CursorRequest:
		decision = r.writes.planner.Cursors(request, r.now, hasRoom)
	case *wire.MemberRequest:
		decision = r.changeMembers(request)
	case *wire.GiveUpRequest:
		decision = r.giveUp(request.Span)
	case *wire.HandoverRequest:
		r.handOver(w, request)
		return decision, false
	}
	if decision.Result.Code == wire.DiskFull && beyondShare {
		// The log goes on, perhaps under another leader that has saved this very append. So the refusal waits for its round.
		decision.Result.Detail = r.explainDiskShare(w.request)
		return decision, true
	}
	if decision.Result.Code == wire.DiskFull { // It rests on nothing in the log, which may be unable to commit.
		r.answer(w, decision.Result)
		return decision, false
	}
	return decision, true
}

// finishRounds answers the rounds that have committed. It goes by marks, never by positions alone: after a change of
// leader, other frames can commit at the same positions.
func (r *Replica) finishRounds() {
	w, log := &r.writes, r.node.Log()
	w.readsSeen = r.node.ReadsReady()
	for len(w.rounds) > 0 {
		done := w.rounds[0]
		if done.mark.End > log.Commit().End || !log.Passes(done.mark) ||
			done.ticket != 0 && (done.ticket > w.readsSeen || r.node.Term() != w.term) {
			return
		}
		if done.hasRetry() {
			r.catchUp() // The state has the answer to a retry.
			if r.lags() {
				return
			}
		}
		w.window.Release(done.flight)
		if done.ticket == 0 { // A round without a frame does not wait for the disks, so it says little of the path.
			w.window.Measure(r.now, done.flight)
		}
		w.dropRepeatsOf(done)
		// A commit waits for one sync and then for its own, and they vary. Any longer wait is for a link or a processor.
		diskTime := min(r.now-done.flight.SentAt, 4*r.node.Baseline().Sync)
		for _, d := range done.decided {
			if d.answered {
				continue
			}
			if d.Retry {
				request := d.request.(*wire.AppendRequest)
				d.Result = r.state.AnswerRetry(&request.Append)
			}
			d.Result.CommitTime = diskTime
			r.answer(d.write, d.Result)
		}
		// Only now, since a retry applies frames, and rounds must be settled in order.
		w.rounds[0], w.rounds = nil, w.rounds[1:]
		w.answered = append(w.answered, done)
		r.settleRounds()
	}
}

// settleRounds has the planner forget what the state now knows.
func (r *Replica) settleRounds() {
	w := &r.writes
	for len(w.answered) > 0 && w.answered[0].mark.End <= r.state.Mark.End {
		w.settle(w.answered[0])
		w.retire(w.answered[0])
		w.answered[0], w.answered = nil, w.answered[1:]
	}
	// A round can be applied before it is answered, if one before it is still waiting to have its reads confirmed.
	for _, unanswered := range w.rounds {
		if unanswered.mark.End > r.state.Mark.End {
			break
		}
		w.settle(unanswered)
	}
}

func (w *writes) settle(applied *round) {
	for _, command := range applied.commands {
		w.planner.Settle(command)
	}
	clear(applied.commands)
	applied.commands = applied.commands[:0]
}

// abandonRounds ends a term of leading. What reached the log may still commit under the next leader.
func (r *Replica) abandonRounds() {
	for _, open := range r.writes.rounds {
		for _, d := range open.decided {
			if d.answered {
				continue
			}
			_, isChange := d.request.(*wire.MemberRequest)
			if d.Command != nil || d.Retry || isChange {
				r.board.Trace(notice.WriteAbandoned)
				r.answer(d.write, wire.Result{Code: wire.Unknown, Detail: "the leader changed while the write was in flight"})
			} else {
				r.answer(d.write, wire.Result{Code: wire.NotLeader})
			}
		}
	}
	if r.writes.placing != nil {
		r.answer(r.writes.placing.write, wire.Result{Code: wire.NotLeader})
	}
	r.writes.ledUntil = r.now
	r.writes.placing = nil
	r.writes.wideEnd = 0
	r.writes.answered = nil
	r.writes.repeats = nil
	r.writes.rounds, r.writes.planner = nil, nil
}
