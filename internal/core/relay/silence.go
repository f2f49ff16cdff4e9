package relay

import "tideline/internal/core/wire"

// HasFallenSilent reports whether a relay that visited this node has missed two of its tours. It stays among the Neighbours for
// some seconds more, but no client should be sent there.
func (t *Tree) HasFallenSilent(id wire.NodeID) bool {
	v := t.visitor(id)
	return v != nil && t.now-v.heardAt >= 5*t.tourPause()/2
}
