// Package kafka is the door for unchanged Kafka clients. docs/kafka.md says what they get.
//
//	socket ── connection ── broker.Conn ── session ──┐
//	              │                                          ├── replica
//	              └──────── group.Coordinator ──── session ──┘
//
// This package only moves bytes and keeps time. All that is decided is decided by the pure packages beneath it, which
// the simulator drives too: protocol, broker and group, and in the core, state.
//
// With security, a connection gets its session only after a login, by SASL or by its certificate. The session then enforces the user's rights,
// as it does for every door, and a Conn only puts its refusals into Kafka's words.
package kafka

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/net/gate"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

// A door with more connections than crowd cannot afford to serve a herd of consumers before it sends them elsewhere.
const crowd = 256

// door is what all connections share.
type door struct {
	config      broker.Config
	keyring     *security.Keyring
	hub         *session.Hub
	log         *slog.Logger
	began       time.Time
	groups      *groups
	spareIDs    *spareIDs
	contests    sync.Map     // Of *contests, by user's name, so that no user can crowd out another's.
	connections atomic.Int64 // How many there have been.
	open        atomic.Int64
	turns       atomic.Int64 // How many clients have been referred to a node.
}

// Config is what is decided about the door.
type Config struct {
	Broker broker.Config
	// GroupBytes bounds what one user's consumer groups hold in the coordinator. Zero is the default.
	GroupBytes int
}

// Serve serves the clients of a gate until the context ends. Without security the keyring is nil.
func Serve(
	ctx context.Context, listener net.Listener, keyring *security.Keyring, hub *session.Hub, config Config, log *slog.Logger,
) {
	d := &door{config: config.Broker, keyring: keyring, hub: hub, log: log, began: time.Now()}
	d.config.NextTurn = func() int { return int(d.turns.Add(1) - 1) }
	d.spareIDs = newSpareIDs(ctx, hub)
	d.config.SpareID = d.spareIDs.take
	d.config.Progress = new(searchProgress)
	d.config.Labelled = new(labelled)
	d.config.TopicNames = new(topicNames)
	d.groups = newGroups(hub, config.Broker.Node, config.GroupBytes, d.now)
	go socket.AcceptLasting(ctx, listener, log, d.admit)
	d.groups.run(ctx)
}

func listenerOf(client net.Conn) *config.Listener { return gate.LabelOf[*config.Listener](client) }

func (d *door) now() time.Duration { return time.Since(d.began) }
