package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/local"
)

const (
	// patience is how long the end of a run waits for an answer before calling it infinitely slow.
	patience         = 30 * time.Second
	connectingAtOnce = 32
)

// run is one workload on one system.
type run struct {
	clock
	*console
	workload   *workload.Workload
	system     System
	peer       Peer    // Not nil if that is the system.
	native     *native // Nil if the cluster is known only as a peer.
	relays     []wire.NodeID
	processes  *local.Cluster // Nil if the cluster is somebody else's.
	dir        string
	archiveDir string // Empty if the archive is in dir.
	seed       uint64
	seeds      *rand.Rand

	part         Part
	meeting      meeting
	dealt        int           // Shards and readers, to all parts,
	sharesDealt  float64       // and the shards' weights.
	parts        []report.Part // On the first part, once the load is over.
	startAt      time.Time
	faultsByHand bool

	scope   audit.Scope
	streams []string
	traffic workload.Weights

	producers []*producerGroup
	consumers []*consumerGroup
	injector  *injector
	watch     watch

	producerThreads, consumerThreads   threads
	busiestProducers, busiestConsumers float64 // Of those, in the measured time.

	lateness  score.Series
	costs     costs
	collected uint64 // The generator's garbage collections in the measured time.
	profile   io.Writer

	logWriteP99 score.Milliseconds
	grown       map[wire.NodeID]exposition // Over the measured time.

	started  time.Duration // When the warm-up began.
	measured audit.Span

	historyMutex sync.Mutex
	history      *audit.History
}

// newRandom gives each part of the load its own random numbers, so that timing cannot change what is drawn.
func (r *run) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.seeds.Uint64(), r.seeds.Uint64()))
}

func (r *run) record(change func(*audit.History)) {
	r.historyMutex.Lock()
	defer r.historyMutex.Unlock()
	change(r.history)
}

func (r *run) foreign(stream string) bool { return r.scope.Foreign != nil && r.scope.Foreign(stream) }

// agree settles the plan. In somebody else's log the run keeps to new streams of its own.
func (r *run) agree(ctx context.Context) (agreed plan, err error) {
	if !r.part.first() {
		notes, err := r.meeting.hear(ctx)
		if err != nil || notes[0].Plan == nil {
			return plan{}, cmp.Or(err, errors.New("the first part sent no plan"))
		}
		return *notes[0].Plan, nil
	}
	agreed = plan{Seed: r.seed, Prefix: "s"}
	if r.processes == nil {
		agreed.Prefix = fmt.Sprintf("bench-%08x-", rand.Uint32())
		if agreed.From, err = r.findEnd(ctx); err != nil {
			return plan{}, err
		}
	}
	if r.peer != nil {
		if err := r.peer.CreateStreams(ctx, agreed.streams(r.workload)); err != nil {
			return plan{}, fmt.Errorf("creating the topics: %w", err)
		}
	}
	return agreed, r.meeting.tell(note{Plan: &agreed})
}

func (p plan) streams(w *workload.Workload) (names []string) {
	for i := range w.Streams.Count {
		names = append(names, fmt.Sprint(p.Prefix, i))
	}
	return names
}

// prepare names the streams and makes the clients.
func (r *run) prepare(ctx context.Context) error {
	r.clock, r.history, r.meeting.first = clock{time.Now()}, audit.NewHistory(0, uint8(r.part.index())), r.part.first()
	agreed, err := r.agree(ctx)
	if err != nil {
		return err
	}
	r.seed, r.history.Seed, r.seeds = agreed.Seed, agreed.Seed, rand.New(rand.NewPCG(agreed.Seed, 0))
	if r.streams, r.scope.From = agreed.streams(r.workload), agreed.From; r.processes == nil {
		r.scope.Foreign = func(stream string) bool { return !strings.HasPrefix(stream, agreed.Prefix) }
	}
	if r.peer != nil {
		r.peer.UseStreams(r.streams)
	}
	r.traffic = workload.ZipfWeights(len(r.streams), r.workload.Streams.Zipf)
	for i := range r.workload.Producers {
		r.producers = append(r.producers, r.newProducerGroup(i+1, &r.workload.Producers[i]))
	}
	for i := range r.workload.Consumers {
		r.consumers = append(r.consumers, r.newConsumerGroup(i+1, &r.workload.Consumers[i]))
	}
	r.injector = r.newInjector()
	return nil
}

// play runs the workload and audits it.
func (r *run) play(ctx context.Context) (audit.Verdict, error) {
	if err := r.prepare(ctx); err != nil {
		return audit.Verdict{}, err
	}
	if !r.part.first() {
		if err := r.load(ctx); err != nil {
			return audit.Verdict{}, err
		}
		return audit.Verdict{}, r.handIn(ctx)
	}
	var watcher sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	watcher.Go(func() { r.watchReplicas(watching) })
	defer watcher.Wait()
	defer stopWatching()
	if err := r.load(ctx); err != nil {
		return audit.Verdict{}, err
	}
	return r.audit(ctx)
}

