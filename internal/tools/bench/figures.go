package bench

import (
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/probe"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
)

func (r *run) appends() score.Group { return r.latencies().All(report.Append) }

func (r *run) liveDeliveries() score.Group { return r.latencies().All(report.Delivery) }

// latencies is the part of the recording that may be read while the run goes on.
func (r *run) latencies() *report.Recording {
	recording := new(report.Recording)
	for _, g := range r.producers {
		recording.AddProducers(g.name, &g.waits)
	}
	for _, g := range r.consumers {
		catchUps := &g.catchUps
		if r.peer != nil {
			catchUps = nil
		}
		recording.AddConsumers(g.name, g.Consumers, &g.deliveries, &g.linearizable, catchUps)
	}
	return recording
}

func (r *run) recording() *report.Recording {
	recording := r.latencies()
	recording.Seconds = float64(r.workload.Seconds)
	recording.Measured = r.measured
	recording.Elections = r.watch.elections()
	recording.ElectionSlack = surveyTimeout
	for _, f := range r.injector.faults {
		record := report.FaultRecord{
			Fault: f.Fault, Targets: f.targets, Fired: f.fired, Undoing: f.undoing, Undone: f.undone, LevelAt: r.levelAt(f),
		}
		if f.failure != nil {
			record.Failure = f.failure.Error()
		}
		recording.Faults = append(recording.Faults, record)
	}
	return recording
}

func (r *run) figures(machine report.Machine) *report.Figures {
	step := time.Second
	if r.workload.Seconds <= 120 {
		step /= 10
	}
	f := r.recording().Figures(step)
	f.Machine = machine
	f.DiskCeiling = machine.WriteMBPerS * 1e6 / probe.Writers / r.meanEntryBytes()
	f.LogWriteP99 = r.logWriteP99
	f.Generator = report.Generator{Lateness: score.Group{&r.lateness}.Figures(), Parts: r.parts}
	f.Generator.BusiestProducers, f.Generator.BusiestConsumers = r.busiestProducers, r.busiestConsumers
	for _, part := range r.parts {
		f.Generator.Collections += part.Collections
		f.Generator.Cores += part.Cores
		f.Generator.PeakMiB += part.PeakMiB
	}
	for _, id := range r.holders() {
		f.Replicas = append(f.Replicas, r.replicaFigures(id))
	}
	addStages(f, r.grown)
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

// levelAt is when all of a fault's targets had caught up, or 0 if one never did.
func (r *run) levelAt(done *fault) time.Duration {
	level := done.undoing
	for _, id := range done.targets {
		at, ok := r.watch.levelAt(id, done.undone)
		if !ok {
			return 0
		}
		level = max(level, at)
	}
	return level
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
