package sim

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/kafka"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
	"tideline/internal/sim/traffic"
)

const cluster wire.ClusterID = 0x51a

// world is one run in progress.
type world struct {
	leeway  Leeway
	ends    logEnds
	plan    *plan.Plan
	timers  timing.Timers // For the plan's configured round trip.
	outcome Outcome
	pace    pace

	timeline timeline.Timeline
	recorder *trace.Recorder
	network  *network.Network
	site     *machine.Site
	ledger   *ledger.Ledger
	conduct  *conduct.Monitor
	traffic  *traffic.Traffic
	kafka    *kafka.Clients

	transactions *kafka.Transactions // Nil in most plans.
	workers      *traffic.Workers    // Nil in most plans.
	topicUser    *traffic.TopicUser  // Nil without Kafka clients.

	nodes    [place.Limit]*node
	founders place.Set
	machines place.Set // Those that exist so far.
	relays   place.Set

	heard       []*wire.Envelope // Only to spare each round an allocation.
	candidacies map[candidacy]wire.LogID

	injector   injector
	operator   operator
	rehearsals rehearsals
	expect     expectations
	archivist  archivist
	upgrader   upgrader

	script
	leadership
	changes
	mistakes
	outcomes
}

// node is a machine and what the world remembers about it.
type node struct {
	*machine.Machine
	wanted     bool   // Its supervisor restarts it if it exits.
	fate       string // Why it has stopped for good, if it has.
	led        wire.Term
	asked      map[request]question // What it has not yet answered.
	credits    credits
	fading     fading
	service    service
	answers    answers
	users      replica.KnownUsers
	generation uint64        // Of its rows, when they were last checked.
	troubledAt time.Duration // When it was last seen unfit to stand for election.
	faultedAt  time.Duration // When it last judged a leader unhealthy, or handed over for its own disk.
	relayRun
	harms
	promises
	hearing hearing
	past    past

	checkpointSyncs int // See rehearsals.sometimes.

	hasWarnedOfStranger bool
}

func newWorld(p *plan.Plan, observer trace.Observer) *world {
	w := &world{plan: p, outcome: Outcome{Notices: map[notice.Name]int{}, Faults: map[plan.Verb]int{}}}
	w.injector.world, w.operator.world, w.rehearsals.world, w.expect.world, w.archivist.world = w, w, w, w, w
	w.upgrader.world = w
	w.timers = timing.For(p.Replica.Timing.RoundTrip)
	w.recorder = trace.NewRecorder(&w.timeline, observer)
	w.network = network.New(&w.timeline, w.recorder, p.Seed, p.Latency)
	w.network.ByReference = p.ByReference
	w.network.Distance = p.Distance
	w.site = &machine.Site{
		Timeline: &w.timeline, Coroutines: new(timeline.Coroutines), Recorder: w.recorder, Network: w.network,
		Watcher: w, Seed: p.Seed, Speeds: p.Speeds,
	}
	w.founders = firstMachines(p.Replicas)
	rules := ledger.Rules{Founders: w.founders, StrictRecovery: p.Replica.StrictRecovery, DeleteOld: p.Replica.DeleteOld, HasUsers: p.Admins}
	rules.RetainBytes, rules.ArchiveBytes, rules.ArchiveAge = p.Replica.RetainBytes, p.Replica.ArchiveBytes, p.Replica.ArchiveAge
	if p.Keeper != 0 {
		rules.Keepers = place.SetOf(wire.NodeID(p.Keeper))
	}
	if p.LongKeeper != 0 {
		rules.LongKeepers = place.SetOf(wire.NodeID(p.LongKeeper))
	}
	rules.ClientIdle, rules.IssuedClients, rules.ShelfBytes = p.Replica.Timing.ClientIdle, p.Replica.Limits.IssuedClients, p.Replica.Limits.ShelfBytes
	rules.Quotas = p.Quotas().Users
	if p.Replica.HasArchive {
		w.site.AddArchive()
		rules.Archive, rules.LongLog = w.site.Archive.Archive, p.LongLog
	}
	w.site.MemoryMarks = p.MemoryMarks
	if p.Replica.HasArchive && p.MirrorsAnchors {
		w.site.Anchors = map[wire.NodeID]store.Anchor{}
	}
	if p.ByOutcome {
		w.site.Watcher, w.excuses = outcomeWatcher{w}, newExcuses()
	}
	w.ledger = ledger.New(rules, w.recorder)
	w.ledger.Now = w.now
	w.ledger.OnFork, w.ledger.InReach = w.endHistory, w.inReach
	w.conduct = conduct.New(w.ledger, w.timers.Grace, w.timers.ElectionTimeout, w.timers.RoundTrip)
	w.rehearsals.random, w.candidacies = chance.New(p.Seed, "rehearsals", 0), map[candidacy]wire.LogID{}

	everyMachine := p.Replicas
	for _, step := range p.Steps {
		if step.Verb == plan.Add || step.Verb == plan.Outgrow || step.Verb == plan.Replace {
			everyMachine++
		}
	}
	var gateways place.Set
	if p.Gateway {
		gateways = place.SetOf(place.Gateway)
	}
	if p.Edge {
		gateways |= place.SetOf(place.Edge)
	}
	w.traffic = traffic.Start(traffic.Setting{
		Timeline: &w.timeline, Network: w.network, Ledger: w.ledger, Seed: p.Seed, Machines: firstMachines(everyMachine),
		Relays: firstRelays(p.Relays), Gateways: gateways,
		Delivered: func(stream string, key []byte) { w.transactions.CheckDelivered(stream, key) },
	}, p.Traffic)
	w.kafka = kafka.Start(w.traffic, p.KafkaClients)
	startTopicUsers(w.traffic, p)
	if p.Transactions && p.KafkaClients > 0 {
		w.transactions = w.kafka.StartTransactions()
		if p.Trims {
			w.traffic.StartStagedEraser(w.transactions.PickStaged)
		}
	}
	if p.Admins {
		w.traffic.StartAdmins()
	}
	if p.Workers {
		w.workers = w.traffic.StartWorkers()
	}
	if p.TopicUser {
		w.topicUser = w.traffic.StartTopicUser()
	}
	return w
}

