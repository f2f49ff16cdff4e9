//go:build !race

package perf_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/timeline"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf/hardware"
)

// The floor is a program that makes Harrowgate's network and disk traffic with no log behind it. It was run on the
// machines that the vms profile describes. This file makes the same traffic on the modelled machines, which checks
// the profile against measurements that owe nothing to Tideline's design.

type floorRoute string

const (
	star   floorRoute = "star"   // An append's bytes go to the leader, which sends four copies.
	direct floorRoute = "direct" // They go from the node that took them to all five voters. The leader sends only their order.
)

// floorLoad is one run of the floor. Gateways, if there are any, take the producers and the readers.
type floorLoad struct {
	route    floorRoute
	rate     float64
	gateways int
	readers  bool
}

const (
	floorVoters     = 5
	floorEntryBytes = 1024
	floorGather     = 700 * time.Microsecond
	floorWarmup     = time.Second / 2
	floorEnd        = floorWarmup + 2*time.Second
)

// floorMessage is carried in the fields of a wire.Entries, whose data takes no memory.
type floorMessage struct {
	gateway int // The node that took the appends.
	batch   int
	bytes   int
}

type floorRun struct {
	floorLoad
	clock   timeline.Timeline
	network *hardware.Network
	random  *rand.Rand
	filler  []byte
	voters  []*floorVoter
	nodes   []*hardware.Machine
	load    []*hardware.Machine
	waits   score.Series
	pending int
}

// floorPipe is a connection that gives each message to a function.
type floorPipe struct {
	run     *floorRun
	stream  *hardware.Stream
	receive func(floorMessage)
}

func (f *floorRun) connect(from, to *hardware.Machine, receive func(floorMessage)) *floorPipe {
	p := &floorPipe{run: f, receive: receive}
	if from != to {
		p.stream = f.network.NewStream(from, to, p, 0)
	}
	return p
}

func (p *floorPipe) write(m floorMessage) {
	if p.stream == nil {
		p.receive(m)
		return
	}
	p.stream.Write(&wire.Entries{From: wire.Index(m.gateway), Next: wire.Index(m.batch), Data: p.run.filler[:m.bytes]})
}

func (p *floorPipe) flush() {
	if p.stream != nil {
		p.stream.Flush()
	}
}

func (p *floorPipe) send(m floorMessage) {
	p.write(m)
	p.flush()
}

func (p *floorPipe) Admits(int) bool { return true }
func (p *floorPipe) SegmentDone()    {}
func (p *floorPipe) Closed()         {}

func (p *floorPipe) Receive(message wire.Message, _ int) {
	entries := message.(*wire.Entries)
	p.receive(floorMessage{gateway: int(entries.From), batch: int(entries.Next), bytes: len(entries.Data)})
}

// floorVoter writes and syncs whatever has gathered, and acknowledges it straight to the node that took it.
type floorVoter struct {
	run                  *floorRun
	machine              *hardware.Machine
	have, ordered, acked []int // The latest batch of each gateway.
	acks                 []*floorPipe
	stagedBytes          int
	dirty, writing       bool
}

func (v *floorVoter) takeData(m floorMessage) {
	v.have[m.gateway] = m.batch
	v.stagedBytes += m.bytes
	v.dirty = true
	v.write()
}

func (v *floorVoter) takeOrder(m floorMessage) {
	v.ordered[m.gateway] = m.batch
	v.dirty = true
	v.write()
}

func (v *floorVoter) write() {
	if v.writing || !v.dirty {
		return
	}
	f := v.run
	covered := make([]int, len(v.have))
	for gateway := range covered {
		covered[gateway] = min(v.have[gateway], v.ordered[gateway])
	}
	disk := f.network.Profile.Disk
	takes := hardware.Milliseconds(disk.OperationMS+disk.SyncMS+disk.JitterMS) + hardware.Transfer(v.stagedBytes, disk.MBPerS*1e6)
	v.writing = true
	v.dirty = false
	v.stagedBytes = 0
	f.clock.At(v.machine.Work(0)+takes, func() {
		for gateway, batch := range covered {
			if batch > v.acked[gateway] {
				v.acked[gateway] = batch
				v.acks[gateway].send(floorMessage{batch: batch})
			}
		}
		v.writing = false
		v.write()
	})
}

// floorGateway gathers appends into batches, and answers each once a majority has synced it.
type floorGateway struct {
	run           *floorRun
	number        int
	toVoters      []*floorPipe
	acked         [floorVoters]int
	batch         int
	gatheredBytes int
	waiting       hardware.Queue[floorAppend]
	alarm         *timeline.Alarm
	restUntil     time.Duration
}

type floorAppend struct {
	batch int
	reply *floorPipe
}

func (f *floorRun) newGateway(number int) *floorGateway {
	g := &floorGateway{run: f, number: number, batch: 1}
	g.alarm = f.clock.NewAlarm(g.turn)
	machine, leader := f.nodes[number], f.voters[0]
	var onward []*floorPipe // On the star, the leader has a connection to each follower for each gateway.
	for i, v := range f.voters {
		v.acks[number] = f.connect(v.machine, machine, func(m floorMessage) {
			g.acked[i] = m.batch
			g.alarm.Set(g.restUntil)
		})
		if v == leader {
			continue
		}
		if f.route == direct {
			g.toVoters = append(g.toVoters, f.connect(machine, v.machine, v.takeData))
			onward = append(onward, f.connect(leader.machine, v.machine, v.takeOrder))
		} else {
			onward = append(onward, f.connect(leader.machine, v.machine, v.takeBoth))
		}
	}
	g.toVoters = append(g.toVoters, f.connect(machine, leader.machine, func(m floorMessage) {
		leader.takeBoth(m)
		if f.route == direct {
			m.bytes = 0
		}
		for _, pipe := range onward {
			pipe.send(m)
		}
	}))
	return g
}

