package upkeep

import (
	"testing"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

func TestReplicasTakeTheirCheckpointsInTurn(t *testing.T) {
	const segmentBytes, checkpointBytes, segments = 1 << 20, 10 << 20, 120
	for stateBytes, wantEach := range map[uint64]int{1 << 10: 12, 2 << 20: 4, 20 << 20: 2} {
		takenAt := map[wire.Segment]wire.NodeID{}
		for node := wire.NodeID(1); node <= 5; node++ {
			u := assemble(Config{Node: node, SegmentBytes: segmentBytes, CheckpointBytes: checkpointBytes}, Parts{})
			u.State = state.New(wire.Membership{})
			current, taken := store.Checkpoint{Length: stateBytes}, 0
			for segment := range wire.Segment(segments + 1) {
				u.State.LogID.End = segment.Start()
				if !u.logOutgrew(current) {
					continue
				}
				if other := takenAt[segment]; other != 0 {
					t.Errorf("replicas %d and %d both save a state of %d bytes at segment %d", other, node, stateBytes, segment)
				}
				takenAt[segment], current.LogID = node, u.State.LogID
				taken++
			}
			if taken != wantEach {
				t.Errorf("replica %d saves a state of %d bytes %d times, want %d", node, stateBytes, taken, wantEach)
			}
		}
	}
}