// load does all that clients do, and leaves none of them running.
func (r *run) load(ctx context.Context) error {
	defer r.eachShard(ctx, func(_ context.Context, s *shard) error { s.stop(); return nil })
	defer r.eachConsumer(ctx, func(_ context.Context, c *consumer) error { c.client.Close(); return nil })
	releaseMemory := r.setMemoryAside(ctx)
	if err := r.setUp(ctx); err != nil {
		return err
	}
	releaseMemory()
	if err := r.meeting.inStep(ctx, func() error { return r.awaitStart(ctx) }); err != nil {
		return err
	}
	r.startClock()
	group, ctx := errgroup.WithContext(ctx)
	producing, produced := context.WithCancel(ctx)
	group.Go(func() error {
		defer produced()
		err := r.eachShard(ctx, func(ctx context.Context, s *shard) error { s.produce(ctx); return nil })
		r.sleepUntil(ctx, r.measured.Until)
		return err
	})
	group.Go(func() error {
		return r.eachConsumer(ctx, func(ctx context.Context, c *consumer) error { return c.work(ctx, producing) })
	})
	if r.part.first() {
		group.Go(func() error { return r.injector.inject(ctx) })
	}
	group.Go(func() error { r.measureCosts(ctx); return nil })
	return group.Wait()
}

// setUp does what comes before the warm-up. Clients connect a few at a time, as those of a running business did.
func (r *run) setUp(ctx context.Context) error {
	r.awaitFormatting(ctx)
	var greetings, openings []func(context.Context) error
	for _, g := range r.producers {
		for _, s := range g.shards {
			for _, p := range s.producers {
				greetings = append(greetings, p.current.client.Greet)
			}
		}
	}
	if err := r.connect(ctx, "producers", greetings); err != nil {
		return err
	}
	if entries := r.workload.PrefillEntries; entries > 0 {
		r.setProgress(func() string { return fmt.Sprintf("prefilling: %d of %d entries", r.appends().Finished(), entries) })
		if err := r.eachShard(ctx, func(ctx context.Context, s *shard) error { return s.prefill(ctx) }); err != nil {
			return err
		}
	}
	if err := r.meeting.inStep(ctx, func() error { return nil }); err != nil {
		return err
	}
	for _, g := range r.consumers {
		for _, c := range g.consumers {
			if g.Start == nil {
				openings = append(openings, c.open)
			}
		}
	}
	return r.connect(ctx, "readers", openings)
}

func (r *run) connect(ctx context.Context, who string, clients []func(context.Context) error) error {
	r.setProgress(func() string { return fmt.Sprintf("connecting %d %s", len(clients), who) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectingAtOnce)
	for _, connect := range clients {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return connect(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connecting the %s: %w", who, err)
	}
	return nil
}

// awaitStart holds the warm-up back so that the measured time begins when it was asked to.
func (r *run) awaitStart(ctx context.Context) error {
	if r.startAt.IsZero() {
		return nil
	}
	left := time.Until(r.startAt) - r.workload.Warmup.Duration()
	if left < 0 {
		return fmt.Errorf("the clients were ready %v too late to warm up before --start-at", -left.Round(time.Millisecond))
	}
	r.setProgress(func() string { return "waiting for the start" })
	r.sleepUntil(ctx, r.now()+left)
	return ctx.Err()
}

// series lists all that the run measures, in the same order on every part.
func (r *run) series() score.Group {
	all := append(r.appends(), &r.lateness)
	for _, g := range r.consumers {
		all = append(all, &g.deliveries, &g.linearizable, &g.catchUps)
	}
	return all
}

func (r *run) startClock() {
	r.started = r.now()
	r.measured.From = r.started + r.workload.Warmup.Duration()
	r.measured.Until = r.measured.From + r.workload.Seconds.Duration()
	for _, series := range r.series() {
		series.Measure(r.measured.From, r.measured.Until)
	}
	r.setProgress(r.describeLoad())
}

// work is a reader's whole life after the warm-up has begun.
func (c *consumer) work(ctx, producing context.Context) error {
	if start := c.group.Start; start != nil {
		c.run.sleepUntil(ctx, c.run.measured.From+start.Duration())
		for err := c.open(producing); err != nil; err = c.open(producing) {
			if !c.run.sleepUntil(producing, c.run.now()+surveyEvery) {
				return err
			}
		}
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.group.Linearizable > 0 {
		reads.Go(func() { c.readLinearizably(ctx) })
	}
	if c.group.Replays() && c.run.peer == nil {
		reads.Go(func() { c.timeCatchUp(producing) })
	}
	if err := c.consume(ctx, producing); err != nil {
		return err
	}
	reads.Wait()
	return nil
}

func (r *run) eachShard(ctx context.Context, do func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, g := range r.producers {
		for _, s := range g.shards {
			group.Go(func() error { return do(ctx, s) })
		}
	}
	return group.Wait()
}

func (r *run) eachConsumer(ctx context.Context, do func(context.Context, *consumer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, g := range r.consumers {
		for _, c := range g.consumers {
			group.Go(func() error { return do(ctx, c) })
		}
	}
	return group.Wait()
}
