// Package perf runs a benchmark's workload on the production core in virtual time, on modelled machines.
//
// Package sim asks whether the promises hold. This one asks how long things take: it drives the same replica and
// caller, with production's limits and timers, and charges for every packet, byte, sync and turn of the replica's
// thread. The same seed always gives the same figures, whatever computer runs it. The benchmark's audit is on.
//
//	hardware/                    machines, TCP connections, and the profile that describes them
//	cluster.go                   the voters and the relays
//	node.go jobs.go              a replica's thread and its jobs, as in package host
//	peers.go sessions.go         its connections to peers and to clients
//	client.go                    a caller's connections, as in package client
//	producers.go consumers.go    the load, as in package bench
//	faults.go                    what is done to the nodes
//	audit.go figures.go usage.go the verdict and the report
//
// docs/sizing.md says how to use it, and what it leaves out.
package perf

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/blob"
	"tideline/internal/sim/timeline"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf/hardware"
)

const (
	// patience is how long the run waits for an answer before calling it infinitely slow.
	patience = 30 * time.Second
	// checkEvery is how often the run looks whether a phase is over.
	checkEvery = 10 * time.Millisecond
	// connectGap is the time between two clients' first connections.
	connectGap = 100 * time.Microsecond
)

// Options describe a run.
type Options struct {
	Workload    *workload.Workload
	Name        string // Of the workload, for the report.
	Profile     *hardware.Profile
	ProfileName string
	Relays      int
	Gateways    int
	Edges       int
	Standbys    int  // Further relays, in a distant region.
	Zones       bool // Nodes and clients are told their sites. Standbys always are.
	Seed        uint64
	Leader      wire.NodeID // The voter that is to lead when the load begins, or 0 for whichever is elected.
	// AlwaysProxy keeps writers off the leader even when it could serve them.
	// It is off because it lost: append p50 was 22 and 51 ms, against 9.3 to 18.4 under the present rule. Turn it on only to
	// compare the two. See journal/decisions/writes/leader-or-proxy.md.
	AlwaysProxy bool
	// Progress, if set, is given a line for each virtual second. Notices is given what the nodes would log.
	Progress, Notices io.Writer
	// Measuring, if set, is called as the measured time begins and as it ends.
	Measuring func(begins bool)
}

// run is one workload on one cluster.
type run struct {
	ctx      context.Context
	options  *Options
	workload *workload.Workload
	profile  *hardware.Profile
	failure  error

	clock      timeline.Timeline
	coroutines timeline.Coroutines
	runningJob *job
	network    *hardware.Network
	blobs      blob.Pool
	archive    *archive
	random     *rand.Rand // For all that depends on what the cluster does.
	seeds      *rand.Rand // For the load, which does not.

	nodes        []*node // The voters, and then the relays.
	nodeByID     map[wire.NodeID]*node
	nodeByAddr   map[string]*node
	addrs        []string
	loadMachines []*hardware.Machine
	clientsMade  int

	streams          []string
	traffic          workload.Weights
	entriesPerAppend float64 // The mean.
	producers        []*producerGroup
	connections      []*connection
	consumers        []*consumerGroup
	faults           []*fault
	unanswered       int // Appends and linearizable reads.
	failedAppends    int
	samples          []score.Sample

	history  *audit.History
	started  time.Duration // When the warm-up began.
	measured audit.Span    // Zero before that.
	stopped  bool
	watch    watch
}

// Run always returns a report, which has figures only if the run was finished and passed its audit.
func Run(ctx context.Context, options Options) *report.Report {
	r := &run{ctx: ctx, options: &options, workload: options.Workload, profile: options.Profile}
	defer r.coroutines.Close()
	r.random = rand.New(rand.NewPCG(options.Seed, 0))
	r.seeds = rand.New(rand.NewPCG(options.Seed, 2))
	r.network = hardware.NewNetwork(&r.clock, r.profile, options.Seed)
	r.history = audit.NewHistory(options.Seed, 0)

	result := &report.Report{Workload: options.Name, About: r.workload.About, Seed: options.Seed}
	for _, phase := range []func(){r.startCluster, r.placeLeader, r.setUp, r.offerLoad, r.drain, func() { result.Audit = r.audit() }} {
		phase()
		if r.failure != nil {
			result.Error = r.failure.Error()
			return result
		}
	}
	result.AuditOK = result.Audit.OK()
	if result.AuditOK {
		result.Figures = r.figures()
	}
	return result
}

// placeLeader hands over, if another voter than the wanted one was elected.
func (r *run) placeLeader() {
	wanted := r.nodeByID[r.options.Leader]
	if wanted == nil || wanted == r.leader() {
		return
	}
	operator := r.newClient(0)
	operator.ask(&wire.HandoverRequest{To: r.options.Leader}, func(*caller.Outcome) { operator.close() })
	if !r.runUntil(patience, func() bool { return wanted == r.leader() }) {
		r.fail(fmt.Errorf("voter %d did not take over", r.options.Leader))
	}
}

func (r *run) now() time.Duration { return r.clock.Now() }

func (r *run) measuring() bool { return r.measured.Until > 0 }

func (r *run) newRandom() *rand.Rand { return r.newRandomFrom(r.seeds) }

func (r *run) newRandomFrom(source *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(source.Uint64(), source.Uint64()))
}

// fail ends the run. Only the first reason is kept.
func (r *run) fail(reason error) {
	if r.failure == nil {
		r.failure = reason
	}
}

func (r *run) say(format string, arguments ...any) {
	if r.options.Progress != nil {
		fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
	}
}

