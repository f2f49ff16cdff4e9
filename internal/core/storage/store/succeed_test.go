package store_test

import (
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// A seeded cluster starts with a majority, so only the anchor tells a second founding from the first.
func TestADirectoryThatIsFoundedAgainFromASeedIsLost(t *testing.T) {
	seed := wire.LogID{Term: 3, End: 8 * wire.BlockBytes}
	served := store.Anchor{ID: 1, Reached: wire.LogID{Term: 4, End: seed.End + wire.BlockBytes}}
	for anchor, want := range map[store.Anchor]wire.Standing{{}: wire.Unproven, served: wire.Lost} {
		directory, board := disk.New(1), new(notice.Board)
		if err := store.Succeed(directory, owner, owner.Cluster+1, wire.Tip{LogID: seed}, stateAt(seed), 0, false); err != nil {
			t.Fatal(err)
		}
		recovered, err := store.Recover(directory, owner, 1, board)
		if err != nil {
			t.Fatal(err)
		}
		if recovered.CheckAnchor(anchor, 2, board); recovered.Standing() != want {
			t.Errorf("with the anchor %+v it is %v, not %v", anchor, recovered.Standing(), want)
		}
	}
}

// The dead cluster's floor records stay in the manifest's file, under a salt that is forgotten.
func TestASeededDirectoryIsNotInDoubtOverTheDeadClustersFloorRecords(t *testing.T) {
	r := newAnchoredRig(t)
	seed, successor := wire.LogID{Term: 3, End: 8 * wire.BlockBytes}, store.Owner{Cluster: owner.Cluster + 1, Node: owner.Node}
	if err := store.Succeed(r.disk, successor, owner.Cluster, wire.Tip{LogID: seed}, stateAt(seed), 0, false); err != nil {
		t.Fatal(err)
	}
	recovered, err := store.Recover(r.disk, successor, 1, new(notice.Board))
	if err != nil {
		t.Fatal(err)
	}
	if recovered.Manifest.MayBeOld {
		t.Error("the directory would count for no resume")
	}
}
