package host

import (
	"context"
	"sync/atomic"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/net/stage"
)

// fewMessages can be delivered in less time than it takes to wake a goroutine.
const fewMessages = 16

// heldEntryBytes is how far the replica may run ahead of the courier. Until a session has its entries it cannot say
// that it is clogged, and the replica lends them far faster than a goroutine can be sure to wake.
const heldEntryBytes = 16 << 20

// messageBytes is what any message counts toward that. It keeps the courier within some 16,000 messages of the replica,
// or a flood of pings could queue a second's worth of pongs ahead of an append's result.
const messageBytes = 1 << 10

// courier takes the replica's messages to their sessions. With thousands of those, each is a few misses in the
// processor's cache, which would take a quarter of the replica's own thread.
type courier struct {
	hub     deliverer
	bell    queue.Bell
	waiting *queue.Queue[replica.ToClient]
	held    atomic.Int64 // Messages that are waiting or being delivered.
}

// deliverer is a session.Hub.
type deliverer interface{ Deliver([]replica.ToClient) }

func startCourier(ctx context.Context, hub deliverer) *courier {
	c := &courier{hub: hub, bell: queue.NewBell()}
	c.waiting = queue.New[replica.ToClient](heldEntryBytes, c.bell)
	go c.run(ctx)
	return c
}

// send keeps the messages in order behind those of earlier calls.
func (c *courier) send(messages []replica.ToClient) {
	if len(messages) <= fewMessages && c.held.Load() == 0 {
		c.hub.Deliver(messages)
		return
	}
	c.held.Add(int64(len(messages)))
	bytes := messageBytes * len(messages)
	for _, outgoing := range messages {
		if entries, ok := outgoing.Message.(*wire.Entries); ok {
			bytes += entries.Size()
		}
	}
	c.waiting.Put(bytes, messages...)
}

func (c *courier) run(ctx context.Context) {
	defer c.waiting.Shut()
	for messages := []replica.ToClient(nil); ; {
		if messages = c.waiting.Take(messages); len(messages) > 0 {
			began := stage.Now()
			c.hub.Deliver(messages)
			courierStage.Since(began)
			c.held.Add(-int64(len(messages)))
			continue
		}
		select {
		case <-c.bell:
		case <-ctx.Done():
			return
		}
	}
}
