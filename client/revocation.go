package client

import (
	"context"
	"time"

	"tideline/internal/core/wire"
)

// AwaitRevocation waits until every replica and relay has saved all removals so far, so that it turns those keys away even
// after a restart. If the context ends first, it lists the nodes that have not shown that. A gateway keeps nothing, and is not asked.
func (c *Client) AwaitRevocation(ctx context.Context) (unsure []int, err error) {
	if _, err := c.End(ctx); err != nil { // A new leader then knows of every commit.
		return nil, err
	}
	var removedBy wire.Position
	for {
		status, _ := c.Status(ctx)
		for _, node := range status.Nodes {
			if removedBy == 0 && node.Status != nil && node.Status.Leader == node.ID && status.Leader == node.ID {
				removedBy = node.Status.commit
			}
		}
		if removedBy != 0 && len(status.Nodes) > 0 && ctx.Err() == nil {
			unsure = nil
			for _, node := range status.Nodes {
				if !wire.NodeID(node.ID).IsGateway() && (node.Status == nil || node.Status.savedCommit < removedBy) {
					unsure = append(unsure, node.ID)
				}
			}
			if unsure == nil || c.avoidRelays && wire.NodeID(unsure[0]).IsRelay() {
				return unsure, nil
			}
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			if unsure == nil {
				return nil, &Error{Detail: "no leader answered", cause: ctx.Err()}
			}
			return unsure, nil
		}
	}
}
