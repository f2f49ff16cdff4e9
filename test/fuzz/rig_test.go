package fuzz

import (
	"encoding/binary"
	"iter"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// rig is a cluster of one replica, on a simulated disk, that leads.
type rig struct {
	t       *testing.T
	replica *replica.Replica
	devices store.Devices
	now     time.Duration
	inbox   []replica.Event

	ticketed map[replica.Connection]wire.Write // Each native client's latest write that needs a ticket.
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, devices: store.Devices{Disk: disk.New(1)}}
	config := replica.Config{Cluster: 7, Node: 1, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}
	config.Limits.SegmentBytes, config.Limits.FrameBytes, config.Limits.IndexFanout = 64<<10, 16<<10, 4
	err := replica.Found(r.devices.Disk, 7, 1, []wire.Member{{ID: 1, Addr: "a:1", Peer: "a:2", Kafka: "a:3"}})
	if err == nil {
		r.replica, err = replica.Open(config, r.devices.Disk, [2]uint64{1, 2})
	}
	if err != nil {
		t.Fatal(err)
	}
	for r.replica.Status().Standing != wire.Proven {
		r.round(func(replica.ToClient) {})
	}
	return r
}

func (r *rig) send(connection replica.Connection, messages ...wire.Message) {
	for _, message := range messages {
		if again := wire.CopyForTicket(message); again != nil && r.ticketed != nil {
			r.ticketed[connection] = again
		}
		r.inbox = append(r.inbox, replica.FromClient{Connection: connection, Message: message})
	}
}

func (r *rig) round(receive func(replica.ToClient)) {
	r.now += 20 * time.Millisecond
	now, events := replica.Now{Steady: r.now, Wall: r.now.Milliseconds()}, r.inbox
	r.inbox = nil
	for _, event := range events {
		r.replica.Step(now, event)
	}
	effects := r.replica.Flush(now)
	if effects.Halt != nil {
		r.t.Fatal("a client stopped the replica:", effects.Halt)
	}
	for _, job := range effects.Jobs {
		job.Run(r.devices)
		r.inbox = append(r.inbox, replica.JobDone{Job: job})
	}
	for _, reply := range effects.ToClients {
		receive(reply)
		if result, ok := reply.Message.(*wire.Result); ok && result.Code == wire.NeedsTicket && r.ticketed[reply.Connection] != nil {
			again := r.ticketed[reply.Connection]
			*wire.TicketOf(again) = *result.Ticket
			r.send(reply.Connection, again)
		}
	}
}

// roundsPerRequest is enough for a write to commit.
const roundsPerRequest = 5

// requestsIn splits an input at lengths of four bytes, which is how Kafka frames requests. Each includes its length.
func requestsIn(input []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for count := 0; len(input) > 4 && count < 32; count++ {
			end := 4 + min(int(binary.BigEndian.Uint16(input[2:])), len(input)-4)
			request := append(binary.BigEndian.AppendUint32(nil, uint32(end-4)), input[4:end]...)
			if input = input[end:]; !yield(request) {
				return
			}
		}
	}
}

// mend makes a batch's length and checksum right, so that the fuzzer gets past them.
func mend(batch []byte) {
	if len(batch) >= wire.BatchHeaderBytes {
		binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
		binary.BigEndian.PutUint32(batch[17:], wire.Checksum(batch[21:]))
	}
}

func someBatch() wire.Batch {
	return wire.NewBatch(wire.Record{Time: 5, Key: []byte("k"), Value: []byte("v")}, wire.Record{Time: 6})
}

// markedBatch is the first of producer 1.
func markedBatch() wire.Batch {
	batch := someBatch()
	batch.Mark(wire.Producer{ID: 1})
	return batch
}