func firstMachines(count int) place.Set { return (1<<(count+1) - 1) & place.Machines }

func memberAt(where place.Place) wire.Member {
	member := wire.Member{ID: where.Node(), Addr: where.Addr(), Peer: where.Addr()}
	if !member.ID.IsGateway() {
		member.Kafka = where.Addr() + ":9092"
	}
	return member
}

// found creates the cluster, and starts its replicas at about the same time.
func (w *world) found() {
	random := chance.New(w.plan.Seed, "founding", 0)
	for where := range w.founders.All() {
		n := w.addMachine(where)
		w.foundOn(n, cluster)
		w.runFor(random.Latency(time.Millisecond))
		w.start(n)
	}
	for where := range (w.traffic.Relays | w.traffic.Gateways).All() {
		w.newborn |= place.SetOf(where)
		w.start(w.addMachine(where))
	}
}

func (w *world) foundOn(n *node, id wire.ClusterID) {
	var members []wire.Member
	for where := range w.founders.All() {
		members = append(members, memberAt(where))
	}
	if err := replica.Found(n.Disk, id, n.ID(), members); err != nil {
		failure.Raise(failure.StaysUp, "replica %v cannot be founded: %v", n.Place, err)
	}
}

func (w *world) addMachine(where place.Place) *node { return w.addMachineFor(where.Node(), where) }

func (w *world) addMachineFor(id wire.NodeID, where place.Place) *node {
	config := w.plan.Replica
	config.Timing.Timers = w.timers
	config.Quotas = w.plan.Quotas()
	config.Cluster, config.Node = cluster, id
	if w.plan.Uneven {
		drawOwnSizes(&config, chance.New(w.plan.Seed, "sizes", int(where)))
	}
	config.StrictRecovery = w.isStrict(id)
	if int(config.Node) == w.plan.Keeper {
		config.RetainBytes, config.DeleteOld, config.ArchiveBytes, config.ArchiveAge = 0, false, 0, 0
	} else if int(config.Node) == w.plan.LongKeeper {
		config.ArchiveBytes *= 2
	}
	if config.Self = memberAt(place.Of(id)); where > place.FirstRelay && where < place.FirstRelay+3 && !w.plan.Unpinned {
		config.Follow = config.Node - 1
	}
	if source := wire.NodeID(w.plan.Team); source != 0 && source != id && id.IsRelay() && !id.IsGateway() {
		config.Follow = source
	}
	if w.plan.Admins {
		config.FirstUsers = traffic.FirstUsers()
		config.Timing.LeastAge = 0 // Or, with several users, delete_old would wait a day.
	}
	if w.plan.OldRelease {
		config.Release = oldRelease
	}
	config.Zone = zoneOf(id, w.plan.Zones)
	n := &node{Machine: w.site.New(where, config), asked: map[request]question{}, credits: credits{}}
	w.ledger.Copies.Watch(where, n.Disk)
	w.kafka.Host(n.Machine)
	w.nodes[where] = n
	w.machines, w.relays = w.machines|place.SetOf(where)&place.Machines, w.relays|place.SetOf(where)&place.Relays
	return n
}

func (w *world) start(n *node) {
	if n.wanted = true; n.fate == "" {
		n.SetSeeds(w.listedMembers(n))
		w.upgrader.beforeStart(n)
		n.Start()
	}
}

// endHistory is called when a loss is excused. What clients saw until then must still be right.
func (w *world) endHistory() {
	if !w.plan.MayLose {
		failure.Raise(failure.Expected, "entries were lost to a rollback, and the plan does not allow for that")
	}
	w.audit()
	w.traffic.Stop()
}

func (w *world) now() time.Duration { return w.timeline.Now() }

// runUntil lets time pass until the condition holds, which it reports, or until the deadline.
func (w *world) runUntil(deadline time.Duration, met func() bool) bool {
	late := false
	w.timeline.At(deadline, func() { late = true })
	for !met() {
		if late {
			return false
		}
		w.countEvent()
		w.recorder.Acting = 0
		w.timeline.Step()
	}
	return true
}

func (w *world) runFor(length time.Duration) {
	w.runUntil(w.now()+length, func() bool { return false })
}

// each calls do for the machines in the set.
func (w *world) each(set place.Set, do func(*node)) {
	for where := range (set & (w.machines | w.relays)).All() {
		do(w.nodes[where])
	}
}

// those are the machines in the set that pass a test.
func (w *world) those(set place.Set, test func(*node) bool) (passed place.Set) {
	w.each(set, func(n *node) {
		if test(n) {
			passed |= place.SetOf(n.Place)
		}
	})
	return passed
}

func startTopicUsers(world *traffic.Traffic, p *plan.Plan) {
	if p.Trims {
		world.StartTrimmer(p.ErasesFirst)
	}
	if p.Trims && p.Tunes {
		world.StartTuner(kafka.Topics()...)
	}
}
