package perf

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf/hardware"
)

// fault is one [[faults]] table, and what came of it.
type fault struct {
	*workload.Fault
	run    *run
	random *rand.Rand

	targets []wire.NodeID
	fired   time.Duration
	undone  time.Duration
	levelAt time.Duration // When, after that, its targets had caught up.
	failure string        // Why it did not happen.
}

func (f *fault) active() bool { return f.fired != 0 && f.undone == 0 }

func (r *run) planFaults() {
	if r.workload.Does(workload.OldDisk) {
		r.clock.At(r.measured.From, func() {
			for _, n := range r.nodes {
				n.oldDisk = n.disk.Image()
			}
		})
	}
	for i := range r.workload.Faults {
		f := &fault{Fault: &r.workload.Faults[i], run: r, random: r.newRandom()}
		r.faults = append(r.faults, f)
		r.clock.At(r.measured.From+f.At.Duration(), f.fire)
	}
}

// candidates are the nodes that a new fault may be done to.
func (r *run) candidates() (c workload.Candidates) {
	leader := r.leader()
	c.Sites = map[wire.NodeID]int{}
	for _, n := range r.nodes {
		c.Sites[n.id] = n.machine.Site
		down := slices.ContainsFunc(r.faults, func(f *fault) bool {
			return f.active() && f.TakesDown() && slices.Contains(f.targets, n.id)
		})
		switch {
		case down:
		case n == leader:
			c.Leader = n.id
		case n.id.IsRelay():
			c.Relays = append(c.Relays, n.id)
		default:
			c.Followers = append(c.Followers, n.id)
		}
	}
	return c
}

// fire does the fault as soon as there are nodes to do it to.
func (f *fault) fire() {
	r := f.run
	if r.now() >= r.measured.Until {
		f.failure = fmt.Sprintf("there was no %s to do it to before the run ended", f.Target)
		return
	}
	targets, found := f.Target.Choose(r.candidates(), f.random)
	if !found {
		r.clock.After(checkEvery, f.fire)
		return
	}
	f.targets = targets
	f.fired = r.now()
	r.say("%s: node %v", f.Do, f.targets)
	if f.Do == workload.Handover {
		f.handOver()
		return
	}
	for _, id := range f.targets {
		f.do(r.nodeByID[id])
	}
	until := r.measured.Until
	if f.For != nil {
		until = min(until, f.fired+f.For.Duration())
	}
	r.clock.At(until, func() {
		f.undone = r.now()
		for _, id := range f.targets {
			f.undo(r.nodeByID[id])
		}
	})
}

// handOver gives leadership to a targeted follower, or else lets the leader choose.
func (f *fault) handOver() {
	operator := f.run.newClient(0)
	operator.ask(&wire.HandoverRequest{To: f.Successor(f.targets)}, func(outcome *caller.Outcome) {
		f.undone = f.run.now()
		if outcome.Verdict != caller.Succeeded {
			f.failure = cmp.Or(outcome.Result.Detail, outcome.Result.Code.String())
		}
		operator.close()
	})
}

func (f *fault) do(n *node) {
	switch f.Do {
	case workload.Kill:
		n.kill()
	case workload.Wipe:
		n.kill()
		n.disk.Wipe()
	case workload.OldDisk:
		n.kill()
		n.disk.CopyFrom(n.oldDisk)
	case workload.Pause:
		n.process.pause(true)
	case workload.Isolate:
		n.machine.Isolate(true)
	case workload.SlowDisk:
		n.syncDelay = hardware.Milliseconds(f.FsyncMS)
	case workload.SlowNetwork:
		n.machine.Impairment = hardware.Impairment{
			Delay:          f.Delay(),
			Loss:           f.LossPercent / 100,
			BytesPerSecond: f.BytesPerSecond(),
		}
	case workload.SlowCPU:
		f.starve(n)
	case workload.FewerCores:
		n.machine.CoresTaken = n.machine.Cores - f.CoresLeft(n.machine.Cores)
	case workload.NoArchive:
		n.noArchive = true
	}
}

// starve takes the node's processors away for part of each period, until the fault is undone.
func (f *fault) starve(n *node) {
	if !f.active() {
		return
	}
	n.machine.StallProcessors(f.StarvedTime())
	f.run.clock.After(workload.StarvePeriod, func() { f.starve(n) })
}

func (f *fault) undo(n *node) {
	switch f.Do {
	case workload.Kill, workload.Wipe, workload.OldDisk:
		n.start()
	case workload.Pause:
		n.process.pause(false)
	case workload.Isolate:
		n.machine.Isolate(false)
	case workload.SlowDisk:
		n.syncDelay = 0
	case workload.SlowNetwork:
		n.machine.Impairment = hardware.Impairment{}
	case workload.FewerCores:
		n.machine.CoresTaken = 0
	case workload.NoArchive:
		n.noArchive = false
	}
}

// outages lists when nodes could not count toward promise 5. One that lost its disk is out until it has been rebuilt.
func (r *run) outages() (outages []audit.Outage) {
	for _, f := range r.faults {
		if f.Do == workload.Handover {
			continue
		}
		until := f.undone
		if f.LosesDisk() {
			until = cmp.Or(f.levelAt, r.now())
		}
		for _, id := range f.targets {
			outages = append(outages, audit.Outage{Node: id, Span: audit.Span{From: f.fired, Until: until}})
		}
	}
	return outages
}
