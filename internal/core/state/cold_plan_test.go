package state

import (
	"testing"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/wire"
)

func TestAWideAppendOutlastsTheAdoptionOfTheFirstFile(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo("old", "", 0, wire.Record{}))
	l.commands = append(l.commands, &wire.TurnRows{FileBytes: 1 << 20})
	l.commit()

	wide := appendTo("new", "", 0, wire.Record{})
	wide.Batches = append(wide.Batches, appendTo("newer", "", 0, wire.Record{}).Batches...)
	var bundle wire.AppendBundle
	bundle.Reset("")
	bundle.Add(wide)
	if plan := l.planner.Cold(); plan.MustSift() && plan.Sift(&bundle, 0, true, new([]string)) != streams.NoObstacle {
		t.Fatal("it waits, though there is no file to search")
	}
	placement := l.planner.BeginPlacement(wide)
	decision, isDecided := placement.Continue(1)
	var adoption wire.AdoptRows
	adoption.File.Number = l.state.Cold.Flushing
	l.commands = append(l.commands, &adoption)
	for l.commit(); !isDecided; {
		decision, isDecided = placement.Continue(1)
	}
	if decision.Entries != 2 {
		t.Fatalf("got %+v", decision.Result)
	}
}
