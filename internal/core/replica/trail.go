package replica

import (
	"bytes"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
)

// recorder puts each change's events in the frame that has the change. See package trail.
type recorder struct {
	router        *router
	skippedChores bool          // In the last round. See openingCommands.
	relayedUntil  time.Duration // Relays' reports have used up their rate until then. See vetRelayed.
}

// keepsTrail is as of the end of all that a leader has planned, since its state may lag behind a finalizing that it has answered.
func (t *recorder) keepsTrail() bool {
	r := t.router
	return r.users.isSecure() && r.formats.planned >= wire.AuditFormat
}

// trailBytes is the most that the events of a stretch's first write can take.
func (t *recorder) trailBytes(w *stretch) int {
	if !t.router.users.isSecure() {
		return 0
	}
	if whole := w.whole(0); whole != nil {
		return trail.MostBytes(whole)
	}
	return 0
}

// noteSource marks a write of one of this node's own clients, unless a leader of the release before might have to parse it.
func (t *recorder) noteSource(s *session, write wire.Write) {
	r := t.router
	if !r.users.isSecure() || r.formats.current < wire.AuditFormat || !trail.Concerns(write) {
		return
	}
	source := s.source
	source.Node = r.config.Node
	write.Routing().Source = &source
}

// vetRelayed takes a relay's word for its clients' addresses, but not for its own ID. It reports false of rejections that come faster
// than some dozens of honest relays would send them.
func (t *recorder) vetRelayed(w *stretch) bool {
	r := t.router
	const eventsPerSecond, burst = 32, 8 * time.Second
	write := w.whole(0)
	if write == nil {
		return true
	}
	if source := write.Routing().Source; source != nil {
		write.Routing().Source = &wire.Source{Node: w.via.Node, Door: source.Door, Address: source.Address}
	}
	report, isReport := write.(*wire.AuditRequest)
	if !isReport {
		return true
	}
	if t.relayedUntil > r.now+burst {
		return false
	}
	t.relayedUntil = max(t.relayedUntil, r.now) + time.Duration(1+len(report.Rejections))*time.Second/eventsPerSecond
	for i := range report.Rejections {
		report.Rejections[i].Node = w.via.Node
	}
	return true
}

// planEvents returns nil if a write's command needs none.
func (t *recorder) planEvents(w *stretch, command wire.Command) *wire.Append {
	r := t.router
	write := w.whole(0)
	// The first users are no change, and nor is an import of nobody.
	change, isOfUsers := command.(*wire.ChangeUsers)
	changesNothing := isOfUsers && (r.state.Users.Imported == 0 || len(change.Put)+len(change.Remove) == 0)
	if write == nil || !trail.Concerns(write) || !t.keepsTrail() || changesNothing {
		return nil
	}
	author := trail.Author{User: w.bundle.Admission.User, Source: write.Routing().Source, Time: r.node.Conditions.Wall}
	return t.planTrail(trail.OfChange(author, write, command, r.state.Users))
}

func (t *recorder) planTrail(events []trail.Event) *wire.Append {
	r := t.router
	if len(events) == 0 {
		return nil
	}
	return state.PlanTrail(r.writes.planner, trail.Batch(events, r.node.Conditions.Wall))
}

// recordChange follows the adding of a write's command to a round.
func (t *recorder) recordChange(open *round, w *stretch, command wire.Command) {
	if _, isAppend := command.(*wire.Append); isAppend || command == nil || !t.keepsTrail() || t.repeatsChange(open, command) {
		return
	}
	if events := t.planEvents(w, command); events != nil {
		open.plan.Commands, open.events = append(open.plan.Commands, events), append(open.events, events)
		open.plan.Entries += events.Batches[0].Batch.Count()
	}
}

// repeatsChange is for the two commands that a retry makes again, since they do no harm twice.
func (t *recorder) repeatsChange(open *round, command wire.Command) bool {
	r := t.router
	switch command := command.(type) {
	case *wire.RelayRoll:
		if len(r.state.RelayRoll.Without(command.Retired).IDs()) == len(r.state.RelayRoll.IDs()) {
			return true
		}
	case *wire.GiveUp:
	default:
		return false
	}
	encoded := wire.Marshal(nil, command)
	isSame := func(earlier wire.Command) bool {
		switch earlier.(type) {
		case *wire.RelayRoll, *wire.GiveUp:
			return earlier != command && bytes.Equal(wire.Marshal(nil, earlier), encoded)
		}
		return false
	}
	return slices.ContainsFunc(slices.Concat(r.writes.answered, r.writes.rounds, []*round{open}), func(unapplied *round) bool {
		return slices.ContainsFunc(unapplied.plan.Commands, isSame)
	})
}

// changeMembersOnRecord has Raft put the event in the frame that it makes for the change. That frame goes ahead of the open round,
// which must therefore be empty: see needsOwnRound.
func (t *recorder) changeMembersOnRecord(open *round, w *stretch, request *wire.MemberRequest) state.Decision {
	r := t.router
	r.node.EventsOfChange = func(next *wire.Membership) *wire.Append {
		events := t.planEvents(w, next)
		if events != nil {
			open.events = append(open.events, events)
		}
		return events
	}
	defer func() { r.node.EventsOfChange = nil }()
	return r.changeMembers(request)
}

// needsOwnRound reports whether nothing may be planned ahead of a user's next write in its round.
func (t *recorder) needsOwnRound(served *line) bool {
	if served == nil {
		return false
	}
	_, isOfMembers := served.first().whole(0).(*wire.MemberRequest)
	return isOfMembers && t.keepsTrail()
}

// openingCommands are those that no write has asked for.
func (t *recorder) openingCommands(hasRoom bool) []wire.Command {
	r := t.router
	// Chores may free the room that such a write waits for, so they give way only to every other round.
	w := &r.writes
	if t.skippedChores = !t.skippedChores && t.keepsTrail() && t.needsOwnRound(w.queue.next(leaderGate{r})); t.skippedChores {
		return nil
	}
	chores := r.chores(hasRoom)
	if hasRoom {
		chores = state.PlanDoubt(w.planner, r.keeper.DoubtsDate(), chores)
	}
	return chores
}

// decideRejections gives them no claim on the reserve of full disks.
func (t *recorder) decideRejections(request *wire.AuditRequest, hasRoom bool) state.Decision {
	if !t.keepsTrail() || len(request.Rejections) == 0 {
		return refuse(wire.Invalid, "this cluster keeps no audit trail, or there is nothing to add to it")
	} else if !hasRoom {
		return state.RefuseFull()
	}
	return state.Decision{Command: t.planTrail(trail.OfRejections(request.Rejections)), Entries: len(request.Rejections)}
}

// logEvents is for a round that has committed. A rejection is logged by the node that made it.
func logEvents(board *notice.Board, committed *round) {
	for _, events := range committed.events {
		_ = events.Batches[0].Batch.Records(func(record wire.Record) { board.Info(notice.Audited, "%s", record.Value) })
	}
}
