package main

import (
	"log"
	"time"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	metered "tideline/internal/server/traffic"
	"tideline/internal/sim/disk"
)

// What the rig holds before a case begins.
const (
	wideTopic    = "t" // It has widePartitions, and a few small entries in the first.
	packedTopic  = "z" // It has one small batch that expands a thousand times.
	crowdedGroup = "g" // It has an offset for each partition of wideTopic, and at the Kafka door many members.

	widePartitions = 256
)

// rig is a cluster of one replica on a simulated disk, in virtual time, with real sessions before it.
type rig struct {
	replica *replica.Replica
	devices store.Devices
	bell    queue.Bell // The inbox rings it.
	inbox   *session.Inbox
	hub     *session.Hub
	now     time.Duration
	done    []replica.Event

	latestFrame wire.LogID
}

func newRig() *rig {
	r := &rig{devices: store.Devices{Disk: disk.New(1)}, bell: queue.NewBell()}
	r.inbox = session.NewInbox(r.bell)
	limits := session.DefaultLimits()
	limits.UserUnsent, limits.AllUnsent = 1<<40, 1<<40 // Beyond these, real timers would decide what happens.
	r.hub = session.NewHub(limits, r.inbox)
	config := replica.Config{Cluster: 7, Node: 1, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}
	config.Limits.SegmentBytes = 1 << 20
	err := replica.Found(r.devices.Disk, 7, 1, []wire.Member{{ID: 1, Addr: "a:1", Peer: "a:2", Kafka: "a:3"}})
	if err == nil {
		r.replica, err = replica.Open(config, r.devices.Disk, [2]uint64{1, 2})
	}
	if err != nil {
		log.Fatal(err)
	}
	for r.replica.Status().Standing != wire.Proven {
		r.turn()
	}
	r.furnish()
	return r
}

func (r *rig) furnish() {
	saving := func(stream string, batch wire.Batch) wire.Message {
		return &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: stream, Batch: batch}}}}
	}
	offsets := &wire.GroupRequest{Term: r.replica.Status().Term, ChangeGroup: wire.ChangeGroup{Name: crowdedGroup}}
	for partition := range uint32(widePartitions) {
		offsets.CommittedOffsets = append(offsets.CommittedOffsets, wire.CommittedOffset{Topic: wideTopic, Partition: partition})
	}
	s := r.open()
	defer s.Close()
	create := wire.TopicRequest{Name: wideTopic, Partitions: widePartitions}
	s.Submit(&wire.Hello{Version: wire.ProtocolVersion}, new(create))
	r.settle(func() bool {
		replies, _ := s.Collect(nil)
		for _, reply := range replies {
			if result, ok := reply.(*wire.Result); ok {
				create.Ticket = *result.Ticket
			}
		}
		return len(replies) > 0
	})
	s.Submit(&create,
		saving(packedTopic, compress(wire.NewBatch(wire.Record{Value: make([]byte, 100_000)}), compression.Zstd)),
		saving(wideTopic, wire.NewBatch(make([]wire.Record, 4)...)), offsets)
	r.settle(func() bool {
		replies, _ := s.Collect(nil)
		for _, reply := range replies {
			if result, ok := reply.(*wire.Result); ok && result.Code != wire.OK {
				log.Fatalf("furnishing the replica: %+v", result)
			}
		}
		return len(replies) > 0
	})
}

func (r *rig) open() *session.Session { return r.hub.Open(security.Anyone, metered.Native, func() {}) }

// turn reports whether the replica did anything for a client.
func (r *rig) turn() (busy bool) {
	r.now += 5 * time.Millisecond
	now, events := replica.Now{Steady: r.now, Wall: r.now.Milliseconds()}, append(r.inbox.Take(nil), r.done...)
	r.done = nil
	for _, event := range events {
		r.replica.Step(now, event)
	}
	effects := r.replica.Flush(now)
	if r.latestFrame = effects.LatestFrame; effects.Halt != nil {
		log.Fatal("a client stopped the replica: ", effects.Halt)
	}
	for _, job := range effects.Jobs {
		job.Run(r.devices)
		r.done = append(r.done, replica.JobDone{Job: job})
	}
	r.hub.Deliver(effects.ToClients)
	return len(events) > 0 || len(effects.ToClients) > 0 || effects.WakeAt <= r.now
}

// settle takes turns with a door until neither has done anything for a few.
func (r *rig) settle(door func() (busy bool)) {
	const quietTurns = 4
	for quiet := 0; quiet < quietTurns; quiet++ {
		doorBusy := door()
		if r.turn() || doorBusy {
			quiet = 0
		}
	}
}
