package client

import (
	"context"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Formats gives the cluster's format, and the newest that any node which answered knows. While those differ an upgrade is under way:
// nodes of the two releases work together, and any can go back.
func (s Status) Formats() (present, newest int) {
	for _, node := range s.Nodes {
		if node.Status != nil {
			present, newest = max(present, node.Status.Format), max(newest, node.Status.NewestFormat)
		}
	}
	return present, max(present, newest)
}

// Finalize ends an upgrade, by raising the cluster's format. From then on no node can run a release that lacks it. It is refused
// while a member, relay or gateway runs such a release, or a member or relay is silent. Asking for what is already so succeeds.
func (c *Client) Finalize(ctx context.Context, format int) error {
	return c.do(ctx, &caller.Call{Request: &wire.FinalizeRequest{Format: wire.Format(min(max(format, 0), 1<<30))}})
}
