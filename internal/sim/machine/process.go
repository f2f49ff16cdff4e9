package machine

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/network"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
)

// process is one run of a replica, from recovery to its end.
type process struct {
	mirroring store.Mirroring

	machine *Machine
	replica *replica.Replica // Nil while it is being recovered.
	release wire.Release
	dead    bool
	frozen  bool

	inbox     []replica.Event
	door      Door
	alarm     *timeline.Alarm
	busyUntil time.Duration
	statuses  [2]wire.Status // The latest two, in turn.
	rounds    int
	fanout    fanoutThread
	drafter   helperThread
	helper    helperThread

	devices      store.Devices
	tasks        []*task
	spareTasks   []*task
	parked       []*task   // Those whose operation is done, but that cannot go on yet.
	clients      []*client // By number.
	sessions     []*Session
	deviceFailed bool
	writeFailed  bool

	readsHeldUntil time.Duration // See Machine.HoldsARead.
}

// together stands in for calls that run at the same time. It makes them in the order that would least be expected, and lets
// their round trips to the archive overlap.
func (m *Machine) together(count int, call func(int)) {
	t := m.site.running
	for i := count - 1; i >= 0; i-- {
		t.overlap.NextCall()
		call(i)
	}
	t.overlap = timeline.Overlap{}
}

func (m *Machine) newProcess() *process {
	p := &process{machine: m, release: m.config.Release, devices: store.Devices{Disk: m.Disk, Together: m.together}}
	if m.site.Archive != nil {
		p.devices.Archive = mountPoint{m}
	}
	p.alarm = m.site.Timeline.NewAlarm(p.round)
	p.helper = helperThread{process: p, alarm: m.site.Timeline.NewAlarm(p.helper.ring)}
	p.drafter = helperThread{process: p, alarm: m.site.Timeline.NewAlarm(p.drafter.ring)}
	var opened *replica.Replica
	var err error
	seed := [2]uint64{m.random.Uint64(), m.random.Uint64()}
	config := m.config
	config.VMGeneration, config.DrivesFanout = m.vmGeneration, true
	p.fanout = fanoutThread{stage: replica.NewFanout(config), alarm: m.site.Timeline.NewAlarm(p.fanoutRound), wakeAt: fanout.Never}
	if !config.Node.IsRelay() {
		config.Anchor, p.devices.Anchor = new(m.Anchor()), m.holdAnchor
		if m.site.MemoryMarks {
			config.MemoryMark = new(m.mark)
		}
		config.OtherAnchor = m.recallAnchor(config.Anchor)
		config.AnchorIsArchived, p.devices.ArchivedAnchor = m.site.Anchors != nil, m.ownCopy
	}
	p.startTask("open", &store.Job{
		Run: func(store.Devices) { opened, err = replica.Open(config, m.Disk, seed) },
		Finish: func() {
			if err != nil {
				p.exit(err)
				return
			}
			p.replica, p.door.lookups = opened, &lookups{process: p}
			opened.UseHelper(&p.helper)
			opened.UseDrafter(&p.drafter)
			m.SetAnchor(opened.Anchor())
			p.mirroring.Copied = opened.Anchor()
			p.mirrorAnchor()
			p.schedule()
		},
	})
	return p
}

func (p *process) post(event replica.Event) {
	p.inbox = append(p.inbox, event)
	if p.machine.site.Timeline.Now() >= p.busyUntil {
		p.round()
	} else {
		p.schedule()
	}
}

func (p *process) schedule() { p.alarm.Set(p.busyUntil) }

// round steps every event at hand, flushes, and carries out the effects.
func (p *process) round() {
	if p.dead || p.frozen || p.replica == nil {
		return
	}
	m, now := p.machine, p.machine.Clock.now()
	now.VMGeneration = m.vmGeneration
	m.site.Recorder.Acting = m.Place
	p.door.Step(p.replica, now, p.inbox)
	effects, before := p.replica.Flush(now), m.Status
	p.door.Reply(effects)
	p.rounds++
	m.Status = &p.statuses[p.rounds%2]
	p.replica.Describe(m.Status)
	p.report(before, effects)
	m.site.Watcher.Flushed(m, before, p.inbox, effects)
	clear(p.inbox)
	p.inbox = p.inbox[:0]

	p.busyUntil = m.site.Timeline.Now() + m.random.Latency(m.site.Speeds.Step)
	p.alarm.Set(max(m.Clock.when(effects.WakeAt)+m.lateness, p.busyUntil))
	p.carryOut(effects)
}

func (p *process) report(before *wire.Status, effects *replica.Effects) {
	m, status := p.machine, p.machine.Status
	for _, posted := range effects.Notices {
		m.site.Recorder.Record(&trace.Event{Kind: trace.Noticed, Place: m.Place, Notice: posted},
			uint64(wire.Checksum([]byte(posted.Name))))
	}
	if before == nil || before.Role != status.Role || before.Term != status.Term || before.Standing != status.Standing {
		kept := *status
		m.site.Recorder.Record(&trace.Event{Kind: trace.Changed, Place: m.Place, Status: &kept}, uint64(status.Term))
	}
}

func (p *process) carryOut(effects *replica.Effects) {
	m := p.machine
	m.mark, m.hasMark = effects.MemoryMark, m.site.MemoryMarks
	for _, envelope := range effects.ToPeers {
		m.site.Network.Send(m.Place, envelope)
	}
	p.reply(effects.ToClients)
	if effects.ToFanout != nil {
		p.giveOrders(effects.ToFanout)
	}
	for _, job := range effects.Jobs {
		p.startTask(job.Kind.String(), job)
	}
	m.writeAnchor(effects.Anchor)
	if effects.Halt != nil {
		m.SetAnchor(m.Anchor())
		p.exit(effects.Halt)
	}
}

func (p *process) reply(replies []replica.ToClient) {
	m := p.machine
	for _, out := range replies {
		at, open := p.find(out.Connection)
		if entries, lent := out.Message.(*wire.Entries); lent && (!open || m.site.Network.ByReference) {
			entries.Settle()
		}
		if !open {
			p.deliverWithin(out)
			continue
		}
		stream := &p.clients[at].connection.ToClient
		if stream.Send(out.Message); out.Close {
			stream.Close()
			p.clients[at].leave()
			p.schedule()
		}
	}
}

func (p *process) exit(reason error) {
	p.machine.end("exited: "+reason.Error(), (*network.Stream).Close)
	p.machine.site.Watcher.Exited(p.machine, reason, p.deviceFailed)
}

func (p *process) find(number replica.Connection) (at int, open bool) {
	return slices.BinarySearchFunc(p.clients, number, func(c *client, number replica.Connection) int {
		return cmp.Compare(c.number, number)
	})
}

// client is the server's side of a connection.
type client struct {
	process    *process
	number     replica.Connection
	connection *network.Connection
}

func (c *client) Receive(message wire.Message) {
	m := c.process.machine
	m.site.Watcher.Asked(m, c.number, message)
	c.process.post(replica.FromClient{Connection: c.number, Message: message})
}

func (c *client) Closed() {
	c.leave()
	c.process.schedule()
}

func (c *client) leave() {
	p := c.process
	at, _ := p.find(c.number)
	p.clients = slices.Delete(p.clients, at, at+1)
	p.inbox = append(p.inbox, replica.ClientGone{Connection: c.number})
}
