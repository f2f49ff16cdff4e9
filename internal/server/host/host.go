// Package host runs a replica on a real machine. It decides nothing about the log: it turns what sockets, disks and
// clocks do into events, and carries out the replica's effects. It stays thin because the simulator cannot see it.
//
//	client ─── door ─── session ──┐               ┌── jobs ── disk, archive
//	                              ├─ inbox ─ loop ┤
//	replica ─────────── peer ─────┘               └── peer; courier ── session
//
// The loop runs the replica in turns, which never block. One goroutine at a time takes a turn: usually the one that brought
// an event (turns.go). Decoding, verifying and encoding are done by each connection's goroutines, or for a quiet client by a
// poller. Each job has a goroutine too, as have the fan-out stage and the courier, which carries crowds of replies.
// Between them are queues bounded in bytes.
package host

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/server/api/kafka"
	"tideline/internal/server/api/native"
	"tideline/internal/server/api/web"
	"tideline/internal/server/config"
	"tideline/internal/server/peer"
	"tideline/internal/server/session"
)

const (
	// shutdownLimit is how long the replica has to hand over and finish its writes. To stop sooner is only a crash.
	shutdownLimit = 5 * time.Second
	// lingerLimit ends the waits that a stop can do without, for the archive and the watchdog, in time to exit within shutdownLimit.
	lingerLimit = shutdownLimit - 4*partingTime
	// partingTime lets the messages of a replica that has halted leave before their connections close.
	partingTime = 50 * time.Millisecond
)

func reserveCheckpoint(founded store.Disk, settings config.Config) error {
	if err := store.ReserveCheckpoint(founded); err != nil {
		return fmt.Errorf("%s is founded, but has no room reserved for its next checkpoint: %w", settings.DataDir, err)
	}
	return nil
}

// Serve runs a replica until it halts. When the context ends it asks the replica to shut down. It returns nil if the
// replica shut down or was removed from the cluster.
func Serve(ctx context.Context, settings config.Config, log *slog.Logger) error {
	if err := awaitConversion(ctx, settings, log); err != nil || ctx.Err() != nil {
		return err
	}
	var halt error
	defer func() { // Once the directory is closed.
		if errors.Is(halt, replica.ErrRemoved) {
			mendBeforeLeaving(ctx, settings, log)
		}
	}()
	machine, err := openMachine(settings, log)
	if err != nil {
		return err
	}
	defer machine.hurryAfter(ctx)()
	defer machine.close()
	checkNotSuperseded := askForSuccessor(machine.devices.prompt.Archive, settings)
	replicaConfig := settings.Replica()
	replicaConfig.Secret, replicaConfig.Release.Name = rand.Text(), settings.Release
	replicaConfig.FirstUsers, replicaConfig.UsersGeneration = machine.keyring.FirstUsers()
	replicaConfig.Relays = machine.relays.read(log)
	core, err := machine.openReplica(settings, replicaConfig, log)
	if errors.Is(err, replica.ErrRemoved) {
		log.Info("stopped", "reason", replica.ErrRemoved, "recorded_in", machine.anchor.Name())
		return nil
	} else if err != nil {
		return err
	}
	if err := checkNotSuperseded(core); err != nil {
		return err
	}
	log.Info("serving", "cluster", settings.Cluster, "node", settings.ID, "addr", settings.Addr, "peer", settings.Peer,
		"secure", machine.keyring != nil, "forebears", core.Forebears(), "release", settings.Release)

	if settings.Insecure {
		log.Warn("insecure = true: anyone who can reach this replica can read, write and ruin the log")
	}

	// Connections outlive ctx, because a replica needs them to shut down well.
	serving, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	owner, err := newLoop(core, machine)
	if err != nil {
		return err
	}
	connect(serving, owner, machine, settings, log)
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(shutdownLimit, func() { stop(fmt.Errorf("gave up shutting down after %v", shutdownLimit)) })
		owner.inbox.urgent.Put(0, replica.Shutdown{})
	})()

	go machine.relays.keep(serving, log)
	finishAnchor := machine.keepAnchor(serving, stop, log)
	finishPulse := owner.keepPulse(serving, settings, log)
	halt = owner.run(serving)
	if err := finishAnchor(); err != nil {
		log.Warn("the last anchor could not be saved", "error", err)
	}
	machine.linger(finishPulse)
	owner.notices.close()
	time.Sleep(partingTime)
	if errors.Is(halt, replica.ErrShutDown) || errors.Is(halt, replica.ErrRemoved) {
		log.Info("stopped", "reason", halt)
		return nil
	}
	return halt
}