func (v *floorVoter) takeBoth(m floorMessage) {
	v.ordered[m.gateway] = m.batch
	v.takeData(m)
}

func (g *floorGateway) turn() {
	g.restUntil = g.run.clock.Now() + floorGather
	if g.gatheredBytes > 0 {
		for _, pipe := range g.toVoters {
			pipe.send(floorMessage{gateway: g.number, batch: g.batch, bytes: g.gatheredBytes})
		}
		g.gatheredBytes = 0
		g.batch++
	}
	committed := slices.Sorted(slices.Values(g.acked[:]))[floorVoters/2]
	var answered []*floorPipe
	for g.waiting.Len() > 0 && g.waiting.Front().batch <= committed {
		reply := g.waiting.Pop().reply
		reply.write(floorMessage{})
		answered = append(answered, reply)
	}
	for _, reply := range answered {
		reply.flush()
	}
}

// addProducer returns the function that makes an append due.
func (f *floorRun) addProducer(machine *hardware.Machine, g *floorGateway) (offer func()) {
	var due hardware.Queue[time.Duration]
	reply := f.connect(f.nodes[g.number], machine, func(floorMessage) {
		f.waits.Add(score.Sample{Due: due.Pop(), Done: f.clock.Now(), Count: 1})
		f.pending--
	})
	request := f.connect(machine, f.nodes[g.number], func(m floorMessage) {
		g.gatheredBytes += m.bytes
		g.waiting.Push(floorAppend{g.batch, reply})
		g.alarm.Set(g.restUntil)
	})
	return func() {
		due.Push(f.clock.Now())
		f.pending++
		request.send(floorMessage{bytes: floorEntryBytes})
	}
}

// addReader sends a reader its share of the log as filler, once in each period.
func (f *floorRun) addReader(from, to *hardware.Machine, share float64, period time.Duration) {
	pipe := f.connect(from, to, func(floorMessage) {})
	var owed float64
	var feed func()
	feed = func() {
		owed += f.rate * floorEntryBytes * share * period.Seconds()
		if owed >= floorEntryBytes {
			pipe.send(floorMessage{bytes: int(owed)})
			owed = 0
		}
		if f.clock.Now() < floorEnd {
			f.clock.After(period, feed)
		}
	}
	f.clock.After(time.Duration(f.random.Int64N(int64(period))), feed)
}

func (f *floorRun) addReaders() {
	const readers, readersOfAll, streams = 3000, 2, 500
	sources := f.nodes[1:floorVoters]
	if f.gateways > 0 {
		sources = f.nodes[floorVoters:]
		for i, gateway := range sources {
			f.addReader(f.nodes[1+i%(floorVoters-1)], gateway, 1/float64(f.gateways), time.Millisecond)
		}
	}
	total := workload.ZipfWeights(streams, 1).Total()
	for i := range readers {
		from, to := sources[(i+i/len(f.load))%len(sources)], f.load[i%len(f.load)]
		if i < readersOfAll {
			f.addReader(from, to, 1, time.Millisecond)
		} else {
			f.addReader(from, to, workload.Zipf(1, i%(streams-1))/total, 20*time.Millisecond)
		}
	}
}

// runFloor returns the figures of the appends.
func runFloor(profile *hardware.Profile, load floorLoad, seed uint64) score.Figures {
	f := &floorRun{floorLoad: load, random: rand.New(rand.NewPCG(seed, 0)), filler: make([]byte, 64<<20)}
	f.network = hardware.NewNetwork(&f.clock, profile, seed)
	f.nodes = f.network.NewMachines(floorVoters, profile.Machines.VoterCores)
	f.nodes = append(f.nodes, f.network.NewMachines(load.gateways, profile.Machines.RelayCores)...)
	f.load = f.network.NewMachines(profile.Machines.LoadMachines, profile.Machines.LoadCores)
	count := len(f.nodes)
	for _, machine := range f.nodes[:floorVoters] {
		f.voters = append(f.voters, &floorVoter{
			run: f, machine: machine, acks: make([]*floorPipe, count),
			have: make([]int, count), ordered: make([]int, count), acked: make([]int, count),
		})
	}
	var gateways []*floorGateway
	for number := range count {
		if load.gateways == 0 || number >= floorVoters {
			gateways = append(gateways, f.newGateway(number))
		}
	}
	if load.readers {
		f.addReaders()
	}

	const producers = 2000
	var offers []func()
	for i := range producers {
		offers = append(offers, f.addProducer(f.load[i%len(f.load)], gateways[(i+i/len(f.load))%len(gateways)]))
	}
	shares := workload.ZipfWeights(producers, 0.7)
	arrivals := workload.Arrivals{PerSecond: load.rate, Random: f.random}
	var arrive func()
	arrive = func() {
		offers[shares.Draw(f.random)]()
		if next := arrivals.After(f.clock.Now()); next < floorEnd {
			f.clock.At(next, arrive)
		}
	}
	f.waits.Measure(floorWarmup, floorEnd)
	arrive()
	for f.clock.Now() < floorEnd || f.pending > 0 {
		f.clock.Step()
	}
	return score.Group{&f.waits}.Figures()
}
