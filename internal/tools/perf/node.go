package perf

import (
	"fmt"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/machine"
	"tideline/internal/tools/perf/hardware"
)

const (
	clusterID = 1
	// epoch is the wall time when a run begins, in milliseconds since 1970.
	epoch = 1_800_000_000_000
	// As in package host: a turn takes only so many events from clients, and turns are spaced out only while clients
	// send at least busyEvents in each busyWindow.
	clientEventsPerTurn = 1024
	busyEvents          = 16
	busyWindow          = 2 * time.Millisecond
)

// node is a voter or a relay: its machine, its disk, and the process that is running there, if any.
type node struct {
	run     *run
	id      wire.NodeID
	config  replica.Config
	machine *hardware.Machine
	disk    *disk.Disk
	oldDisk disk.Image // A copy from the end of the warm-up, if a fault will need it.
	process *process

	syncDelay time.Duration
	noArchive bool
	counts    nodeCounts

	mark   replica.MemoryMark // No modelled fault is a reboot.
	anchor store.Anchor
}

// nodeCounts only ever grow.
type nodeCounts struct {
	turns, syncs, dropped int64
	writes                int64 // Tries, from clients.
	diskBytes             int64
	peerBytesOut          int64
}

// process is one run of a replica. It does what package host does, and charges the machine for it.
type process struct {
	*node
	replica *replica.Replica // Nil while it is being recovered.
	status  wire.Status      // As of its last turn.
	logEnd  wire.Position    // The same.
	dead    bool
	paused  bool
	waiting []func() // What is to go on when the pause ends.

	urgent       hardware.Queue[queuedEvent] // From peers and jobs.
	clients      hardware.Queue[queuedEvent]
	events       []replica.Event // Those being stepped.
	door         machine.Door
	alarm        *alarm
	effects      *replica.Effects // Of the turn in progress, if there is one.
	endTurnFunc  func()
	restUntil    time.Duration
	windowBegan  time.Duration
	windowEvents int
	busy         bool

	peers    map[peerLane]*peerLink
	sessions sessions
	dirty    []*hardware.Stream // Written to in this turn.
}

type queuedEvent struct {
	event replica.Event
	bytes int
}

// serving is the node's process, if it has one that accepts connections.
func (n *node) serving() *process {
	if n.process == nil || n.process.replica == nil {
		return nil
	}
	return n.process
}

// start begins a process, which first recovers from the disk.
func (n *node) start() {
	p := &process{node: n, peers: make(map[peerLane]*peerLink)}
	p.alarm = n.run.newAlarm(p.beginTurn)
	p.endTurnFunc = p.endTurn
	n.process = p

	seed := [2]uint64{n.run.random.Uint64(), n.run.random.Uint64()}
	var opened *replica.Replica
	var err error
	config := n.config
	if config.MemoryMark = new(n.mark); !n.id.IsRelay() {
		config.Anchor = new(n.anchor)
	}
	open := func(devices store.Devices) { opened, err = replica.Open(config, devices.Disk, seed) }
	p.startJob(open, func() {
		if err != nil {
			n.run.fail(fmt.Errorf("node %d did not start: %w", n.id, err))
			return
		}
		p.replica, n.anchor = opened, opened.Anchor()
		p.replica.Describe(&p.status)
		p.wake()
	})
}

// kill ends the process, as a signal would. The machine stays up, so it resets the process's connections.
func (n *node) kill() {
	p := n.process
	if p == nil {
		return
	}
	p.dead = true
	n.process = nil
	p.dropSessions()
	p.dropPeerLinks()
	n.disk.Crash()
}

// pause stops the process where it is, or lets it go on.
func (p *process) pause(paused bool) {
	p.paused = paused
	if paused {
		return
	}
	waiting := p.waiting
	p.waiting = nil
	for _, resume := range waiting {
		resume()
	}
	p.wake()
}

// post queues an event from a peer or a job.
func (p *process) post(event replica.Event, bytes int) {
	p.urgent.Push(queuedEvent{event, bytes})
	p.wake()
}

// wake makes sure that a turn is coming.
func (p *process) wake() {
	if p.effects != nil {
		return // The end of the present turn looks for more to do.
	}
	awakeAt := p.run.now() + hardware.Microseconds(p.run.profile.Processor.WakeUS)
	p.alarm.setNoLater(max(awakeAt, p.restUntil))
}

