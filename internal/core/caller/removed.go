package caller

import (
	"slices"

	"tideline/internal/core/wire"
)

// IsRemoved reports whether the client has heard of a replica's removal. Its key may be a thief's by now, so the driver gives it no login.
func (c *Caller) IsRemoved(cluster wire.ClusterID, node wire.NodeID) bool {
	return cluster == c.config.Cluster && slices.Contains(c.binding.removed, node)
}

// noteRemovals takes the word of a replica of this client's log. A relay's word could shut the client out of every replica.
func (b *binding) noteRemovals(p *peer) {
	if p.welcome == nil || p.view == nil || p.node.IsRelay() || b.founding == 0 || p.view.Founding != b.founding {
		return
	}
	// The list only grows at its end, so nobody can take a removal back.
	if told := p.welcome.Removed; len(told) > len(b.removed) && slices.Equal(told[:len(b.removed)], b.removed) {
		b.removed = slices.Clone(told)
	}
}
