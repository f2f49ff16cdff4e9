// Package hardware models what machines and the network between them can do in a given time. It knows nothing of the
// log: it charges for bytes, packets and seconds of work.
package hardware

import (
	"math/rand/v2"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/timeline"
)

// Network is a set of machines on one timeline.
type Network struct {
	Timeline *timeline.Timeline
	Profile  *Profile

	random  *rand.Rand
	coder   wire.Coder
	scratch []byte
}

// NewNetwork returns a network with no machines.
func NewNetwork(clock *timeline.Timeline, profile *Profile, seed uint64) *Network {
	return &Network{Timeline: clock, Profile: profile, random: rand.New(rand.NewPCG(seed, 1))}
}

// Resource is something that does one piece of work at a time, in the order given.
type Resource struct {
	freeAt time.Duration
	worked time.Duration
}

// Use queues some work, and returns when it will be done.
func (r *Resource) Use(now, work time.Duration) time.Duration {
	r.worked += work
	r.stall(now, work)
	return r.freeAt
}

// Backlog is how long new work would wait.
func (r *Resource) Backlog(now time.Duration) time.Duration { return max(r.freeAt-now, 0) }

// Worked is the time spent working so far. It leaves out work that is still queued.
func (r *Resource) Worked(now time.Duration) time.Duration { return max(r.worked-r.Backlog(now), 0) }

func (r *Resource) stall(now, length time.Duration) { r.freeAt = max(r.freeAt, now) + length }

// Impairment is what a fault has done to a machine's network.
type Impairment struct {
	Delay          time.Duration // Added to all that it sends.
	Loss           float64       // The share of packets lost, each way.
	BytesPerSecond float64       // A limit each way, unless it is zero.
}

// Traffic counts one direction of a machine's network.
type Traffic struct{ Bytes, Packets int64 }

// StandbySite is a region of its own, which is StandbyRoundTripMS from all other sites.
const StandbySite, StandbyRoundTripMS = -1, 80

// Machine is one computer.
type Machine struct {
	Site  int
	Cores int
	// CoresTaken is how many of those a fault has taken away.
	CoresTaken int

	// Thread is the replica's one thread. Workers is all the other cores, as one resource that is so many times faster.
	Thread, Workers Resource
	// Every packet passes through the link in its direction, and through the stack, which both directions share.
	LinkOut, LinkIn, Stack Resource
	Disk                   Resource

	Sent, Received Traffic
	FromAfar       int64 // Bytes that other sites have sent it.
	// Stolen is the time for which the host has withheld the whole machine.
	Stolen     time.Duration
	Impairment Impairment

	network  *Network
	isolated bool
	parked   []*Stream // Those that have something to send once the machine is connected again.
}

// NewMachine adds a machine. Its host steals the given share of its time.
func (n *Network) NewMachine(site, cores int, stealShare float64) *Machine {
	m := &Machine{Site: site, Cores: cores, network: n}
	if stealShare > 0 {
		m.stealRepeatedly(stealShare, rand.New(rand.NewPCG(n.random.Uint64(), 2)))
	}
	return m
}

// NewMachines deals machines out over the sites. Their hosts steal shares that are spread evenly, in a random order.
func (n *Network) NewMachines(count, cores int) (machines []*Machine) {
	host := n.Profile.Host
	for i, rank := range n.random.Perm(count) {
		position := 0.5
		if count > 1 {
			position = float64(rank) / float64(count-1)
		}
		percent := host.LeastStealPercent + position*(host.MostStealPercent-host.LeastStealPercent)
		machines = append(machines, n.NewMachine(i%n.Profile.Machines.Sites, cores, percent/100))
	}
	return machines
}

// stealRepeatedly stops the machine at random moments, for random lengths of time.
func (m *Machine) stealRepeatedly(share float64, random *rand.Rand) {
	clock := m.network.Timeline
	meanStall := m.network.Profile.Host.StallMS * float64(time.Millisecond)
	meanRun := meanStall * (1 - share) / share
	var steal func()
	steal = func() {
		length := time.Duration(random.ExpFloat64() * meanStall)
		m.Stolen += length
		m.StallProcessors(length)
		m.Stack.stall(clock.Now(), length)
		clock.After(length+time.Duration(random.ExpFloat64()*meanRun), steal)
	}
	clock.After(time.Duration(random.ExpFloat64()*meanRun), steal)
}

