// Package lockstep drives replicas in the plainest way there is: one thread, no faults, and every message and job done
// by the next round. It is for tests and benchmarks that need real logs on devices of their own choosing.
package lockstep

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	roundTime = time.Millisecond
	// patience is virtual, and only ends a wait that would never end.
	patience = 10 * time.Minute

	operator replica.Connection = 1 << 30
)

// Cluster is some running replicas. Its zero value has none.
type Cluster struct {
	Members []*Member
	// Transit is added to the time that a message takes between replicas.
	Transit time.Duration
	// Attended gives every replica strict recovery, and an operator who resumes as soon as they wait for one.
	Attended bool
	// Alter, if it is set, sees each envelope as it is sent.
	Alter     func(*wire.Envelope)
	inTransit []parcel
	reverts   replica.VMGeneration // How many the hypervisor has signalled.
	now       time.Duration
}

type parcel struct {
	envelope *wire.Envelope
	dueAt    time.Duration
}

// Member is a replica with one client.
type Member struct {
	*replica.Replica
	IsHung        bool          // No job that it starts ever ends.
	Skew          time.Duration // How far its date is ahead.
	Posted        map[notice.Name]bool
	Incarnation   wire.Incarnation   // As its envelopes give it.
	Users         replica.KnownUsers // As its doors were last told.
	ArchiveIsLate bool               // As its last effects had it.
	LatestFrame   wire.LogID         // Likewise.
	// JobTime is how long the job that is being run takes. A device's hook may add to it.
	JobTime time.Duration
	Delay   func(store.JobKind) time.Duration // If set, it adds to that.
	running []runningJob

	id      wire.NodeID
	devices store.Devices
	inbox   []replica.Event
	replies []wire.Message
	// A host can send only to the relays whose addresses the replica has given it, and to those that have called.
	listed  []wire.Member
	callers map[wire.NodeID]bool

	connection replica.Connection

	// HoldsTickets leaves it to the test to send a write again with its ticket.
	HoldsTickets bool
	ticketed     map[wire.RequestID]wire.Write
}

// Start recovers a replica and adds it.
func (c *Cluster) Start(config replica.Config, devices store.Devices) error {
	config.StrictRecovery = config.StrictRecovery || c.Attended
	config.VMGeneration = 1 + c.reverts
	opened, err := replica.Open(config, devices.Disk, [2]uint64{uint64(config.Node), uint64(c.now)})
	if err != nil {
		return err
	}
	m := &Member{Replica: opened, Posted: map[notice.Name]bool{}, id: config.Node, devices: devices, callers: map[wire.NodeID]bool{}}
	m.Connect()
	c.Members = append(c.Members, m)
	return nil
}

// Connect gives the client a new connection.
func (m *Member) Connect() { m.ConnectAs(wire.Admission{}) }

// ConnectAs is Connect for a client that a door has let in as a user.
func (m *Member) ConnectAs(admission wire.Admission) {
	hello := &wire.Hello{Version: wire.ProtocolVersion}
	hello.SetAdmission(admission)
	m.connection++
	m.send(hello)
	m.ticketed = map[wire.RequestID]wire.Write{}
}

// receive sends a write again with its ticket, as every client does.
func (m *Member) receive(reply wire.Message) {
	result, isResult := reply.(*wire.Result)
	if !isResult || result.Code != wire.NeedsTicket || m.HoldsTickets {
		m.replies = append(m.replies, reply)
		return
	}
	again := m.ticketed[result.ID]
	*wire.TicketOf(again) = *result.Ticket
	m.send(again)
}

func (m *Member) send(message wire.Message) {
	if again := wire.CopyForTicket(message); again != nil {
		m.ticketed[again.Routing().ID] = again
	}
	m.inbox = append(m.inbox, replica.FromClient{Connection: m.connection, Message: message})
}

// Submit sends a write without waiting. Its result will be among the Results.
func (m *Member) Submit(request wire.Write) { m.send(request) }

// Tell sends any message without waiting. What it brings will be among the Replies.
func (m *Member) Tell(message wire.Message) { m.send(message) }

// Replies takes those that have come, of any kind.
func (m *Member) Replies() (replies []wire.Message) {
	replies, m.replies = m.replies, nil
	return replies
}

// Results takes those that have come.
func (m *Member) Results() (results []*wire.Result) {
	for _, reply := range m.replies {
		if result, ok := reply.(*wire.Result); ok {
			results = append(results, result)
		}
	}
	m.replies = nil
	return results
}

func (c *Cluster) round() error {
	c.now += roundTime
	for _, m := range c.Members {
		now := replica.Now{Steady: c.now, Wall: (c.now + m.Skew).Milliseconds(), VMGeneration: 1 + c.reverts}
		for _, event := range m.inbox {
			m.Step(now, event)
		}
		m.inbox = nil
		if c.Attended {
			m.resumeIfWaiting(now)
		}
		effects := m.Flush(now)
		if effects.Halt != nil {
			return fmt.Errorf("replica %d: %w", m.id, effects.Halt)
		}
		for _, posted := range effects.Notices {
			m.Posted[posted.Name] = true
		}
		if effects.Users != nil {
			m.Users = *effects.Users
		}
		m.ArchiveIsLate, m.LatestFrame = effects.ArchiveIsLate, effects.LatestFrame
		if m.IsHung {
			effects.Jobs = nil
		}
		for _, job := range effects.Jobs {
			if job.Run(m.devices); m.Delay != nil {
				m.JobTime += m.Delay(job.Kind)
			}
			m.running, m.JobTime = append(m.running, runningJob{job, c.now + m.JobTime}), 0
		}
		m.finishJobs(c.now)
		if effects.Members != nil {
			m.listed = effects.Members
		}
		for _, envelope := range effects.ToPeers {
			m.Incarnation = envelope.FromIncarnation
			if c.Alter != nil {
				c.Alter(envelope)
			}
			if _, listed := (wire.Membership{Members: m.listed}).Find(envelope.To); listed || m.callers[envelope.To] || !envelope.To.IsRelay() {
				c.inTransit = append(c.inTransit, parcel{envelope, c.now + c.Transit})
			}
		}
		c.deliver()
		for _, reply := range effects.ToClients {
			if reply.Connection != operator {
				m.receive(reply.Message)
			}
		}
	}
	return nil
}

