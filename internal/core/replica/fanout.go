package replica

import (
	"time"

	"tideline/internal/core/feed"
	"tideline/internal/core/feed/fanout"
)

func openFeed(r *Replica) {
	limits, timing := r.config.Limits, r.config.Timing
	r.feed = feed.New(feed.Config{
		SegmentBytes: limits.SegmentBytes, ChunkBytes: limits.ChunkBytes, ConvoyReads: limits.ConvoyReads,
		Pause: timing.DeliveryPause / 2, Patience: 3 * timing.ElectionTimeout,
	}, r.node, r.state, r.upkeep, r.gauge, &r.jobs, &r.board)
	r.feed.Rows = r.rows.Finder
	openEdges(r)
	if r.ownFanout.wakeAt = never; !r.config.DrivesFanout {
		r.ownFanout.Stage = NewFanout(r.config)
	}
}

// NewFanout makes the stage that a driver with Config.DrivesFanout runs beside the replica. The driver gives it each
// Effects.ToFanout, in order, and not before the ToClients of that Flush are on their way. Its reports come back as FromFanout.
func NewFanout(config Config) *fanout.Stage {
	return fanout.New(fanout.Config{ChunkBytes: config.Limits.ChunkBytes, Pause: config.Timing.DeliveryPause, Turns: config.Limits.DeliveryTurns})
}

// AppendFanned adds the stage's messages to a list.
func AppendFanned(replies []ToClient, messages []fanout.Message) []ToClient {
	for _, sent := range messages {
		replies = append(replies, ToClient{Connection: Connection(sent.Connection), Message: sent.Message})
	}
	return replies
}

// recallBefore takes back a connection's reads when one of its events must wait, since that may be the end of them.
func recallBefore(r *Replica, event Event) {
	for connection := range connectionsOf(event) {
		if s := r.sessions[connection]; s != nil && !r.applying.deferred.connections[connection] {
			r.feed.Recall(s.reader)
		}
	}
}

// ownFanout is the stage of a replica whose driver runs none.
type ownFanout struct {
	*fanout.Stage
	wakeAt time.Duration
}

// advanceFanout returns the orders for the driver's stage, or else carries them out.
func advanceFanout(r *Replica) *fanout.Orders {
	orders := r.lender.TakeOrders()
	if orders != nil {
		orders.Stamp.Proof = r.node.Proofs.Latest()
		orders.Stamp.ProofSpacing = time.Duration(max(len(r.sessions), r.lender.Lent())) * proofSpacing
	}
	own := &r.ownFanout
	if own.Stage == nil {
		return orders
	}
	if orders != nil {
		own.Step(r.now, orders)
	}
	for {
		effects := own.Flush(r.now)
		r.replies = AppendFanned(r.replies, effects.Messages)
		if own.wakeAt = effects.WakeAt; effects.Report != nil {
			r.lender.Reported(effects.Report)
			own.wakeAt = r.now
		}
		if effects.WakeAt > r.now {
			return nil
		}
	}
}
