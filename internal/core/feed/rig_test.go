package feed_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// rig is a lone replica on a simulated disk. A test moves it on a turn at a time, and counts turns in place of time.
type rig struct {
	*testing.T
	replica *replica.Replica
	devices store.Devices
	device  *device // If it is set, the feed's jobs take time.
	now     time.Duration
	step    time.Duration // Between turns.
	inbox   []replica.Event
	clients []*client
	orders  []*fanout.Orders // For a fan-out stage that the test runs.
	// While holdsReads is set, the feed's jobs are put in heldReads, for the test to run.
	holdsReads bool
	heldReads  []*store.Job
	// flushTime is how much longer than a turn the log's writes take.
	flushTime time.Duration
	flushes   []timedJob
}

// client is one connection to the rig.
type client struct {
	rig        *rig
	connection replica.Connection
	replies    []wire.Message
}

func newRig(t *testing.T, limits replica.Limits) *rig {
	return newRigWith(t, replica.Config{Limits: limits})
}

func newRigWith(t *testing.T, config replica.Config) *rig {
	r := &rig{T: t, devices: store.Devices{Disk: disk.New(1)}, step: time.Millisecond}
	if config.HasArchive {
		r.devices.Archive = disk.NewArchive(1)
	}
	if err := replica.Found(r.devices.Disk, 1, 1, []wire.Member{{ID: 1}}); err != nil {
		t.Fatal(err)
	}
	config.Cluster = 1
	config.Node = 1
	config.Timing = replica.DefaultTiming()
	var err error
	if r.replica, err = replica.Open(config, r.devices.Disk, [2]uint64{1, 1}); err != nil {
		t.Fatal(err)
	}
	r.until("it leads", func() bool {
		status := r.replica.Status()
		return status.Role == wire.Leader && status.Standing == wire.Proven
	})
	return r
}

func (r *rig) turn() {
	r.now += r.step
	now := replica.Now{Steady: r.now, Wall: r.now.Milliseconds()}
	if r.device != nil {
		r.inbox = append(r.inbox, r.device.finished(r.now)...)
	}
	for ; len(r.flushes) > 0 && r.flushes[0].readyAt < r.now; r.flushes = r.flushes[1:] {
		r.inbox = append(r.inbox, replica.JobDone{Job: r.flushes[0].job})
	}
	for _, event := range r.inbox {
		r.replica.Step(now, event)
	}
	r.inbox = nil
	effects := r.replica.Flush(now)
	if effects.Halt != nil {
		r.Fatal(effects.Halt)
	}
	if effects.ToFanout != nil {
		r.orders = append(r.orders, effects.ToFanout)
	}
	for _, job := range effects.Jobs {
		if r.holdsReads && job.Kind == store.JobRead {
			r.heldReads = append(r.heldReads, job)
			continue
		}
		if r.device != nil && job.Kind == store.JobRead {
			r.device.start(r.now, job)
			continue
		}
		job.Run(r.devices)
		if job.Kind == store.JobFlush && r.flushTime > 0 {
			r.flushes = append(r.flushes, timedJob{job: job, readyAt: r.now + r.flushTime})
			continue
		}
		r.inbox = append(r.inbox, replica.JobDone{Job: job})
	}
	for _, reply := range effects.ToClients {
		if _, isWelcome := reply.Message.(*wire.Welcome); !isWelcome {
			c := r.clients[reply.Connection-1]
			c.replies = append(c.replies, reply.Message)
		}
	}
}

// until returns how many turns it took.
func (r *rig) until(what string, met func() bool) (turns int) {
	r.Helper()
	for ; !met(); turns++ {
		if turns == 100_000 {
			r.Fatalf("gave up waiting until %s", what)
		}
		r.turn()
	}
	return turns
}

func (r *rig) connect() *client { return r.connectAs("") }

func (r *rig) connectAs(user string) *client {
	c := &client{rig: r, connection: replica.Connection(len(r.clients) + 1)}
	r.clients = append(r.clients, c)
	hello := &wire.Hello{Version: wire.ProtocolVersion}
	hello.SetUser(user)
	c.send(hello)
	return c
}

func (c *client) send(message wire.Message) {
	c.rig.inbox = append(c.rig.inbox, replica.FromClient{Connection: c.connection, Message: message})
}

func (c *client) hangUp() {
	c.rig.inbox = append(c.rig.inbox, replica.ClientGone{Connection: c.connection})
}

// take waits for some replies, and returns all that have come.
func (c *client) take(count int) []wire.Message {
	c.rig.Helper()
	c.rig.until(fmt.Sprint(count, " replies had come"), func() bool { return len(c.replies) >= count })
	replies := c.replies
	c.replies = nil
	return replies
}

func (c *client) ask(request wire.Message) wire.Message {
	c.rig.Helper()
	c.send(request)
	return c.take(1)[0]
}

func (r *rig) write(requests ...wire.Write) {
	r.Helper()
	c := r.connect()
	for _, request := range requests {
		if first := wire.CopyForTicket(request); first != nil {
			*wire.TicketOf(request) = *c.ask(first).(*wire.Result).Ticket
		}
	}
	for i, request := range requests {
		request.Routing().ID = wire.RequestID(i + 1)
		c.send(request)
	}
	for _, reply := range c.take(len(requests)) {
		if result := reply.(*wire.Result); result.Code != wire.OK {
			r.Fatalf("a write got %+v", result)
		}
	}
	c.hangUp()
}

// appendTo saves one entry in each stream.
func (r *rig) appendTo(streams ...string) {
	r.Helper()
	var requests []wire.Write
	for _, stream := range streams {
		requests = append(requests, lockstep.Append("", 0, stream, nil))
	}
	r.write(requests...)
}

func names(count int) (streams []string) {
	for i := range count {
		streams = append(streams, fmt.Sprintf("stream-%05d", i))
	}
	return streams
}

// code is OK for any reply that is not a refusal.
func code(reply wire.Message) wire.Code {
	if result, ok := reply.(*wire.Result); ok {
		return result.Code
	}
	return wire.OK
}
