package scrub

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// window is how many segments are read at once for the disks. At 100 ms and 80 MB/s a request, that is about 390 MB/s.
	window = 16
	// A patrol rests for restPauses between two passes, which keeps a small archive from being read without end.
	restPauses = 500
	// A patrol speeds up until a pass takes passPauses, which is 30 days, but to no more than maxSpeedup times its least pace.
	// That is 335 MB/s, so it gains on a log that grows by 180.
	passPauses, maxSpeedup = 30 * 24 * 36000, 64
	// Known damage is looked at again after a retry, and then half as often each time, down to once in maxRecheck retries.
	maxRecheck = 16
)

// leader directs the scrub for one term.
type leader struct {
	*replica
	term wire.Term

	record   record
	proposed wire.Scrub
	// recordAt is when the record is to get a frame of its own, or 0 while it has no news.
	recordAt time.Duration

	dispatcher dispatcher
	forDisks   []*task // For consecutive segments.
	patrols    [2]patrol
	rechecks   []*recheck
	states     stateGuard
	wakeAt     time.Duration
}

// patrol is pass after pass over a range of the archive. Each ends where the range did when it began, since one that
// chased the end of a fast log would never come back to the start.
type patrol struct {
	tasks  []*task // For consecutive segments.
	nextAt time.Duration
}

// recheck watches a segment that is damaged, or is said to be, until it reads back sound.
type recheck struct {
	from  wire.Position
	task  *task
	dueAt time.Duration
	pause time.Duration
}

func newLeader(r *replica) *leader {
	l := &leader{
		replica: r, term: r.Node.Term(), record: record{clone(r.State.Scrub)}, proposed: r.State.Scrub,
		dispatcher: dispatcher{replica: r},
	}
	l.record.follow(&r.State.Summary, r.checkedRemovals)
	return l
}

func (l *leader) advance() {
	if l.now < l.wakeAt {
		return
	}
	l.wakeAt = l.now + l.Retry/8
	l.finishForDisks()
	l.record.follow(&l.State.Summary, l.checkedRemovals)
	if l.State.ArchiveID != 0 {
		l.readArchive()
	}
	switch {
	case !l.record.isNewsAfter(&l.proposed):
		l.recordAt = 0
	case l.recordAt == 0:
		l.recordAt = l.now + l.Retry/4 // A short sweep is over by then, and needs no frame.
	}
}

func (l *leader) readArchive() {
	l.readForDisks()
	l.recheckDamage()
	l.guardState()
	held := max(l.State.Deleted, l.record.oldestHeld(0, l.State.Archived))
	l.patrol(0, wire.Sweep{Next: l.State.Deleted, To: held})
	l.patrol(1, wire.Sweep{Next: held, To: l.State.Archived})
	l.dispatcher.advance()
}

func (l *leader) addRecord(commands []wire.Command) []wire.Command {
	isDue := l.recordAt != 0 && l.now >= l.recordAt && (!l.Node.Space.IsExhausted() || l.hasAwaitedState())
	for _, command := range commands {
		if archived, isUpload := command.(*wire.ArchivedSegment); isUpload {
			isDue = true // There is a frame to share.
			l.noteState(wire.ArchivedState{End: archived.StateEnd, Hash: archived.StateHash})
		}
	}
	if !isDue {
		return commands
	}
	scrub := clone(l.record.Scrub)
	l.proposed, l.recordAt = scrub, 0
	return append(commands, &scrub)
}

func (l *leader) receiveReport(from wire.NodeID, report *wire.ScrubReport) {
	segment := report.Damage.From.Segment()
	if report.ID != 0 {
		l.dispatcher.receive(from, report)
	} else if len(l.rechecks) < 2*maxDamaged && l.State.Deleted <= segment && segment < l.State.Archived {
		l.watch(segment.Start(), l.now)
	}
	if report.Outcome != wire.ScrubRunning {
		l.wakeAt = 0
	}
}

func (l *leader) read(from wire.Position) *task {
	return l.dispatcher.add(wire.ScrubOrder{Action: wire.ReadSegment, From: from})
}

// from drops a run of tasks that no longer begins where its sweep stands.
func (l *leader) from(next wire.Segment, tasks []*task) []*task {
	if len(tasks) > 0 && tasks[0].segment() != next {
		l.dispatcher.cancel(tasks...)
		return nil
	}
	return tasks
}

