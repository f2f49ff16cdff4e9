package replica_test

import (
	"slices"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

func TestAConversionWaitsForAMajorityOrALeader(t *testing.T) {
	type answers = map[wire.NodeID]*wire.Result
	upgraded := &wire.Result{Offset: wire.Offset(wire.OldestFormat)}
	serving := &wire.Result{Offset: upgraded.Offset, Leader: 9}
	refusal := &wire.Result{Code: wire.WrongVersion}
	bridging := &wire.Result{Offset: upgraded.Offset - 1, Leader: 1} // It may still serve the old format.
	conversion := replica.Conversion{Voters: []wire.NodeID{1, 2, 3, 4}, Members: []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}}
	for name, test := range map[string]struct {
		answers answers
		awaited []wire.NodeID
	}{
		"half, and a learner":    {answers{1: upgraded, 2: upgraded, 3: refusal, 5: upgraded}, []wire.NodeID{3, 4}},
		"a majority":             {answers{1: upgraded, 2: upgraded, 4: upgraded}, nil},
		"a leader":               {answers{5: serving}, nil},
		"the release in between": {answers{1: bridging, 2: bridging, 3: bridging}, conversion.Voters},
	} {
		if got := conversion.Awaited(test.answers); !slices.Equal(got, test.awaited) {
			t.Errorf("%s: it awaits %v, not %v", name, got, test.awaited)
		}
	}
}
