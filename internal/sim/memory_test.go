package sim

import (
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
)

func TestOnlyAnAnswerThatCountsForAStaleReadExcusesOne(t *testing.T) {
	const term, commit = 7, 200
	for _, c := range []struct {
		name             string
		term             wire.Term
		acked, committed wire.Position
		excuses          bool
	}{
		{"the follower has less than the leader's commit", term, 100, 300, true},
		{"the leader has committed just what the follower had", term, commit, 300, true},
		{"the follower has a frame beyond that", term, 250, 300, false},
		{"the follower has all that the leader lacks", term, 300, 300, false},
		{"the leader lacks nothing that was committed when the answer came", term, 100, commit, false},
		{"the answer is of another term", term - 1, 100, 300, false},
	} {
		answers := []confirmation{{from: 2, term: c.term, acked: c.acked, committed: c.committed}}
		if excuses := staleConfirmers(answers, term, commit) == place.SetOf(wire.NodeID(2)); excuses != c.excuses {
			t.Errorf("%s: excuses is %v", c.name, excuses)
		}
	}
}
