package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Loss is a part of the log of which no copy can be found.
type Loss struct{ span wire.Span }

// String gives each end as a segment and a byte in it.
func (l Loss) String() string { return fmt.Sprintf("the log from %v to %v", l.span.From, l.span.To) }

// Losses is what every member that answered has looked for in vain, or has dropped. One that did not answer may have a copy,
// and so may a removed replica whose disk is not yet disposable.
func (s Status) Losses() (losses []Loss) {
	everywhere, sought := wire.Spans{{To: math.MaxUint64}}, wire.Spans(nil)
	for _, node := range s.Nodes {
		if node.Status == nil || wire.NodeID(node.ID).IsRelay() {
			continue
		}
		lacks := wire.Spans{{To: wire.Segment(node.Status.FirstLocal).Start()}}
		for _, loss := range node.Status.Unfound {
			lacks = append(lacks, loss.span)
			// A replica that is cut off or behind may not know that the segment is archived, and has then not looked there.
			if segment := uint64(loss.span.From.Segment()); segment < node.Status.Archived || !s.mayBeArchived(segment) {
				sought = append(sought, loss.span)
			}
		}
		everywhere = everywhere.Shared(lacks)
	}
	for _, span := range s.Archive.damage {
		// A replica that keeps the segment pieces it together, and says what it cannot find. No part of a block is a loss.
		if span.To%wire.BlockBytes == 0 && !s.isKept(span.From.Segment()) {
			sought = append(sought, span)
		}
	}
	for _, span := range everywhere.Shared(sought) {
		if !slices.Contains(losses, Loss{span}) {
			losses = append(losses, Loss{span})
		}
	}
	return losses
}

// Holds reports whether the node is a relay that answered, and has any of the loss. Losses does not ask relays.
func (n Node) Holds(loss Loss) bool { return n.Status != nil && n.Status.held.HasAnyOf(loss.span) }

// UnaskedRelayHolds is Holds for the relays that were avoided, by what they have told the replicas. It errs towards true.
func (s Status) UnaskedRelayHolds(loss Loss) bool {
	ids, disks := s.unaskedRelays()
	return len(ids) > 0 && disks.Held.HasAnyOf(loss.span)
}

func (s Status) isKept(segment wire.Segment) bool {
	return slices.ContainsFunc(s.Nodes, func(node Node) bool {
		return node.Status != nil && !wire.NodeID(node.ID).IsRelay() && node.Status.FirstLocal <= uint64(segment)
	})
}

func (s Status) mayBeArchived(segment uint64) bool {
	return slices.ContainsFunc(s.Nodes, func(node Node) bool {
		isMember := node.Status != nil && !wire.NodeID(node.ID).IsRelay()
		return isMember && segment < max(node.Status.Archived, node.Status.FirstLocal)
	})
}

// GiveUp has the cluster stop waiting for a loss, so that it can rebuild and replace replicas and go on archiving. The entries
// there are gone for good, though they were acknowledged. Repeating the call does no harm.
func (c *Client) GiveUp(ctx context.Context, loss Loss) error {
	return c.do(ctx, &caller.Call{Request: &wire.GiveUpRequest{Span: loss.span}})
}
