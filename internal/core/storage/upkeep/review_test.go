package upkeep

import (
	"math/rand/v2"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// A read can fail in a gap that is filled before the read's result comes back. Nothing is damaged then.
func TestAReadOfAGapIsNotTakenForDamage(t *testing.T) {
	const segment = wire.Segment(3)
	gap := store.Ranges{store.WholeSegment(segment)}
	for name, test := range map[string]struct {
		missingAtStart store.Ranges
		wantRepair     bool
	}{
		"the segment was missing when the read began": {gap, false},
		"the segment was whole":                       {nil, true},
	} {
		end := wire.LogID{End: (segment + 2).Start()}
		u := assemble(Config{}, Parts{})
		u.Board = &notice.Board{}
		u.State = state.New(wire.Membership{})
		u.State.LogID = end
		recovered := &store.Recovered{}
		recovered.Manifest.Floor = end
		u.Store = store.New(recovered, store.Limits{MissingRanges: store.MaxRanges}, nil, u.Board)

		u.Review(&store.Reader{Missing: test.missingAtStart, Damaged: []wire.Segment{segment}})
		if u.HasGap() != test.wantRepair {
			t.Errorf("%s: a repair was started: %v, want %v", name, u.HasGap(), test.wantRepair)
		}
	}
}

// A peer may ask for a part of the log that is missing here, and is filled before the job that looked for it comes back.
func TestAFetchFromAGapThatWasFilledMeanwhileIsNotDamage(t *testing.T) {
	whole := store.WholeSegment(3)
	for _, wasMissing := range []bool{true, false} {
		end := wire.LogID{End: wire.Segment(5).Start()}
		u := assemble(Config{ServedFetches: 1}, Parts{})
		u.Board, u.Jobs = &notice.Board{}, &store.Jobs{}
		u.Node = raft.New(raft.Config{ID: 1, Timers: timing.For}, raft.HardState{Standing: wire.Lost}, nil,
			raft.NewLog(raft.Base{}, nil, 0), nil, u.Board, rand.New(rand.NewPCG(1, 1)))
		u.State = state.New(wire.Membership{})
		u.State.LogID = end
		recovered := &store.Recovered{}
		recovered.Manifest.Floor = end
		u.Store = store.New(recovered, store.Limits{MissingRanges: store.MaxRanges}, nil, u.Board)
		if wasMissing {
			u.Store.SetMissing(store.Ranges{whole})
		}

		u.repairer.serveFetch(2, &wire.Fetch{From: whole.From, To: whole.To, MaxBytes: 1})
		job := u.Jobs.Take()[0]
		job.Run(store.Devices{Disk: disk.New(1)})
		u.Store.SetMissing(nil)
		job.Finish()
		if u.HasGap() == wasMissing {
			t.Errorf("the segment was missing when the job began: %v; it is reported as damaged: %v", wasMissing, u.HasGap())
		}
	}
}
