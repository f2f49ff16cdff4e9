// Package kafka is the door for unchanged Kafka clients. docs/kafka.md says what they get.
//
//	socket ── connection ── broker.Conversation ── session ──┐
//	              │                                          ├── replica
//	              └──────── group.Coordinator ──── session ──┘
//
// This package only moves bytes and keeps time. All that is decided is decided by the pure packages beneath it, which
// the simulator drives too: protocol, broker and group, and in the core, state.
//
// With security, a connection gets its session only after a SASL login. The session then enforces the user's rights,
// as it does for every door, and a Conversation only puts its refusals into Kafka's words.
package kafka

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/kafka/broker"
	"tideline/internal/kafka/group"
	"tideline/internal/security"
	"tideline/internal/transport/session"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

// arrivingBytes bounds the large requests that have only partly arrived, on all connections together.
const arrivingBytes = 128 << 20

// A door with more connections than crowd cannot afford to serve a herd of consumers before it sends them elsewhere.
const crowd = 256

// door is what all connections share.
type door struct {
	config      broker.Config
	keyring     *security.Keyring
	hub         *session.Hub
	log         *slog.Logger
	began       time.Time
	allowance   *socket.Allowance
	connections atomic.Int64 // How many there have been.
	open        atomic.Int64
	standIns    [1 << 14]atomic.Int64

	mutex        sync.Mutex // Guards the next two.
	coordinator  *group.Coordinator
	coordinating *session.Session // Nil once the door has closed.
}

// Serve serves the clients of a gate until the context ends. Without security the keyring is nil.
func Serve(
	ctx context.Context, listener net.Listener, keyring *security.Keyring, hub *session.Hub, config broker.Config,
	log *slog.Logger,
) {
	groups := hub.Open(security.Anyone, func() {})
	d := &door{
		config: config, hub: hub, log: log, began: time.Now(), allowance: socket.NewAllowance(arrivingBytes),
		coordinator: group.NewCoordinator(config.Node), coordinating: groups, keyring: keyring,
	}
	go func() {
		for replies := groups.Receive(nil); len(replies) > 0; replies = groups.Receive(replies) {
			d.coordinate(func(now time.Duration) {
				for _, reply := range replies {
					d.coordinator.FromReplica(now, reply)
				}
			})
		}
	}()
	go socket.Accept(ctx, listener, log, d.admit)

	ticker := time.NewTicker(group.TickEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		d.coordinate(d.coordinator.Tick)
		<-ticker.C
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.coordinating = nil
	groups.Close()
}

func (d *door) now() time.Duration { return time.Since(d.began) }

func (d *door) standIn(client string) broker.Cell {
	return &d.standIns[int(wire.Checksum([]byte(client))>>1)%len(d.standIns)]
}

// coordinate gives the coordinator an event, and the replica what comes of it.
func (d *door) coordinate(event func(now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.coordinating == nil {
		return
	}
	event(d.now())
	if messages := d.coordinator.Flush(); len(messages) > 0 {
		d.coordinating.Submit(messages...)
	}
}
