package perf

import (
	"time"

	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
)

func (r *run) appends() score.Group { return r.recording().All(report.Append) }

func (r *run) recording() *report.Recording {
	recording := &report.Recording{Seconds: float64(r.workload.Seconds), Measured: r.measured, Elections: r.watch.elections}
	for _, g := range r.producers {
		recording.AddProducers(g.name, &g.waits)
	}
	for _, g := range r.consumers {
		recording.AddConsumers(g.name, g.Consumers, &g.deliveries, &g.linearizable, &g.catchUps)
	}
	for _, f := range r.faults {
		recording.Faults = append(recording.Faults, report.FaultRecord{
			Fault: f.Fault, Targets: f.targets, Failure: f.failure,
			Fired: f.fired, Undoing: f.undone, Undone: f.undone, LevelAt: f.levelAt,
		})
	}
	return recording
}

func (r *run) figures() *report.Figures {
	f := r.recording().Figures(time.Second)
	f.DiskCeiling = r.profile.Disk.MBPerS * 1e6 / r.workload.MeanEntryBytes()
	f.Replicas = r.watch.replicas
	f.Simulated = &report.Simulated{
		AcrossSitesMBPerS: r.watch.acrossSites, ToStandbyMBPerS: r.watch.toStandby, StandbyLag: r.watch.standbyLag.Seconds(),
		Profile:  r.options.ProfileName,
		About:    r.profile.About,
		Nodes:    r.watch.usage[:len(r.nodes)],
		LoadSide: r.watch.usage[len(r.nodes):],
	}
	return f
}