// runningJob has had its effects, and takes its time to say so.
type runningJob struct {
	*store.Job
	endsAt time.Duration
}

func (m *Member) finishJobs(now time.Duration) {
	m.running = slices.DeleteFunc(m.running, func(job runningJob) bool {
		if job.endsAt <= now {
			m.inbox = append(m.inbox, replica.JobDone{Job: job.Job})
		}
		return job.endsAt <= now
	})
}

// resumeIfWaiting uses a connection of its own, whose replies are dropped.
func (m *Member) resumeIfWaiting(now replica.Now) {
	if wait := m.Status().Wait; wait.Cause.Resumable() && !wait.Vouched {
		m.Step(now, replica.FromClient{Connection: operator, Message: &wire.Hello{Version: wire.ProtocolVersion}})
		m.Step(now, replica.FromClient{Connection: operator, Message: &wire.ResumeRequest{Runs: wait.Runs}})
		m.Step(now, replica.ClientGone{Connection: operator})
	}
}

func (c *Cluster) deliver() {
	for ; len(c.inTransit) > 0 && c.inTransit[0].dueAt <= c.now; c.inTransit = c.inTransit[1:] {
		for _, to := range c.Members {
			if envelope := c.inTransit[0].envelope; to.id == envelope.To {
				to.inbox = append(to.inbox, replica.FromPeer{Envelope: envelope})
				to.callers[envelope.From] = true
			}
		}
	}
}

// SignalLoad has the hypervisor say that every machine has been loaded from a snapshot of its memory.
func (c *Cluster) SignalLoad() { c.reverts++ }

// Now is the virtual time.
func (c *Cluster) Now() time.Duration { return c.now }

// Until runs rounds until the condition holds.
func (c *Cluster) Until(met func() bool) error {
	for deadline := c.now + patience; !met(); {
		if c.now > deadline {
			return errors.New("the condition was never met")
		}
		if err := c.round(); err != nil {
			return err
		}
	}
	return nil
}

// Wait lets virtual time pass.
func (c *Cluster) Wait(length time.Duration) error {
	end := c.now + length
	return c.Until(func() bool { return c.now >= end })
}

// Write has the leader decide the requests, once there is one, and returns their results in the order they came.
func (c *Cluster) Write(requests ...wire.Write) (results []*wire.Result, err error) {
	var leader *Member
	err = c.Until(func() bool {
		for _, m := range c.Members {
			if status := m.Status(); status.Role == wire.Leader && status.Standing == wire.Proven {
				leader = m
			}
		}
		return leader != nil
	})
	if err != nil {
		return nil, err
	}
	for i, request := range requests {
		request.Routing().ID = wire.RequestID(i + 1)
		leader.send(request)
	}
	err = c.Until(func() bool {
		results = append(results, leader.Results()...)
		return len(results) == len(requests)
	})
	return results, err
}

// Remove asks for a member's removal, and once more after the leader has called the roll.
func (c *Cluster) Remove(id wire.NodeID) error {
	if _, err := c.Write(&wire.MemberRequest{Remove: id}); err != nil {
		return err
	}
	if err := c.Wait(2*c.Transit + 3*roundTime); err != nil {
		return err
	}
	_, err := c.Write(&wire.MemberRequest{Remove: id})
	return err
}

// Read returns every batch of some streams, or of the whole log, from one replica once it answers readers.
func (c *Cluster) Read(m *Member, streams ...string) ([]wire.Delivery, error) {
	return c.ReadWith(m, wire.ReadRequest{Streams: streams, Linearizable: true, Credit: 1 << 30})
}

// ReadWith is Read for any request. With an error it returns what came before.
func (c *Cluster) ReadWith(m *Member, request wire.ReadRequest) (batches []wire.Delivery, err error) {
	if err := c.Until(func() bool { return m.Status().Standing == wire.Proven }); err != nil {
		return nil, err
	}
	request.ID = 1
	m.send(&request)
	var done bool
	var failure error
	err = c.Until(func() bool {
		for _, reply := range m.replies {
			switch reply := reply.(type) {
			case *wire.Entries:
				reply.Settle()
				failure, done = reply.Deliveries(func(d wire.Delivery) { batches = append(batches, d) }), reply.Done()
			case *wire.Result:
				failure = fmt.Errorf("%v: %s", reply.Code, reply.Detail)
			}
		}
		m.replies = nil
		return done || failure != nil
	})
	return batches, errors.Join(err, failure)
}

// Append is the request to save one value.
func Append(client string, sequence wire.Sequence, stream string, value []byte) *wire.AppendRequest {
	return &wire.AppendRequest{Append: wire.Append{
		Client: client, Sequence: sequence,
		Batches: []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(wire.Record{Value: value})}},
	}}
}
