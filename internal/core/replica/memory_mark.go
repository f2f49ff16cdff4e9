package replica

import (
	"errors"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// MemoryMark is what a driver keeps where it outlives the process and dies with the kernel. No backup or image of a disk holds
// it, so a disk that has all that it records is current, and was not restored. The zero one is missing. See raft/recovery_heir.go.
type MemoryMark struct {
	Legacy raft.Legacy
	// These four are the anchor's, as of this round. The anchor's own file may be rolled back together with the disk.
	AnchorID      uint64
	Reached, Held wire.LogID
	Removed       bool

	Term         wire.Term // The latest that is on disk.
	VMGeneration VMGeneration
}

// Fields lists the mark's fields for a codec.
func (m *MemoryMark) Fields(c *wire.Codec) {
	m.Legacy.Fields(c)
	wire.Uint(c, &m.AnchorID)
	m.Reached.Fields(c)
	m.Held.Fields(c)
	c.Bool(&m.Removed)
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.VMGeneration)
}

// memoryMarkOf follows advanceAnchor. A run that halts for a fault leaves no heir, since its disk or its log is in doubt.
func memoryMarkOf(r *Replica) MemoryMark {
	mark := MemoryMark{
		AnchorID: r.anchor.ID, Reached: r.anchor.Reached, Held: r.anchor.Held, Removed: r.anchor.Removed,
		Term: r.store.Saved().Hard.Term, VMGeneration: r.config.VMGeneration,
	}
	if found := r.config.MemoryMark; found.isFromSnapshot(mark.VMGeneration) && r.node.Standing() == wire.Lost {
		mark.VMGeneration = found.VMGeneration // The verdict may not be on disk yet, so the next run must reach it too.
	}
	if !r.isReverted && (r.halt == nil || errors.Is(r.halt, ErrShutDown)) {
		mark.Legacy = r.node.Legacy()
	}
	return mark
}

// raise brings an anchor up to the mark, so that a disk is Lost if both were rolled back under a running kernel.
func (m *MemoryMark) raise(anchor store.Anchor) store.Anchor {
	if m == nil || m.AnchorID != anchor.ID {
		return anchor
	}
	anchor.Voted = max(anchor.Voted, m.Term)
	return anchor.Recalling(store.Anchor{Reached: m.Reached, Removed: m.Removed}).Holding(m.Held).Holding(m.Legacy.Acknowledged)
}

// accuseIfAhead makes a disk Lost if it lacks a frame that the mark records. A power cut takes the mark, so that verdict goes in the
// run's first manifest.
func (m *MemoryMark) accuseIfAhead(manifest *store.Manifest, board *notice.Board) {
	if known := m.raise(store.Anchor{ID: manifest.AnchorID}); known.Accuses(manifest) {
		manifest.FallBehind("memory mark", known.Furthest(), board)
	}
}

// legacyFor is zero unless the directory is the mark's own and has reached its term. The directory must have been checked
// against the raised anchor: it is then Lost if it lacks a frame, and a Lost run inherits nothing.
func (m *MemoryMark) legacyFor(manifest *store.Manifest) raft.Legacy {
	if manifest.WasLoaded {
		return raft.Legacy{} // The mark was in the snapshot too.
	}
	if m == nil || m.AnchorID != manifest.AnchorID || m.Term > manifest.Hard.Term {
		return raft.Legacy{}
	}
	return m.Legacy
}