// connect puts the replica's doors and peers around it.
func connect(ctx context.Context, owner *loop, machine *machine, settings config.Config, log *slog.Logger) {
	inbox := owner.inbox
	hub := session.NewHub(sessionLimits(settings.Quotas), inbox.clients)
	hub.Urgent = inbox.urgent
	hub.Keyring = machine.keyring
	hub.OnRelay = settings.ID.IsRelay()
	hub.Lookups.Search, owner.lookups = machine.devices.searchRows, &hub.Lookups
	mesh := peer.NewMesh(ctx, peer.Options{
		Cluster:     settings.Cluster,
		Node:        settings.ID,
		Address:     settings.Peer,
		Configured:  settings.WireMembers(),
		WindowBytes: settings.Replica().Limits.WindowBytes, SlowDiskBytes: settings.Replica().Limits.SlowDiskBytes(),
		Network: machine.network,
		Keyring: machine.keyring,
		Urgent:  inbox.urgent,
		Data:    inbox.data,
		Arrived: owner.turns.attend,
		Log:     log,
	})
	mesh.Learn(settings.WireMembers())
	mesh.Follow(0, owner.replica.Removed())
	owner.mesh = mesh
	owner.publishIdentity()
	owner.courier = startCourier(ctx, hub)
	owner.fanout = startFanout(ctx, replica.NewFanout(settings.Replica()), owner.courier, inbox.urgent)
	owner.replica.UseHelper(startHelper(ctx, "apply", inbox.bell))
	owner.replica.UseDrafter(startHelper(ctx, "draft", inbox.bell))
	owner.notices = startNoticeLog(log, owner.monitor)

	if machine.keyring != nil {
		go machine.keyring.Watch(ctx, log)
		go hub.ReportRejections(ctx, settings.ID, log)
	}
	go mesh.Serve(machine.peers)
	go native.Serve(ctx, machine.clients, machine.keyring, hub, log)
	if machine.kafka != nil {
		brokers := broker.Config{Node: settings.ID, CreateTopics: settings.CreateTopics, TopicPartitions: settings.TopicPartitions}
		brokers.Cluster = settings.Cluster
		brokers.MayBeProxied = settings.Bind != "" && machine.keyring == nil // A login is a first answer already.
		brokers.Expires = settings.DeleteOld || settings.ArchiveRetainMB > 0 || settings.ArchiveRetainHours > 0
		brokers.Removals, brokers.LatestFrame = owner.removals.stamp, owner.latestFrame.get
		go kafka.Serve(ctx, machine.kafka, machine.keyring, hub, kafka.Config{Broker: brokers, GroupBytes: settings.Quotas.GroupMemoryMB << 20}, log)
	}
	if machine.web != nil {
		go web.Serve(ctx, machine.web, web.Options{
			Cluster: settings.Cluster, Node: settings.ID, Keyring: machine.keyring, Hub: hub, Monitor: owner.monitor, Log: log,
			Idle: settings.Limits.Idle(), Hosts: slices.Concat(settings.Hosts(), settings.AdvertisedHosts(), settings.HTTPHosts), IsRemoved: mesh.IsRemoved,
			Founding: &owner.founding, LatestFrame: owner.latestFrame.get,
		})
	}
}

func freshSeed() [2]uint64 {
	var random [16]byte
	rand.Read(random[:])
	return [2]uint64{binary.LittleEndian.Uint64(random[:]), binary.LittleEndian.Uint64(random[8:])}
}
