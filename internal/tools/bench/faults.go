package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline/internal/core/wire"
	hostfault "tideline/internal/server/fault"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/local"
)

// fault is one [[faults]] table, and what came of it.
type fault struct {
	*workload.Fault
	random *rand.Rand

	targets []wire.NodeID
	fired   time.Duration // Just before it was done.
	undoing time.Duration // Just before it was undone,
	undone  time.Duration // and just after.
	failure error         // Why it did not happen.
	feeders sync.Map      // For each node that it starves, the function that ends that.
}

// injector does the faults. They may overlap, so it knows which replicas are already out of action.
type injector struct {
	run    *run
	faults []*fault

	mutex  sync.Mutex
	down   map[wire.NodeID]bool
	copied chan struct{} // Closed once the copies for old_disk exist.
	turns  sync.Map      // A mutex for each node, held while a fault is done to it or undone.
}

func (r *run) newInjector() *injector {
	in := &injector{run: r, down: make(map[wire.NodeID]bool), copied: make(chan struct{})}
	for i := range r.workload.Faults {
		in.faults = append(in.faults, &fault{Fault: &r.workload.Faults[i], random: r.newRandom()})
	}
	return in
}

// inject returns once every fault has been done and undone, which is at the end of the measured time at the latest.
func (in *injector) inject(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if slices.ContainsFunc(in.faults, func(f *fault) bool { return f.Do == workload.OldDisk }) && !in.run.faultsByHand {
		group.Go(func() error { return in.copyDisks(ctx) })
	}
	for _, f := range in.faults {
		group.Go(func() error {
			if err := in.play(ctx, f); err != nil {
				return fmt.Errorf("%s at %v s: %w", f.Do, f.At, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// copyDisks copies every replica, since targets are chosen only when their faults fire.
func (in *injector) copyDisks(ctx context.Context) error {
	defer close(in.copied)
	if !in.run.sleepUntil(ctx, in.run.measured.From) {
		return nil
	}
	return in.each(in.run.holders(), func(node *local.Node) error { return node.CopyData(in.copyOf(node)) })
}

func (in *injector) copyOf(node *local.Node) string {
	return filepath.Join(in.run.dir, fmt.Sprintf("old-node-%d", node.ID()))
}

func (in *injector) each(ids []wire.NodeID, do func(*local.Node) error) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return do(in.run.processes.Node(id)) })
	}
	return group.Wait()
}

// eachInTurn keeps two faults from acting on a node at once. Or one could kill it while another is still slowing it.
func (in *injector) eachInTurn(f *fault, act func(*fault, *local.Node) error) error {
	return in.each(f.targets, func(node *local.Node) error {
		turn, _ := in.turns.LoadOrStore(node, new(sync.Mutex))
		turn.(*sync.Mutex).Lock()
		defer turn.(*sync.Mutex).Unlock()
		if f.Slows() && !node.Running() {
			return nil // Another fault killed it, and it will come back at full speed.
		}
		return act(f, node)
	})
}

func (in *injector) play(ctx context.Context, f *fault) error {
	r := in.run
	if r.faultsByHand && f.Do != workload.Handover {
		in.witness(ctx, f)
		return nil
	}
	r.sleepUntil(ctx, r.measured.From+f.At.Duration())
	if f.LosesDisk() && slices.ContainsFunc(in.faults, func(f *fault) bool { return f.Do == workload.OldDisk }) {
		<-in.copied
	}
	for ctx.Err() != nil || !in.aim(f) {
		if !r.sleepUntil(ctx, r.now()+surveyEvery/5) || r.now() >= r.measured.Until {
			f.failure = fmt.Errorf("there was no %s to do it to before the run ended", f.Target)
			return nil
		}
	}
	f.fired = r.now()
	r.say("%s: replica %v", f.Do, f.targets)
	if f.SparesNodes() {
		if f.Do == workload.Handover {
			f.failure = in.handOver(ctx, f)
		} else {
			for _, id := range f.targets {
				node := r.processes.Node(id).Config
				r.native.sockets.breakThoseTo(node.Listening(node.Addr))
			}
		}
		f.undoing, f.undone = r.now(), r.now()
		return nil
	}
	if err := in.eachInTurn(f, in.do); err != nil {
		return err
	}
	release, err := f.confineGenerator()
	if err != nil {
		return err
	}
	defer release()
	until := r.measured.Until
	if f.For != nil {
		until = min(until, f.fired+f.For.Duration())
	}
	if !r.sleepUntil(ctx, until) {
		return nil
	}
	f.undoing = r.now()
	err = in.eachInTurn(f, undo)
	f.undone = r.now()
	r.say("end of %s: replica %v", f.Do, f.targets)
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.markDown(f, false)
	return err
}

// witness marks a fault that somebody else does at its time. Of its targets only the leader can be known, and it is
// noted a moment early, since their clock may be ahead.
func (in *injector) witness(ctx context.Context, f *fault) {
	r := in.run
	f.fired, f.undone = r.measured.From+f.At.Duration(), r.measured.Until
	if f.For != nil {
		f.undone = min(f.undone, f.fired+f.For.Duration())
	}
	f.undoing = f.undone
	r.sleepUntil(ctx, f.fired-surveyTimeout)
	if leader, _ := r.watch.latest().leader(); f.Target == workload.All {
		f.targets = r.system.Replicas()
	} else if leader != 0 && f.Target == workload.Leader {
		f.targets = []wire.NodeID{leader}
	}
	if r.sleepUntil(ctx, f.fired) {
		r.say("%s of %s is due, by hand", f.Do, f.Target)
	}
}

// aim chooses the fault's targets among the replicas that no other fault has taken down, if it can yet.
func (in *injector) aim(f *fault) bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	leader, _ := in.run.watch.latest().leader()
	if in.down[leader] {
		leader = 0
	}
	unfit := func(id wire.NodeID) bool { return id == leader || in.down[id] }
	candidates := workload.Candidates{
		Leader:    leader,
		Followers: slices.DeleteFunc(slices.Clone(in.run.system.Replicas()), unfit),
		Relays:    slices.DeleteFunc(slices.Clone(in.run.relays), unfit),
	}
	targets, found := f.Target.Choose(candidates, f.random)
	if !found {
		return false
	}
	f.targets = targets
	in.markDown(f, true)
	return true
}

func (in *injector) markDown(f *fault, down bool) {
	if f.TakesDown() {
		for _, id := range f.targets {
			in.down[id] = down
		}
	}
}

// handOver gives leadership to a targeted follower, or else lets the leader choose.
func (in *injector) handOver(ctx context.Context, f *fault) error {
	return in.run.system.Handover(ctx, f.Successor(f.targets))
}

func (in *injector) do(f *fault, node *local.Node) error {
	switch f.Do {
	case workload.Pause:
		return node.Pause()
	case workload.Isolate:
		return node.Isolate()
	case workload.Wipe:
		return node.Wipe()
	case workload.OldDisk:
		return node.RestoreData(in.copyOf(node))
	case workload.SlowDisk:
		return node.SlowSyncs(time.Duration(f.FsyncMS * float64(time.Millisecond)))
	case workload.SlowNetwork:
		return node.SlowNetwork(hostfault.Slowness{Delay: f.Delay(), Loss: f.LossPercent / 100, BytesPerSecond: f.BytesPerSecond()})
	case workload.SlowCPU:
		feed, err := node.Starve(f.StarvedTime(), workload.StarvePeriod)
		return f.keepFeeder(node, feed, err)
	case workload.FewerCores:
		feed, err := node.Confine(f.CoresLeft(runtime.NumCPU()))
		return f.keepFeeder(node, feed, err)
	case workload.NoArchive:
		return node.CutOffArchive(true)
	}
	node.Kill()
	return nil
}

func (f *fault) keepFeeder(node *local.Node, feed func(), err error) error {
	if err == nil {
		f.feeders.Store(node, feed)
	}
	return err
}

// confineGenerator has a fault that takes cores from all the replicas take them from the whole machine, as a hypervisor would.
// The generator would otherwise move to those cores, and leave the replicas more than they had.
func (f *fault) confineGenerator() (release func(), err error) {
	if f.Do != workload.FewerCores || f.Target != workload.All {
		return func() {}, nil
	}
	return local.Confine(os.Getpid(), f.CoresLeft(runtime.NumCPU()))
}

func undo(f *fault, node *local.Node) error {
	switch f.Do {
	case workload.Pause:
		return node.Resume()
	case workload.Isolate:
		return node.Heal()
	case workload.SlowDisk:
		return node.SlowSyncs(0)
	case workload.SlowNetwork:
		return node.SlowNetwork(hostfault.Slowness{})
	case workload.NoArchive:
		return node.CutOffArchive(false)
	case workload.SlowCPU, workload.FewerCores:
		if feed, isStarved := f.feeders.Load(node); isStarved {
			feed.(func())()
		}
		return nil
	}
	return node.Start()
}
