package report

import (
	"slices"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
)

// Recording is what a run saw. The benchmark and the simulator both get their figures from one, so that the figures have
// the same meanings. docs/benchmark.md defines them.
type Recording struct {
	Seconds   float64
	Measured  audit.Span
	Series    []Series
	Faults    []FaultRecord
	Elections []time.Duration // When each was seen.
	// ElectionSlack is how long before an election it may have been seen, by a survey that began earlier.
	ElectionSlack time.Duration
}

// Series is the latencies of one kind that one group of clients had.
type Series struct {
	Name    string
	Kind    Kind
	Overall bool // It counts toward the run's own figures.
	*score.Series
}

// FaultRecord is what became of one of the workload's faults.
type FaultRecord struct {
	*workload.Fault
	Targets []wire.NodeID
	Failure string // Why it did not happen.

	Fired           time.Duration // Zero if it never was.
	Undoing, Undone time.Duration // Just before it was undone, and just after.
	LevelAt         time.Duration // When its targets had then caught up. Zero if they never did.
}

// All returns the series of one kind that count toward the run's own figures.
func (r *Recording) All(kind Kind) (all score.Group) {
	for _, s := range r.Series {
		if s.Kind == kind && s.Overall {
			all = append(all, s.Series)
		}
	}
	return all
}

// Figures works out all that does not depend on the machines. The timeline has a point for each step.
func (r *Recording) Figures(step time.Duration) *Figures {
	appends, deliveries := r.All(Append), r.All(Delivery)
	f := &Figures{
		Seconds:      r.Seconds,
		Appends:      appends.Figures(),
		Deliveries:   deliveries.Figures(),
		Linearizable: r.All(LinearizableRead).Figures(),
		LongestPause: score.Longest(appends.Whole().Pause, deliveries.Whole().Pause),
		Timeline:     Timeline{Step: step.Seconds(), Appends: appends.Timeline(step), Deliveries: deliveries.Timeline(step)},
	}
	f.EntriesPerSecond = f.Appends.PerSecond
	f.AppendP99 = f.Appends.P99
	f.DeliveryP99 = f.Deliveries.P99
	for _, s := range r.Series {
		one := score.Group{s.Series}
		f.Groups = append(f.Groups, Group{Name: s.Name, Kind: s.Kind, Overall: s.Overall, Figures: one.Figures(), Seconds: one.Timeline(time.Second)})
	}

	firstFault := r.Measured.Until
	for _, fault := range r.Faults {
		firstFault = min(firstFault, r.Measured.From+fault.At.Duration())
	}
	f.UsualP99 = appends.UsualP99(firstFault)
	for _, fault := range r.Faults {
		f.Faults = append(f.Faults, r.faultFigures(fault, f.UsualP99))
	}
	for _, at := range r.Elections {
		explained := slices.ContainsFunc(r.Faults, func(fault FaultRecord) bool { return r.explainsElection(fault, at) })
		if !explained && at <= r.Measured.Until {
			f.ElectionsWithoutFault++
		}
	}
	return f
}

// explainsElection is true only near a fault's two ends: a replica that has been away for a while explains nothing.
// A slow machine is still there, so it can cause one at any time. But what slows every replica alike is no reason for any.
func (r *Recording) explainsElection(f FaultRecord, at time.Duration) bool {
	within := func(from, until time.Duration) bool {
		return from-r.ElectionSlack <= at && at <= until+audit.ResumeWithin
	}
	nearAnEnd := within(f.Fired, f.Fired) || within(f.Undoing, f.Undone)
	whileSlow := f.Slows() && within(f.Fired, f.Undone)
	return f.Fired != 0 && !f.IsShared() && (nearAnEnd || whileSlow)
}

func (r *Recording) faultFigures(done FaultRecord, usual score.Milliseconds) Fault {
	f := Fault{
		Do: string(done.Do), Target: string(done.Target), Replicas: done.Targets, At: float64(done.At),
		Failure: done.Failure, ProducerPause: score.None, ConsumerPause: score.None, NormalAfter: score.None,
		LevelAfter: score.None, CatchUpP99: score.None, SlowAppendP99: score.None, SlowDeliveryP99: score.None,
	}
	if done.Fired == 0 {
		return f
	}
	f.At = (done.Fired - r.Measured.From).Seconds()
	f.Undone = (done.Undone - r.Measured.From).Seconds()

	// A fault answers for all that follows it, its node's return included, until the next one after that.
	until := r.Measured.Until
	for _, other := range r.Faults {
		if other.Fired > done.Undone {
			until = min(until, other.Fired)
		}
	}
	appends, deliveries := r.All(Append), r.All(Delivery)
	f.ProducerPause = appends.PauseBetween(done.Fired, until)
	f.ConsumerPause = deliveries.PauseBetween(done.Fired, until)
	f.NormalAfter = appends.NormalAfter(done.Fired, usual)
	if done.Slows() {
		adaptedAt := done.Fired + done.TimeToAdapt()
		f.SlowAppendP99 = appends.Between(adaptedAt, done.Undoing).P99
		f.SlowDeliveryP99 = deliveries.Between(adaptedAt, done.Undoing).P99
	}
	switch {
	case done.SparesNodes() || len(done.Targets) == 0:
	case done.LevelAt == 0:
		f.LevelAfter = score.Infinite
	default:
		f.LevelAfter = score.InMilliseconds(done.LevelAt - done.Undoing)
		f.LevelWithinRun = done.LevelAt <= r.Measured.Until
		f.CatchUpP99 = appends.Between(done.Undoing, done.LevelAt).P99
	}
	return f
}

// AddProducers records a group's appends.
func (r *Recording) AddProducers(name string, appends *score.Series) {
	r.Series = append(r.Series, Series{name, Append, true, appends})
}

// AddConsumers records what a group's kind of consumer measures. catchUps may be nil.
func (r *Recording) AddConsumers(name string, group *workload.Consumers, deliveries, linearizable, catchUps *score.Series) {
	r.Series = append(r.Series, Series{name, Delivery, group.Live(), deliveries})
	if group.Linearizable > 0 {
		r.Series = append(r.Series, Series{name, LinearizableRead, true, linearizable})
	}
	if group.Replays() && catchUps != nil {
		r.Series = append(r.Series, Series{name, CatchUp, false, catchUps})
	}
}
