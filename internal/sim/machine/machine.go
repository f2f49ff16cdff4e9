// Package machine does for a simulated replica what package host does for a real one: it feeds the replica events,
// and carries out its effects. It also does what a real machine does unasked: crash, freeze, and tell the wrong time.
//
// Every job, and recovery itself, runs as a coroutine that waits in virtual time before each disk operation. So jobs
// really interleave, and a crash can land between any two of their steps.
package machine

import (
	"slices"
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/raft/health"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
)

// Site is what all machines share.
type Site struct {
	Timeline   *timeline.Timeline
	Coroutines *timeline.Coroutines
	Recorder   *trace.Recorder
	Network    *network.Network
	Watcher    Watcher
	Seed       uint64
	Speeds     Speeds

	Archive *Archive // Nil if there is none.
	// Anchors are the archive's copies. It is nil if replicas make none.
	Anchors map[wire.NodeID]store.Anchor
	// MemoryMarks says that the machines have a place for those.
	MemoryMarks bool

	running        *task
	spareScratches []*disk.Scratch
}

// Speeds are how long things typically take on a healthy machine.
type Speeds struct {
	Step    time.Duration // One round of Step and Flush. Events that arrive meanwhile make up the next round.
	Disk    time.Duration // Any operation but a sync.
	Sync    time.Duration
	Archive time.Duration
	// How many bytes a second a machine can send, and its disk can read and write. 0 is no limit.
	NetworkBytes, DiskBytes int
	// Backlog is how long a background job now and then waits for a thread, while the replica moves on without it.
	Backlog time.Duration
	// SteadySyncs keeps every sync within half of Sync either way. Otherwise one in 128 takes up to 32 times as long.
	SteadySyncs bool
}

// Watcher is told what the checks need to know.
type Watcher interface {
	// Asked is called with each client's message before the replica has it.
	Asked(*Machine, replica.Connection, wire.Message)
	// Flushed is called before the effects of a round's events are carried out. Machine.Status is up to date.
	Flushed(m *Machine, before *wire.Status, events []replica.Event, effects *replica.Effects)
	// Fanned is called before the messages of a round of the fan-out stage are sent.
	Fanned(*Machine, Fanned)
	// Operated is called after each disk operation, with the kind of job that made it.
	Operated(m *Machine, job string, operation disk.Operation)
	// Exited is called when a process has ended by its own choice, or failed to start.
	Exited(m *Machine, reason error, deviceFailed bool)
}

// Machine is one replica's computer.
type Machine struct {
	Place place.Place
	Disk  *disk.Disk
	// Status is the replica's as of its last Flush, or nil while no replica is open. Its memory is used again.
	Status *wire.Status
	Clock  Clock
	// Recalled is the archive's copy of the anchor as the latest process began, if it could be read.
	Recalled store.Anchor

	site           *Site
	config         replica.Config
	random         *chance.Stream
	diskRandom     *chance.Stream
	powered        bool
	process        *process
	lastConnection replica.Connection
	anchor         anchorFile
	mark           replica.MemoryMark // It outlives a process, and is lost with the power.
	vmGeneration   replica.VMGeneration
	hasMark        bool
	trouble        diskTrouble
	beneathMount   *disk.Archive
	bandwidth      timeline.Bandwidth // Of the disk.
	lateness       time.Duration      // Of its timers. See RevertTo.

	stalls []stall
}

// New adds a machine with an empty disk and no process.
func (s *Site) New(where place.Place, config replica.Config) *Machine {
	number := int(where.Node())
	m := &Machine{
		Place: where, site: s, config: config, powered: true, vmGeneration: 1,
		random: chance.New(s.Seed, "machine", number), diskRandom: chance.New(s.Seed, "disk", number),
	}
	m.Clock = Clock{timeline: s.Timeline, steady: chance.Between(m.random, 0, time.Hour)}
	m.Disk = disk.New(m.diskRandom.Uint64())
	m.Disk.Hooks = disk.Hooks{Before: m.beforeOperation, After: m.afterOperation, Scratch: s.scratch}
	m.bandwidth.BytesPerSecond = s.Speeds.DiskBytes
	s.Network.Attach(m.Place, m, s.Speeds.NetworkBytes)
	return m
}

// ID is the replica that the machine runs. It is not the number of its place if it is a twin.
func (m *Machine) ID() wire.NodeID { return m.config.Node }

// Log is that of the replica, which must be open.
func (m *Machine) Log() *raft.Log { return m.process.replica.Log() }

// State is the running replica's. The caller must not change it.
func (m *Machine) State() *state.State { return m.process.replica.State() }