// StallProcessors keeps the machine's programs from running for a while.
func (m *Machine) StallProcessors(length time.Duration) {
	now := m.network.Timeline.Now()
	m.Thread.stall(now, length)
	m.Workers.stall(now, length)
}

// WorkerCores is how many cores there are besides the replica's thread.
func (m *Machine) WorkerCores() int { return max(m.Cores-m.CoresTaken-1, 1) }

// Work queues processor time on the workers, and returns when it will be done.
func (m *Machine) Work(cost time.Duration) time.Duration {
	now := m.network.Timeline.Now()
	shared := cost / time.Duration(m.WorkerCores())
	return m.Workers.Use(now, shared) + cost - shared
}

// Isolated reports whether the machine is cut off.
func (m *Machine) Isolated() bool { return m.isolated }

// Isolate cuts the machine off, or connects it again. What was sent meanwhile then arrives, as it would over TCP.
func (m *Machine) Isolate(isolated bool) {
	m.isolated = isolated
	if isolated {
		return
	}
	parked := m.parked
	m.parked = nil
	for _, stream := range parked {
		stream.wake()
	}
}

// Transmit charges the machine for sending a segment, and returns when it will have left.
func (m *Machine) Transmit(bytes int) time.Duration { return m.carry(&m.LinkOut, &m.Sent, bytes) }

// Receive charges the machine for a segment that has just arrived, and returns when a program will have it.
func (m *Machine) Receive(bytes int) time.Duration { return m.carry(&m.LinkIn, &m.Received, bytes) }

// packetOverheadBytes is the Ethernet, IP and TCP headers.
const packetOverheadBytes = 66

// carry lets the link, the stack and the workers all work on a segment at once, so the slowest of them sets its time.
func (m *Machine) carry(link *Resource, traffic *Traffic, bytes int) time.Duration {
	profile := m.network.Profile
	now := m.network.Timeline.Now()
	traffic.Bytes += int64(bytes)
	traffic.Packets++

	linkRate := profile.Network.LinkMBPerS * 1e6
	if limit := m.Impairment.BytesPerSecond; limit > 0 {
		linkRate = min(linkRate, limit)
	}
	linkBytes := bytes + packetOverheadBytes*profile.Network.packets(bytes)
	linkDone := link.Use(now, Transfer(linkBytes, linkRate))

	stackWork := Microseconds(profile.Network.PacketUS) + Transfer(bytes, profile.Network.StackMBPerS*1e6)
	stackDone := m.Stack.Use(now, stackWork)

	socketWork := Microseconds(profile.Processor.SocketUS) + Transfer(bytes, profile.Processor.SocketMBPerS*1e6)
	return max(linkDone, stackDone, m.Work(socketWork))
}

func (m *Machine) sendBacklog(now time.Duration) time.Duration {
	return max(m.LinkOut.Backlog(now), m.Stack.Backlog(now))
}

func (m *Machine) receiveBacklog(now time.Duration) time.Duration {
	return max(m.LinkIn.Backlog(now), m.Stack.Backlog(now))
}

// Latency draws the time that a packet spends between two machines.
func (n *Network) Latency(from, to *Machine) time.Duration {
	roundTrip := n.Profile.Network.RoundTripMS
	if from.Site != to.Site {
		roundTrip = n.Profile.Network.SiteRoundTripMS
	}
	if (from.Site == StandbySite) != (to.Site == StandbySite) {
		roundTrip = StandbyRoundTripMS
	}
	jitter := n.random.ExpFloat64() * n.Profile.Network.JitterMS
	return Milliseconds(roundTrip/2+jitter) + from.Impairment.Delay
}

// RoundTrip draws the time there and back, with nothing queued.
func (n *Network) RoundTrip(from, to *Machine) time.Duration {
	return n.Latency(from, to) + n.Latency(to, from)
}

// Transfer is how long some bytes take at a rate. A rate of zero is no limit.
func Transfer(bytes int, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(bytes) * 1e9 / bytesPerSecond)
}

// Milliseconds converts a time as profiles write it.
func Milliseconds(count float64) time.Duration { return time.Duration(count * 1e6) }

// Microseconds converts a time as profiles write it.
func Microseconds(count float64) time.Duration { return time.Duration(count * 1e3) }
