package main

import (
	"strings"
	"testing"

	"tideline/internal/host"
	"tideline/internal/rescue"
	"tideline/internal/state"
	"tideline/internal/wire"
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