// beginTurn runs the replica. The effects are held back for as long as that work takes on the modelled machine.
func (p *process) beginTurn() {
	if p.dead || p.paused || p.replica == nil {
		return
	}
	now := p.run.now()
	if backlog := p.machine.Thread.Backlog(now); backlog > 0 {
		p.alarm.set(now + backlog) // The processor has been taken away.
		return
	}
	clocks := replica.Now{Steady: now, Wall: epoch + now.Milliseconds()}
	fromClients := min(p.clients.Len(), clientEventsPerTurn)
	events := fromClients + p.urgent.Len()
	bytes := p.step(clocks, &p.clients, fromClients)
	bytes += p.step(clocks, &p.urgent, p.urgent.Len())
	p.effects = p.replica.Flush(clocks)
	p.door.Reply(p.effects)

	entriesBefore, ordered := p.status.Entries, p.countOrdered()
	p.replica.Describe(&p.status)
	p.run.noteStatus(&p.status)
	p.counts.turns++
	p.pace(now, fromClients)
	cost := p.turnCost(events, bytes, ordered, int(p.status.Entries)-int(entriesBefore))
	endsAt := p.machine.Thread.Use(now, cost)
	p.replica.TurnEnded(endsAt - now)
	p.run.clock.At(endsAt, p.endTurnFunc)
}

func (p *process) step(clocks replica.Now, queue *hardware.Queue[queuedEvent], count int) (bytes int) {
	p.events = p.events[:0]
	for range count {
		next := queue.Pop()
		p.events = append(p.events, next.event)
		bytes += next.bytes
	}
	p.door.Step(p.replica, clocks, p.events)
	return bytes
}

// pace spaces out the turns of a replica that clients keep busy, so that their messages gather.
func (p *process) pace(now time.Duration, fromClients int) {
	p.windowEvents += fromClients
	if elapsed := now - p.windowBegan; elapsed >= busyWindow {
		p.busy = p.windowEvents >= busyEvents*int(elapsed/busyWindow)
		p.windowBegan = now
		p.windowEvents = 0
	}
	if p.busy && now >= p.restUntil {
		p.restUntil = now + hardware.Microseconds(p.run.profile.Processor.TurnPeriodUS)
	}
}

// countOrdered is how many entries a leader has put in its log since the last turn.
func (p *process) countOrdered() (entries int) {
	log := p.replica.Log()
	for at := max(p.logEnd, log.CacheStart()); p.status.Role == wire.Leader && p.replica.Leads() && at < log.Last().End; {
		frame := log.FrameAt(at)
		entries, at = entries+int(frame.EndIndex()-frame.FirstIndex()), frame.End()
	}
	p.logEnd = log.Last().End
	return entries
}

// turnCost knows nothing of the types of peers' messages, so that it holds for any design of the write path.
func (p *process) turnCost(events, bytesIn, entriesOrdered, entriesApplied int) time.Duration {
	// More than this in one turn is a snapshot, whose entries are not applied one by one.
	const mostApplied = 1 << 16
	costs := &p.run.profile.Processor
	onEntries := costs.OrderUS*float64(entriesOrdered) + costs.ApplyUS*float64(min(max(entriesApplied, 0), mostApplied))
	messages := events + len(p.effects.ToPeers) + len(p.effects.ToClients) + len(p.effects.Jobs)
	deliveredBytes := 0
	for _, outgoing := range p.effects.ToClients {
		if entries, ok := outgoing.Message.(*wire.Entries); ok {
			deliveredBytes += entries.Size()
		}
	}
	microseconds := costs.TurnUS +
		costs.MessageUS*float64(messages) +
		onEntries/p.run.entriesPerAppend +
		costs.DeliveryUS*float64(deliveredBytes)/1024
	return hardware.Microseconds(microseconds) + hardware.Transfer(bytesIn, costs.ThreadMBPerS*1e6)
}

// endTurn carries out the effects, and plans the next turn.
func (p *process) endTurn() {
	if p.dead {
		return
	}
	effects := p.effects
	p.mark, p.anchor = effects.MemoryMark, effects.Anchor
	for _, job := range effects.Jobs {
		p.startJob(job.Run, func() { p.post(replica.JobDone{Job: job}, 0) })
	}
	for _, envelope := range effects.ToPeers {
		p.sendToPeer(envelope)
	}
	for _, outgoing := range effects.ToClients {
		p.sendToClient(outgoing)
	}
	for _, stream := range p.dirty {
		stream.Flush()
	}
	clear(p.dirty)
	p.dirty = p.dirty[:0]
	p.resumeSessions()
	for _, posted := range effects.Notices {
		p.run.noteNotice(p.id, posted)
	}
	if effects.Halt != nil {
		p.run.fail(fmt.Errorf("node %d ended though no fault was done to it: %w", p.id, effects.Halt))
	}

	p.effects = nil
	p.alarm.set(effects.WakeAt)
	if p.urgent.Len() > 0 || p.clients.Len() > 0 {
		p.alarm.setNoLater(p.restUntil)
	}
}