// Missing is that of the replica too.
func (m *Machine) Missing() store.Ranges { return m.process.replica.Missing() }

// FaultsLeader is that of the replica too.
func (m *Machine) FaultsLeader() bool { return m.process.replica.FaultsLeader() }

// Running reports whether there is a process, though it may be frozen or still recovering.
func (m *Machine) Running() bool { return m.process != nil }

// WriteFailed reports whether the running process has had its disk fail in anything but a read, which it outlives.
func (m *Machine) WriteFailed() bool { return m.process != nil && m.process.writeFailed }

// Busy reports whether the running process has a job of this kind that has not been handed back.
func (m *Machine) Busy(kind store.JobKind) bool {
	return slices.ContainsFunc(m.process.tasks, func(t *task) bool { return t.job.Kind == kind })
}

// Start powers the machine and starts a process, unless there is one.
func (m *Machine) Start() {
	if m.powered = true; m.process == nil {
		m.site.Recorder.Say(trace.Process, m.Place, "starting")
		m.process = m.newProcess()
	}
}

// Seeds are the members in its config.
func (m *Machine) Seeds() []wire.NodeID { return m.config.Seeds }

// SetSeeds changes the members that the next process finds in its config.
func (m *Machine) SetSeeds(seeds []wire.NodeID) { m.config.Seeds = seeds }

// Install changes the program that the next process runs.
func (m *Machine) Install(release wire.Release) { m.config.Release = release }

// Installed is that program.
func (m *Machine) Installed() wire.Release { return m.config.Release }

// Release is the program of the running process.
func (m *Machine) Release() wire.Release { return m.process.release }

// Crash kills the process, if there is one.
func (m *Machine) Crash() {
	m.end("killed", (*network.Stream).Abort)
}

// CutPower kills the process without a word to anyone, and loses some of what the disk had not synced.
func (m *Machine) CutPower() {
	m.end("lost power", (*network.Stream).Vanish)
	m.powered = false
	m.DropMark()
	m.Disk.PowerLoss()
	m.anchor.written = m.anchor.synced
}

// MemoryMark is the memory mark of the last round that was carried out. It means nothing if the machine HasRebooted.
func (m *Machine) MemoryMark() replica.MemoryMark { return m.mark }

// HasRebooted reports whether no round has been carried out since the machine last lost its memory mark.
func (m *Machine) HasRebooted() bool { return !m.hasMark }

// DropMark takes the memory mark from a machine whose process has ended.
func (m *Machine) DropMark() { m.mark, m.hasMark = replica.MemoryMark{}, false }

// Shutdown asks the replica to stop gracefully.
func (m *Machine) Shutdown() {
	if m.Listening() {
		m.process.post(replica.Shutdown{})
	}
}

// Freeze stops the process and its jobs where they are, or lets them go on. Its clocks run meanwhile.
func (m *Machine) Freeze(frozen bool) {
	if p := m.process; p != nil && p.frozen != frozen {
		p.frozen = frozen
		p.unpark()
		p.schedule()
		p.scheduleFanout()
	}
}

func (m *Machine) end(how string, hangUp func(*network.Stream)) {
	p := m.process
	if p == nil {
		return
	}
	m.site.Recorder.Say(trace.Process, m.Place, how)
	m.process, m.Status, p.dead = nil, nil, true
	p.killTasks()
	for _, client := range p.clients {
		hangUp(&client.connection.ToClient)
	}
	m.Disk.Crash()
}

// Powered implements network.Host.
func (m *Machine) Powered() bool { return m.powered }

// Listening implements network.Host.
func (m *Machine) Listening() bool { return m.process != nil && m.process.replica != nil }

// Deliver implements network.Host.
func (m *Machine) Deliver(envelope *wire.Envelope) {
	m.process.post(replica.FromPeer{Envelope: envelope})
}

// PartArrived implements network.Host.
func (m *Machine) PartArrived(from wire.NodeID, part health.Arrival) {
	if m.Listening() {
		m.process.post(replica.PartArrived{From: from, Arrival: part})
	}
}

// Refused implements network.Host.
func (m *Machine) Refused(by wire.NodeID) {
	if m.Listening() {
		m.process.post(replica.PeerGone{Node: by})
	}
}

// Accept implements network.Host.
func (m *Machine) Accept(connection *network.Connection) network.Endpoint {
	m.lastConnection++
	accepted := &client{process: m.process, number: m.lastConnection, connection: connection}
	m.process.clients = append(m.process.clients, accepted)
	return accepted
}