func (l *leader) readForDisks() {
	unread := l.record.oldestUnread()
	l.forDisks = l.from(unread.Next, l.forDisks)
	for len(l.forDisks) < min(window, int(unread.Left())) {
		t := l.read((unread.Next + wire.Segment(len(l.forDisks))).Start())
		t.disks = l.record.awaiting(t.segment())
		l.forDisks = append(l.forDisks, t)
	}
}

func (l *leader) finishForDisks() {
	for ; len(l.forDisks) > 0 && l.forDisks[0].isDone(); l.forDisks = l.forDisks[1:] {
		t := l.forDisks[0]
		if !l.conclude(t) {
			l.dispatcher.repeat(t, l.now+maxRecheck*l.Retry)
			return
		}
		for _, id := range t.disks {
			if disk := findDisk(l.record.Disks, id); disk != nil && disk.Unread.Next == t.segment() {
				disk.Unread.Next++
			}
		}
	}
}

func (l *leader) patrol(which int, whole wire.Sweep) {
	p, sweep := &l.patrols[which], &l.record.Patrols[which]
	sweep.Next = max(sweep.Next, whole.Next)
	for ; len(p.tasks) > 0 && p.tasks[0].isDone(); p.tasks = p.tasks[1:] {
		l.conclude(p.tasks[0])
		if sweep.Next = max(sweep.Next, p.tasks[0].segment()+1); sweep.Left() == 0 {
			p.nextAt = l.now + restPauses*l.Pause
		}
	}
	if l.now < p.nextAt || len(p.tasks) >= window {
		return
	}
	next := sweep.Next
	if len(p.tasks) > 0 {
		next = max(next, p.tasks[len(p.tasks)-1].segment()+1)
	} else if sweep.Left() == 0 {
		*sweep, next = whole, whole.Next
	}
	if next < sweep.To {
		p.tasks, p.nextAt = append(p.tasks, l.read(next.Start())), l.now+l.patrolPause(whole.Left())
	}
}

// patrolPause is the time between the reads of a patrol over so many segments.
func (c Config) patrolPause(segments wire.Segment) time.Duration {
	pauses := 2 * int64(max(1, c.SegmentBytes/c.ChunkBytes)) // There are two patrols.
	speedup := min(1+int64(segments)*pauses/passPauses, maxSpeedup)
	return c.Pause * time.Duration(pauses) / time.Duration(speedup)
}

// conclude acts on a sweep's read. It reports false if the record could not take the damage that it found.
//
// Only a recheck takes damage off the list, since a sweep's read may be older than the one that found it.
func (l *leader) conclude(t *task) bool {
	if t.report.Outcome == wire.ScrubSound || t.segment() < l.State.Deleted {
		return true
	}
	l.Board.Warn(notice.ArchiveDamaged, "the archive's %s is damaged, edited or missing at %v. A replica that has the segment "+
		"will mend it; if this goes on, see `tideline status`", store.ArchiveName(l.State.History, t.segment()), t.report.Damage.From)
	for _, id := range append(l.Node.Roster.InTouch(), l.Self) {
		l.Tell(id, &wire.ArchiveOrder{Segment: t.segment()})
	}
	return l.record.note(t.segment(), t.report)
}

func (l *leader) watch(from wire.Position, dueAt time.Duration) {
	if !slices.ContainsFunc(l.rechecks, func(r *recheck) bool { return r.from.Segment() == from.Segment() }) {
		l.rechecks = append(l.rechecks, &recheck{from: from, dueAt: dueAt, pause: l.Retry})
	}
}

func (l *leader) recheckDamage() {
	l.rechecks = slices.DeleteFunc(l.rechecks, func(r *recheck) bool {
		t := r.task
		switch {
		case r.from.Segment() < l.State.Deleted:
			l.dispatcher.cancel(t)
			return true
		case t == nil && l.now >= r.dueAt:
			r.task = l.read(r.from)
		case t == nil || !t.isDone():
		case t.report.Outcome == wire.ScrubSound:
			return l.record.note(t.segment(), t.report)
		default:
			r.from, r.task, r.dueAt, r.pause = t.report.Damage.From, nil, l.now+r.pause, min(2*r.pause, maxRecheck*l.Retry)
			return !l.conclude(t)
		}
		return false
	})
	for _, span := range l.record.Damaged {
		l.watch(span.From, l.now+l.Retry)
	}
}
