package coldrows

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

const (
	// A report counts for reportRetries. Its sender repeats it, unless it has lost its disk meanwhile.
	reportRetries = 4
	// Once a majority has a file, the other voters get laggardRetries to finish it. It saves them a copy, and a forced restart
	// from any one of them then finds every file that its log names.
	laggardRetries = 5
)

// leader is what a replica decides about the files, in one term of leading.
type leader struct {
	*shared
	term     wire.Term
	tallies  []*tally
	proposed []uint64 // The numbers of files, until they are no longer due.
	laggards []wire.NodeID
	merged   basis // When a merge was last looked for.
	expiry   expiry
}

// tally is the replicas that have built the same bytes.
type tally struct {
	file       wire.RowFile
	heardAt    map[wire.NodeID]time.Duration
	majorityAt time.Duration
}

func (l *leader) enterTerm() {
	if l.term != l.Node.Term() {
		*l = leader{shared: l.shared, term: l.Node.Term()}
	}
}

func (l *leader) hear(from wire.NodeID, file wire.RowFile) {
	if l.Node.Role() != wire.Leader {
		return
	}
	l.enterTerm()
	at := slices.IndexFunc(l.tallies, func(t *tally) bool { return t.file == file })
	if at < 0 {
		if slices.ContainsFunc(l.tallies, func(t *tally) bool { return t.file.Number == file.Number }) {
			l.Board.Warn(notice.RowsDiffer, "replica %d has built other rows for file %d than another replica has; suspect their memory", from, file.Number)
		}
		at, l.tallies = len(l.tallies), append(l.tallies, &tally{file: file, heardAt: make(map[wire.NodeID]time.Duration)})
	}
	l.tallies[at].heardAt[from] = l.now
}

// Commands is what the leader should record about the files and their rows now.
func (k *Keeper) Commands(planner *state.Planner) (commands []wire.Command) {
	l, cold := &k.leader, &k.State.Cold
	l.enterTerm()
	if len(l.tallies) > 0 {
		commands = l.adoptions()
	}
	if now := (basis{numbered: cold.Numbered, runs: len(cold.Runs)}); now != l.merged {
		l.merged = now
		if merge := k.State.Streams.NextMerge(); merge.Runs > 0 { // It does nothing if another that is in flight takes these runs.
			merge.FileBytes = uint64(k.config.FileBytes)
			commands = append(commands, &merge)
			k.Board.Trace(notice.RowsMerged)
		}
	}
	return append(commands, k.expire(planner.Cold())...)
}

func (l *leader) adoptions() (commands []wire.Command) {
	due := l.State.Cold.Due()
	isPast := func(number uint64) bool { return number <= l.State.Cold.Numbered && !slices.Contains(due, number) }
	l.proposed = slices.DeleteFunc(l.proposed, isPast)
	l.tallies = slices.DeleteFunc(l.tallies, func(t *tally) bool { return isPast(t.file.Number) })
	for _, t := range l.tallies {
		if slices.Contains(due, t.file.Number) && !slices.Contains(l.proposed, t.file.Number) && l.isReady(t) {
			l.proposed = append(l.proposed, t.file.Number)
			commands = append(commands, &wire.AdoptRows{File: t.file, Archives: l.config.HasArchive || l.State.ArchiveID != 0})
			l.Board.Trace(notice.RowsAdopted)
		}
	}
	return commands
}

// isReady waits only briefly for a voter that was too late last time.
func (l *leader) isReady(t *tally) bool {
	has := func(id wire.NodeID) bool {
		at, heard := t.heardAt[id]
		return heard && l.now-at <= reportRetries*l.config.Retry
	}
	membership := l.Node.Log().Membership()
	seats, held := membership.Seats(), 0
	for _, seat := range seats {
		if has(seat[0]) && has(seat[1]) {
			held++
		}
	}
	if 2*held <= len(seats) {
		return false
	}
	if t.majorityAt == 0 {
		t.majorityAt = l.now
	}
	late := slices.DeleteFunc(append(l.Node.Roster.InTouch(), l.config.Node), func(id wire.NodeID) bool { return has(id) || !membership.IsVoter(id) })
	wait := l.config.Retry / 2
	if slices.ContainsFunc(late, func(id wire.NodeID) bool { return !slices.Contains(l.laggards, id) }) {
		wait = laggardRetries * l.config.Retry
	}
	if len(late) > 0 && l.now-t.majorityAt < wait {
		return false
	}
	l.laggards = late
	return true
}
