package group

import (
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

func TestShardsAreSpreadEvenlyAndSeldomMoved(t *testing.T) {
	const inUse = wire.ShardSet(0b1011)
	present := slices.Repeat([]wire.NodeID{1}, wire.GroupShards)
	for _, step := range []struct {
		nodes     []wire.NodeID
		mostMoved int
	}{{[]wire.NodeID{1, 2, 3, 4, 5}, 52}, {[]wire.NodeID{1, 2, 3, 4, 5}, 0}, {[]wire.NodeID{1, 2, 4, 5}, 13}, {[]wire.NodeID{1, 2, 3, 4, 5}, 12}} {
		next, moved, counts := spread(present, step.nodes, inUse), 0, make(map[wire.NodeID]int)
		for shard, id := range next {
			if counts[id]++; id != present[shard] {
				moved++
			}
			if inUse.Has(wire.Shard(shard)) && id != 1 {
				t.Errorf("among %v, shard %d moved though it is in use", step.nodes, shard)
			}
		}
		for _, id := range step.nodes {
			if share := wire.GroupShards / len(step.nodes); counts[id] < share || counts[id] > share+1 {
				t.Errorf("among %v, the shares are %v", step.nodes, counts)
			}
		}
		if present = next; moved > step.mostMoved || len(counts) != len(step.nodes) {
			t.Errorf("among %v, %d shards moved, to leave %v", step.nodes, moved, counts)
		}
	}
}
