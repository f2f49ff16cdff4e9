package main

import (
	"strings"
	"testing"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/wire"
	"tideline/internal/server/host"
)

// W57. A deposed leader's last five entries are kept, and its successor may have acknowledged others at their indexes.
func TestTheHistoriesPartWhereTheUncommittedTailBegins(t *testing.T) {
	log := state.New(wire.Membership{})
	log.Whole.End.Index = 15
	var report strings.Builder
	describeLoss(&report, &rescue.Salvage{State: log, Uncertain: 5}, host.Rescue{})
	for _, want := range []string{"the first 15 entries", "every entry from index 10 on"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the report does not say %q:\n%s", want, report.String())
		}
	}
}

// H74.
func TestOnlyARealSeedHasSegmentsMovedOutOfTheArchive(t *testing.T) {
	salvage := &rescue.Salvage{State: state.New(wire.Membership{}), Tail: new(rescue.Tail), OutOfReach: []wire.Segment{24, 25}}
	for cluster, want := range map[wire.ClusterID]bool{77: true, wire.RehearsalPrefix | 1: false} {
		var report strings.Builder
		describeLoss(&report, salvage, host.Rescue{})
		describeGivenUpSegments(&report, salvage, &rescue.Seed{Cluster: cluster})
		if strings.Contains(report.String(), "Move them out") != want {
			t.Errorf("the report for cluster %v says:\n%s", cluster, report.String())
		}
	}
}
