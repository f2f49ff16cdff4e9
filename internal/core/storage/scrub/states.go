package scrub

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// statePauses is the time between two reads of a state of up to statePauseBytes. A larger one waits longer.
const statePauses, statePauseBytes = 600, 64 << 20

// stateGuard keeps one sound state in the archive. A restore needs one to pass a deletion, a part that was given up, or a
// lost segment. The latest serves for all of those, and any replica can make a later one, so nothing older is mended.
type stateGuard struct {
	task   *task
	readAt time.Duration
	wanted wire.Position // A state should reach this far.
	isLost bool          // The latest has been found damaged, and nobody has taken that news.
}

func (l *leader) guardState() {
	g, latest := &l.states, l.record.State
	order := func(action wire.ScrubAction) {
		g.task = l.dispatcher.add(wire.ScrubOrder{Action: action, State: latest})
	}
	switch t := g.task; {
	case t != nil && t.order.State != latest:
		l.dispatcher.cancel(t)
		g.task = nil
	case t != nil && !t.isDone():
	case t != nil && t.report.Outcome == wire.ScrubSound:
		g.task = nil
		l.noteState(t.report.State)
	case t != nil:
		if t.report.Outcome == wire.ScrubDamaged {
			g.isLost = true
			l.Board.Warn(notice.ArchiveDamaged, "the archive's %s is damaged, edited or missing; uploading a later state",
				store.StateNameAt(l.State.History, latest.End))
		}
		order(wire.ReplaceState)
	case latest.End == 0 && l.hasArchived():
		order(wire.ReplaceState) // An earlier release's states may not match their hashes, which no state remembers.
	case latest.End < g.wanted:
		order(wire.ReplaceState)
	case latest.End != 0 && l.now >= g.readAt:
		g.readAt = l.now + statePauses*l.Pause*time.Duration(1+l.State.SnapshotBytes()/statePauseBytes)
		order(wire.ReadState)
	}
}

// hasArchived reports whether this cluster, and not only a forebear, has archived a segment. Its first takes a state along.
func (l *leader) hasArchived() bool {
	log := l.State
	return log.Archived > log.Deleted &&
		log.History.TermStartBefore(log.Archived.Start()).Cluster == log.History.TermStartBefore(log.LogID.End).Cluster
}

func (l *leader) noteState(uploaded wire.ArchivedState) {
	if uploaded.End > l.record.State.End {
		l.record.State = uploaded
	}
}

// WantState has a leader see that the archive gets a state whose log reaches a position.
func (s *Scrubber) WantState(end wire.Position) {
	if s.leads() {
		s.leader.states.wanted = max(s.leader.states.wanted, end)
	}
}

// TakeLossOfState reports whether a leader has found the archive's latest state damaged since the last call.
func (s *Scrubber) TakeLossOfState() (isLost bool) {
	if s.leads() {
		isLost, s.leader.states.isLost = s.leader.states.isLost, false
	}
	return isLost
}

// hasAwaitedState reports whether the record names a state that a deletion is waiting for. That may be what frees full disks.
func (l *leader) hasAwaitedState() bool {
	return l.proposed.State.End < l.states.wanted && l.states.wanted <= l.record.State.End && l.Node.Space.Admits(raft.ForCollections, wire.BlockBytes)
}
