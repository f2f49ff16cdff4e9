package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// RetireRelay tells the cluster that a relay is stopped for good, so that erasures no longer wait for it. Its disk is yours to destroy.
// The call first waits until no node hears from that relay. One that is started again counts again.
func (c *Client) RetireRelay(ctx context.Context, id int) error {
	const pause = 250 * time.Millisecond
	if err := checkNodeIDs(id); err != nil {
		return err
	} else if relay := wire.NodeID(id); !relay.IsRelay() || relay.IsGateway() {
		return &Error{reason: ErrInvalid, Detail: fmt.Sprintf("node %d is no relay that keeps a log", id)}
	}
	for {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if _, heard := status.unaskedRelays(); !slices.Contains(heard.Relays.IDs(), wire.NodeID(id)) {
			return c.changeMembers(ctx, &wire.MemberRequest{Remove: wire.NodeID(id)}, nil)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return &Error{cause: ctx.Err(), Detail: fmt.Sprintf("relay %d is still running: stop it first", id)}
		}
	}
}

// relayRoll goes by the node that has the most of the log.
func (s *Status) relayRoll() (roll wire.RelaySet) {
	var commit wire.Position
	for _, node := range s.Nodes {
		if node.Status != nil && !wire.NodeID(node.ID).IsGateway() && node.Status.commit >= commit {
			commit, roll = node.Status.commit, node.Status.relayRoll
		}
	}
	return roll
}

// relaysThatHaveWiped is those of which some node says that they have wiped so many erasures.
func (s *Status) relaysThatHaveWiped(count uint64) (wiped wire.RelaySet) {
	for _, node := range s.Nodes {
		if node.Status != nil && node.Status.relayDisks.Wiped >= count {
			wiped = wiped.With(node.Status.relayDisks.Relays)
		}
	}
	return wiped
}

func awaitedRelays(silent wire.RelaySet) string {
	if silent == "" {
		return ""
	}
	return fmt.Sprint("the silent relays ", silent.IDs(), " to return, or to be retired with `tideline member remove`")
}
