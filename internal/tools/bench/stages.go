package bench

import (
	"maps"
	"slices"
	"strings"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
)

const (
	savedMetric   = `tideline_appends_total{outcome="saved"}`
	stealMetric   = "tideline_machine_steal_seconds_total"
	startedMetric = "process_start_time_seconds"
)

// growth is how far each metric rose, at the nodes that ran from one scrape to the next.
func growth(before, after map[wire.NodeID]exposition) map[wire.NodeID]exposition {
	all := make(map[wire.NodeID]exposition)
	for id, now := range after {
		then, known := before[id]
		if !known || then[startedMetric] != now[startedMetric] {
			continue
		}
		all[id] = make(exposition)
		for name, value := range now {
			all[id][name] = value - then[name]
		}
	}
	return all
}

// stages lists those that were busy for a hundredth of the time or more.
func (grown exposition) stages(seconds, entriesPerSecond float64) (stages []report.Stage) {
	for _, name := range slices.Sorted(maps.Keys(grown)) {
		label, isStage := strings.CutPrefix(name, `tideline_stage_busy_seconds_total{stage="`)
		if busy := grown[name] / seconds; isStage && busy >= 0.01 && entriesPerSecond > 0 {
			stages = append(stages, report.Stage{
				Name: strings.TrimSuffix(label, `"}`), Busy: busy, MicrosecondsPerEntry: 1e6 * busy / entriesPerSecond,
			})
		}
	}
	return stages
}

// addStages says where each replica's time went, and how much of the load it took from clients.
func addStages(f *report.Figures, grown map[wire.NodeID]exposition) {
	var saved float64
	for _, node := range grown {
		saved += node[savedMetric]
		f.Machine.StolenCores = max(f.Machine.StolenCores, node[stealMetric]/f.Seconds)
	}
	for i := range f.Replicas {
		replica := &f.Replicas[i]
		replica.Stages = grown[replica.ID].stages(f.Seconds, f.EntriesPerSecond)
		replica.Took = grown[replica.ID][savedMetric] / max(saved, 1)
	}
}
