package raft

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// A process that restarts under the same kernel can show, by the memory mark, that its disk has all that an earlier run promised.
// It is that run's heir. It starts Unproven like any other, so peers can accuse it, it serves no reader, and it is admitted under an
// incarnation of its own. Until then its votes and acknowledgements count as the earlier run's would after a pause: only where the
// counter's log names that run. A machine that was replaced meanwhile has a mark too, and only the log knows better.
//
// journal/decisions/recovery/memory-mark.md has the argument.

// Legacy is what a run leaves to its heir. The zero one leaves nothing.
type Legacy struct {
	// Name is the run that was last admitted: this one once it is Proven, and until then the one that it is the heir of.
	Name wire.Incarnation
	// Backers are never saved to disk, so a run that counts as Proven must get them from here. See noteBackers.
	Backers []wire.Backer
	// Acknowledged is the last frame that the run acknowledged in that frame's term, whatever its standing was. A disk that lacks
	// it may be from before the admission.
	Acknowledged wire.LogID
}

// Fields lists the legacy's fields for a codec.
func (l *Legacy) Fields(c *wire.Codec) {
	wire.Uint(c, &l.Name)
	wire.List(c, &l.Backers)
	l.Acknowledged.Fields(c)
}

// Legacy must be recorded before the envelopes of the same round leave. It is zero from the moment that the disk is found to be
// Lost, since saving that verdict may take any time.
func (n *Node) Legacy() Legacy {
	assert.That(n.heirOf == 0 || n.hard.Standing == wire.Unproven, "an heir counts in the earlier run's name only until it has a standing of its own")
	name := n.heirOf
	if n.hard.Standing == wire.Proven && !n.disk.stillLost {
		name = n.config.Incarnation
	}
	if name == 0 {
		return Legacy{}
	}
	return Legacy{Name: name, Backers: n.runs.backers, Acknowledged: n.disk.lastAcknowledged}
}

func (l Legacy) passTo(heir *Node) {
	if l.Name == 0 || heir.hard.Standing != wire.Unproven {
		return
	}
	heir.heirOf, heir.runs.backers, heir.disk.lastAcknowledged = l.Name, l.Backers, l.Acknowledged
	if heir.hard.Vote == 0 {
		heir.hard.Vote = heir.config.ID // The run before may have spent it without saving that. See follower.hear.
	}
}

// claim is what a run says of itself.
type claim struct {
	wire.Run
	standing wire.Standing
	heirOf   wire.Incarnation
	disk     wire.DiskID
}

func claimIn(envelope *wire.Envelope) claim {
	return claim{wire.Run{Node: envelope.From, Incarnation: envelope.FromIncarnation}, envelope.Standing, envelope.HeirOf, envelope.Disk}
}

func (n *Node) claim() claim {
	return claim{wire.Run{Node: n.config.ID, Incarnation: n.config.Incarnation}, n.hard.Standing, n.heirOf, n.config.Disk}
}

func (p *peer) claim() claim {
	return claim{wire.Run{Node: p.id, Incarnation: p.incarnation}, p.standing, p.heirOf, p.disk}
}

func (p *progress) claim() claim {
	return claim{wire.Run{Node: p.id, Incarnation: p.incarnation}, p.standing, p.heirOf, p.disk}
}

// isHeirIn reports whether a restarted run counts in the name of an earlier one.
func (c claim) isHeirIn(log *Log) bool {
	return c.standing == wire.Unproven && c.heirOf != 0 && log.runs.Has(c.Node, c.heirOf)
}

// standingIn is how far a run can be trusted by the holder of a log. One that has been replaced is no better than an empty disk.
func (c claim) standingIn(log *Log) wire.Standing {
	switch {
	case c.isOnOtherDiskIn(log):
		return wire.Lost
	case c.isHeirIn(log):
		return wire.Proven
	case c.standing == wire.Proven && !log.runs.Has(c.Node, c.Incarnation):
		return wire.Lost
	}
	return c.standing
}

// dropInheritedNames takes out of the log the old name of each heir that is now Proven. An image of its old mark is then worth nothing.
func (l *leader) dropInheritedNames() {
	isSpent := func(run wire.Run) bool {
		p := l.progressOf(run.Node)
		return p != nil && p.incarnation != run.Incarnation && p.standing == wire.Proven && p.incarnation == l.runs.named(p.id)
	}
	if slices.ContainsFunc(l.log.runs, isSpent) && l.storage.HasRoom(l.log.Last().End) {
		runs := slices.DeleteFunc(slices.Clone(l.log.runs), isSpent)
		l.Propose([]wire.Command{&runs}, 0)
	}
}
