package ledger

import (
	"fmt"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
)

// In a run that is judged by its outcome, two frames may have one mark, and two disks may be one replica's. The ledger is then
// told only of frames that a replica commits, and sees that they make one log.

// Commits takes in a frame that a replica has committed. If another is committed there, it returns that one's mark.
func (l *Ledger) Commits(replica place.Place, frame wire.Frame) (rival wire.LogID, conflicts bool) {
	if frame.Start() < l.End() {
		known := l.committed[l.find(frame.Start())]
		return known.LogID(), identify(known.Frame) != identify(frame)
	}
	if frame.Start() > l.End() {
		l.fail(failure.CommitIsReal, "replica %v commits %v, but the log ends at %v", replica, frame.LogID(), l.End())
	}
	if last := len(l.committed) - 1; last >= 0 && l.committed[last].LogID() != frame.After() {
		return l.committed[last].LogID(), true
	}
	l.Saw(frame)
	l.record(l.byMark[frame.LogID()])
	return wire.LogID{}, false
}

// Excuse ends the history, for a reason that the caller has checked.
func (l *Ledger) Excuse(cause Cause, format string, arguments ...any) {
	if !l.Forked() {
		l.recorder.Say(trace.Broken, 0, "excused: "+fmt.Sprintf(format, arguments...))
		l.excused = cause
		l.OnFork()
	}
}
