package raft

import (
	"slices"

	"tideline/internal/core/wire"
)

// A machine that was replaced may restart before anyone has told it. Its own disk and anchor agree, and its new run has no name
// to lose. So the frame that names a run also names its disk, and the holder of that frame counts any other disk of that member
// as Lost. The frame committed without either machine, so every majority that has the old one also has such a holder, which votes
// for no log that lacks it.
//
// The disk before is retired, and no leader admits it again. Two machines could otherwise displace each other without end.
// An operator who wants the old machine back deletes its anchor, which makes it a new disk.
//
// A machine that is cloned together with its anchor has the same DiskID. Only the names of runs tell those two apart (recovery_runs.go).

func (c claim) isRetiredIn(log *Log) bool { return log.disks.Retires(c.Node, c.disk) }

// isOnOtherDiskIn reports whether a run that is not yet admitted has another disk than the log names. It may be a later one.
func (c claim) isOnOtherDiskIn(log *Log) bool {
	return c.standing != wire.Proven && log.disks.NamesOther(c.Node, c.disk)
}

// disksNaming is the command that names the disks of some members, or nil if the log does already.
func (l *leader) disksNaming(named []*progress) *wire.Disks {
	disks := slices.DeleteFunc(slices.Clone(l.log.disks), func(member wire.MemberDisks) bool { return l.progressOf(member.Node) == nil })
	for _, p := range named {
		disks = disks.With(p.id, p.disk)
	}
	if slices.EqualFunc(disks, l.log.disks, func(a, b wire.MemberDisks) bool { return a.Current == b.Current }) {
		return nil
	}
	return &disks
}

// mustStop reports whether the sender of an envelope is on a retired disk, and should be told so. If neither a leader nor its
// successor is heard, it is left to abstain as an empty disk would, so that an election by all need not wait for an operator.
func (from *peer) mustStop(n *Node, envelope *wire.Envelope) bool {
	if !n.log.committedDisks.Retires(from.id, envelope.Disk) {
		return false
	}
	successorIsHeard := !from.claim().isRetiredIn(n.log) && n.Roster.heardWithin(from, n.timers.ElectionTimeout)
	return successorIsHeard || n.Leader() != 0 && n.hard.Standing == wire.Proven
}
