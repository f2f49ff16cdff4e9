package replica

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// releaseChores has the log record the members' releases when they change. The state must be at hand.
func releaseChores(p *parts) []wire.Command {
	var heard wire.Releases
	for _, member := range p.state.Membership.Members {
		// The log may know better than this leader of one that is silent. But one may have stopped before the log could record any.
		release := cmp.Or(p.node.Roster.ReleaseOf(member.ID), p.state.Releases.Of(member.ID), p.node.Roster.LastReleaseOf(member.ID))
		if release.Name != "" {
			heard = append(heard, wire.MemberRelease{Node: member.ID, Release: release})
		}
	}
	if slices.Equal(heard, p.state.Releases) || p.state.LogID.Term != p.node.Term() || p.now < p.formats.releasesAt {
		return nil
	}
	p.formats.releasesAt = p.now + p.config.Timing.Grace // The last list may still be on its way.
	return []wire.Command{&heard}
}
