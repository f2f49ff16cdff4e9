package raft

import "tideline/internal/core/wire"

// Storage is an ordered queue in front of a disk. Its methods return at once, and what they ask for becomes durable
// in the order it was asked.
type Storage interface {
	// SaveState replaces the hard state.
	SaveState(HardState)
	// Append adds a frame at the end of the log.
	Append(wire.Frame)
	// Truncate cuts the log back to a mark. Written and Durable fall to it at once.
	Truncate(wire.LogID)
	// Erase destroys the last frames of the log, which must then be truncated.
	Erase([]wire.Frame)
	// SaveProof replaces a relay's proof.
	SaveProof(wire.CommitProof)
	// SetAside copies frames to a file outside the log, and returns the file's name.
	SetAside([]wire.Frame) string

	// StateSaved reports whether the latest hard state is durable.
	StateSaved() bool
	// Written is how much of the log, as it now stands in memory, would outlast a power cut.
	Written() wire.Position
	// Durable is how much of that the disk could not lose without knowing.
	Durable() wire.Position
	// Skipped returns a new list of the parts of the log that snapshots have skipped, and that are not yet filled in.
	Skipped() []wire.Span
	// HasRoom reports whether a frame that starts here should be taken on now.
	HasRoom(wire.Position) bool
	// HasRoomFor also has the frame's file grown, if that must come first. HasRoom is false meanwhile.
	HasRoomFor(wire.Frame) bool
}

// HardState is what a replica must not forget, besides its log.
type HardState struct {
	Term     wire.Term
	Vote     wire.NodeID
	Standing wire.Standing
	// Reached is the term and the end of the log when the disk was last Proven. Peers' sightings are held against it.
	// It stands still while the disk is Unproven, so an old disk cannot outgrow the evidence against it.
	Reached wire.LogID
	// Held is where the log ended, on a disk that is Lost only because some of it was damaged. Such a disk has forgotten no
	// term and no vote, and can still tell whether another log has all that it acknowledged. Otherwise it is zero.
	Held wire.LogID
}

// Restarted is the state to begin a new run with, given where the recovered log ends.
func (h HardState) Restarted(last wire.LogID) HardState {
	if h.Standing == wire.Proven {
		h.Standing, h.Reached = wire.Unproven, wire.LogID{Term: h.Term, End: last.End}
	}
	h.Term = max(h.Term, last.Term)
	return h
}

// Fields lists the state's fields for a codec, but for Held, which the manifest has among its later fields.
func (h *HardState) Fields(c *wire.Codec) {
	wire.Uint(c, &h.Term)
	wire.Uint(c, &h.Vote)
	wire.Uint(c, &h.Standing)
	h.Reached.Fields(c)
}
