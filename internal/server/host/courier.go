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
	hub       deliverer
	bell      queue.Bell
	waiting   *queue.Queue[replica.ToClient]
	queued    int64        // How many messages have ever been put in waiting. Only a turn uses it.
	delivered atomic.Int64 // How many of those have reached the hub.
	progress  queue.Bell   // Rings when that has risen.
}

// deliverer is a session.Hub.
type deliverer interface{ Deliver([]replica.ToClient) }

func startCourier(ctx context.Context, hub deliverer) *courier {
	c := &courier{hub: hub, bell: queue.NewBell(), progress: queue.NewBell()}
	c.waiting = queue.New[replica.ToClient](heldEntryBytes, c.bell)
	go c.run(ctx)
	return c
}

// send keeps the messages in order behind those of earlier calls.
func (c *courier) send(messages []replica.ToClient) {
	if len(messages) <= fewMessages && c.delivered.Load() == c.queued {
		c.hub.Deliver(messages)
		return
	}
	c.queued += int64(len(messages))
	bytes := messageBytes * len(messages)
	for _, outgoing := range messages {
		if entries, ok := outgoing.Message.(*wire.Entries); ok {
			bytes += entries.Size()
		}
	}
	c.waiting.Put(bytes, messages...)
}

// fence marks all the messages that have been sent so far.
func (c *courier) fence() int64 { return c.queued }

// await waits until the messages before a fence have reached the hub. Only one goroutine may call it.
func (c *courier) await(ctx context.Context, fence int64) {
	for c.delivered.Load() < fence {
		select {
		case <-c.progress:
		case <-ctx.Done():
			return
		}
	}
}

func (c *courier) run(ctx context.Context) {
	defer c.waiting.Shut()
	for messages := []replica.ToClient(nil); ; {
		if messages = c.waiting.Take(messages); len(messages) > 0 {
			began := stage.Now()
			c.hub.Deliver(messages)
			courierStage.Since(began)
			c.delivered.Add(int64(len(messages)))
			c.progress.Ring()
			continue
		}
		select {
		case <-c.bell:
		case <-ctx.Done():
			return
		}
	}
}
