package bench

import (
	"reflect"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
)

func TestStagesAreOfTheMeasuredTimeAndOfNodesThatRanThroughIt(t *testing.T) {
	const turn, idle = `tideline_stage_busy_seconds_total{stage="turn"}`, `tideline_stage_busy_seconds_total{stage="idle"}`
	before := map[wire.NodeID]exposition{
		1: {turn: 100, savedMetric: 1000, stealMetric: 7},
		2: {},
		3: {startedMetric: 1},
	}
	after := map[wire.NodeID]exposition{
		1: {turn: 105, idle: 0.01, savedMetric: 1300, stealMetric: 27},
		2: {savedMetric: 100},
		3: {startedMetric: 2, turn: 9},
	}
	f := report.Figures{Seconds: 10, EntriesPerSecond: 1e5, Replicas: []report.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}
	addStages(&f, growth(before, after))
	want := []report.Replica{
		{ID: 1, Took: 0.75, Stages: []report.Stage{{Name: "turn", Busy: 0.5, MicrosecondsPerEntry: 5}}},
		{ID: 2, Took: 0.25},
		{ID: 3},
	}
	if !reflect.DeepEqual(f.Replicas, want) || f.Machine.StolenCores != 2 {
		t.Errorf("got %+v and %v stolen cores", f.Replicas, f.Machine.StolenCores)
	}
}