func (r *run) noteNotice(id wire.NodeID, posted notice.Notice) {
	if r.options.Notices != nil && posted.Level != notice.Trace {
		fmt.Fprintf(r.options.Notices, "%9.4f s  node %d: %v\n", (r.now() - r.measured.From).Seconds(), id, posted.Text)
	}
}

// runUntil lets virtual time pass until a condition holds, and reports false if it did not within the limit.
func (r *run) runUntil(limit time.Duration, condition func() bool) bool {
	deadline := r.now() + limit
	for r.failure == nil && !condition() {
		if r.now() >= deadline {
			return false
		}
		reached := false
		r.clock.At(min(r.now()+checkEvery, deadline), func() { reached = true })
		for !reached && r.failure == nil {
			r.clock.Step()
		}
		if r.ctx.Err() != nil {
			r.fail(context.Cause(r.ctx))
		}
	}
	return r.failure == nil
}

func (r *run) runFor(length time.Duration) { r.runUntil(length, func() bool { return false }) }

// onArrivals calls do at each arrival from now until the measured time is over.
func (r *run) onArrivals(arrivals workload.Arrivals, do func()) {
	var arrive func()
	planNext := func() {
		due := r.measured.From + arrivals.After(r.now()-r.measured.From)
		if due < r.measured.Until {
			r.clock.At(due, arrive)
		}
	}
	arrive = func() {
		do()
		planNext()
	}
	planNext()
}

// setUp makes and connects the clients, and prefills the log.
func (r *run) setUp() {
	w := r.workload
	for i := range w.Streams.Count {
		r.streams = append(r.streams, fmt.Sprint("s", i))
	}
	r.traffic = workload.ZipfWeights(len(r.streams), w.Streams.Zipf)
	var greetings, openings []func(done func())
	for i := range w.Producers {
		g := r.newProducerGroup(i+1, &w.Producers[i])
		r.producers = append(r.producers, g)
		for _, p := range g.producers {
			greetings = append(greetings, p.greet)
		}
	}
	for i := range w.Consumers {
		g := r.newConsumerGroup(i+1, &w.Consumers[i])
		r.consumers = append(r.consumers, g)
		for _, c := range g.consumers {
			if g.Start == nil {
				openings = append(openings, c.open)
			}
		}
	}
	r.connect("producers", greetings)
	r.prefill()
	r.connect("readers", openings)
	r.runFor(time.Second) // Clients settle on their nodes, as those of a running business have.
}

func (r *run) connect(who string, clients []func(done func())) {
	left := len(clients)
	for i, connect := range clients {
		r.clock.After(time.Duration(i)*connectGap, func() { connect(func() { left-- }) })
	}
	if !r.runUntil(time.Duration(left)*connectGap+patience, func() bool { return left == 0 }) {
		r.fail(fmt.Errorf("%d %s could not connect", left, who))
	}
}

func (r *run) prefill() {
	if r.workload.PrefillEntries == 0 {
		return
	}
	r.say("prefilling %d entries", r.workload.PrefillEntries)
	r.dealPrefill()
	for _, g := range r.producers {
		g.prefill()
	}
	finished := r.runUntil(time.Hour, func() bool { return r.unanswered == 0 })
	if !finished || r.failedAppends > 0 {
		r.fail(errors.New("the log did not save all of prefill_entries"))
	}
}

// offerLoad runs the warm-up and the measured time.
func (r *run) offerLoad() {
	r.started = r.now()
	r.measured.From = r.started + r.workload.Warmup.Duration()
	r.measured.Until = r.measured.From + r.workload.Seconds.Duration()
	for _, g := range r.producers {
		g.waits.Measure(r.measured.From, r.measured.Until)
		g.begin()
	}
	for _, g := range r.consumers {
		g.deliveries.Measure(r.measured.From, r.measured.Until)
		g.linearizable.Measure(r.measured.From, r.measured.Until)
		g.catchUps.Measure(r.measured.From, r.measured.Until)
		for _, c := range g.consumers {
			c.begin()
		}
	}
	if tell := r.options.Measuring; tell != nil {
		r.clock.At(r.measured.From, func() { tell(true) })
		r.clock.At(r.measured.Until, func() { tell(false) })
	}
	r.planFaults()
	r.startWatching()
	for r.now() < r.measured.Until && r.failure == nil {
		before := r.appends().Finished()
		r.runFor(min(time.Second, r.measured.Until-r.now()))
		r.say("%5.1f of %v s: %d entries saved, append p99 %v", (r.now() - r.measured.From).Seconds(),
			r.workload.Seconds, r.appends().Finished()-before, r.appends().RecentP99())
	}
}

// drain waits for the last answers and deliveries, and then stops the clients.
func (r *run) drain() {
	r.say("waiting for %d answers, and for the readers", r.unanswered)
	r.runUntil(patience, func() bool { return r.unanswered == 0 })

	var live []*consumer
	for _, g := range r.consumers {
		if g.Live() {
			live = append(live, g.consumers...)
		}
	}
	for _, c := range live {
		c.learnWhatIsOwed()
	}
	level := 0
	r.runUntil(patience, func() bool {
		for level < len(live) && live[level].caughtUp() {
			level++
		}
		return level == len(live)
	})

	r.stopped = true
	for _, c := range live {
		c.settle()
	}
	for _, g := range r.producers {
		for _, p := range g.producers {
			p.abandonBacklog()
		}
	}
	for _, c := range r.connections {
		c.close()
	}
	for _, g := range r.consumers {
		for _, c := range g.consumers {
			c.close()
		}
	}
}
