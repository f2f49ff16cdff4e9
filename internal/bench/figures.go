package bench

import (
	"slices"
	"time"

	"tideline/internal/audit"
	"tideline/internal/bench/probe"
	"tideline/internal/bench/report"
	"tideline/internal/bench/score"
	"tideline/internal/bench/workload"
	"tideline/internal/wire"
)

func (r *run) appends() (all score.Group) {
	for _, g := range r.producers {
		all = append(all, &g.waits)
	}
	return all
}

func (r *run) liveDeliveries() (all score.Group) {
	for _, g := range r.consumers {
		if g.Live() {
			all = append(all, &g.deliveries)
		}
	}
	return all
}

func (r *run) figures(machine report.Machine) *report.Figures {
	appends, deliveries := r.appends(), r.liveDeliveries()
	f := &report.Figures{
		Seconds: float64(r.workload.Seconds), Appends: appends.Figures(), Deliveries: deliveries.Figures(),
		LongestPause: score.Longest(appends.Whole().Pause, deliveries.Whole().Pause),
		Machine:      machine, DiskCeiling: machine.WriteMBPerS * 1e6 / probe.Writers / r.meanEntryBytes(),
		Generator: report.Generator{Lateness: score.Group{&r.lateness}.Figures(), Parts: r.parts},
	}
	for _, part := range r.parts {
		f.Generator.Collections += part.Collections
		f.Generator.Cores, f.Generator.PeakMiB = f.Generator.Cores+part.Cores, f.Generator.PeakMiB+part.PeakMiB
	}
	f.EntriesPerSecond, f.AppendP99, f.DeliveryP99 = f.Appends.PerSecond, f.Appends.P99, f.Deliveries.P99
	r.addGroups(f)
	r.addFaults(f)
	for _, id := range r.holders() {
		f.Replicas = append(f.Replicas, r.replicaFigures(id))
	}
	step := time.Second
	if r.workload.Seconds <= 120 {
		step /= 10
	}
	f.Timeline.Step = step.Seconds()
	f.Timeline.Appends, f.Timeline.Deliveries = appends.Timeline(step), deliveries.Timeline(step)
	return f
}

// meanEntryBytes weighs the groups by what they saved. With nothing saved it is the default size.
func (r *run) meanEntryBytes() float64 {
	var bytes, entries float64
	for _, g := range r.producers {
		saved := float64(score.Group{&g.waits}.Finished())
		bytes, entries = bytes+saved*max(g.MeanEntryBytes(), audit.StampBytes), entries+saved
	}
	if entries == 0 {
		return workload.DefaultEntryBytes
	}
	return bytes / entries
}

func (r *run) addGroups(f *report.Figures) {
	add := func(name string, kind report.Kind, overall bool, series *score.Series) {
		figures := score.Group{series}.Figures()
		f.Groups = append(f.Groups, report.Group{Name: name, Kind: kind, Overall: overall, Figures: figures})
	}
	for _, g := range r.producers {
		add(g.name, report.Append, true, &g.waits)
	}
	var linearizable score.Group
	for _, g := range r.consumers {
		if add(g.name, report.Delivery, g.Live(), &g.deliveries); g.Linearizable > 0 {
			add(g.name, report.LinearizableRead, true, &g.linearizable)
			linearizable = append(linearizable, &g.linearizable)
		}
	}
	f.Linearizable = linearizable.Figures()
}

func (r *run) addFaults(f *report.Figures) {
	faults, first := r.injector.faults, r.measured.Until
	for _, done := range faults {
		first = min(first, r.measured.From+done.At.Duration())
	}
	f.UsualP99 = r.appends().UsualP99(first)
	for _, done := range faults {
		f.Faults = append(f.Faults, r.faultFigures(done, f.UsualP99))
	}
	for _, at := range r.watch.elections() {
		blamed := slices.ContainsFunc(faults, func(done *fault) bool { return done.explainsElection(at) })
		if !blamed && at <= r.measured.Until {
			f.ElectionsWithoutFault++
		}
	}
}

// explainsElection is true only near a fault's two ends: a replica that has been away for a while explains nothing.
// A slow disk is still there, so it can cause one at any time.
func (f *fault) explainsElection(at time.Duration) bool {
	// A survey bears the time at which it began, which may be a little before what it saw.
	within := func(from, until time.Duration) bool {
		return from-surveyTimeout <= at && at <= until+audit.ResumeWithin
	}
	return f.fired != 0 &&
		(within(f.fired, f.fired) || within(f.undoing, f.undone) || f.Do == workload.SlowDisk && within(f.fired, f.undone))
}

func (r *run) faultFigures(done *fault, usual score.Milliseconds) report.Fault {
	f := report.Fault{
		Do: string(done.Do), Target: string(done.Target), Replicas: done.targets, At: float64(done.At),
		ProducerPause: score.None, ConsumerPause: score.None, NormalAfter: score.None,
		LevelAfter: score.None, CatchUpP99: score.None,
	}
	if done.failure != nil {
		f.Failure = done.failure.Error()
	}
	if done.fired == 0 {
		return f
	}
	f.At, f.Undone = (done.fired - r.measured.From).Seconds(), (done.undone - r.measured.From).Seconds()
	// A fault answers for all that follows it, its replica's return included, until the next one after that.
	until := r.measured.Until
	for _, other := range r.injector.faults {
		if other.fired > done.undone {
			until = min(until, other.fired)
		}
	}
	f.ProducerPause = r.appends().Between(done.fired, until).Pause
	f.ConsumerPause = r.liveDeliveries().Between(done.fired, until).Pause
	f.NormalAfter = r.appends().NormalAfter(done.fired, usual)
	if done.Do == workload.Handover || len(done.targets) == 0 {
		return f
	}
	level := done.undoing
	for _, id := range done.targets {
		at, ok := r.watch.levelAt(id, done.undone)
		if !ok {
			f.LevelAfter = score.Infinite
			return f
		}
		level = max(level, at)
	}
	f.LevelAfter, f.LevelWithinRun = score.InMilliseconds(level-done.undoing), level <= r.measured.Until
	f.CatchUpP99 = r.appends().Between(done.undoing, level).P99
	return f
}

func (r *run) replicaFigures(id wire.NodeID) report.Replica {
	replica := report.Replica{ID: id, Cost: r.costs[id]}
	replica.GreatestLag, replica.MissingBytes = r.watch.greatestLag(id, r.measured.From, r.measured.Until)
	last, leads := r.measured.From, false
	for _, taken := range r.watch.all() {
		at := min(max(taken.at, last), r.measured.Until)
		if leader, _ := taken.leader(); leader != 0 {
			leads = leader == id
		}
		if leads {
			replica.Led += (at - last).Seconds() / float64(r.workload.Seconds)
		}
		last = at
	}
	return replica
}
