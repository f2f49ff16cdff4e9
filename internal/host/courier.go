package host

import (
	"context"
	"sync/atomic"

	"tideline/internal/replica"
	"tideline/internal/transport/queue"
	"tideline/internal/transport/session"
)

// fewMessages can be delivered in less time than it takes to wake a goroutine.
const fewMessages = 16

// courier takes the replica's messages to their sessions. With thousands of those, each is a few misses in the
// processor's cache, which would take a quarter of the replica's own thread.
type courier struct {
	hub     *session.Hub
	bell    queue.Bell
	waiting *queue.Queue[replica.ToClient]
	held    atomic.Int64 // Messages that are waiting or being delivered.
}

func startCourier(ctx context.Context, hub *session.Hub) *courier {
	const neverFull = 1 // Messages are put with no size, since clients' writes and credit already bound them.
	c := &courier{hub: hub, bell: queue.NewBell()}
	c.waiting = queue.New[replica.ToClient](neverFull, c.bell)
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
	c.waiting.Put(0, messages...)
}

func (c *courier) run(ctx context.Context) {
	for messages := []replica.ToClient(nil); ; {
		if messages = c.waiting.Take(messages); len(messages) > 0 {
			c.hub.Deliver(messages)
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
